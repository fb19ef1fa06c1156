package backup

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The changes that precede a subject key are not bound to the owners that it gives them, and nothing encrypts them again. So each
// erasure that follows such a key stays pending until their continuous backup is deleted.

// markLateOwners adds to isMarked the tables whose erasures follow a link of c that was declared after findBoundTime of its child.
func markLateOwners(isMarked map[catalog.TableIdentity]bool, c *catalog.Catalog, findBoundTime func(catalog.TableIdentity) txn.Time) {
	links := c.ListFollowedLinks()
	for _, link := range links {
		if c.FindDeclarationTime(link.Child) > findBoundTime(link.Child) {
			markAncestors(isMarked, links, link.Parent)
		}
	}
}

// findBoundTime returns the time of the last declaration that all changes of child are bound to. tables describes their chain.
// mayGrow means that the chain may yet get earlier changes of any table.
func findBoundTime(tables []archive.ChainTable, child catalog.TableIdentity, mayGrow bool) txn.Time {
	var bound archive.ChainTable
	if index := slices.IndexFunc(tables, func(t archive.ChainTable) bool { return t.TableIdentity == child }); index >= 0 {
		bound = tables[index]
	}
	if !mayGrow && !bound.HasValues {
		return txn.NoDeadline
	}
	return bound.DeclaredAt
}

// markUnboundOwners adds to isAwaited the tables whose erasures follow a link of live that changes of the continuous backup of entry
// may lack. base is the backup's catalog.
func (a *Agent) markUnboundOwners(isAwaited map[catalog.TableIdentity]bool, entry registration, base, live *catalog.Catalog) error {
	if !slices.ContainsFunc(live.GetHistory(), func(event catalog.HistoryEvent) bool {
		return event.Kind == catalog.LinkAdded && event.Time > base.FindDeclarationTime(event.Link.Child)
	}) {
		return nil
	}
	last, err := a.findLastIncrement(entry)
	markLateOwners(isAwaited, live, func(child catalog.TableIdentity) txn.Time {
		return max(findBoundTime(last.Tables, child, entry.isContinuous && last.EndReason == ""), base.FindDeclarationTime(child))
	})
	return err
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

// updateUnboundFlags sets archive.ChainTable.HasUnboundChanges in tables, whose chain has reached the catalog c.
func updateUnboundFlags(tables *[]archive.ChainTable, c *catalog.Catalog) {
	isUnbound := map[catalog.TableIdentity]bool{}
	markLateOwners(isUnbound, c, func(child catalog.TableIdentity) txn.Time { return findBoundTime(*tables, child, false) })
	for identity := range isUnbound {
		getOrAddTable(tables, identity)
	}
	for i, t := range *tables {
		(*tables)[i].HasUnboundChanges = isUnbound[t.TableIdentity]
	}
}

// markAbandonedOwners is markUnboundOwners for the links that the chain of entry, which is of an earlier epoch, has at its end. A
// restore or a recovery may have abandoned their declarations.
func (a *Agent) markAbandonedOwners(isAwaited map[catalog.TableIdentity]bool, view repositoryView, entry registration) error {
	links, _ := a.lateLinks.updateLinks(entry.id, view.catalog, func(*lateLinks) {})
	last := links.lastIncrement
	if last == nil {
		// The chain may grow until the take-over has ended it.
		ownership := view.GetOwnership()
		last = &archive.Increment{}
		if err := a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) (err error) {
			*last, err = readLastIntactIncrement(b.OpenChain(a.region, txn.Seal{}))
			return err
		}); err != nil {
			return err
		} else if ownership.IsOwner && !ownership.IsTakingOver {
			a.lateLinks.updateLinks(entry.id, view.catalog, func(links *lateLinks) { links.lastIncrement = last })
		}
	}
	for _, t := range last.Tables {
		if t.HasUnboundChanges {
			isAwaited[t.TableIdentity] = true
		}
	}
	return nil
}

// readLastIntactIncrement skips the damaged increments at the end of chain, whose changes no restore returns.
func readLastIntactIncrement(chain archive.Chain) (archive.Increment, error) {
	number, err := chain.FindLastNumber()
	if err != nil {
		return archive.Increment{}, err
	}
	for ; ; number-- {
		if last, err := chain.ReadIncrement(number); !archive.IsDamage(err) {
			return last, err
		}
	}
}
