package changefeed

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A PostgreSQL subscription with copy_data synchronizes each table through another slot, which it creates with USE_SNAPSHOT. It copies
// the table at that slot's start, streams the slot up to some LSN, and applies its main slot from that LSN on. So both must assign the
// same LSNs, which they do unless one has an initial copy, a deferral or a slice.

// convergenceInterval is the time after which the LSNs of a new slot equal those of older ones. Those are ahead of the clock only by
// 4 ms for each large transaction that has just committed.
const convergenceInterval = time.Second

// syncEndName is that of the state that holds slotListing.syncEnd. No slot has it.
const syncEndName = ""

// TableSync is the snapshot at the start of a slot that was created with USE_SNAPSHOT.
type TableSync struct {
	// Start is above the transactions that the snapshot has, in the LSNs of every slot of the home.
	Start   catalog.RestartPoint
	decoder *decoder
}

// CreateSyncSlot is CreateSlot for USE_SNAPSHOT. principal is an encoded principal.Principal.
func (s *Service) CreateSyncSlot(ctx context.Context, name string, session SessionID, principal string) (*TableSync, error) {
	listing, err := s.listSlots(ctx)
	if err != nil {
		return nil, err
	} else if listing.catalog.ClusterVersion < 5 {
		return nil, newSyncRefusal("before cluster version 5")
	} else if err := listing.checkEqualLSNs(listing.seal); err != nil {
		return nil, err
	}
	created, err := s.createSlotState(ctx, s.Gateway.NewEffectWriter(), name, session, false)
	if err != nil {
		return nil, err
	}
	sync, err := s.advanceSyncSlot(ctx, created.SlotRegistration, principal)
	if err != nil {
		s.abandonSlot(ctx, created.SlotRegistration) // a subscription also drops it before its next attempt
	}
	return sync, err
}

func newSyncRefusal(condition string) error {
	return sqlerr.NewUnsupported("the table synchronization of a subscription with copy_data = true (USE_SNAPSHOT) %s", condition).
		WithHint("Create the publication WITH (copy_data), and the subscription again WITH (copy_data = false), on empty tables. The slot then sends the existing rows.")
}

// checkEqualLSNs fails if a slot may number the transactions above start in its own way.
func (l *slotListing) checkEqualLSNs(start txn.Seal) error {
	for _, other := range l.states {
		isDeferring := slices.ContainsFunc(other.WorldDeferrals, func(deferral catalog.WorldDeferral) bool { return !start.Covers(deferral.Through) })
		if !other.IsLost && other.Slice.Count == 1 && (other.IsCopyPending() || isDeferring) {
			return sqlerr.New(sqlerr.ObjectInUse, `cannot synchronize a table while replication slot "%s" has an unconfirmed initial copy, or waits for home world`, other.Name).
				WithHint("A subscription tries again. Drop that slot if nothing reads it.")
		}
	}
	return nil
}

// hasSyncAbove reports whether a table synchronization may have numbered a change above position, which excludes a deferral from there.
func (l *slotListing) hasSyncAbove(position txn.Position) bool {
	for _, state := range l.states {
		if state.SynchronizesTable && !state.IsLost {
			return true
		}
	}
	return position.Less(l.syncEnd)
}

// dropSyncSlot succeeds once a write in the home has ended the slot. A subscriber takes any error to mean that the slot still exists,
// and then never finishes its table, while a cut can hide the outcome of the global write.
func (s *Service) dropSyncSlot(ctx context.Context, writer gateway.EffectWriter, listing *slotListing, registration catalog.SlotRegistration, defersDeletion bool) error {
	if err := s.storeSyncEnd(ctx, writer); err != nil {
		return err
	} else if err := s.storeAbandonedState(listing, registration); err != nil || defersDeletion {
		return err
	}
	s.abandonSlot(ctx, registration)
	return nil
}

// storeSyncEnd precedes the drop of a slot with SynchronizesTable, since its subscriber's main slot may be far behind it.
func (s *Service) storeSyncEnd(ctx context.Context, writer gateway.EffectWriter) error {
	for conflict := errors.New("another drop has stored its position"); ; {
		listing, err := s.listSlots(ctx)
		if err != nil {
			return err
		}
		end := catalog.SlotState{Restart: catalog.RestartPoint{Position: listing.seal.GetLastPosition()}}
		if err := swapRow(writer.WritePreparation, s.buildStateKey(syncEndName), listing.storedRows[syncEndName], end.Encode(), conflict); !errors.Is(err, conflict) {
			return err
		}
	}
}

// advanceSyncSlot numbers the transactions of convergenceInterval without sending them, and makes their end the start of the slot.
func (s *Service) advanceSyncSlot(ctx context.Context, registration catalog.SlotRegistration, principal string) (*TableSync, error) {
	name := registration.Name
	ctx, cancel := context.WithTimeout(ctx, creationTimeout)
	defer cancel()
	listing, err := s.listSlots(ctx)
	if err != nil {
		return nil, err
	}
	state, err := listing.findUsableSlot(name)
	if err != nil {
		return nil, err
	} else if state.SlotRegistration != registration {
		return nil, newMissingError(name)
	}
	createdAt := state.Restart.Position.GetSeal()
	state.Slice, state.SynchronizesTable = catalog.Slice{Count: 1}, true
	everything := &catalog.Object{Kind: catalog.PublicationObject, Publication: &catalog.Publication{HasAllTables: true, Operations: []string{catalog.InsertOperation}}}
	d := s.newDecoder(&listing, state, Options{StartLSN: math.MaxUint64, Principal: principal}, []*catalog.Object{everything})
	if err := s.storeState(&listing, &state); err != nil {
		return nil, err
	}
	clock.SleepUnlessDone(ctx, convergenceInterval)
	seal, err := d.fetchSealAbove(txn.Position{Era: createdAt.Era, Time: createdAt.Time.Add(convergenceInterval)})
	if err != nil {
		return nil, err
	}
	time.AfterFunc(shard.MaxSnapshotAge, s.Gateway.HoldSnapshot(seal.Time))
	if err := d.skipThrough(ctx, &listing, seal); ctx.Err() != nil {
		return nil, sqlerr.New(sqlerr.LockNotAvailable, "the new slot has waited %v for a schema change, a transaction in doubt, home world or the truncations of other slots", creationTimeout)
	} else if err != nil {
		return nil, err
	} else if d.history.GetCatalog().HasWritingStage() {
		return nil, catalog.NewLockedError("the schema")
	}
	if listing, err = s.listSlots(ctx); err != nil {
		return nil, err
	} else if err := listing.checkEqualLSNs(createdAt); err != nil {
		return nil, err
	} else if listing.states[name].SlotRegistration != state.SlotRegistration {
		return nil, newMissingError(name)
	}
	state.Restart, state.ConfirmedLSN = d.point, d.point.LSN
	return &TableSync{Start: d.point, decoder: d}, s.storeState(&listing, &state)
}

// skipThrough decodes the changes that seal covers.
func (d *decoder) skipThrough(ctx context.Context, listing *slotListing, seal txn.Seal) error {
	d.endPosition = seal.GetLastPosition()
	d.steps = []catalog.SlotStep{{Position: d.endPosition}}
	err := d.startReading(ctx, listing)
	for err == nil && len(d.steps) > 0 {
		_, err = d.decodeNextPage(ctx)
	}
	return err
}

// AbandonSlot drops the slot of t, unless it has been created again or is streamed. If that fails, MaintainSlots does.
func (t *TableSync) AbandonSlot(ctx context.Context) {
	t.decoder.stream.service.abandonSlot(ctx, t.decoder.stream.progress.state.SlotRegistration)
}

func (s *Service) abandonSlot(ctx context.Context, registration catalog.SlotRegistration) {
	listing, err := s.listSlots(ctx)
	if state := listing.states[registration.Name]; err != nil || state.SlotRegistration != registration || s.isActive(&state) {
		return
	}
	s.abandonCreation(&listing, registration)
	if listing, err = s.listSlots(ctx); err == nil {
		s.dropAbandonedSlots(ctx, &listing)
	}
}

// FindTable returns a published table of the snapshot.
func (t *TableSync) FindTable(schema, name string) (*catalog.Table, error) {
	snapshot := t.decoder.history.GetCatalog()
	table := snapshot.FindTable(schema, name)
	if table == nil || !snapshot.IsPublished(table.ID) {
		return nil, sqlerr.New(sqlerr.UndefinedTable, `no publication has a table "%s" in the snapshot of the slot`, name)
	}
	return table, nil
}

// CopyRows visits the rows of table as the slot would have sent them, with the values of the columns at ordinals. It has no time
// limit, since it reconstructs each range from the current rows and the slot's changes.
func (t *TableSync) CopyRows(ctx context.Context, table *catalog.Table, ordinals []int, visit func([]value.Value) error) error {
	d, values := t.decoder, make([]value.Value, len(ordinals))
	for _, home := range d.listHomes() {
		for span := txn.NewPrefixSpan(txn.NewKey(home, table.ID)); table.MayHaveRowsIn(home) && !span.IsEmpty(); {
			rows, end, err := t.readRange(ctx, table, span)
			for i := 0; err == nil && i < len(rows); i++ {
				d.decodeFields(rows[i].Row)
				for index, ordinal := range ordinals {
					values[index], _ = d.decodeColumn(d.relations[table.ID], rows[i].Key, ordinal)
				}
				err = visit(values)
			}
			if span.Start = end; err != nil {
				return err
			}
		}
	}
	return nil
}

// readRange returns the first rows of span in the snapshot, and the key that follows them.
func (t *TableSync) readRange(ctx context.Context, table *catalog.Table, span txn.Span) (rows []changelog.Change, end txn.Key, _ error) {
	d, service := t.decoder, t.decoder.stream.service
	seal, err := d.fetchSealAbove(t.Start.Position)
	if err != nil {
		return nil, nil, err
	}
	release := service.Gateway.HoldSnapshot(seal.Time)
	_, span.End, err = d.scanRows(ctx, seal, span)
	if release(); err != nil {
		return nil, nil, err
	}
	if rows, err = collectRows(span, maxWindowBytes, func(window *keyWindow) error { return d.fillWindow(ctx, t.Start.Position, window) }); err != nil {
		return nil, nil, d.stream.convertError(err)
	}
	listing, err := service.listSlots(ctx)
	if err != nil {
		return nil, nil, err
	} else if listing.catalog.GetTable(table.ID) == nil {
		return nil, nil, sqlerr.New(sqlerr.SerializationFailure, `table "%s" was truncated, rewritten or dropped during its synchronization`, table.Name)
	}
	return rows, span.End, listing.catalog.AuthorizeReplication(d.stream.progress.options.Principal)
}
