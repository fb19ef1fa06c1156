package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// unboundTables holds the tables whose changes in a continuous backup may precede their subject key.
type unboundTables struct {
	// archived holds those of which the chain has values, and unchecked the others, whose declaration it has yet to pass.
	archived, unchecked []catalog.TableIdentity
}

// findUnboundTables compares the continuous backup of entry, which has the catalog base, with live.
func (a *Agent) findUnboundTables(entry registration, base, live *catalog.Catalog) (tables unboundTables, _ error) {
	if !slices.ContainsFunc(live.GetHistory(), func(event catalog.HistoryEvent) bool {
		return event.Kind == catalog.LinkAdded && event.Time > base.FindDeclarationTime(event.Link.Child)
	}) {
		return tables, nil
	}
	last, err := a.findLastIncrement(entry)
	for _, link := range live.ListFollowedLinks() {
		var bound archive.ChainTable
		if index := slices.IndexFunc(last.Tables, func(t archive.ChainTable) bool { return t.TableIdentity == link.Child }); index >= 0 {
			bound = last.Tables[index]
		}
		switch {
		case live.FindDeclarationTime(link.Child) <= max(bound.DeclaredAt, base.FindDeclarationTime(link.Child)):
		case bound.HasValues:
			tables.archived = append(tables.archived, link.Child)
		case entry.isContinuous && last.EndReason == "":
			tables.unchecked = append(tables.unchecked, link.Child)
		}
	}
	return tables, err
}

// findLastIncrement returns the end of the chain of the region's home, which may be outdated while that grows.
func (a *Agent) findLastIncrement(entry registration) (last archive.Increment, _ error) {
	archivers, _ := a.listArchivers()
	if c := archivers[chainID{entry.id, a.region}]; c != nil && c.last.Load() != nil {
		return *c.last.Load(), nil
	}
	err := a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) (err error) {
		last, err = b.OpenChain(a.region, txn.Seal{}).ReadLast()
		return err
	})
	return last, err
}

// listIndexedDeclarations returns the declarations of live that can give a row of tables an owner.
func listIndexedDeclarations(live *catalog.Catalog, tables []catalog.TableIdentity) (declarations []catalog.Declaration) {
	isReached, links := map[catalog.TableIdentity]bool{}, live.ListFollowedLinks()
	for _, identity := range tables {
		markAncestors(isReached, links, identity)
	}
	for _, event := range live.GetHistory() {
		if event.Kind == catalog.LinkAdded && isReached[event.Link.Child] {
			declarations = append(declarations, catalog.Declaration{DroppedLink: event.Link, DeclaredAt: event.Time})
		}
	}
	return declarations
}

// getOwnerIndex returns nil unless this node has an ownerIndex of the backup id.
func (a *Agent) getOwnerIndex(id string) *ownerIndex {
	if indexes := a.ownerIndexes.Load(); indexes != nil {
		return (*indexes)[id]
	}
	return nil
}

// isIndexed reports whether an erasure reaches all changes of tables in the backup id through the links of live.
func (a *Agent) isIndexed(id string, live *catalog.Catalog, tables []catalog.TableIdentity) bool {
	index := a.getOwnerIndex(id)
	return tables == nil || index != nil && slices.Equal(index.tables, tables) && slices.Equal(index.declarations, listIndexedDeclarations(live, tables))
}

// markUnboundOwners adds to isAwaited the tables whose erasures may miss changes of the continuous backup of entry. base is its catalog.
func (a *Agent) markUnboundOwners(isAwaited map[catalog.TableIdentity]bool, entry registration, base, live *catalog.Catalog) error {
	tables, err := a.findUnboundTables(entry, base, live)
	if !a.isIndexed(entry.id, live, tables.archived) {
		tables.unchecked = append(tables.unchecked, tables.archived...)
	}
	links := live.ListFollowedLinks()
	for _, link := range links {
		if slices.Contains(tables.unchecked, link.Child) {
			markAncestors(isAwaited, links, link.Parent)
		}
	}
	return err
}

// listOwnedChanges returns repository.Commit.OwnedChanges for request.
func (a *Agent) listOwnedChanges(view repositoryView, request holder.Request) (changes []repository.OwnedChange, _ error) {
	for _, entry := range view.own {
		index := a.getOwnerIndex(entry.id)
		if index == nil {
			continue
		}
		for _, owner := range view.ListRelatedSubjects(request, view.ListBackups()) {
			owned, err := index.listChanges(entry.id, owner)
			if changes = append(changes, owned...); err != nil {
				return nil, err
			}
		}
	}
	return changes, nil
}

// runOwnerIndexes keeps an ownerIndex of each continuous backup that needs one, until ctx ends.
func (a *Agent) runOwnerIndexes(ctx context.Context) {
	var indexes map[string]*ownerIndex
	publish := func(next map[string]*ownerIndex) {
		a.ownerIndexes.Store(&next)
		for id, index := range indexes {
			if next[id] != index {
				index.close()
			}
		}
		indexes = next
	}
	defer publish(nil)
	states := map[registration]*rewriteState{}
	for clock.WaitForTick(ctx, rewritePollInterval) {
		view, err := a.loadRepositoryView(0)
		// A ledger of version 4 cannot hold repository.Erasure.OwnedRanges.
		if err != nil || clusterversion.GetActive() < 5 || !a.Runner.IsCaughtUp() {
			continue
		}
		next := map[string]*ownerIndex{}
		maps.DeleteFunc(states, func(entry registration, _ *rewriteState) bool { return !slices.Contains(view.own, entry) })
		for _, entry := range view.own {
			if states[entry] == nil {
				states[entry] = &rewriteState{}
			}
			if index := a.attemptOwnerIndex(ctx, view, entry, states[entry]); index != nil {
				next[entry.id] = index
			}
		}
		publish(next)
	}
}

// attemptOwnerIndex returns a new index of the backup of entry if that needs one and it can be built, and else the present one or nil.
func (a *Agent) attemptOwnerIndex(ctx context.Context, view repositoryView, entry registration, state *rewriteState) *ownerIndex {
	present, startedAt := a.getOwnerIndex(entry.id), time.Now()
	if state.isCurrent && state.catalogVersion == view.catalog.Version || startedAt.Before(state.retryAt) || !view.recordsErasures() {
		return present
	} else if b := view.FindBackup(entry.id); !b.IsContinuous || b.Phase != repository.Complete || entry.isDeleted {
		return present
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isUnregistered := func() bool {
		current, err := a.loadRepositoryView(0)
		return err == nil && !slices.Contains(current.own, entry)
	}
	type result struct {
		index     *ownerIndex
		isCurrent bool
	}
	built, err := callUnlessObsolete(ctx, isUnregistered, func() (built result, _ error) {
		links, err := a.loadLateLinks(entry.name, entry.id, view.catalog)
		if err != nil {
			return built, err
		}
		tables, err := a.findUnboundTables(entry, links.backupCatalog, view.catalog)
		if built = (result{present, tables.unchecked == nil}); err != nil || a.isIndexed(entry.id, view.catalog, tables.archived) {
			return built, err
		}
		hasEnded := func() bool {
			last, err := a.findLastIncrement(entry)
			return err == nil && (!entry.isContinuous || last.EndReason != "")
		}
		err = a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) (err error) {
			built.index, err = a.buildOwnerIndex(ctx, b, view.catalog, tables.archived, hasEnded)
			return err
		})
		return built, err
	})
	if state.isCurrent, state.catalogVersion = err == nil && built.isCurrent, view.catalog.Version; err == nil {
		return built.index
	}
	state.retryAt = time.Now().Add(max(rewriteLease, time.Since(startedAt)))
	if err.Error() != state.loggedError && ctx.Err() == nil && !isUnregistered() {
		state.loggedError = err.Error()
		a.Logger.Warn("cannot index the owners of a backup's changes, so the erasures that concern it stay pending", "backup", entry.name, "error", err)
	}
	return present
}
