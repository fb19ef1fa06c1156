package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// newerBackups keeps the erasures of a restored cluster from reaching other subjects in the backups that followed the
// restored one. It advances each sequence past the values that those have drawn. Applications choose keys too, so it
// also writes a sql.LostKey for the subjects that only they have.
type newerBackups struct {
	importer *importer
	restored *archive.Backup
	catalog  *catalog.Catalog
	requests []*Request
	// prefixHashes has a hash of each partition prefix of the restored tables.
	prefixHashes []uint64
	// counters holds the rows of the sequences, in the region's home and in home Global.
	counters map[string]row.Row
}

// findNewerBackups skips the backups that cannot be read, since they must not prevent a restore.
func (m *importer) findNewerBackups(restored *archive.Backup, c *catalog.Catalog) *newerBackups {
	n := &newerBackups{importer: m, restored: restored, catalog: c, counters: map[string]row.Row{}}
	for name, id := range m.job.request.Inherited {
		var summary Summary
		request := &Request{Name: name, ID: id}
		if m.useBackup(request, summary.load) == nil && summary.CreatedAt.After(restored.CreatedAt) {
			n.requests = append(n.requests, request)
		}
	}
	return n
}

// observeRestoredRow reports whether importRows writes found, in place of the caller.
func (n *newerBackups) observeRestoredRow(found *archive.Row) (isRetained bool) {
	switch {
	case n.requests == nil:
	case sql.IsCounterRow(found.Key):
		n.counters[string(found.Key)] = slices.Clone(found.Row)
		return true
	case n.catalog.GetTable(found.Key.GetRelation()) != nil:
		hash := xxhash.Sum64(found.Key.PartitionPrefix())
		if len(n.prefixHashes) == 0 || n.prefixHashes[len(n.prefixHashes)-1] != hash {
			n.prefixHashes = append(n.prefixHashes, hash)
		}
	}
	return false
}

// importRows follows observeRestoredRow of every homed row.
func (n *newerBackups) importRows(ctx context.Context) error {
	m := n.importer
	err := visitRows(ctx, n.restored, isGlobal, func(found *archive.Row) error {
		n.observeRestoredRow(found)
		return nil
	})
	if err != nil {
		return err
	}
	slices.Sort(n.prefixHashes)
	for _, request := range n.requests {
		err := m.useBackup(request, func(b *archive.Backup) error { return n.importBackup(ctx, b) })
		if err != nil && ctx.Err() == nil {
			m.Logger.Warn("cannot read a newer backup, so the cluster may reuse its keys", "backup", request.Name, "error", err)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(n.counters)) {
		if home := txn.Key(key).GetHome(); !isGlobal(home) {
			if err := m.prepareBatch(ctx, home); err != nil {
				return err
			}
			m.Put(txn.Key(key), n.counters[key])
		}
	}
	return context.Cause(ctx)
}

func (n *newerBackups) importBackup(ctx context.Context, b *archive.Backup) error {
	c, _, err := loadCatalog(b)
	if err != nil {
		return err
	}
	m, subjectIDs := n.importer, n.mapSubjectTables(c)
	isOwnHome := func(home txn.Home) bool { return home == m.region }
	// unshared holds the restored prefixes that the cluster of b had lost, and so can only have reused. It takes a pass
	// of its own, because the segments are not in key order.
	unshared := map[string]bool{}
	err = visitRows(ctx, b, isOwnHome, func(found *archive.Row) error {
		if sql.IsCounterRow(found.Key) {
			n.advanceCounter(found)
		} else if sql.IsLostKeyRow(found.Key) {
			if lost := sql.DecodeLostKey(found.Row); lost.BackupID == n.restored.ID {
				unshared[string(lost.Prefix)] = true
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var previous sql.LostKey
	return visitRows(ctx, b, isOwnHome, func(found *archive.Row) error {
		subjectID, hasSubject := subjectIDs[found.Key.GetRelation()]
		if !hasSubject || found.SegmentName == previous.SegmentName && slices.Equal(found.Key.PartitionPrefix(), previous.Prefix) {
			return nil
		}
		previous = sql.LostKey{BackupID: b.ID, SegmentName: found.SegmentName, Prefix: found.Key.PartitionPrefix()}
		subject := append(txn.NewKey(m.region, subjectID), found.Key.PartitionValue()...)
		if _, isRestored := slices.BinarySearch(n.prefixHashes, xxhash.Sum64(subject)); isRestored && !unshared[string(subject)] {
			return nil
		}
		err := m.prepareBatch(ctx, m.region)
		m.Put(previous.Encode())
		return err
	})
}

// mapSubjectTables maps each table of c whose subjects may have personal values to the restored table of those
// subjects, or to 0 if there is none.
func (n *newerBackups) mapSubjectTables(c *catalog.Catalog) map[txn.RelationID]txn.RelationID {
	subjectIDs, restoredTables := map[txn.RelationID]txn.RelationID{}, n.catalog.ListTables()
	for _, t := range c.ListTables() {
		subject := c.GetTable(t.Subject)
		if !slices.ContainsFunc(c.ListOwnedTables(subject), (*catalog.Table).HasPersonalColumn) {
			continue
		}
		subjectIDs[t.ID] = 0
		if index := slices.IndexFunc(restoredTables, func(other *catalog.Table) bool { return other.GetIdentity() == subject.GetIdentity() }); index >= 0 {
			subjectIDs[t.ID] = restoredTables[index].ID
		} else if namesake := n.catalog.FindTable(subject.Schema, subject.Name); namesake != nil {
			subjectIDs[t.ID] = namesake.ID
		}
	}
	return subjectIDs
}

func (n *newerBackups) advanceCounter(found *archive.Row) {
	globalKey := append(txn.NewKey(txn.Global, found.Key.GetRelation()), found.Key.PartitionValue()...)
	reset := sql.DecodeReservation(n.counters[string(globalKey)])
	if reset.CountReservedValues(found.Row) > reset.CountReservedValues(n.counters[string(found.Key)]) {
		n.counters[string(found.Key)] = slices.Clone(found.Row)
	}
}
