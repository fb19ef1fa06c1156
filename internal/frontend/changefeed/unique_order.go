package changefeed

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A subscriber checks its unique indexes after each change, so a row must release a value before another takes it. The change log
// is in key order, and shows each such transfer as an update of the index entry, which has the primary key of its row.

// uniqueIndex is an index of a published table. A personal one is none, since a subscriber lacks its values.
type uniqueIndex struct {
	*catalog.Index
	table *relation
}

// rowIdentity is the home, the table and the other encoded primary key fields of a row.
type rowIdentity struct {
	home    txn.Home
	tableID txn.RelationID
	fields  string
}

// transfer says that the row receiver has taken a unique value of the row donor.
type transfer struct{ donor, receiver rowIdentity }

// getEncodedField returns nothing beyond the end of stored.
func getEncodedField(stored row.Row, index int) row.Row {
	for ; len(stored) > 0; index-- {
		length := stored.MeasureField()
		if index == 0 {
			return stored[:length]
		}
		stored = stored[length:]
	}
	return nil
}

// identifyRow takes a row or an index entry, in which findField locates the column at an ordinal.
func (r *relation) identifyRow(key txn.Key, stored row.Row, findField func(ordinal int) int) rowIdentity {
	var fields []byte
	for _, ordinal := range r.PrimaryKey {
		if ordinal != r.GetHomeColumn() {
			fields = append(fields, getEncodedField(stored, findField(ordinal))...)
		}
	}
	return rowIdentity{key.GetHome(), r.ID, string(fields)}
}

func (r *relation) findRowField(ordinal int) int { return r.Columns[ordinal].Field }

// decodeTransfer takes an update of an entry of x. An entry has the index's keys and then the rest of the primary key, without the home.
func (x uniqueIndex) decodeTransfer(entry *changelog.Change) transfer {
	ordinals := slices.Clone(x.ListKeyOrdinals(x.table.Table))
	for _, ordinal := range x.table.PrimaryKey {
		if !slices.Contains(ordinals, ordinal) {
			ordinals = append(ordinals, ordinal)
		}
	}
	ordinals = slices.DeleteFunc(ordinals, func(ordinal int) bool { return ordinal == x.table.GetHomeColumn() })
	findField := func(ordinal int) int { return slices.Index(ordinals, ordinal) }
	return transfer{x.table.identifyRow(entry.Key, entry.Previous, findField), x.table.identifyRow(entry.Key, entry.Row, findField)}
}

// isAffectedBy reports whether change may add or remove an entry of x.
func (x uniqueIndex) isAffectedBy(change *changelog.Change) bool {
	isChanged := func(ordinal int) bool {
		field := x.table.findRowField(ordinal)
		return !bytes.Equal(getEncodedField(change.Previous, field), getEncodedField(change.Row, field))
	}
	return change.Key.GetRelation() == x.table.ID && (!isUpdate(change) || slices.ContainsFunc(x.Columns, isChanged) || slices.ContainsFunc(x.ReadColumns, isChanged))
}

// canSplitUpdates reports whether an update of r may be sent as a deletion and an insertion.
func (r *relation) canSplitUpdates() bool {
	return slices.Contains(r.operations, catalog.DeleteOperation) && slices.Contains(r.operations, catalog.InsertOperation)
}

func splitUpdate(update *changelog.Change) (deletion, insertion *changelog.Change) {
	return &changelog.Change{Key: update.Key, Previous: update.Previous}, &changelog.Change{Key: update.Key, Row: update.Row}
}

func isUpdate(change *changelog.Change) bool { return change.Previous != nil && change.Row != nil }

// noteTransfer takes any change of the open transaction.
func (d *decoder) noteTransfer(change *changelog.Change) {
	if x, exists := d.uniqueIndexes[change.Key.GetRelation()]; exists && isUpdate(change) {
		d.transaction.transfers = append(d.transaction.transfers, x.decodeTransfer(change))
	}
}

// rereadPage is the last page that rereadTransaction has read. Its request was for relations and buckets, within the transaction at position.
type rereadPage struct {
	changelog.Page
	position  txn.Position
	relations []txn.RelationID
	buckets   placement.BucketSet
}

// rereadTransaction visits the changes of the open transaction to some relations. One page serves all later transactions that it covers.
func (d *decoder) rereadTransaction(ctx context.Context, ids []txn.RelationID, buckets placement.BucketSet, visit func(*changelog.Change)) error {
	for _, home := range d.pageHomes {
		if err := d.rereadHome(ctx, home, slices.Sorted(slices.Values(ids)), buckets, visit); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) rereadHome(ctx context.Context, home txn.Home, ids []txn.RelationID, buckets placement.BucketSet, visit func(*changelog.Change)) error {
	last, end := cmp.Or(d.lastRereads[home], &rereadPage{}), changelog.Cursor{Position: d.position}
	d.lastRereads[home] = last
	visitPage := func() {
		i := sort.Search(len(last.Changes), func(i int) bool { return !last.Changes[i].Position.Less(d.position) })
		for ; i < len(last.Changes) && last.Changes[i].Position == d.position; i++ {
			visit(&last.Changes[i])
		}
	}
	if last.position.Less(d.position) && !last.Through.Less(end) && last.buckets == buckets && slices.Equal(last.relations, ids) {
		visitPage()
		return nil
	}
	cursor := changelog.Cursor{Position: d.position, Key: txn.NewKey(home, 0)}
	reader := d.stream.service.Changes.OpenReader(changelog.Request{Home: home, After: cursor, Buckets: buckets, Relations: ids})
	for len(ids) > 0 && cursor.Less(end) {
		page, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		*last, cursor = rereadPage{page, d.position, ids, buckets}, page.Through
		visitPage()
	}
	return nil
}

// listContestedIndexes returns the indexes in which one buffered change may release a value that another takes.
func (d *decoder) listContestedIndexes() (ids []txn.RelationID) {
	for id, x := range d.uniqueIndexes {
		affectingCount, hasRelease, hasAcquisition := 0, false, false
		for _, change := range d.buffered {
			if x.isAffectedBy(change) {
				affectingCount, hasRelease, hasAcquisition = affectingCount+1, hasRelease || change.Previous != nil, hasAcquisition || change.Row != nil
			}
		}
		if affectingCount > 1 && hasRelease && hasAcquisition {
			ids = append(ids, id)
		}
	}
	return ids
}

// rereadTransfers sets the transfers of the open transaction from all buckets. It requests every unique index, so that the page
// also serves transactions of other tables.
func (d *decoder) rereadTransfers(ctx context.Context) error {
	contestedIDs := d.listContestedIndexes()
	if d.transaction.transfers = nil; len(contestedIDs) == 0 {
		return nil
	}
	return d.rereadTransaction(ctx, slices.Collect(maps.Keys(d.uniqueIndexes)), placement.GetAllBuckets(), func(entry *changelog.Change) {
		if slices.Contains(contestedIDs, entry.Key.GetRelation()) {
			d.noteTransfer(entry)
		}
	})
}

// orderBufferedChanges follows the last change of a transaction. It moves each donor before its receiver, and breaks each cycle by
// splitting one update. It keeps the key order otherwise.
func (d *decoder) orderBufferedChanges(ctx context.Context) error {
	t := &d.transaction
	if t.commitLSN != 0 || len(d.buffered) < 2 {
		return nil
	} else if d.stream.isSliced() {
		// An entry need not be in the bucket of its rows.
		if err := d.rereadTransfers(ctx); err != nil {
			return err
		}
	}
	if len(t.transfers) == 0 {
		return nil
	}
	byPrevious, byRow := map[rowIdentity]*changelog.Change{}, map[rowIdentity]*changelog.Change{}
	for _, change := range d.buffered {
		r := d.relations[change.Key.GetRelation()]
		byPrevious[r.identifyRow(change.Key, change.Previous, r.findRowField)], byRow[r.identifyRow(change.Key, change.Row, r.findRowField)] = change, change
	}
	donors := map[*changelog.Change][]*changelog.Change{}
	for _, moved := range t.transfers {
		if donor, receiver := byPrevious[moved.donor], byRow[moved.receiver]; donor != nil && receiver != nil && donor != receiver {
			donors[receiver] = append(donors[receiver], donor)
		}
	}
	ordered := make([]*changelog.Change, 0, len(d.buffered))
	// unsent has each visited change, with the part of it that ordered lacks.
	unsent := map[*changelog.Change]*changelog.Change{}
	var visit func(*changelog.Change)
	visit = func(change *changelog.Change) {
		switch part, isVisited := unsent[change]; {
		case !isVisited:
			unsent[change] = change
			for _, donor := range donors[change] {
				visit(donor)
			}
			ordered, unsent[change] = append(ordered, unsent[change]), nil
		case part == change && d.relations[change.Key.GetRelation()].canSplitUpdates():
			deletion, insertion := splitUpdate(change)
			ordered, unsent[change] = append(ordered, deletion), insertion
		}
	}
	for _, change := range d.buffered {
		visit(change)
	}
	d.buffered = ordered
	return nil
}

// sendReleases starts a transaction that is too large for orderBufferedChanges. It finds the indexes with a transfer, and sends
// each part that splitRelease returns first.
func (d *decoder) sendReleases(ctx context.Context) error {
	contested := map[txn.RelationID]uniqueIndex{}
	err := d.rereadTransaction(ctx, slices.Collect(maps.Keys(d.uniqueIndexes)), placement.GetAllBuckets(), func(entry *changelog.Change) {
		if id := entry.Key.GetRelation(); isUpdate(entry) {
			contested[id] = d.uniqueIndexes[id]
		}
	})
	if err != nil {
		return err
	}
	var tableIDs []txn.RelationID
	for _, x := range contested {
		tableIDs, d.transaction.contestedIndexes = append(tableIDs, x.table.ID), append(d.transaction.contestedIndexes, x)
	}
	return d.rereadTransaction(ctx, tableIDs, d.stream.buckets, func(change *changelog.Change) {
		r := d.relations[change.Key.GetRelation()]
		if release, _ := d.splitRelease(change); release != nil && d.isPublished(r, change) && d.publishTransaction() {
			d.sendChange(ctx, r, release)
		}
	})
}

// splitRelease returns the part of change that may release a value of the transaction's contestedIndexes, and the rest. Either may be nil.
func (d *decoder) splitRelease(change *changelog.Change) (release, rest *changelog.Change) {
	index := slices.IndexFunc(d.transaction.contestedIndexes, func(x uniqueIndex) bool { return x.isAffectedBy(change) })
	switch {
	case index >= 0 && change.Row == nil:
		return change, nil
	case index >= 0 && isUpdate(change) && d.transaction.contestedIndexes[index].table.canSplitUpdates():
		return splitUpdate(change)
	}
	return nil, change
}
