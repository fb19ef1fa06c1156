package backup

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

const (
	// rowsPerLiveSnapshot is the number of rows whose live owners one snapshot serves.
	rowsPerLiveSnapshot = 200
	// maxLiveSnapshotCount is the number of those that a re-encryption reads at once.
	maxLiveSnapshotCount = 8
)

// ownerSource gives a re-encryption the cluster's rows.
type ownerSource interface {
	// awaitCaptures returns the rows as of each declaration that this node has captured.
	awaitCaptures(ctx context.Context) []*declarationCapture
	// useLiveRows calls use with a new snapshot.
	useLiveRows(ctx context.Context, use func(liveRows) error) error
}

// liveRows is a snapshot of the cluster.
type liveRows struct {
	catalog *catalog.Catalog
	readRow func(txn.Key) (_ row.Row, writtenAt txn.Time, _ error)
}

func (l liveRows) getRow(key txn.Key) (row.Row, error) {
	stored, _, err := l.readRow(key)
	return stored, err
}

// reencryption binds the rows of a backup to the owners that late links give them. Two sources name such an owner: the link's
// column in the backup, and the row that had a value of the backed-up one at the declaration. A row gets the owners of both,
// except that in a continuous backup the values that the second had get only its owners. Before cluster version 6 it needs all of them.
type reencryption struct {
	writer   *rewriter
	region   txn.Home
	current  archive.Manifest
	missing  []catalog.MissingLink
	source   ownerSource
	captures []*declarationCapture
	// connectedTables holds, by the declaration of one of missing, the tables that a later, captured one has connected to its child.
	connectedTables map[catalog.Declaration][]catalog.TableIdentity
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
func reencryptBackup(b *archive.Backup, repo *repository.Repository, region txn.Home, links lateLinks, source ownerSource,
	runRewrite func(func(context.Context) error) error,
) (archive.Manifest, error) {
	manifest, err := b.ReadManifest()
	if err != nil {
		return manifest, err
	}
	if r := newReencryption(b, repo, region, links, manifest, source); r != nil {
		if err := runRewrite(r.run); err != nil {
			return manifest, err
		}
		manifest = r.writer.Manifest
	}
	return manifest, destroyReplacedSegments(b, repo, links.backupCatalog, manifest)
}

// newReencryption returns nil if current, the manifest of b, has all of links.
func newReencryption(b *archive.Backup, repo *repository.Repository, region txn.Home, links lateLinks, current archive.Manifest, source ownerSource) *reencryption {
	c := links.backupCatalog
	r := &reencryption{
		region: region, current: current, missing: links.missing, source: source, graph: newLinkGraph(c),
		connectedTables: map[catalog.Declaration][]catalog.TableIdentity{},
		identities:      map[txn.RelationID]catalog.TableIdentity{}, isRewritten: map[txn.RelationID]bool{}, finder: b.NewRowFinder(current.Segments),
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

// isRelevant reports whether declared follows the backup, and is on the column of a link that the backup lacks.
func (r *reencryption) isRelevant(declared catalog.Declaration) bool {
	return !hasDeclaration(r.graph.catalog, declared) &&
		slices.ContainsFunc(r.missing, func(link catalog.MissingLink) bool { return sharesOwnerColumn(link.DroppedLink, declared.DroppedLink) })
}

func (r *reencryption) addConnectedTables(capture *declarationCapture) {
	for _, captured := range capture.declarations {
		isAbove := map[catalog.TableIdentity]bool{}
		markAncestors(isAbove, capture.catalog.ListFollowedLinks(), captured.Parent)
		for _, link := range r.missing {
			if declared := link.GetDeclaration(); isAbove[link.Child] && hasDeclaration(capture.catalog, declared) && capture.catalog.ClusterVersion >= 5 {
				r.connectedTables[declared] = append(r.connectedTables[declared], captured.Child)
			}
		}
	}
}

func (r *reencryption) run(ctx context.Context) error {
	for _, capture := range r.source.awaitCaptures(ctx) {
		if slices.ContainsFunc(capture.declarations, r.isRelevant) {
			r.captures = append(r.captures, capture)
			r.addConnectedTables(capture)
		}
	}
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
func (r *reencryption) bindRows(ctx context.Context, rows []archive.Row) ([][]plannedPart, error) {
	var indexes []int
	for i := range rows {
		if r.isRewritten[rows[i].Key.GetRelation()] && len(rows[i].Encrypted.Ciphertext) > 0 {
			indexes = append(indexes, i)
		}
	}
	parts := make([][]plannedPart, len(rows))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxLiveSnapshotCount)
	for chunk := range slices.Chunk(indexes, rowsPerLiveSnapshot) {
		group.Go(background.Guard(func() error {
			cipher := rowcipher.New(r.keyring, r.writer.backup.ID)
			return r.source.useLiveRows(ctx, func(live liveRows) (err error) {
				for _, i := range chunk {
					if parts[i], err = r.planParts(&rows[i], cipher, live); err != nil {
						return err
					}
				}
				return nil
			})
		}))
	}
	return parts, group.Wait()
}

// planParts returns one part for each set of owners among the values of found.
func (r *reencryption) planParts(found *archive.Row, cipher *rowcipher.Cipher, live liveRows) (parts []plannedPart, _ error) {
	for _, source := range found.ListParts() {
		binding, isReadable, err := cipher.DecryptRow(&source)
		if err != nil {
			return nil, err
		} else if !isReadable {
			continue
		}
		groups, err := r.groupValues(&source, live)
		for i := 0; i < len(groups) && err == nil; i++ {
			var targets []holder.Target
			source.Values = groups[i]
			targets, err = r.addOwners(&source, binding.Targets, live)
			index := slices.IndexFunc(parts, func(part plannedPart) bool { return slices.Equal(part.binding.Targets, targets) })
			if index < 0 {
				index, parts = len(parts), append(parts, plannedPart{binding: rowcipher.Binding{Generation: uint64(r.writer.Generation), Targets: targets}})
			}
			for reference := range groups[i].All() {
				parts[index].references = append(parts[index].references, reference)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if parts == nil { // an erased row loses its ciphertexts
		parts = []plannedPart{{binding: rowcipher.Binding{Generation: uint64(r.writer.Generation)}}}
	}
	return parts, nil
}

// groupValues divides the Values of found by which of the captures, and whether live, still have them. Only a continuous backup
// gives such groups different owners.
func (r *reencryption) groupValues(found *archive.Row, live liveRows) (groups []personal.Values, _ error) {
	groups = []personal.Values{found.Values}
	if !r.writer.ledgerEntry.IsContinuous || live.catalog.ClusterVersion < 6 {
		return groups, nil
	}
	divideGroups := func(c *catalog.Catalog, getRow func(txn.Key) (row.Row, error)) error {
		key := r.buildLiveKey(found, c)
		if key == nil {
			return nil
		}
		stored, err := getRow(key)
		var divided []personal.Values
		for _, values := range groups {
			divided = append(divided, selectValues(values, stored.RefersTo), selectValues(values, func(reference txn.Reference) bool { return !stored.RefersTo(reference) }))
		}
		groups = slices.DeleteFunc(divided, func(values personal.Values) bool { return len(values) == 0 })
		return err
	}
	for _, capture := range r.captures {
		if err := divideGroups(capture.catalog, capture.getRow); err != nil {
			return nil, err
		}
	}
	err := divideGroups(live.catalog, live.getRow)
	return groups, err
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
