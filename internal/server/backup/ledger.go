package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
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

// readPendingErasures returns the rows of span at position or later, as the ledgers take them.
func (a *Agent) readPendingErasures(span txn.Span, position txn.Position) ([]storage.KeyVersion, error) {
	erasures, err := a.Gateway.ReadSystemRows(span, position)
	if err != nil || len(erasures) == 0 {
		return nil, err
	}
	_, c, err := a.Gateway.LoadEra(a.Runner.GetHomeEra())
	if err != nil {
		return nil, err
	}
	for i := range erasures {
		erasures[i].Row = sql.AddVersion1Reach(c, erasures[i].Row)
	}
	return erasures, nil
}

// recordOwnErasures is RecordErasures for this node's home. An erasure that is no longer pending has left every backup.
func (a *Agent) recordOwnErasures(span txn.Span, position txn.Position) error {
	erasures, err := a.readPendingErasures(span, position)
	if err != nil {
		return err
	}
	erasures = slices.DeleteFunc(erasures, func(erasure storage.KeyVersion) bool { return erasure.Position.Less(position) })
	return a.writeLedgers(archive.Committed, erasures, position.Era)
}

// prepareOwnErasures is PrepareErasures for this node's home.
func (a *Agent) prepareOwnErasures(rows []row.Row, commitDeadline txn.Time) error {
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err != nil {
		return err
	}
	var tentative []storage.KeyVersion
	for _, stored := range rows {
		tentative = append(tentative, storage.KeyVersion{Version: storage.Version{Position: txn.Position{Time: commitDeadline}, Row: stored}})
	}
	return a.writeLedgers(archive.Tentative, tentative, index[a.region].Era)
}

func (a *Agent) writeLedgers(kind archive.EntryKind, erasures []storage.KeyVersion, era txn.Era) (failure error) {
	backups, failure := a.listOwnBackups(era)
	for _, entry := range backups {
		if err := a.writeLedger(entry, buildLedgerEntries(entry, kind, erasures)); err != nil {
			failure = errors.Join(failure, fmt.Errorf("backup %q: %w", entry.name, err))
		}
	}
	return failure
}

// writeLedger completes the deletion of a deleted backup instead, so that no restore can use it.
func (a *Agent) writeLedger(entry registration, entries []archive.Erasure) error {
	if entry.isDeleted {
		return a.directory.DeleteByID(entry.name, entry.id)
	}
	return a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) error { return a.ledgers.appendEntries(b, entry, entries) })
}

// buildLedgerEntries converts the rows of erasures for the backup of entry.
func buildLedgerEntries(entry registration, kind archive.EntryKind, erasures []storage.KeyVersion) []archive.Erasure {
	entries := make([]archive.Erasure, len(erasures))
	for i, erasure := range erasures {
		entries[i] = archive.Erasure{
			Kind: kind, Position: erasure.Position, Row: erasure.Row,
			IsFromSuccessor: entry.isInherited(), WriterRestoredAt: entry.restoredAt.Time,
		}
	}
	return entries
}

func (l *ledgerWriters) appendEntries(b *archive.Backup, entry registration, entries []archive.Erasure) error {
	if len(entries) == 0 {
		return nil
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
