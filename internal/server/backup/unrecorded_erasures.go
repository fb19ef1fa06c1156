package backup

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/storage"
)

// viewRecordTimeout bounds the wait of domicile.erasures for a backup directory that hangs.
const viewRecordTimeout = 5 * time.Second

// FindUnrecordedErasures implements eval.Context.FindUnrecordedErasures. Like an acknowledgement, it first appends to the
// ledger the erasures that this node does not know to be there.
func (a *Agent) FindUnrecordedErasures() (map[string]bool, error) {
	if !a.recovery.isRepositoryUnchecked.Load() {
		if view, err := a.loadRepositoryView(0); err != nil || !view.recordsErasures() {
			return nil, err
		}
	}
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err != nil {
		return nil, err
	}
	rows, _, err := a.Gateway.ReadPendingErasures(erasure.NewPendingSpan(a.region), index[a.region].GetLastPosition())
	if rows = a.acknowledged.selectUnknown(rows); len(rows) == 0 {
		return nil, err
	}
	erasures, done := decodePendingErasures(rows), make(chan struct{})
	a.recordRequests.TryGo(func() error {
		defer close(done)
		if view, err := a.loadRepositoryView(index[a.region].Era); err == nil {
			_ = background.Call(func() error { return a.confirmErasures(view, erasures) }) // the purge meets the same error, and logs it once
		}
		return nil
	})
	select {
	case <-done:
	case <-time.After(viewRecordTimeout):
	}
	isUnrecorded := map[string]bool{}
	for _, stored := range a.acknowledged.selectUnknown(rows) {
		isUnrecorded[string(stored.Key)] = true
	}
	return isUnrecorded, nil
}

// acknowledgedErasures holds the position of each pending erasure that this node has found acknowledgeable, by the key of
// its row. Such an erasure keeps its acknowledged_at while the repository is unreachable.
type acknowledgedErasures struct{ positions sync.Map }

func (s *acknowledgedErasures) addRow(stored storage.KeyVersion) {
	s.positions.Store(string(stored.Key), stored.Position)
}

// selectUnknown removes from rows the erasures that s has.
func (s *acknowledgedErasures) selectUnknown(rows []storage.KeyVersion) []storage.KeyVersion {
	return slices.DeleteFunc(rows, func(stored storage.KeyVersion) bool {
		_, exists := s.positions.Load(string(stored.Key))
		return exists
	})
}

// dropPurged forgets the erasures that frontier covers, other than pending, which is sorted by key.
func (s *acknowledgedErasures) dropPurged(pending []storage.KeyVersion, frontier txn.Seal) {
	s.positions.Range(func(key, position any) bool {
		_, isPending := slices.BinarySearchFunc(pending, key.(string), func(stored storage.KeyVersion, key string) int { return strings.Compare(string(stored.Key), key) })
		if !isPending && frontier.Covers(position.(txn.Position)) {
			s.positions.Delete(key)
		}
		return true
	})
}
