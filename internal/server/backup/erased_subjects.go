package backup

import (
	"bytes"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// erasedSubjects decides which rows of one backup its ledger has erased. The purge and the restore share it.
type erasedSubjects struct {
	subjectGraph
	offsets archive.LedgerOffsets
	// ignoredWriter, unless 0, is the archive.Erasure.WriterRestoredAt of the entries that do not count.
	ignoredWriter txn.Time
	// keys holds subject keys, as listSubjectKeys returns them.
	keys map[string]bool
	// unsettled holds this cluster's tentative entries that no settlement covers.
	unsettled []archive.Erasure
	// settledThrough holds the time of the newest settlement of each archive.Erasure.WriterRestoredAt.
	settledThrough map[txn.Time]txn.Time
	// hasNewLink is set when addedLinks grows.
	hasNewLink bool
	finder     archive.RowFinder
	// segmentNames is where finder looks.
	segmentNames []string
	// lacksOwnerRow is set once the subject of a row has depended on a row that those segments lack.
	lacksOwnerRow bool
	// missingOwnerKeys collects the keys of those rows, unless it is nil.
	missingOwnerKeys map[string]bool
	// postponed holds the entries whose subject depends on a row that the backup may yet write, or that could not be read.
	postponed []archive.Erasure
	// postponementErr is the cause of the last of those.
	postponementErr error
}

// loadCatalog returns the catalog and the position of b.
func loadCatalog(b *archive.Backup) (*catalog.Catalog, txn.Seal, error) {
	rows, seal, err := b.ReadCatalog(catalog.RelationID)
	store := workspace.NewBuffer(globallog.NewEmptySnapshot())
	for _, found := range rows {
		err = errors.Join(err, store.Put(found.Key, found.Row))
	}
	if err != nil {
		return nil, seal, err
	}
	c, err := catalog.Load(store)
	return c, seal, err
}

// newErasedSubjects has not read the ledger yet.
func newErasedSubjects(b *archive.Backup) (*erasedSubjects, error) {
	c, seal, err := loadCatalog(b)
	if err != nil {
		return nil, err
	}
	return &erasedSubjects{subjectGraph: newSubjectGraph(b.ID, c, seal), offsets: archive.LedgerOffsets{}, keys: map[string]bool{}, settledThrough: map[txn.Time]txn.Time{}}, nil
}

// readLedger returns the subject keys that the ledger has gained since the previous call. owner is this cluster's
// registration of b, or nil in a restore. The cluster learns the outcome of its own tentative erasures. Any other
// may have been visible in its cluster, and so counts as committed unless it is settled.
func (s *erasedSubjects) readLedger(b *archive.Backup, owner *registration) (added []txn.Key, err error) {
	entries, err := b.ReadLedger(s.offsets)
	if owner == nil && err == nil {
		entries, err = s.awaitOutcomes(b, entries)
	}
	isIgnored := s.observeOutcomes(entries)
	entries, s.unsettled, s.postponed, s.postponementErr = slices.Concat(entries, s.unsettled, s.postponed), nil, nil, nil
	for _, entry := range entries {
		switch isTentative := entry.Kind == archive.Tentative; {
		case isIgnored(entry):
		case isTentative && owner != nil && owner.restoredAt.Time == entry.WriterRestoredAt:
			s.unsettled = append(s.unsettled, entry)
		case !isTentative && s.precedesBackup(entry):
			// Values that were written after an erasure are new data.
		default:
			keys, links, lookupErr := s.listUnrecorded(b, entry)
			if lookupErr != nil {
				s.postponed, s.postponementErr = append(s.postponed, entry), lookupErr
			}
			for _, key := range keys {
				s.keys[string(key)] = true
			}
			for _, link := range links {
				s.addedLinks[link.Child], s.hasNewLink = append(s.addedLinks[link.Child], link), true
			}
			added = append(added, keys...)
		}
	}
	return added, err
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
			entry.Kind == archive.Cancellation || entry.AttemptNumber < lastAttempts[entry.Transaction] ||
			s.ignoredWriter != 0 && entry.WriterRestoredAt == s.ignoredWriter
	}
}

// precedesBackup reports whether the backup has the effects of entry, a committed erasure.
func (s *erasedSubjects) precedesBackup(entry archive.Erasure) bool {
	if !entry.IsFromSuccessor {
		return s.seal.Covers(entry.Position)
	}
	// A row that the restore wrote is an erasure of the earlier cluster, and has lost its position.
	return entry.Position.Time <= entry.WriterRestoredAt && sql.DecodeErasure(entry.Row).AcknowledgedAt <= s.seal.Time
}

// listUnrecorded returns what entry adds to s, the subjects of b.
func (s *erasedSubjects) listUnrecorded(b *archive.Backup, entry archive.Erasure) ([]txn.Key, []catalog.Link, error) {
	home := txn.Home(slices.Index(b.Regions, b.Region))
	keys, links, err := s.translateErasure(entry, home, func(key txn.Key) (bool, error) { return s.hasRow(b, key) })
	return slices.DeleteFunc(keys, func(key txn.Key) bool { return s.keys[string(key)] }), links, err
}

// hasRow returns errBackupRunning if b lacks key and is incomplete.
func (s *erasedSubjects) hasRow(b *archive.Backup, key txn.Key) (bool, error) {
	manifest, manifestErr := b.ReadManifest()
	var names []string
	for _, segment := range manifest.Segments {
		names = append(names, segment.Name)
	}
	if errors.Is(manifestErr, archive.ErrIncomplete) {
		names, manifestErr = s.segmentNames, errBackupRunning
	}
	if stored, err := s.finder.FindRow(b, names, key); stored != nil || err != nil {
		return stored != nil, err
	}
	return false, manifestErr
}

func (s *erasedSubjects) newFilter(b *archive.Backup) archive.Filter {
	return archive.Filter{
		IsErased: func(subject txn.Key) bool { return s.keys[string(subject)] },
		ListSubjects: func(found *archive.Row) ([]txn.Key, error) {
			return s.listSubjectKeys(found.Key, func(key txn.Key) (row.Row, error) {
				if bytes.Equal(key, found.Key) {
					return found.Row, nil
				}
				stored, err := s.finder.FindRow(b, s.segmentNames, key)
				s.lacksOwnerRow = s.lacksOwnerRow || stored == nil
				if stored == nil && s.missingOwnerKeys != nil && len(s.missingOwnerKeys) < maxMissingOwnerCount {
					s.missingOwnerKeys[string(key)] = true
				}
				return stored, err
			})
		},
	}
}
