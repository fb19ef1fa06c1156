package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A re-encryption needs the owners that the backed-up values had when their subject key was declared, and any later write may
// remove that evidence. So a node copies those shared rows to a temporaryStore, while their versions can still be read.

// declarationCapture holds the rows that name the subjects of the linked tables, as of the start of the first era with declarations.
type declarationCapture struct {
	era          txn.Era
	catalog      *catalog.Catalog
	declarations []catalog.Declaration
	rows         *temporaryStore
}

// hasDeclaration reports whether the history of c has declared.
func hasDeclaration(c *catalog.Catalog, declared catalog.Declaration) bool {
	return slices.ContainsFunc(c.GetHistory(), func(event catalog.HistoryEvent) bool {
		return event.Kind == catalog.LinkAdded && event.Link == declared.DroppedLink && event.Time == declared.DeclaredAt
	})
}

// sharesOwnerColumn reports whether first and second differ at most in their parent.
func sharesOwnerColumn(first, second catalog.DroppedLink) bool {
	return first.Child == second.Child && first.OwnerField == second.OwnerField
}

// listWithdrawn returns the declarations of c whose table has no subject key on that column in live.
func (c *declarationCapture) listWithdrawn(live *catalog.Catalog) []catalog.Declaration {
	followed := live.ListFollowedLinks()
	return slices.DeleteFunc(slices.Clone(c.declarations), func(declared catalog.Declaration) bool {
		return live.FindTableByIdentity(declared.Child) == nil ||
			slices.ContainsFunc(followed, func(link catalog.FollowedLink) bool { return sharesOwnerColumn(link.DroppedLink, declared.DroppedLink) })
	})
}

func (c *declarationCapture) getRow(key txn.Key) (row.Row, error) { return c.rows.store.Get(key) }

// newDeclarationCapture returns a capture without rows, of the declarations that c has and previous lacks. It returns nil if there is none.
func newDeclarationCapture(previous, c *catalog.Catalog) *declarationCapture {
	capture := &declarationCapture{catalog: c}
	for _, event := range c.GetHistory()[min(len(previous.GetHistory()), len(c.GetHistory())):] {
		if event.Kind == catalog.LinkAdded && c.FindTableByIdentity(event.Link.Child) != nil {
			capture.declarations = append(capture.declarations, catalog.Declaration{DroppedLink: event.Link, DeclaredAt: event.Time})
		}
	}
	if capture.declarations == nil {
		return nil
	}
	return capture
}

// listTables returns the tables whose values an erasure reaches through the declared links, and all their ancestors.
func (c *declarationCapture) listTables() (valueTables, ancestors []*catalog.Table) {
	for _, declared := range c.declarations {
		for _, t := range c.catalog.ListErasedTables(c.catalog.FindTableByIdentity(declared.Child)) {
			if t.MayHoldValues() && !catalog.ContainsTable(valueTables, t.ID) {
				valueTables = append(valueTables, t)
			}
		}
	}
	tables, links := slices.Clone(valueTables), c.catalog.ListLinks(c.catalog.ListTables())
	for i := 0; i < len(tables); i++ {
		for _, link := range links {
			if link.Child == tables[i].ID && !catalog.ContainsTable(tables, link.Parent) {
				tables = append(tables, c.catalog.GetTable(link.Parent))
			}
		}
	}
	return valueTables, tables[len(valueTables):]
}

// copyRows adds the rows that reencryption.readLiveTargets may need.
func (c *declarationCapture) copyRows(ctx context.Context, region txn.Home, scan func(context.Context, txn.Span, func(txn.Key, row.Row)) error) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	copyRelation := func(relation txn.RelationID, isNeeded func(txn.Key) bool) {
		err = cmp.Or(err, scan(ctx, txn.NewPrefixSpan(txn.NewKey(region, relation)), func(key txn.Key, stored row.Row) {
			if !isNeeded(key) {
				return
			} else if err := c.rows.addEntry(key, stored); err != nil {
				cancel(err)
			}
		}))
	}
	valueTables, ancestors := c.listTables()
	var sources []catalog.HolderSource
	for i, t := range slices.Concat(valueTables, ancestors) {
		if owner, _ := c.catalog.FindOwner(t); i < len(valueTables) || owner != nil {
			copyRelation(t.ID, func(txn.Key) bool { return true })
		}
		sources = append(sources, c.catalog.GetHolderSource(t))
	}
	if sources != nil {
		copyRelation(catalog.HolderRelation, func(key txn.Key) bool {
			return slices.ContainsFunc(sources, func(source catalog.HolderSource) bool {
				return bytes.Equal(source.BuildKey(region, key.PartitionValue()), key)
			})
		})
	}
	return cmp.Or(context.Cause(ctx), err, c.rows.commitEntries())
}

// declarationCapturer keeps the captures of one node until its backups have their links.
type declarationCapturer struct {
	*Agent
	// checkedEra is a txn.Era whose declarations are captured, or never will be.
	checkedEra atomic.Uint64
	mutex      sync.Mutex
	captures   []*declarationCapture
}

func (d *declarationCapturer) run(ctx context.Context) {
	// checked is the catalog of checkedEra, or nil.
	var checked *catalog.Catalog
	for clock.WaitForTick(ctx, rewritePollInterval) {
		era := d.Runner.GetHomeEra()
		if !d.Runner.IsCaughtUp() || checked != nil && uint64(era) == d.checkedEra.Load() {
			continue
		}
		_, newest, err := d.Gateway.LoadEra(era)
		if err != nil {
			continue
		}
		if checked != nil && len(newest.GetHistory()) > len(checked.GetHistory()) {
			if err := d.captureEras(ctx, checked, era); err != nil && ctx.Err() == nil {
				d.Logger.Warn("cannot read the owners of rows as of the declaration of their subject key, so earlier backups may have to be deleted", "error", err)
			}
		}
		checked = newest
		d.checkedEra.Store(uint64(era))
	}
}

// captureEras captures the declarations of the eras after checkedEra, whose catalog is checked, through last.
func (d *declarationCapturer) captureEras(ctx context.Context, checked *catalog.Catalog, last txn.Era) (failure error) {
	defer d.Gateway.HoldSnapshot(executor.ReadClock().Add(-shard.MaxSnapshotAge))()
	for era := txn.Era(d.checkedEra.Load()) + 1; era <= last; era++ {
		global, c, err := d.Gateway.LoadEra(era)
		if err != nil {
			return err
		}
		if capture := newDeclarationCapture(checked, c); capture != nil && len(listRegistrations(global)) > 0 && checked.RestoreID == "" {
			capture.era = era
			failure = cmp.Or(failure, d.addCapture(ctx, capture))
		}
		checked = c
	}
	return failure
}

func (d *declarationCapturer) addCapture(ctx context.Context, capture *declarationCapture) (err error) {
	if capture.rows, err = d.openTemporaryStore(); err != nil {
		return err
	} else if err := capture.copyRows(ctx, d.region, liveSnapshot{gateway: d.Gateway, seal: txn.Seal{Era: capture.era}}.scanSpan); err != nil {
		capture.rows.close()
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.captures = append(d.captures, capture)
	return nil
}

func (d *declarationCapturer) listCaptures() []*declarationCapture {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.captures)
}

// awaitCaptures is listCaptures once every declaration that this node knows is checked.
func (d *declarationCapturer) awaitCaptures(ctx context.Context) []*declarationCapture {
	for era := d.Runner.GetHomeEra(); d.checkedEra.Load() < uint64(era) && ctx.Err() == nil; {
		clock.SleepUnlessDone(ctx, pollInterval)
	}
	return d.listCaptures()
}

// dropCaptures follows the rewrite of all backups for live, the catalog of the era through. No rewrite has used the capture of a
// key that was withdrawn first, so that stays while isLacked holds for its declaration.
func (d *declarationCapturer) dropCaptures(through txn.Era, live *catalog.Catalog, isLacked func(catalog.Declaration) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.captures = slices.DeleteFunc(d.captures, func(capture *declarationCapture) bool {
		isObsolete := capture.era <= through && !slices.ContainsFunc(capture.listWithdrawn(live), isLacked)
		if isObsolete {
			capture.rows.close()
		}
		return isObsolete
	})
}

// useLiveRows implements ownerSource.
func (d *declarationCapturer) useLiveRows(ctx context.Context, use func(liveRows) error) error {
	return d.useLiveSnapshot(func(live liveSnapshot) error {
		return use(liveRows{live.catalog, func(key txn.Key) (row.Row, txn.Time, error) { return live.readRow(ctx, key) }})
	})
}
