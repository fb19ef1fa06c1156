package backup

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
)

// erasedSubjects decides which rows of a backup before format version 4 its own ledger has erased.
type erasedSubjects struct {
	subjectGraph
	backup  *archive.Backup
	findRow func(txn.Key) (row.Row, error)
	offsets archive.LedgerOffsets
	// keys holds subject keys, as listSubjectKeys returns them.
	keys map[string]bool
	// settledThrough holds the time of the newest settlement of each archive.Erasure.WriterRestoredAt.
	settledThrough map[txn.Time]txn.Time
}

// newErasedSubjects has not read the ledger yet.
func newErasedSubjects(b *archive.Backup, c *catalog.Catalog, manifest archive.Manifest) *erasedSubjects {
	return &erasedSubjects{
		subjectGraph: subjectGraph{newLinkGraph(c), b.ID, manifest.Seal}, backup: b, findRow: b.NewRowFinder(manifest.Segments).FindRow,
		offsets: archive.LedgerOffsets{}, keys: map[string]bool{}, settledThrough: map[txn.Time]txn.Time{},
	}
}

// readLedger returns the committed erasures that follow the backup, and the tentative ones whose outcome stays unknown.
func (s *erasedSubjects) readLedger() ([]archive.Erasure, error) {
	entries, err := s.backup.ReadLedger(s.offsets)
	if err == nil {
		entries, err = s.awaitOutcomes(entries)
	}
	return slices.DeleteFunc(slices.DeleteFunc(entries, s.observeOutcomes(entries)), s.precedesBackup), err
}

// applyErasures makes dropErasedValues clear the rows that entries reach.
func (s *erasedSubjects) applyErasures(entries []archive.Erasure) error {
	home := txn.Home(slices.Index(s.backup.Regions, s.backup.Region))
	for _, entry := range entries {
		keys, links, err := s.translateErasure(entry, home, s.hasRow)
		if err != nil {
			return err
		}
		for _, key := range keys {
			s.keys[string(key)] = true
		}
		for _, link := range links {
			s.addedLinks[link.Child] = append(s.addedLinks[link.Child], link)
		}
	}
	return nil
}

func (s *erasedSubjects) hasRow(key txn.Key) (bool, error) {
	stored, err := s.findRow(key)
	return stored != nil, err
}

// observeOutcomes records the settlements in entries. isIgnored reports whether an entry has no erasure that counts after entries.
func (s *erasedSubjects) observeOutcomes(entries []archive.Erasure) (isIgnored func(archive.Erasure) bool) {
	lastAttempts := map[txn.ID]int{}
	for _, entry := range entries {
		lastAttempts[entry.Transaction] = max(lastAttempts[entry.Transaction], entry.AttemptNumber)
		if entry.Kind == archive.Settlement {
			s.settledThrough[entry.WriterRestoredAt] = max(s.settledThrough[entry.WriterRestoredAt], entry.Position.Time)
		}
	}
	return func(entry archive.Erasure) bool {
		return entry.Kind == archive.Settlement || entry.Kind == archive.Tentative && entry.Position.Time <= s.settledThrough[entry.WriterRestoredAt] ||
			entry.Kind == archive.Cancellation || entry.AttemptNumber < lastAttempts[entry.Transaction]
	}
}

// precedesBackup reports whether the backup is known to have the effects of entry. Values that were written after an erasure are new data.
func (s *erasedSubjects) precedesBackup(entry archive.Erasure) bool {
	if entry.Kind != archive.Committed {
		return false
	} else if !entry.IsFromSuccessor {
		return s.seal.Covers(entry.Position)
	}
	// A row that the restore wrote is an erasure of the earlier cluster, and has lost its position.
	return entry.Position.Time <= entry.WriterRestoredAt && legacy.DecodeErasure(entry.Row).AcknowledgedAt <= s.seal.Time
}

// dropErasedValues clears the values of found if it belongs to an erased subject, and reports whether it does.
func (s *erasedSubjects) dropErasedValues(found *archive.Row) (bool, error) {
	if !found.Row.HasReference() {
		return false, nil
	}
	keys, err := s.listSubjectKeys(found.Key, prependRow(found, s.findRow))
	isErased := slices.ContainsFunc(keys, func(key txn.Key) bool { return s.keys[string(key)] })
	if isErased {
		found.Values = nil
	}
	return isErased, err
}
