package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/storage"
)

// ledgerWriters holds this node's writer for each backup.
type ledgerWriters struct {
	mutex   sync.Mutex
	writers map[registration]*archive.LedgerWriter
}

// listOwnBackups returns the backups that may hold values which an erasure in era removes, and that this cluster
// may change. A backup that is registered in a later era has a position above the erasure.
func (a *Agent) listOwnBackups(era txn.Era) ([]registration, error) {
	// The newest era omits the backups that have been deleted since.
	global, _, err := a.Gateway.LoadEra(max(era, a.Runner.GetHomeEra()))
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(listRegistrations(global))), func(entry registration) bool { return entry.isReadOnly }), nil
}

// writeLedgers is RecordErasures for this node's home. An erasure that is no longer pending has left every backup.
func (a *Agent) writeLedgers(span txn.Span, position txn.Position) (failure error) {
	backups, err := a.listOwnBackups(position.Era)
	if err != nil {
		return err
	}
	erasures, err := a.Gateway.ReadSystemRows(span, position)
	if err != nil {
		return err
	}
	erasures = slices.DeleteFunc(erasures, func(erasure storage.KeyVersion) bool { return erasure.Position.Less(position) })
	for _, entry := range backups {
		err := a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) error { return a.ledgers.appendErasures(b, entry, erasures) })
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("backup %q: %w", entry.name, err))
		}
	}
	return failure
}

func (l *ledgerWriters) appendErasures(b *archive.Backup, entry registration, erasures []storage.KeyVersion) error {
	if len(erasures) == 0 {
		return nil
	}
	entries := make([]archive.Erasure, len(erasures))
	for i, erasure := range erasures {
		entries[i] = archive.Erasure{Position: erasure.Position, IsFromSuccessor: entry.restoredAt != txn.Seal{}, Row: erasure.Row}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writers[entry] == nil {
		l.writers[entry] = &archive.LedgerWriter{}
	}
	return l.writers[entry].Append(b, entries)
}

// dropUnregistered forgets the writers of deleted backups.
func (l *ledgerWriters) dropUnregistered(registrations map[string]registration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.writers, func(entry registration, _ *archive.LedgerWriter) bool { return registrations[entry.name] != entry })
}
