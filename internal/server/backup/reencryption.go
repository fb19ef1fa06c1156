package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	// rowsPerLiveSnapshot is the number of rows whose live owners one snapshot serves.
	rowsPerLiveSnapshot = 200
	// maxLiveSnapshotCount is the number of those that a re-encryption reads at once.
	maxLiveSnapshotCount = 8
)

// liveRowSource calls use with the catalog and the shared rows of a new snapshot of the cluster.
type liveRowSource func(ctx context.Context, use func(c *catalog.Catalog, getRow func(txn.Key) (row.Row, error)) error) error

// reencryption binds the rows of a backup to the owners that late links give them. Two sources name such an owner: the link's
// column in the backup, and a live row that still has a value of the backed-up one. A row gets the owners of both.
type reencryption struct {
	writer      *rewriter
	region      txn.Home
	current     archive.Manifest
	missing     []catalog.MissingLink
	useLiveRows liveRowSource
	// keyring serves the rows of current.
	keyring *repository.Keyring
	// graph has those of missing whose column the backup has.
	graph linkGraph
	// identities is keyed by the relations of graph.
	identities map[txn.RelationID]catalog.TableIdentity
	// isRewritten holds the tables whose values an erasure reaches through a link that current lacks.
	isRewritten map[txn.RelationID]bool

	finderMutex sync.Mutex
	finder      *archive.RowFinder
}

// reencryptBackup returns a manifest of b that has all of links, and whose predecessors are destroyed. It passes any rewrite to runRewrite.
func reencryptBackup(b *archive.Backup, repo *repository.Repository, region txn.Home, links lateLinks, useLiveRows liveRowSource,
	runRewrite func(func(context.Context) error) error,
) (archive.Manifest, error) {
	manifest, err := b.ReadManifest()
	if err != nil {
		return manifest, err
	}
	if r := newReencryption(b, repo, region, links, manifest, useLiveRows); r != nil {
		if err := runRewrite(r.run); err != nil {
			return manifest, err
		}
		manifest = r.writer.Manifest
	}
	return manifest, destroyReplacedSegments(b, repo, links.backupCatalog, manifest)
}

// newReencryption returns nil if current, the manifest of b, has all of links.
func newReencryption(b *archive.Backup, repo *repository.Repository, region txn.Home, links lateLinks, current archive.Manifest, useLiveRows liveRowSource) *reencryption {
	c := links.backupCatalog
	r := &reencryption{
		region: region, current: current, missing: links.missing, useLiveRows: useLiveRows, graph: newLinkGraph(c),
		identities: map[txn.RelationID]catalog.TableIdentity{}, isRewritten: map[txn.RelationID]bool{}, finder: b.NewRowFinder(current.Segments),
	}
	r.writer = &rewriter{b.NewRewrite(current), b, repo, repo.FindBackup(b.ID), r.bindRows}
	r.keyring = repo.NewKeyring(r.writer.ledgerEntry)
	isVisited := map[catalog.TableIdentity]bool{}
	for _, link := range r.missing {
		child, parent := r.graph.getRelation(link.Child), r.graph.getRelation(link.Parent)
		if r.identities[parent] = link.Parent; link.HasColumn {
			r.graph.addedLinks[child] = append(r.graph.addedLinks[child], catalog.Link{Child: child, Parent: parent, OwnerField: link.BackupField})
		}
		if !slices.Contains(r.writer.AddedLinks, link.GetDeclaration()) {
			r.writer.AddedLinks = append(r.writer.AddedLinks, link.GetDeclaration())
			r.markDescendants(link.Child, isVisited)
		}
	}
	for _, t := range c.ListTables() {
		if r.identities[t.ID] = t.GetIdentity(); isVisited[t.GetIdentity()] && t.HasPersonalColumn() {
			r.isRewritten[t.ID], r.writer.TableGenerations[t.ID] = true, r.writer.Generation
		}
	}
	if len(isVisited) == 0 {
		return nil
	}
	return r
}

func (r *reencryption) markDescendants(identity catalog.TableIdentity, isVisited map[catalog.TableIdentity]bool) {
	if isVisited[identity] {
		return
	}
	isVisited[identity] = true
	if t := r.graph.catalog.FindTableByIdentity(identity); t != nil {
		for _, descendant := range r.graph.catalog.ListErasedTables(t) {
			r.markDescendants(descendant.GetIdentity(), isVisited)
		}
	}
	for _, link := range r.missing {
		if link.Parent == identity {
			r.markDescendants(link.Child, isVisited)
		}
	}
}

func (r *reencryption) run(ctx context.Context) error {
	var replaced []archive.Segment
	for _, segment := range r.current.Segments {
		isReplaced := false
		for id := range r.isRewritten {
			isReplaced = isReplaced || segment.Home == r.region && segment.FirstRelation <= id && id <= segment.LastRelation
		}
		if isReplaced {
			replaced = append(replaced, segment)
		} else {
			r.writer.Segments = append(r.writer.Segments, segment)
		}
	}
	return r.writer.replaceSegments(ctx, replaced)
}

// bindRows implements rewriter.bindRows.
func (r *reencryption) bindRows(ctx context.Context, rows []archive.Row) ([]*rowcipher.Binding, error) {
	var indexes []int
	for i := range rows {
		if r.isRewritten[rows[i].Key.GetRelation()] && len(rows[i].Encrypted.Ciphertext) > 0 {
			indexes = append(indexes, i)
		}
	}
	bindings := make([]*rowcipher.Binding, len(rows))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxLiveSnapshotCount)
	for chunk := range slices.Chunk(indexes, rowsPerLiveSnapshot) {
		group.Go(func() error {
			cipher := rowcipher.New(r.keyring, r.writer.backup.ID)
			return r.useLiveRows(ctx, func(live *catalog.Catalog, getLiveRow func(txn.Key) (row.Row, error)) error {
				for _, i := range chunk {
					binding, isReadable, err := cipher.DecryptRow(&rows[i])
					if isReadable {
						binding.Targets, err = r.addOwners(&rows[i], binding.Targets, live, getLiveRow)
					}
					if err != nil {
						return err
					}
					bindings[i] = &rowcipher.Binding{Generation: uint64(r.writer.Generation), Targets: binding.Targets}
				}
				return nil
			})
		})
	}
	return bindings, group.Wait()
}

// addOwners returns previous, the targets of found, and those to which the late links lead from there.
func (r *reencryption) addOwners(found *archive.Row, previous []holder.Target, live *catalog.Catalog, getLiveRow func(txn.Key) (row.Row, error)) ([]holder.Target, error) {
	liveTargets, err := r.readLiveTargets(found, live, getLiveRow)
	if err != nil {
		return nil, err
	}
	subjectKeys, err := r.graph.followLinks(found.Key, prependRow(found, r.findRow))
	targets := slices.Clone(previous)
	for i := 0; i < len(subjectKeys) && err == nil; i++ {
		subject := holder.Subject{Table: holder.Table(r.identities[subjectKeys[i].GetRelation()]), Key: string(subjectKeys[i].PartitionValue())}
		isSubject := func(target holder.Target) bool { return target.GetSubject() == subject }
		if slices.ContainsFunc(previous, isSubject) {
			continue
		}
		var target holder.Target
		var isRecorded bool
		if target, isRecorded, err = r.readBackupTarget(subjectKeys[i], subject, live); isRecorded || !slices.ContainsFunc(liveTargets, isSubject) {
			targets = append(targets, target)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, target := range liveTargets {
		if !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	for _, link := range r.missing {
		wasAdded := slices.ContainsFunc(r.current.AddedLinks, func(added catalog.Declaration) bool {
			return added.Child == link.Child && added.OwnerField == link.OwnerField
		})
		wasDecided := link.IsResumed || wasAdded && containsTable(previous, link.Child)
		if !containsTable(targets, link.Child) || containsTable(targets, link.Parent) || wasDecided {
			continue
		}
		// A live row whose link leads nowhere shows that the values have no owner.
		if parent := live.FindTableByIdentity(link.Parent); parent == nil || !containsTable(liveTargets, link.Child) || !slices.Contains(live.ListChildLinks(parent), link.DroppedLink) {
			return nil, fmt.Errorf("neither the backup nor a live row names the owner of a row of table %q, which got a subject key later: delete the backup",
				r.graph.catalog.GetTable(found.Key.GetRelation()).Name)
		}
	}
	return targets, nil
}

func containsTable(targets []holder.Target, identity catalog.TableIdentity) bool {
	return slices.ContainsFunc(targets, func(target holder.Target) bool { return target.Table == holder.Table(identity) })
}

func (r *reencryption) findRow(key txn.Key) (row.Row, error) {
	r.finderMutex.Lock()
	defer r.finderMutex.Unlock()
	return r.finder.FindRow(key)
}

// readBackupTarget returns the holder of subject, which has subjectKey, in the backup. If that did not record the holders of
// its table, it returns the one that the key had when the cluster started to.
func (r *reencryption) readBackupTarget(subjectKey txn.Key, subject holder.Subject, live *catalog.Catalog) (_ holder.Target, isRecorded bool, _ error) {
	c, identity := r.graph.catalog, catalog.TableIdentity(subject.Table)
	if t := c.FindTableByIdentity(identity); t != nil && r.graph.recordsHolders[c.FindTableByIdentity(c.GetHolderSource(t).Table).ID] {
		target, err := c.ReadTarget(subjectKey, r.findRow)
		return target, true, err
	}
	source, exists := live.FindHolderSource(identity)
	if !exists {
		source = catalog.HolderSource{Table: identity}
	}
	return newZeroTarget(source, subject), false, nil
}

// readLiveTargets returns the targets of the live row with the key of found, or nil unless that has a reference of found.
func (r *reencryption) readLiveTargets(found *archive.Row, live *catalog.Catalog, getLiveRow func(txn.Key) (row.Row, error)) ([]holder.Target, error) {
	t := live.FindTableByIdentity(r.identities[found.Key.GetRelation()])
	if t == nil {
		return nil, nil
	}
	key := append(txn.NewKey(r.region, t.ID), found.Key[txn.KeyPrefixLength:]...)
	stored, err := getLiveRow(key)
	if err != nil || !slices.ContainsFunc(slices.Collect(found.Row.IterateReferences()), stored.RefersTo) {
		return nil, err
	}
	subjectKeys, err := live.ListSubjectKeys(key, prependRow(&archive.Row{Key: key, Row: stored}, getLiveRow))
	if err != nil {
		return nil, err
	}
	return readTargets(live, subjectKeys, getLiveRow)
}

// destroyReplacedSegments destroys the secrets and the files of the generations before manifest. c is the catalog of b.
func destroyReplacedSegments(b *archive.Backup, r *repository.Repository, c *catalog.Catalog, manifest archive.Manifest) error {
	if manifest.Generation == 0 {
		return nil
	}
	var targets []holder.Target
	for id, current := range manifest.TableGenerations {
		for generation := range uint64(current) {
			targets = append(targets, repository.NewSegmentTarget(b.ID, holder.Table(c.GetTable(id).GetIdentity()), generation))
		}
	}
	if err := r.DestroySegmentSecrets(targets); err != nil {
		return err
	}
	return b.DeleteReplacedSegments(manifest)
}
