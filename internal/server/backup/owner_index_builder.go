package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// ownerIndexBuilder follows the links of the cluster through the rows of a backup, at each position before end.
type ownerIndexBuilder struct {
	*rowHistory
	index *ownerIndex
	links []catalog.FollowedLink
	// isIndexed holds the tables whose changes may lack an owner, and isStored also those whose rows lead there.
	isIndexed, isStored map[catalog.TableIdentity]bool
	// identities is keyed by the relations of all catalogs so far.
	identities map[txn.RelationID]catalog.TableIdentity
	// graphs has each catalog of the backup with links, in order.
	graphs []eraGraph
	end    txn.Position
}

type eraGraph struct {
	linkGraph
	era txn.Era
}

var errEndedBeforeDeclaration = errors.New("it has ended before a subject key with an owner column was declared: delete the backup")

// buildOwnerIndex waits until the chain of b has declarations, which concern the tables unbound. The caller must close the result.
func (a *Agent) buildOwnerIndex(ctx context.Context, b *archive.Backup, live *catalog.Catalog, unbound []catalog.TableIdentity, hasEnded func() bool) (_ *ownerIndex, err error) {
	x := &ownerIndexBuilder{
		index: &ownerIndex{tables: unbound, declarations: listIndexedDeclarations(live, unbound)}, links: live.ListFollowedLinks(), end: repository.MaxPosition,
		isIndexed: map[catalog.TableIdentity]bool{}, isStored: map[catalog.TableIdentity]bool{}, identities: map[txn.RelationID]catalog.TableIdentity{},
	}
	x.selectTables(unbound)
	if x.rowHistory, err = a.openRowHistory(b); err != nil {
		return nil, err
	}
	defer x.close()
	if err := x.loadVersions(ctx, hasEnded); err != nil {
		return nil, err
	} else if x.index.temporaryStore, err = a.openTemporaryStore(); err != nil {
		return nil, err
	}
	err = x.visitVersions(func(change *archive.Row) error { return cmp.Or(context.Cause(ctx), x.indexChange(change)) })
	if err = cmp.Or(err, x.index.commitEntries()); err != nil {
		x.index.close()
		return nil, err
	}
	return x.index, nil
}

func (x *ownerIndexBuilder) selectTables(tables []catalog.TableIdentity) {
	isAncestor := map[catalog.TableIdentity]bool{}
	for tables = slices.Clone(tables); len(tables) > 0; tables = tables[1:] {
		x.isIndexed[tables[0]] = true
		markAncestors(isAncestor, x.links, tables[0])
		for _, link := range x.links {
			if link.Parent == tables[0] && !x.isIndexed[link.Child] {
				tables = append(tables, link.Child)
			}
		}
	}
	for _, link := range x.links {
		x.isStored[link.Child] = x.isStored[link.Child] || x.isIndexed[link.Child] || isAncestor[link.Child] && link.OwnerField >= 0
	}
}

// loadVersions reads the chain up to the first era whose catalog has all declarations, and makes that era's start the end.
func (x *ownerIndexBuilder) loadVersions(ctx context.Context, hasEnded func() bool) error {
	rows, seal, err := x.backup.ReadCatalog(catalog.RelationID)
	if err != nil {
		return err
	}
	store := newCatalogStore(rows)
	addCatalog := func(era txn.Era) error {
		c, err := catalog.Load(store)
		if err == nil {
			x.addGraph(c, era)
		}
		return err
	}
	var lastNumber uint64
	for err = addCatalog(seal.Era); err == nil && x.end == repository.MaxPosition; {
		if x.last.Number == lastNumber {
			isEnded := hasEnded()
			if lastNumber, err = x.chain.FindLastNumber(); err == nil && x.last.Number == lastNumber && isEnded {
				return cmp.Or(x.checkEndedChain(), x.commitEntries())
			} else if x.last.Number == lastNumber && !clock.SleepUnlessDone(ctx, rewritePollInterval) {
				return context.Cause(ctx)
			}
			continue
		}
		var changes []archive.Row
		changes, err = x.readNextChanges(ctx)
		definitions := slices.DeleteFunc(slices.Clone(changes), func(change archive.Row) bool {
			return !isGlobal(change.Key.GetHome()) || change.Key.GetRelation() != catalog.RelationID
		})
		for i := 0; i < len(definitions) && err == nil && x.end == repository.MaxPosition; i++ {
			era := definitions[i].Position.Era
			if err = store.Put(definitions[i].Key, append(row.Row(nil), definitions[i].Row...)); err == nil && (i+1 == len(definitions) || definitions[i+1].Position.Era != era) {
				err = addCatalog(era)
			}
		}
		for i := 0; i < len(changes) && err == nil; i++ {
			if change := &changes[i]; !isGlobal(change.Key.GetHome()) && x.isStored[x.identities[change.Key.GetRelation()]] && change.Position.Less(x.end) {
				err = x.addVersion(change)
			}
		}
	}
	return cmp.Or(err, x.commitEntries())
}

// checkEndedChain fails if the cluster may have given a row an owner after the end of the chain, and before its declaration.
func (x *ownerIndexBuilder) checkEndedChain() error {
	last := x.graphs[len(x.graphs)-1].catalog
	if slices.ContainsFunc(x.index.declarations, func(declared catalog.Declaration) bool {
		return declared.OwnerField >= 0 && !hasDeclaration(last, declared)
	}) {
		return errEndedBeforeDeclaration
	}
	return nil
}

func (x *ownerIndexBuilder) addGraph(c *catalog.Catalog, era txn.Era) {
	graph := newLinkGraph(c)
	clear(graph.ownLinks)
	for _, link := range x.links {
		child, parent := graph.getRelation(link.Child), graph.getRelation(link.Parent)
		graph.addedLinks[child] = append(graph.addedLinks[child], catalog.Link{Child: child, Parent: parent, OwnerField: link.OwnerField})
	}
	tables := c.ListTables()
	if c.Stage != nil {
		tables = slices.Concat(tables, c.Stage.Next.ListTables())
	}
	for _, t := range tables {
		x.identities[t.ID] = t.GetIdentity()
	}
	x.graphs = append(x.graphs, eraGraph{graph, era})
	if !slices.ContainsFunc(x.index.declarations, func(declared catalog.Declaration) bool { return !hasDeclaration(c, declared) }) {
		x.end = txn.Position{Era: era}
	}
}

// indexChange lists change under each owner that its row had while it kept one of its values. If the row lost them before its
// owner column was filled, they belong to its first owner.
func (x *ownerIndexBuilder) indexChange(change *archive.Row) error {
	if len(change.Encrypted.Binding) == 0 || !x.isIndexed[x.identities[change.Key.GetRelation()]] {
		return nil
	}
	binding, err := rowcipher.DecodeChangeBinding(change.Encrypted.Binding)
	if err != nil {
		return err
	}
	references, ownedFrom := listFieldReferences(change.Row, binding.Fields), map[holder.Subject]txn.Position{}
	var previous rowSubjects
	for at := change.Position; ; {
		state := &rowState{history: x.rowHistory, at: at, next: x.end}
		var current rowSubjects
		stored, err := state.getRow(change.Key)
		hasValue := slices.ContainsFunc(references, stored.RefersTo)
		isOwned := err == nil && at.Less(x.end) && stored != nil && (hasValue || !previous.isComplete)
		if isOwned {
			current, err = x.listSubjects(change.Key, state)
		}
		if !hasValue && slices.ContainsFunc(previous.all, func(subject holder.Subject) bool { return !slices.Contains(current.all, subject) }) {
			current, isOwned = rowSubjects{}, false
		}
		for owner, from := range ownedFrom {
			if !slices.Contains(current.all, owner) {
				err = cmp.Or(err, x.index.addChange(repository.OwnedChange{Owner: owner, Subject: binding.Subjects[0], Position: change.Position, OwnedFrom: from, OwnedUntil: at}))
				delete(ownedFrom, owner)
			}
		}
		for _, owner := range current.all {
			switch {
			case slices.Contains(binding.Subjects, owner):
			case slices.Contains(current.byPrefix, owner):
				err = cmp.Or(err, x.index.addChange(repository.OwnedChange{Owner: owner, Subject: binding.Subjects[0]}))
			default:
				ownedFrom[owner] = cmp.Or(ownedFrom[owner], at)
			}
		}
		if err != nil || !isOwned {
			return err
		}
		current.isComplete = current.isComplete || previous.isComplete
		at, previous = state.next, current
	}
}

func listFieldReferences(stored row.Row, fields []int) (references []txn.Reference) {
	var field row.Field
	for number := 0; len(stored) > 0; number++ {
		if stored = stored.DecodeNext(&field); slices.Contains(fields, number) {
			references = append(references, field.Reference)
		}
	}
	return references
}

// rowSubjects is the subjects of a row at one position.
type rowSubjects struct {
	// byPrefix holds those of all that no owner column selects.
	all, byPrefix []holder.Subject
	// isComplete means that every link has led to a subject.
	isComplete bool
}

func (x *ownerIndexBuilder) listSubjects(key txn.Key, state *rowState) (rowSubjects, error) {
	index := sort.Search(len(x.graphs), func(i int) bool { return x.graphs[i].era > state.at.Era })
	if index < len(x.graphs) {
		state.next = txn.MinPosition(state.next, txn.Position{Era: x.graphs[index].era})
	}
	graph := x.graphs[index-1]
	keys, err := graph.followLinks(key, state.getRow)
	isComplete := keys != nil
	for _, child := range keys {
		for _, link := range graph.listLinks(child.GetRelation()) {
			isComplete = isComplete && slices.ContainsFunc(keys, func(parent txn.Key) bool { return parent.GetRelation() == link.Parent })
		}
	}
	return rowSubjects{graph.convertSubjectKeys(keys), graph.convertSubjectKeys(graph.followSubjectLinks(key)), isComplete}, err
}

// rowState reads rows at one position. next is the lowest position at which one of them changes.
type rowState struct {
	history  *rowHistory
	at, next txn.Position
}

func (s *rowState) getRow(key txn.Key) (row.Row, error) {
	if next, err := s.history.findVersion(key, s.at, true); err != nil {
		return nil, err
	} else if next != nil {
		s.next = txn.MinPosition(s.next, next.Position)
	}
	return s.history.readRow(key, s.at)
}
