package changefeed

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// MaintenanceInterval is how often MaintainSlots must be called.
	MaintenanceInterval = 2 * time.Second
	// maxCreationAge is how long a slot without a state holds back the deletion of changes, and keeps its registration.
	maxCreationAge = 4 * creationTimeout
)

// slotSummary is the result of one MaintainSlots.
type slotSummary struct {
	// No slot needs the changes at or below consumed.
	consumed txn.Seal
	// lowestLSN is the lowest restart LSN of the slots that are not lost, or 0.
	lowestLSN value.LSN
	lostCount int
	// incompleteSince has the time at which each slot without a state was first seen.
	incompleteSince map[catalog.SlotRegistration]txn.Time
}

// MaintainSlots updates the results of FindConsumed and GetStatistics, marks the lost slots, and drops the temporary ones whose
// connections to this node have ended. Without slots it reads only memory. A later call repeats whatever fails.
func (s *Service) MaintainSlots(ctx context.Context) {
	summary, now := slotSummary{consumed: s.Gateway.Executor.GetFrontier(s.Home)}, s.Gateway.ReadClock()
	if global := s.Gateway.Executor.GetGlobalSnapshot(summary.consumed.Era); global != nil && CountSlots(global, s.Home) == 0 {
		s.summary.Store(&summary)
		return
	}
	listing, err := s.listSlots(ctx)
	if err != nil {
		return
	}
	previous := s.loadSummary()
	summary.incompleteSince = map[catalog.SlotRegistration]txn.Time{}
	for _, registration := range listRegistrations(listing.global, s.Home) {
		if _, isComplete := listing.states[registration.Name]; isComplete {
			continue
		}
		summary.incompleteSince[registration] = cmp.Or(previous.incompleteSince[registration], now)
		if !now.HasElapsed(summary.incompleteSince[registration], maxCreationAge) {
			summary.consumed = previous.consumed
		} else {
			s.abandonCreation(&listing, registration)
		}
	}
	for _, state := range listing.states {
		if !state.IsLost && !s.isActive(&state) && (state.Generation != listing.generation || s.lacksChanges(ctx, &state)) {
			state.IsLost = true
			state.IsLost = s.storeState(&listing, &state) == nil
		}
		if state.IsLost {
			summary.lostCount++
			continue
		}
		summary.consumed = txn.MinSeal(summary.consumed, findWorldCursor(state.Restart.Position, state.WorldDeferrals).GetCompleteSeal())
		if summary.lowestLSN == 0 || state.Restart.LSN < summary.lowestLSN {
			summary.lowestLSN = state.Restart.LSN
		}
	}
	s.summary.Store(&summary)
	s.dropAbandonedSlots(ctx, &listing)
}

func (s *Service) lacksChanges(ctx context.Context, state *catalog.SlotState) bool {
	slice := catalog.Slice{Count: 1}
	if state.HasStarted() {
		slice = state.Slice
	}
	return slices.ContainsFunc(s.listHomes(&state.Restart), func(home txn.Home) bool {
		request := changelog.Request{Home: home, After: changelog.Cursor{Position: state.Restart.Position}, Buckets: listBuckets(slice)}
		if home != s.Home {
			request.After = findWorldCursor(state.Restart.Position, state.WorldDeferrals)
		}
		return s.Changes.IsNotRetained(ctx, request)
	})
}

func (s *Service) loadSummary() slotSummary {
	if summary := s.summary.Load(); summary != nil {
		return *summary
	}
	return slotSummary{}
}

// FindConsumed is a changelog.Consumer.
func (s *Service) FindConsumed(home txn.Home) (consumed txn.Seal, isNeeded bool) {
	return s.loadSummary().consumed, home == s.Home || home == txn.Global || home == s.getWorld() && SendsWorld(s.Home)
}

// Statistics describes the slots of a home as of the last MaintainSlots.
type Statistics struct {
	// MaxLag is the age of the oldest restart point of a slot that is not lost, or 0.
	MaxLag    time.Duration
	LostCount int
	// SentBytes counts what this gateway has sent.
	SentBytes int64
}

// GetStatistics does not block.
func (s *Service) GetStatistics() Statistics {
	summary := s.loadSummary()
	statistics := Statistics{LostCount: summary.lostCount, SentBytes: s.sentBytes.Load()}
	if summary.lowestLSN != 0 {
		statistics.MaxLag = max(s.Gateway.ReadClock().Sub(summary.lowestLSN.GetTime()), 0)
	}
	return statistics
}
