// Package changefeed implements logical replication slots on package changelog, with the messages of PostgreSQL's pgoutput.
package changefeed

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	maxSlotCount    = 256
	eraPollInterval = 50 * time.Millisecond
	creationTimeout = 30 * time.Second

	invalidName sqlerr.Code = "42602"

	notRetainedDetail = "No node retains the changes that follow its restart point."
	recoveredDetail   = "A recovery of its region may have given up transactions that it has sent."
)

var slotNamePattern = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

// Service manages the slots of one home at one of its gateways. Its methods are goroutine-safe.
type Service struct {
	Gateway *gateway.Gateway
	Changes *changelog.Client
	Home    txn.Home
	// RegionNames is indexed by home.
	RegionNames []string
	// GetGeneration returns the membership.Generation of the home's region.
	GetGeneration func() int64

	summary   atomic.Pointer[slotSummary]
	sentBytes atomic.Int64
	// sessions has the keys from RegisterSession.
	sessions sync.Map
}

// CountSlots returns the number of slots that home has in global.
func CountSlots(global *globallog.Snapshot, home txn.Home) int {
	return len(listRegistrations(global, home))
}

func listRegistrations(global *globallog.Snapshot, home txn.Home) (registrations []catalog.SlotRegistration) {
	// A Snapshot fails only for a span of another home.
	_ = global.Scan(txn.NewPrefixSpan(catalog.BuildSlotRegistrationPrefix(home)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		registrations = append(registrations, catalog.DecodeSlotRegistration(stored))
		return true, nil
	})
	return registrations
}

// slotListing is the slots at seal. states lacks those whose creation has not finished.
type slotListing struct {
	seal    txn.Seal
	global  *globallog.Snapshot
	catalog *catalog.Catalog
	// generation is that of the region at seal or later.
	generation int64
	states     map[string]catalog.SlotState
	// storedRows also has the states that an interrupted drop has left.
	storedRows map[string]row.Row
	// syncEnd is not below any change that a dropped slot with SynchronizesTable has sent.
	syncEnd txn.Position
}

func (s *Service) listSlots(ctx context.Context) (slotListing, error) {
	index, err := s.Gateway.FetchReadIndex(txn.NewHomeSet(s.Home))
	if err != nil {
		return slotListing{}, err
	}
	listing := slotListing{seal: index[s.Home], generation: s.GetGeneration()}
	if listing.global, listing.catalog, err = s.Gateway.LoadEra(listing.seal.Era); err != nil {
		return listing, err
	}
	err = s.readStates(ctx, s.Home, &listing)
	return listing, err
}

// readStates gives listing the slots that home has at its seal.
func (s *Service) readStates(ctx context.Context, home txn.Home, listing *slotListing) error {
	listing.states, listing.storedRows = map[string]catalog.SlotState{}, map[string]row.Row{}
	var decodeErr error
	err := s.Gateway.ScanSpans(ctx, []txn.Span{txn.NewPrefixSpan(catalog.BuildSlotStatePrefix(home))}, listing.seal, func(page []shard.KeyVersion) {
		for _, stored := range page {
			if len(stored.Row) == 0 {
				continue
			}
			state, err := catalog.DecodeSlotState(stored.Row)
			decodeErr, listing.storedRows[state.Name] = errors.Join(decodeErr, err), bytes.Clone(stored.Row)
			if state.Name == syncEndName {
				listing.syncEnd = state.Restart.Position
			} else if registration, _ := listing.global.Get(catalog.BuildSlotRegistrationPrefix(home).AppendString(state.Name), 0); bytes.Equal(registration, state.EncodeRegistration()) {
				listing.states[state.Name] = state
			}
		}
	})
	return cmp.Or(err, decodeErr)
}

// EncodeStates returns the result of pgcatalog.ListSlotsFunction.
func (s *Service) EncodeStates(ctx context.Context) ([]byte, error) {
	listing, err := s.listSlots(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(listing.states)
}

// findUsableSlot fails unless the slot exists and can be streamed.
func (l *slotListing) findUsableSlot(name string) (catalog.SlotState, error) {
	switch state, exists := l.states[name]; {
	case !exists:
		return state, newMissingError(name)
	case state.Generation != l.generation:
		return state, newLostError(name, recoveredDetail)
	case state.IsLost:
		return state, newLostError(name, notRetainedDetail)
	default:
		return state, nil
	}
}

func (s *Service) isActive(state *catalog.SlotState) bool {
	return state.LeaseExpiry > s.Gateway.ReadClock()
}

// storeState fails with 55006 if the slot has changed since listing.
func (s *Service) storeState(listing *slotListing, state *catalog.SlotState) error {
	return swapRow(s.Gateway.NewEffectWriter().WriteEffect, s.buildStateKey(state.Name), listing.storedRows[state.Name], state.Encode(), newActiveError(state.Name))
}

func (s *Service) buildRegistrationKey(name string) txn.Key {
	return catalog.BuildSlotRegistrationPrefix(s.Home).AppendString(name)
}

func (s *Service) buildStateKey(name string) txn.Key {
	return catalog.BuildSlotStatePrefix(s.Home).AppendString(name)
}

// swapRow stores next at key if that has expected, and otherwise returns conflict. write is a method of gateway.EffectWriter.
func swapRow(write func(txn.Home, sql.InternalCall) (value.Value, error), key txn.Key, expected, next row.Row, conflict error) error {
	previous, err := write(key.GetHome(), sql.NewRowSwap(key, expected, next))
	if err == nil && !bytes.Equal(previous.GetBytes(), expected) {
		return conflict
	}
	return err
}

func newActiveError(name string) error {
	return sqlerr.New(sqlerr.ObjectInUse, `replication slot "%s" is active for another connection`, name)
}

func newMissingError(name string) error {
	return sqlerr.New(sqlerr.UndefinedObject, `replication slot "%s" does not exist`, name).WithHint("A slot exists only in the region that created it.")
}

func newLostError(name, detail string) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `can no longer get changes from replication slot "%s"`, name).
		WithDetail("%s", detail).WithHint("Drop the slot, create it again, and repeat the initial copy.")
}

// CreateSlot returns the point above which the new slot has every change. It completes a creation that was interrupted. The slot is
// temporary unless session is 0. If exportsSnapshot is set, the snapshot at that point stays readable for shard.MaxSnapshotAge.
func (s *Service) CreateSlot(ctx context.Context, writer gateway.EffectWriter, name string, session SessionID, exportsSnapshot bool) (catalog.RestartPoint, error) {
	state, err := s.createSlotState(ctx, writer, name, session, exportsSnapshot)
	return state.Restart, err
}

// createSlotState is CreateSlot, and returns the state that it has stored.
func (s *Service) createSlotState(ctx context.Context, writer gateway.EffectWriter, name string, session SessionID, exportsSnapshot bool) (catalog.SlotState, error) {
	if !slotNamePattern.MatchString(name) {
		return catalog.SlotState{}, sqlerr.New(invalidName, "a replication slot name must have 1 to 63 lower case letters, digits and underscores")
	}
	ctx, cancel := context.WithTimeout(ctx, creationTimeout)
	defer cancel()
	duplicate := sqlerr.New(sqlerr.DuplicateObject, `replication slot "%s" already exists`, name)
	listing, registration, err := s.registerSlot(ctx, writer, name, duplicate)
	if err != nil {
		return catalog.SlotState{}, err
	} else if _, exists := listing.states[name]; exists {
		return catalog.SlotState{}, duplicate
	}
	if exportsSnapshot {
		time.AfterFunc(shard.MaxSnapshotAge, s.Gateway.HoldSnapshot(listing.seal.Time))
	}
	start := catalog.RestartPoint{Position: listing.seal.GetLastPosition(), LSN: value.ConvertToLSN(listing.seal.Time), NextRelationID: listing.catalog.GetSlotRelationID()}
	start.AwaitsOtherSlots, start.HasWorld = start.NextRelationID != 0, s.readsWorld(listing.catalog, nil)
	state := catalog.SlotState{
		SlotRegistration: registration, Generation: listing.generation, SessionID: uint64(session), SessionNode: s.Gateway.Self, Restart: start, ConfirmedLSN: start.LSN,
	}
	return state, swapRow(writer.WriteEffect, s.buildStateKey(name), listing.storedRows[name], state.Encode(), duplicate)
}

// registerSlot writes the global row of a slot unless that exists, and returns a listing that has it. The slot exists only once it
// also has a state.
func (s *Service) registerSlot(ctx context.Context, writer gateway.EffectWriter, name string, duplicate error) (listing slotListing, _ catalog.SlotRegistration, err error) {
	for isWritten, deletedID := false, int64(-1); err == nil; {
		if listing, err = s.listSlots(ctx); err != nil {
			break
		}
		switch registration, _ := listing.global.Get(s.buildRegistrationKey(name), 0); {
		case listing.catalog.HasWritingStage():
			// Neither the snapshot nor the stream would have the rows that it has written so far.
			if err = writer.Pause(eraPollInterval); ctx.Err() != nil {
				err = catalog.NewLockedError("the schema")
			}
		case isAbandoned(listing.states[name]) && listing.states[name].ID == deletedID:
			err = cmp.Or(writer.Pause(eraPollInterval), ctx.Err())
		case isAbandoned(listing.states[name]):
			deletedID = listing.states[name].ID
			isWritten, err = false, swapRow(writer.WritePreparation, s.buildRegistrationKey(name), registration, nil, nil)
		case registration != nil:
			return listing, catalog.DecodeSlotRegistration(registration), nil
		case isWritten:
			err = cmp.Or(writer.Pause(eraPollInterval), ctx.Err())
		case CountSlots(listing.global, s.Home) >= maxSlotCount:
			err = sqlerr.New(sqlerr.ProgramLimitExceeded, "a home has at most %d replication slots", maxSlotCount)
		default:
			isWritten = true
			err = swapRow(writer.WritePreparation, s.buildRegistrationKey(name), nil, catalog.SlotRegistration{ID: rand.Int64(), Name: name}.EncodeRegistration(), duplicate)
		}
	}
	return listing, catalog.SlotRegistration{}, err
}

// DropSlot fails with 55006 while a connection streams the slot. defersDeletion leaves the global write for a slot with SynchronizesTable
// to MaintainSlots, since a subscriber that loses its connection between the effect and the answer never finishes its table.
func (s *Service) DropSlot(ctx context.Context, writer gateway.EffectWriter, name string, defersDeletion bool) error {
	listing, err := s.listSlots(ctx)
	if err != nil {
		return err
	} else if state := listing.states[name]; s.isActive(&state) {
		return newActiveError(name)
	} else if state.SynchronizesTable {
		return s.dropSyncSlot(ctx, writer, &listing, state.SlotRegistration, defersDeletion)
	}
	return s.deleteSlot(writer, &listing, name)
}

func (s *Service) deleteSlot(writer gateway.EffectWriter, listing *slotListing, name string) error {
	registration, _ := listing.global.Get(s.buildRegistrationKey(name), 0)
	if registration == nil {
		return newMissingError(name)
	}
	if err := swapRow(writer.WriteEffect, s.buildRegistrationKey(name), registration, nil, newMissingError(name)); err != nil {
		return err
	}
	// The slot is dropped, and a state without its registration is ignored.
	_ = swapRow(writer.WritePreparation, s.buildStateKey(name), listing.storedRows[name], nil, nil)
	return nil
}

// Authorize returns 42501 unless an encoded principal.Principal may use slots.
func (s *Service) Authorize(encodedPrincipal string) error {
	index, err := s.Gateway.FetchReadIndex(txn.NewHomeSet(s.Home))
	if err != nil {
		return err
	}
	_, current, err := s.Gateway.LoadEra(index[s.Home].Era)
	if err != nil {
		return err
	}
	return current.AuthorizeReplication(encodedPrincipal)
}
