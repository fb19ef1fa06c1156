package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The restored deferred calls run before the take-over, and may copy a value that the earlier cluster then erases. A copy
// keeps its reference in the rows with the same partition value and catalog.Table.Subject.

// maxScannedSubjectCount is the number of subjects that one snapshot serves.
const maxScannedSubjectCount = 200

// copyFinder finds the cluster's rows that have a reference of an erased row of the restored backup.
type copyFinder struct {
	// restored and filter are those of that backup.
	restored *catalog.Catalog
	filter   archive.Filter
	// subjectKeys holds the partition prefixes of the erased rows, with the relation of their catalog.Table.Subject.
	subjectKeys map[string]bool
	references  map[txn.Reference]bool
}

func newCopyFinder(restored *catalog.Catalog, filter archive.Filter) *copyFinder {
	return &copyFinder{restored, filter, map[string]bool{}, map[txn.Reference]bool{}}
}

func buildPartitionPrefix(relation txn.RelationID, key txn.Key) txn.Key {
	return append(txn.NewKey(key.GetHome(), relation), key.PartitionValue()...)
}

func (f *copyFinder) addErasedRow(found *archive.Row) {
	f.subjectKeys[string(buildPartitionPrefix(f.restored.GetTable(found.Key.GetRelation()).Subject, found.Key))] = true
	for reference := range found.Row.IterateReferences() {
		f.references[reference] = true
	}
}

// listSpans returns the spans of current that may have copies for subjectKeys, and the restored table of each relation in them.
func (f *copyFinder) listSpans(current *catalog.Catalog, subjectKeys []string) (spans []txn.Span, tables map[txn.RelationID]*catalog.Table) {
	tables = map[txn.RelationID]*catalog.Table{}
	for _, t := range f.restored.ListTables() {
		live := current.FindTableByIdentity(t.GetIdentity())
		if live == nil || !live.HasPersonalColumn() {
			continue
		}
		tables[live.ID] = t
		for _, subjectKey := range subjectKeys {
			if key := txn.Key(subjectKey); key.GetRelation() == t.Subject {
				spans = append(spans, txn.NewPrefixSpan(buildPartitionPrefix(live.ID, key)))
			}
		}
	}
	return spans, tables
}

// findCopies returns the erased references that the rows of subjectKeys have now.
func (a *Agent) findCopies(ctx context.Context, f *copyFinder, subjectKeys []string) (copies []sql.BackedUpRow, err error) {
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err != nil {
		return nil, err
	}
	_, current, err := a.Gateway.LoadEra(index[a.region].Era)
	if err != nil {
		return nil, err
	}
	spans, tables := f.listSpans(current, subjectKeys)
	var candidates []sql.BackedUpRow
	err = a.Gateway.ScanSpans(ctx, spans, index[a.region], func(page []shard.KeyVersion) {
		for _, stored := range page {
			var erased row.Row
			for reference := range stored.Row.IterateReferences() {
				if f.references[reference] {
					erased = erased.AppendReference(reference)
				}
			}
			if t := tables[stored.Key.GetRelation()]; erased != nil {
				key := append(txn.NewKey(a.region, t.ID), stored.Key[txn.KeyPrefixLength:]...)
				candidates = append(candidates, sql.BackedUpRow{Table: t.GetIdentity(), Key: key, Row: erased})
			}
		}
	})
	for i := 0; i < len(candidates) && err == nil; i++ {
		// An erasure in a child table spares the copies in its parent and siblings. The suffix of the key makes the filter
		// read any owner column from the backup.
		var isReached bool
		if isReached, err = f.filter.IsRowErased(&archive.Row{Key: slices.Clip(candidates[i].Key).AppendNull(), Row: candidates[i].Row}); isReached {
			copies = append(copies, candidates[i])
		}
	}
	return copies, err
}

// eraseCopies scans each subject until one snapshot has no further copy, because a deferred call may copy a copy meanwhile.
func (m *importer) eraseCopies(ctx context.Context, f *copyFinder) error {
	for subjectKeys := range slices.Chunk(slices.Sorted(maps.Keys(f.subjectKeys)), maxScannedSubjectCount) {
		// The field of a dropped column keeps its reference, so each scan finds it again.
		isSubmitted := map[[2]string]bool{}
		for {
			copies, err := m.findCopies(ctx, f, subjectKeys)
			if err != nil {
				return err
			}
			copies = slices.DeleteFunc(copies, func(found sql.BackedUpRow) bool { return isSubmitted[[2]string{string(found.Key), string(found.Row)}] })
			if len(copies) == 0 {
				break
			}
			batcher := erasureBatcher{submit: func(call sql.InternalCall) {
				if err == nil {
					err = m.write(ctx, call, nil)
				}
			}}
			for _, found := range copies {
				isSubmitted[[2]string{string(found.Key), string(found.Row)}] = true
				batcher.addRow(found)
			}
			if batcher.flushRows(); err != nil {
				return err
			}
		}
	}
	return nil
}
