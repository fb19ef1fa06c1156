package backup

import (
	"bytes"
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/storage"
)

// The owner of a row may be on any node. So each node first registers the holders of its own buckets, and the others then
// find those in the key store. If an owner can have an owner itself, its row also goes to a subject segment.

// holderRegistration is the first scan of an export.
type holderRegistration struct {
	*export
	graph   linkGraph
	targets *targetBatch
	// isOwner holds the parents of the owner links that personal values depend on. isNestedOwner holds those tables with an
	// owner link that the links from such a parent lead to, including the parent.
	isOwner, isNestedOwner map[txn.RelationID]bool
	// lastPrefix is the partition prefix of the last registered row.
	lastPrefix txn.Key
	// holderPage is all rows of the snapshot in holderSpan.
	holderPage []storage.KeyVersion
	holderSpan txn.Span
	// builder is nil unless it has rows.
	builder         *archive.SegmentBuilder
	subjectSegments []archive.Segment
}

// registerHolders gives the key store this node's holders, and returns its subject segments. changed is the result of captureChanges.
func (e *export) registerHolders(ctx context.Context, changed []archive.Row) ([]archive.Segment, error) {
	r := &holderRegistration{export: e, graph: newLinkGraph(e.catalog), isOwner: map[txn.RelationID]bool{}, isNestedOwner: map[txn.RelationID]bool{}}
	r.targets = newTargetBatch(e.backup.ID, e.registerTargets)
	r.findOwnerTables()
	// A row that belongs to no table may have values too.
	err := r.targets.addBinding(rowcipher.Binding{})
	for i := 0; i < len(changed) && err == nil; i++ {
		err = r.registerRow(changed[i])
	}
	for _, t := range e.catalog.ListTables() {
		if err == nil {
			err = r.finishSubjectSegment()
		}
		// A table that has lost its personal columns may get one again, and then keeps the generation of its holders.
		mayGetValues := e.backup.IsContinuous && r.graph.recordsHolders[t.ID] && e.catalog.ClusterVersion >= 5
		if err == nil && (e.catalog.ErasesPersonalColumn(t) || mayGetValues) {
			err = e.scanSnapshot(ctx, txn.NewPrefixSpan(txn.NewKey(e.region, t.ID)), func(found archive.Row) error {
				if _, isChanged := e.changedRows[string(found.Key)]; isChanged {
					return nil
				}
				return r.registerRow(found)
			})
		}
	}
	if err == nil {
		err = r.finishSubjectSegment()
	}
	if err != nil {
		return nil, err
	}
	return r.subjectSegments, r.targets.flushTargets()
}

// registrationChunkCount divides the shards, so that stalledBackupTimeout applies to a small part of a large key store.
const registrationChunkCount = 16

func (e *export) registerTargets(targets []holder.Target) error {
	chunks := map[repository.ShardNumber][]holder.Target{}
	for _, target := range targets {
		index := repository.GetShardNumber(target.Holder.Key) % registrationChunkCount
		chunks[index] = append(chunks[index], target)
	}
	for _, chunk := range chunks {
		if err := e.job.callExportVolume(func() error { return e.repository.RegisterTargets(e.ledgerEntry, chunk) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *holderRegistration) findOwnerTables() {
	isReached := map[txn.RelationID]bool{}
	var visitAncestors func(txn.RelationID)
	visitAncestors = func(id txn.RelationID) {
		if isReached[id] {
			return
		}
		isReached[id], r.isNestedOwner[id] = true, slices.ContainsFunc(r.graph.listLinks(id), isOwnerLink)
		for _, link := range r.graph.listLinks(id) {
			visitAncestors(link.Parent)
		}
	}
	for _, t := range r.catalog.ListTables() {
		for _, link := range r.graph.listLinks(t.ID) {
			if isOwnerLink(link) && r.catalog.ErasesPersonalColumn(t) {
				r.isOwner[link.Parent] = true
				visitAncestors(link.Parent)
			}
		}
	}
}

func (r *holderRegistration) registerRow(found archive.Row) error {
	relation := found.Key.GetRelation()
	if found.Key.GetHome() != r.region || r.catalog.GetTable(relation) == nil {
		return nil
	}
	if r.isNestedOwner[relation] {
		if err := r.addSubjectRow(found); err != nil {
			return err
		}
	}
	prefix := found.Key.PartitionPrefix()
	// The changes may give values to a subject that has none yet.
	isRequired := r.isOwner[relation] || r.backup.IsContinuous && r.graph.recordsHolders[relation]
	if bytes.Equal(prefix, r.lastPrefix) || !isRequired && !r.graph.hasPersonalValues(r.region, &found) {
		return nil
	}
	r.lastPrefix = prefix
	targets, err := readTargets(r.catalog, r.graph.followSubjectLinks(found.Key), r.readHolderRow)
	if err != nil {
		return err
	}
	return r.targets.addBinding(rowcipher.Binding{Targets: targets})
}

// holderPageBytes is the size of holderRegistration.holderPage.
const holderPageBytes = 2 << 10

// readHolderRow is readRowAtSeal for catalog.HolderRelation. It reads ahead, because a table has its keys in the order of that relation.
func (r *holderRegistration) readHolderRow(key txn.Key) (_ row.Row, err error) {
	if stored, isChanged := r.changedRows[string(key)]; isChanged {
		return stored, nil
	}
	if bytes.Compare(key, r.holderSpan.Start) < 0 || bytes.Compare(key, r.holderSpan.End) >= 0 {
		r.holderSpan = txn.Span{Start: key, End: txn.NewKey(r.region, catalog.HolderRelation+1)}
		if r.holderPage, err = r.watcher.ScanSnapshot(r.holderSpan, holderPageBytes); err != nil {
			return nil, err
		} else if len(r.holderPage) > 0 {
			r.holderSpan.End = r.holderPage[len(r.holderPage)-1].Key.GetSuccessor()
		}
	}
	if index, exists := slices.BinarySearchFunc(r.holderPage, key, func(stored storage.KeyVersion, key txn.Key) int { return bytes.Compare(stored.Key, key) }); exists {
		return r.holderPage[index].Row, nil
	}
	return nil, nil
}

// newZeroTarget returns the target of subject, a key of a table of source, if that has no holder row.
func newZeroTarget(source catalog.HolderSource, subject holder.Subject) holder.Target {
	return holder.Target{Holder: source.DecodeHolder([]byte(subject.Key), nil), Table: subject.Table}
}

// readTargets calls c.ReadTarget with each of subjectKeys.
func readTargets(c *catalog.Catalog, subjectKeys []txn.Key, getRow func(txn.Key) (row.Row, error)) (targets []holder.Target, err error) {
	// The tables of one key prefix share a holder row.
	var lastKey txn.Key
	var lastRow row.Row
	getHolderRow := func(key txn.Key) (_ row.Row, err error) {
		if !bytes.Equal(key, lastKey) {
			lastKey = key
			lastRow, err = getRow(key)
		}
		return lastRow, err
	}
	targets = make([]holder.Target, len(subjectKeys))
	for i := 0; i < len(targets) && err == nil; i++ {
		targets[i], err = c.ReadTarget(subjectKeys[i], getHolderRow)
	}
	return targets, err
}

func (r *holderRegistration) addSubjectRow(found archive.Row) error {
	if r.builder == nil {
		r.builder = r.backup.NewSubjectSegment(r.part, len(r.subjectSegments), r.seal)
	}
	if r.builder.Add(found); r.builder.CountBytes() < targetSegmentBytes {
		return nil
	}
	return r.finishSubjectSegment()
}

func (r *holderRegistration) finishSubjectSegment() error {
	if r.builder == nil {
		return nil
	}
	segment, err := r.writeSegment(r.builder)
	r.builder, r.subjectSegments = nil, append(r.subjectSegments, segment)
	return err
}
