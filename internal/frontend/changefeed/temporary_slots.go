package changefeed

import (
	"context"
	"math/rand/v2"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// SessionID identifies a connection that has temporary slots. It is never 0.
type SessionID uint64

// RegisterSession returns the ID with which a connection creates temporary slots. The caller must call EndSession.
func (s *Service) RegisterSession() SessionID {
	id := SessionID(rand.Uint64() | 1)
	s.sessions.Store(id, nil)
	return id
}

// EndSession drops the temporary slots of id. If that fails, or the process ends first, MaintainSlots does.
func (s *Service) EndSession(ctx context.Context, id SessionID) {
	s.sessions.Delete(id)
	if listing, err := s.listSlots(ctx); err == nil {
		s.dropAbandonedSlots(ctx, &listing)
	}
}

func (s *Service) dropAbandonedSlots(ctx context.Context, listing *slotListing) {
	for _, state := range listing.states {
		if _, isOpen := s.sessions.Load(SessionID(state.SessionID)); state.SessionID != 0 && state.SessionNode == s.Gateway.Self && !isOpen && ctx.Err() == nil {
			if writer := s.Gateway.NewEffectWriter(); !state.SynchronizesTable || s.storeSyncEnd(ctx, writer) == nil {
				_ = s.deleteSlot(writer, listing, state.Name) // MaintainSlots repeats it
			}
		}
	}
}

// abandonCreation turns a slot without a state into a temporary one without a connection, which MaintainSlots then drops.
// Deleting its registration directly could undo a concurrent CreateSlot that completes it.
func (s *Service) abandonCreation(listing *slotListing, registration catalog.SlotRegistration) {
	_ = s.storeAbandonedState(listing, registration) // MaintainSlots repeats it
}

// isAbandoned reports whether state is from storeAbandonedState, and so awaits only its deletion.
func isAbandoned(state catalog.SlotState) bool {
	return state.IsLost && state.SessionID != 0 && state.Restart.LSN == 0
}

func (s *Service) storeAbandonedState(listing *slotListing, registration catalog.SlotRegistration) error {
	state := catalog.SlotState{SlotRegistration: registration, IsLost: true, SessionID: rand.Uint64() | 1, SessionNode: s.Gateway.Self}
	return s.storeState(listing, &state)
}
