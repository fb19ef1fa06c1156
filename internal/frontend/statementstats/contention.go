package statementstats

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/requeststats"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	writeSlotCount = 1 << 13
	// maxCheckedKeyCount bounds the keys, and the spans, of one attempt that are checked for conflicts.
	maxCheckedKeyCount = 64
	// maxConflictInterval is the greatest time between two conflicts that are attributed to a key that they share.
	maxConflictInterval = time.Second
	// maxRelationCount bounds the relations with a counter. The next one resets them all, since most have been dropped by then.
	maxRelationCount = 4096

	// A write slot holds, from its lowest bit: the write's end in microseconds, conflictFlag, and a fingerprint of its key.
	timeMask        = 1<<40 - 1
	conflictFlag    = 1 << 40
	fingerprintMask = ^uint64(timeMask | conflictFlag)
)

var keySeed = maphash.MakeSeed()

// Attempt is one submission of a transaction that writes.
type Attempt struct {
	Footprint *txn.Footprint
	// HasConflict means that the attempt met a concurrent write. Its outcome does not say of which key.
	HasConflict bool
	// NeedsRetry means that the attempt had no effect, and another follows.
	NeedsRetry bool
}

// Contention counts by relation the attempts that conflicted with another transaction. It finds the keys from the gateway's recent
// writes, which it keeps as hashes in a direct-mapped cache. The zero value is ready, and safe for concurrent use.
type Contention struct {
	writes [writeSlotCount]atomic.Uint64

	mutex     sync.Mutex
	relations map[txn.RelationID]*relationCounter
}

type relationCounter struct {
	conflictCount uint64
	samples       samples[uint64]
}

// Observer is the part of a session's statistics that the gateway reports.
type Observer struct {
	Contention *Contention
	// RequestStart is when the request in progress began. RetryCount counts its retries.
	RequestStart time.Duration
	RetryCount   uint64
	lastAttempt  time.Duration
}

// RecordAttempt is called with the outcome of each attempt.
func (o *Observer) RecordAttempt(attempt Attempt) {
	o.recordAttemptAt(attempt, requeststats.ReadClock())
}

// recordAttemptAt counts a key as contended if another session's write of it has ended during this attempt. The other writer may use
// another gateway, so a key also counts if this attempt and the previous request that wrote it both had a conflict.
func (o *Observer) recordAttemptAt(attempt Attempt, now time.Duration) {
	attemptAge, requestAge := now-max(o.RequestStart, o.lastAttempt+time.Microsecond), now-o.RequestStart
	if o.lastAttempt = now; attempt.NeedsRetry {
		o.RetryCount++
	}
	stamp := uint64(now.Microseconds()) & timeMask
	if attempt.HasConflict {
		stamp |= conflictFlag
	}
	contended := make([]txn.RelationID, 0, 8)
	checkKey := func(key txn.Key, mode txn.Mode) {
		if len(key) < txn.KeyPrefixLength || key.GetRelation() < catalog.FirstRelationID {
			return
		}
		hash := maphash.Bytes(keySeed, key)
		slot := &o.Contention.writes[hash%writeSlotCount]
		previous := slot.Load()
		if mode != txn.Read {
			slot.Store(hash&fingerprintMask | stamp)
		}
		if (previous^hash)&fingerprintMask != 0 || slices.Contains(contended, key.GetRelation()) {
			return
		}
		age := time.Duration((stamp-previous)&timeMask) * time.Microsecond
		if age < attemptAge || previous&stamp&conflictFlag != 0 && age >= requestAge && age < maxConflictInterval {
			contended = append(contended, key.GetRelation())
		}
	}
	keys, spans := attempt.Footprint.Keys, attempt.Footprint.Spans
	for i := range min(len(keys), maxCheckedKeyCount) {
		checkKey(keys[i].Key, keys[i].Mode)
	}
	for i := range min(len(spans), maxCheckedKeyCount) {
		checkKey(spans[i].Start, spans[i].Mode)
	}
	for _, relation := range contended {
		o.Contention.countConflict(relation)
	}
}

func (c *Contention) countConflict(relation txn.RelationID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.relations[relation] == nil {
		if c.relations == nil || len(c.relations) == maxRelationCount {
			c.relations = map[txn.RelationID]*relationCounter{}
		}
		c.relations[relation] = &relationCounter{}
	}
	c.relations[relation].conflictCount++
}
