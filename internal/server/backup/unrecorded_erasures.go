package backup

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/storage"
)

// viewRecordTimeout bounds the wait of domicile.erasures for a backup directory that hangs.
const viewRecordTimeout = 5 * time.Second

// FindUnrecordedErasures implements eval.Context.FindUnrecordedErasures. Like an acknowledgement, it first writes to the
// ledgers the erasures that this node does not know to be there.
func (a *Agent) FindUnrecordedErasures() (map[string]bool, error) {
	isDirectoryUnscanned := a.recovery.isDirectoryUnscanned.Load()
	if !isDirectoryUnscanned {
		if backups, err := a.listOwnBackups(0); len(backups) == 0 {
			return nil, err
		}
	}
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err != nil {
		return nil, err
	}
	position, recordedThrough := index[a.region].GetLastPosition(), a.purger.advanceRecordedPosition(txn.Position{})
	erasures, skipped, err := a.readPendingErasures(sql.NewPendingErasureSpan(a.region), position)
	erasures = slices.DeleteFunc(erasures, func(erasure storage.KeyVersion) bool { return !recordedThrough.Less(erasure.Position) })
	if len(erasures) == 0 {
		return nil, err
	}
	results := make(chan error, 1)
	a.recordRequests.TryGo(func() error {
		if isDirectoryUnscanned {
			results <- errRegistrationLost
		} else {
			results <- a.writeLedgers(erasures, position.Era)
		}
		return nil
	})
	select {
	case err := <-results:
		if err == nil {
			if len(skipped) == 0 {
				a.purger.advanceRecordedPosition(position)
			}
			return nil, nil
		}
	case <-time.After(viewRecordTimeout):
	}
	isUnrecorded := map[string]bool{}
	for _, erasure := range erasures {
		isUnrecorded[string(erasure.Key)] = true
	}
	return isUnrecorded, nil
}

// advanceRecordedPosition raises recordedThrough to position, and returns it.
func (p *purger) advanceRecordedPosition(position txn.Position) txn.Position {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recordedThrough = txn.MaxPosition(p.recordedThrough, position)
	return p.recordedThrough
}
