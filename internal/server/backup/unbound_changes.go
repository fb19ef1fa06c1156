package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The changes that precede a subject key are not bound to the owners that it gives them. Each erasure that follows such a key stays
// pending until change_rebinding.go has encrypted them again, and a note of their chain says so.

const (
	// boundEndNote means that the changes of an ended chain have all links of its last catalog.
	boundEndNote = "bound-end"
	// endTablesNote holds the Tables of the last increment with their flags, for a chain that began below cluster version 5.
	endTablesNote = "end-tables"
)

// formatBoundNote returns the name of the note that all changes have the link of declared.
func formatBoundNote(declared catalog.Declaration) string {
	return fmt.Sprintf("bound-%d-%d-%d-%d-%d", declared.Child.OriginalID, declared.Child.CreatedAt, declared.Parent.OriginalID, declared.OwnerField, declared.DeclaredAt)
}

// listLateLinks returns the links of c that were declared after findBoundTime of their child, and the links above those. Each has
// the time of its child's last declaration.
func listLateLinks(c *catalog.Catalog, findBoundTime func(catalog.TableIdentity) txn.Time) (late []catalog.Declaration) {
	links, isAbove := c.ListFollowedLinks(), map[catalog.TableIdentity]bool{}
	isLate := func(link catalog.FollowedLink) bool {
		return c.FindDeclarationTime(link.Child) > findBoundTime(link.Child)
	}
	for _, link := range links {
		if isLate(link) {
			markAncestors(isAbove, links, link.Parent)
		}
	}
	for _, link := range links {
		if isLate(link) || isAbove[link.Child] {
			late = append(late, catalog.Declaration{DroppedLink: link.DroppedLink, DeclaredAt: c.FindDeclarationTime(link.Child)})
		}
	}
	return late
}

// markLateOwners adds to isMarked the tables whose erasures follow one of late, which are links of c.
func markLateOwners(isMarked map[catalog.TableIdentity]bool, c *catalog.Catalog, late []catalog.Declaration) {
	links := c.ListFollowedLinks()
	for _, declared := range late {
		markAncestors(isMarked, links, declared.Parent)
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

// listUnboundLinks returns the links of live that changes of the continuous backup of entry may lack. base is the backup's catalog.
func (a *Agent) listUnboundLinks(entry registration, base, live *catalog.Catalog) ([]catalog.Declaration, error) {
	if !slices.ContainsFunc(live.GetHistory(), func(event catalog.HistoryEvent) bool {
		return event.Kind == catalog.LinkAdded && event.Time > base.FindDeclarationTime(event.Link.Child)
	}) {
		return nil, nil
	}
	last, err := a.findLastIncrement(entry)
	return a.listLinksAfter(entry, last, base, live), err
}

// listLinksAfter is listUnboundLinks for a chain that has reached last.
func (a *Agent) listLinksAfter(entry registration, last archive.Increment, base, live *catalog.Catalog) []catalog.Declaration {
	return a.selectUnboundLinks(entry, listLateLinks(live, func(child catalog.TableIdentity) txn.Time {
		return max(findBoundTime(last.Tables, child, entry.isContinuous && last.EndReason == ""), base.FindDeclarationTime(child))
	}))
}

// selectUnboundLinks removes from late the links that a rebinding has added.
func (a *Agent) selectUnboundLinks(entry registration, late []catalog.Declaration) []catalog.Declaration {
	return slices.DeleteFunc(late, func(declared catalog.Declaration) bool { return a.hasNote(entry, formatBoundNote(declared)) })
}

// hasNote is false after an error. It reads an existing note only once.
func (a *Agent) hasNote(entry registration, name string) (exists bool) {
	key := [2]string{entry.id, name}
	if _, exists = a.lateLinks.notes.Load(key); !exists {
		_ = a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) (err error) {
			exists, err = b.OpenChain(a.region, txn.Seal{}).HasNote(name)
			return err
		})
	}
	if exists {
		a.lateLinks.notes.Store(key, nil)
	}
	return exists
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

// listEndLinks is listLateLinks for a chain with tables, which has reached the catalog c.
func listEndLinks(tables []archive.ChainTable, c *catalog.Catalog) []catalog.Declaration {
	return listLateLinks(c, func(child catalog.TableIdentity) txn.Time { return findBoundTime(tables, child, false) })
}

// updateUnboundFlags sets archive.ChainTable.HasUnboundChanges in tables, whose chain has reached the catalog c.
func updateUnboundFlags(tables *[]archive.ChainTable, c *catalog.Catalog) {
	isUnbound := map[catalog.TableIdentity]bool{}
	markLateOwners(isUnbound, c, listEndLinks(*tables, c))
	for identity := range isUnbound {
		getOrAddTable(tables, identity)
	}
	for i, t := range *tables {
		(*tables)[i].HasUnboundChanges = isUnbound[t.TableIdentity]
	}
}

var errFlagsUnknown = errors.New("the subject keys at the end of the backup are not read yet")

// markAbandonedOwners adds to isAwaited the tables whose erasures follow a link that the chain of entry, which is of an earlier epoch,
// has at its end and its changes may lack. A restore or a recovery may have abandoned the declaration.
func (a *Agent) markAbandonedOwners(isAwaited map[catalog.TableIdentity]bool, view repositoryView, entry registration) error {
	links, _ := a.lateLinks.updateLinks(entry.id, view.catalog, func(*lateLinks) {})
	last := links.lastIncrement
	if last == nil {
		// The chain may grow until the take-over has ended it.
		ownership := view.GetOwnership()
		last = &archive.Increment{}
		if err := a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) (err error) {
			*last, err = a.readFlaggedEnd(b)
			return err
		}); err != nil {
			return err
		} else if ownership.IsOwner && !ownership.IsTakingOver {
			a.lateLinks.updateLinks(entry.id, view.catalog, func(links *lateLinks) { links.lastIncrement = last })
		}
	}
	for _, t := range last.Tables {
		if t.HasUnboundChanges && !a.hasNote(entry, boundEndNote) {
			isAwaited[t.TableIdentity] = true
		}
	}
	return nil
}

// readFlaggedEnd returns the last intact increment of the region's home. It fails with errFlagsUnknown until that has its flags.
func (a *Agent) readFlaggedEnd(b *archive.Backup) (archive.Increment, error) {
	chain := b.OpenChain(a.region, txn.Seal{})
	last, err := readLastIntactIncrement(chain)
	if err != nil || b.HasChainMarkers || clusterversion.GetActive() < 5 || !slices.ContainsFunc(last.Tables, func(t archive.ChainTable) bool { return t.HasValues }) {
		return last, err
	}
	var flagged []archive.ChainTable
	exists, err := chain.ReadNote(endTablesNote, &flagged)
	if last.Tables = flagged; !exists {
		return last, cmp.Or(err, errFlagsUnknown)
	}
	return last, nil
}

// bindLateChanges gives the changes of the continuous backup b the links that erasures await. The cluster had those in era.
// It passes any work to runRewrite.
func (a *Agent) bindLateChanges(view repositoryView, entry registration, b *archive.Backup, era txn.Era, runRewrite func(func(context.Context) error) error) error {
	links, err := a.loadLateLinks(b.Name, b.ID, view.catalog)
	if err != nil {
		return err
	}
	isEnded, isAbandoned := !view.IsInCurrentEpoch(view.FindBackup(b.ID)), map[catalog.TableIdentity]bool{}
	unbound, err := a.listUnboundLinks(entry, links.backupCatalog, view.catalog)
	if err == nil && isEnded {
		err = a.markAbandonedOwners(isAbandoned, view, entry)
	}
	if err == nil && len(unbound)+len(isAbandoned) == 0 || err != nil && !errors.Is(err, errFlagsUnknown) {
		return err
	}
	chain := b.OpenChain(a.region, view.FindBackup(b.ID).Stamp.Position.GetSeal())
	// A damaged increment may have values too.
	last, err := chain.ReadLast()
	if archive.IsDamage(err) && len(unbound)+len(isAbandoned) == 0 {
		last, err = readLastIntactIncrement(chain)
	}
	if err != nil {
		return err
	} else if view.GetOwnership().IsTakingOver || !isEnded && last.EndReason == "" && last.Through.GetCompleteSeal().Era < era {
		return errRewritePostponed
	} else if unbound = a.listLinksAfter(entry, last, links.backupCatalog, view.catalog); len(unbound) == 0 && !isEnded {
		return nil
	}
	return runRewrite(func(ctx context.Context) error {
		c, err := loadChainCatalog(ctx, b, chain, last)
		if err != nil {
			return err
		}
		var notes []string
		if isEnded {
			updateUnboundFlags(&last.Tables, c.Catalog)
			unbound, notes = append(unbound, a.selectUnboundLinks(entry, listEndLinks(last.Tables, c.Catalog))...), []string{boundEndNote}
			if !b.HasChainMarkers {
				err = chain.WriteNote(endTablesNote, last.Tables)
			}
		}
		if err == nil && len(unbound) > 0 {
			err = a.rebindChanges(ctx, view, b, c, last, unbound)
		}
		for _, declared := range unbound {
			notes = append(notes, formatBoundNote(declared))
		}
		for i := 0; i < len(notes) && err == nil; i++ {
			err = chain.WriteNote(notes[i], nil)
		}
		return err
	})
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
