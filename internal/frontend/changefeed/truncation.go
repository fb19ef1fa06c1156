package changefeed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A Truncate message empties a consumer's table, which the slots of other slices and other homes may fill too. So each slot sends
// it, and none continues before all have confirmed theirs. The slot in the lowest era never waits.
const (
	slotPollInterval = 200 * time.Millisecond
	slotLogInterval  = 30 * time.Second
	// syncTruncationTimeout ends the wait of a TableSync. Its subscriber has locked a table meanwhile, which the awaited truncation may
	// need. It is below the 5 s after which PostgreSQL starts another attempt.
	syncTruncationTimeout = 2 * time.Second
)

// resolveTruncation sets truncated and truncationOverrides, and follows classifyRewrite.
func (d *decoder) resolveTruncation(r *relation) error {
	if r.hasNewKey() && !r.isResent {
		return nil
	}
	described := r
	if r.LastTruncation != nil && !r.hasNewKey() {
		layout, err := r.LastTruncation.DecodeLayout()
		if err != nil {
			return err
		}
		described, r.truncationOverrides = d.applyLayout(r, *layout, r.definitions), layout.Overrides
	}
	switch {
	case !slices.Contains(described.operations, catalog.TruncateOperation):
	case r.isResent:
		r.truncated = r // the insertions that follow have the names of the commit
	default:
		r.truncated = described
	}
	return nil
}

// restartsIdentity reports whether the truncation of r had RESTART IDENTITY.
func (r *relation) restartsIdentity() bool {
	return r.LastTruncation != nil && r.LastTruncation.RestartsIdentity && !r.hasNewKey()
}

// sendTruncations follows loadRelations, which has replaced previous and previousForeign. A table that has a new ID has lost all its rows.
func (d *decoder) sendTruncations(ctx context.Context, eraStart txn.Seal, previous, previousForeign map[txn.RelationID]*relation) error {
	previousIDs := map[catalog.TableIdentity]txn.RelationID{}
	for id, r := range previous {
		previousIDs[r.GetIdentity()] = id
	}
	var truncated []*relation
	needsWait := false
	for _, r := range d.relations {
		// ADD PRIMARY KEY can move rows to a home that had none, and so has no truncation of its own.
		if id, hadRows := previousIDs[r.GetIdentity()]; id != r.ID && r.isReplaced() {
			if needsWait = true; hadRows {
				truncated = append(truncated, r)
			}
		} else if r.isReplaced() && len(r.operations) > 0 && len(previous[id].operations) == 0 && d.point.NextRelationID != 0 {
			// The slot has not waited at the truncation of a table that it did not publish then.
			needsWait = true
		}
	}
	if !needsWait {
		return nil
	}
	if d.position = (txn.Position{Era: eraStart.Era}); truncated != nil {
		d.assignLSNs(eraStart.Time, 1)
	}
	truncated = slices.DeleteFunc(truncated, func(r *relation) bool { return r.truncated == nil })
	if d.point.NextRelationID != 0 {
		truncated = d.addReferencingTables(truncated, previousForeign)
	}
	slices.SortFunc(truncated, func(a, b *relation) int { return int(a.ID) - int(b.ID) })
	if len(truncated) > 0 {
		if d.point.TruncationEra = eraStart.Era; d.publishTransaction() {
			for _, r := range truncated {
				d.describeRelation(r.truncated)
			}
			d.appendTruncate(d.transaction.changeLSN+1, truncated)
		}
	}
	d.finishTransaction(ctx)
	d.point.AwaitsOtherSlots = d.point.NextRelationID != 0
	d.sendFragment(ctx)
	return d.awaitOtherSlots(ctx)
}

// addReferencingTables extends truncated by the tables of other homes that were truncated with them, and that reference them directly
// or through each other. A subscriber with those foreign keys refuses a truncation without them.
func (d *decoder) addReferencingTables(truncated []*relation, previousForeign map[txn.RelationID]*relation) []*relation {
	for i := 0; i < len(truncated); i++ {
		for id, r := range d.foreignRelations {
			isTruncated := previousForeign[id] == nil && r.isReplaced() && r.KeylessID == 0 && r.truncated != nil
			isReferencing := slices.ContainsFunc(r.ForeignKeys, func(key catalog.ForeignKey) bool { return key.Parent == truncated[i].ID })
			if isTruncated && isReferencing && !slices.Contains(truncated, r) {
				truncated = append(truncated, r)
			}
		}
	}
	return truncated
}

// mayBeTruncatedBy reports whether a slot of region with nextRelationID may send a truncation of r: for its own rows, or through
// addReferencingTables for a table whose truncation it has yet to send.
func (d *decoder) mayBeTruncatedBy(region txn.Home, nextRelationID txn.RelationID, r *relation) bool {
	isSent := func(home txn.Home) bool {
		return home == region || home == d.stream.service.getWorld() && SendsWorld(region)
	}
	// The foreign keys of a truncation may have been dropped since.
	if r.LastTruncation != nil {
		for home, relationID := range r.LastTruncation.ParentHomes {
			if (home == txn.Global || isSent(home)) && relationID >= nextRelationID {
				return true
			}
		}
	}
	for tables, i := []*catalog.Table{r.Table}, 0; i < len(tables); i++ {
		if t := tables[i]; t.Kind == catalog.HomedByColumn || isSent(t.Home) {
			return true
		}
		for _, key := range tables[i].ForeignKeys {
			parent := r.definitions.GetTable(key.Parent)
			if parent != nil && parent.ID != parent.GetIdentity().OriginalID && parent.ID >= nextRelationID && !slices.Contains(tables, parent) {
				tables = append(tables, parent)
			}
		}
	}
	return false
}

// isReplaced reports whether TRUNCATE or ADD PRIMARY KEY has given r its ID.
func (r *relation) isReplaced() bool { return r.ID != r.GetIdentity().OriginalID }

// awaitOtherSlots returns once no other slot can remove the rows that this one sends next.
func (d *decoder) awaitOtherSlots(ctx context.Context) error {
	if !d.point.AwaitsOtherSlots && d.point.NextRelationID != 0 {
		return nil
	}
	startedAt := time.Now()
	for loggedAt := startedAt; ; {
		obstacle, err := d.findLaggingSlot(ctx)
		if obstacle == "" || err != nil {
			d.point.AwaitsOtherSlots = false
			return err
		}
		if d.stream.Output == nil && time.Since(startedAt) > syncTruncationTimeout {
			return sqlerr.New(sqlerr.LockNotAvailable, "the new slot has waited %v for %s to confirm a truncation", syncTruncationTimeout, obstacle)
		}
		if time.Since(loggedAt) > slotLogInterval {
			loggedAt = time.Now()
			d.stream.service.Gateway.Logger.Warn("a replication slot waits for another to confirm a truncation", "slot", d.stream.name, "awaited", obstacle)
		}
		if !clock.SleepUnlessDone(ctx, slotPollInterval) {
			return ctx.Err()
		}
	}
}

// findLaggingSlot describes a slot that may have yet to send a truncation of a table that this one fills, or returns "".
func (d *decoder) findLaggingSlot(ctx context.Context) (string, error) {
	service, slice := d.stream.service, d.stream.progress.advanceState().Slice
	for index, regionName := range service.RegionNames {
		home := txn.Home(index)
		var shared []*relation
		for _, r := range d.relations {
			isShared := home == service.Home && slice.Count > 1 || home != service.Home && d.point.NextRelationID != 0 && d.mayBeTruncatedBy(home, 0, r)
			if isShared && r.isReplaced() && (len(r.operations) > 0 || r.truncated != nil) {
				shared = append(shared, r)
			}
		}
		if shared == nil {
			continue
		}
		listing, err := service.listSlots(ctx)
		if err != nil {
			return "", err
		}
		slotCount := CountSlots(listing.global, home)
		if slotCount == 0 {
			continue
		}
		// A slot only advances, so the states that this region has are enough, even while their home is cut off.
		if home != service.Home {
			if listing.seal = service.Gateway.Executor.GetFrontier(home); service.readStates(ctx, home, &listing) != nil {
				return fmt.Sprintf("the unreadable slots of %s", regionName), nil
			}
		}
		if len(listing.states) < slotCount && !listing.seal.Time.HasElapsed(d.point.LSN.GetTime(), creationTimeout) {
			return fmt.Sprintf("a slot that %s is creating", regionName), nil
		}
		for _, other := range listing.states {
			isSibling := home != service.Home || !other.HasStarted() || other.Slice.IsDisjointFrom(slice)
			if isSibling && slices.ContainsFunc(shared, func(r *relation) bool {
				return d.mayTruncateLater(&other, r) && (home == service.Home || d.mayBeTruncatedBy(home, other.Restart.NextRelationID, r))
			}) {
				return fmt.Sprintf("%s of %s", other.Name, regionName), nil
			}
		}
	}
	return "", nil
}

// mayTruncateLater reports whether other may have yet to send a truncation of r that precedes the position, or the changes before an
// ADD PRIMARY KEY, whose rows may have moved to this slot.
func (d *decoder) mayTruncateLater(other *catalog.SlotState, r *relation) bool {
	if other.IsLost || other.Restart.Position.Era >= d.position.Era {
		return false
	} else if other.Restart.NextRelationID == 0 {
		return other.Restart.Position.Era < d.point.TruncationEra
	}
	return r.ID >= other.Restart.NextRelationID && (other.PublicationNames == nil || slices.ContainsFunc(other.PublicationNames, func(name string) bool {
		object := r.definitions.FindObject(catalog.PublicationObject, "", name)
		return object == nil || object.Publication.HasTable(r.Table) && (r.KeylessID != 0 || slices.Contains(object.Publication.Operations, catalog.TruncateOperation)) ||
			slices.Contains(resolveOperations(object, r.Table, r.truncationOverrides), catalog.TruncateOperation)
	}))
}
