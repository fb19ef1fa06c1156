package shard

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// ErasureObserver receives each version whose personal values are about to become unreadable. It runs in a turn
// of the region's home, and must not retain its arguments.
type ErasureObserver func(key txn.Key, version storage.Version)

// SetErasureObserver replaces the observer, which may be nil.
func (e *Engine) SetErasureObserver(observe ErasureObserver) {
	home := e.lockHome(e.region)
	defer home.mutex.Unlock()
	home.rows.log.ObserveErasure = observe
}
