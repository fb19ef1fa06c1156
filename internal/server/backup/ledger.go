package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/storage"
)

// ledgerWriters holds this node's writer for each backup.
type ledgerWriters struct {
	mutex   sync.Mutex
	writers map[registration]*lockedLedgerWriter
}

// lockedLedgerWriter has its own mutex, so that a stalled append blocks no other backup.
type lockedLedgerWriter struct {
	mutex sync.Mutex
	archive.LedgerWriter
}

// listOwnBackups returns the backups that may hold values which an erasure in era removes, and that this cluster
// may change. A backup that is registered in a later era has a position above the erasure.
func (a *Agent) listOwnBackups(era txn.Era) ([]registration, error) {
	for startedAt := time.Now(); ; time.Sleep(pollInterval) {
		hasLostRegistration := a.newRegistrationCheck()
		// The newest era omits the backups that have been deleted since.
		global, _, err := a.Gateway.LoadEra(max(era, a.Runner.GetHomeEra()))
		if err != nil {
			return nil, err
		}
		if !hasLostRegistration(global) {
			return slices.DeleteFunc(slices.Collect(maps.Values(listRegistrations(global))), func(entry registration) bool { return entry.isReadOnly }), nil
		}
		if time.Since(startedAt) > lostRegistrationTimeout {
			return nil, errRegistrationLost
		}
	}
}

// readPendingErasures returns the rows of span at position or later, as the ledgers take them, and the positions of
// the erasures that wait for a heal.
func (a *Agent) readPendingErasures(span txn.Span, position txn.Position) ([]storage.KeyVersion, []txn.Position, error) {
	erasures, skipped, err := a.Gateway.ReadPendingErasures(span, position)
	if err != nil || len(erasures) == 0 {
		return nil, skipped, err
	}
	_, c, err := a.Gateway.LoadEra(a.Runner.GetHomeEra())
	if err != nil {
		return nil, nil, err
	}
	for i := range erasures {
		erasures[i].Row = sql.AddVersion1Reach(c, erasures[i].Row)
	}
	return erasures, skipped, nil
}

// recordOwnErasures is RecordErasures for this node's home. An erasure that is no longer pending has left every backup.
func (a *Agent) recordOwnErasures(span txn.Span, position txn.Position) error {
	erasures, skipped, err := a.readPendingErasures(span, position)
	if err != nil {
		return err
	} else if slices.Contains(skipped, position) {
		return fmt.Errorf("the erasure at position %v has not executed in this zone", position)
	}
	erasures = slices.DeleteFunc(erasures, func(erasure storage.KeyVersion) bool { return erasure.Position.Less(position) })
	return a.writeLedgers(erasures, position.Era)
}

// prepareOwnErasures is PrepareErasures for this node's home.
func (a *Agent) prepareOwnErasures(tentative gateway.TentativeErasures) error {
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err != nil {
		return err
	}
	backups, err := a.listOwnBackups(index[a.region].Era)
	// The call cannot commit while one backup is unreachable, so the others must not get its erasures.
	for i := 0; i < len(backups) && err == nil && len(tentative.Rows) > 0; i++ {
		err = a.writeLedger(backups[i], nil)
	}
	if err != nil {
		return err
	}
	return a.writeEachLedger(backups, func(backup registration) (entries []archive.Erasure) {
		entry := archive.Erasure{
			Kind: archive.Tentative, Position: txn.Position{Time: tentative.CommitDeadline}, Transaction: tentative.Transaction, AttemptNumber: tentative.AttemptNumber,
			IsFromSuccessor: backup.isInherited(), WriterRestoredAt: backup.restoredAt.Time,
		}
		if len(tentative.Rows) == 0 {
			entry.Kind = archive.Cancellation
			return []archive.Erasure{entry}
		}
		for _, entry.Row = range tentative.Rows {
			entries = append(entries, entry)
		}
		return entries
	})
}

// writeLedgers records erasures that have committed in era or before.
func (a *Agent) writeLedgers(erasures []storage.KeyVersion, era txn.Era) error {
	backups, err := a.listOwnBackups(era)
	if err != nil {
		return err
	}
	return a.writeEachLedger(backups, func(entry registration) []archive.Erasure { return buildLedgerEntries(entry, erasures) })
}

func (a *Agent) writeEachLedger(backups []registration, buildEntries func(registration) []archive.Erasure) (failure error) {
	for _, entry := range backups {
		if err := a.writeLedger(entry, buildEntries(entry)); err != nil {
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

// buildLedgerEntries converts the rows of committed erasures for the backup of entry.
func buildLedgerEntries(entry registration, erasures []storage.KeyVersion) []archive.Erasure {
	entries := make([]archive.Erasure, len(erasures))
	for i, erasure := range erasures {
		entries[i] = archive.Erasure{
			Position: erasure.Position, Row: erasure.Row,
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
	if l.writers[entry] == nil {
		l.writers[entry] = &lockedLedgerWriter{}
	}
	writer := l.writers[entry]
	l.mutex.Unlock()
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.Append(b, entries)
}

// dropUnregistered forgets the writers of deleted backups.
func (l *ledgerWriters) dropUnregistered(registrations map[string]registration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.writers, func(entry registration, _ *lockedLedgerWriter) bool { return registrations[entry.name] != entry })
}
