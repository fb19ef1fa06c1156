package changefeed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// A Stream stores its progress every saveInterval, which keeps other connections out for leaseDuration.
	saveInterval, leaseDuration = time.Second, 5 * time.Second
	// clientTimeout is PostgreSQL's default wal_sender_timeout.
	clientTimeout        = time.Minute
	maxRestartPointCount = 1 << 14
)

// pendingRestart becomes the slot's restart point once the client has confirmed requiredLSN.
type pendingRestart struct {
	point       catalog.RestartPoint
	requiredLSN value.LSN
}

// progress is the state of a slot that a Stream has acquired. Its methods are goroutine-safe.
type progress struct {
	service *Service
	// The stream ends if a publication of options is dropped, or their principal loses its privilege.
	options Options
	// saveMutex orders the writes of the slot's row.
	saveMutex sync.Mutex

	mutex sync.Mutex
	// state is what the next save stores.
	state    catalog.SlotState
	restarts []pendingRestart
	// respondedAt is when the client last sent a status update or made room in a full socket buffer.
	respondedAt time.Time
}

func (p *progress) addRestartPoint(point catalog.RestartPoint, requiredLSN value.LSN) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(p.restarts); count == maxRestartPointCount || count > 0 && p.restarts[count-1].requiredLSN == requiredLSN {
		p.restarts = p.restarts[:count-1]
	}
	p.restarts = append(p.restarts, pendingRestart{point, requiredLSN})
}

// confirmLSN notes that the client has stored the transactions that commit below flushedLSN.
func (p *progress) confirmLSN(flushedLSN value.LSN) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.ConfirmedLSN, p.respondedAt = max(p.state.ConfirmedLSN, flushedLSN), time.Now()
}

// advanceState applies the confirmed restart points, and returns the resulting state.
func (p *progress) advanceState() catalog.SlotState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := &p.state
	for len(p.restarts) > 0 && p.restarts[0].requiredLSN <= state.ConfirmedLSN {
		state.Restart, p.restarts = p.restarts[0].point, p.restarts[1:]
	}
	for len(state.Steps) > 0 && !state.Restart.Position.Less(state.Steps[0].Position) {
		state.Steps = state.Steps[1:]
	}
	for len(state.WorldDeferrals) > 0 && state.WorldDeferrals[0].Through.Less(state.Restart.Position) {
		state.WorldDeferrals = state.WorldDeferrals[1:]
	}
	state.ConfirmedLSN = max(state.ConfirmedLSN, state.Restart.LSN)
	return *state
}

// addStep returns once step is stored.
func (p *progress) addStep(ctx context.Context, step catalog.SlotStep) error {
	p.mutex.Lock()
	p.state.Steps = append(slices.Clip(p.state.Steps), step)
	p.mutex.Unlock()
	return p.saveState(ctx, true)
}

func (p *progress) removeStep(position txn.Position) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state.Steps = slices.DeleteFunc(slices.Clone(p.state.Steps), func(step catalog.SlotStep) bool { return step.Position == position })
}

func (p *progress) hasTimedOut() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.respondedAt) > clientTimeout
}

func (p *progress) saveRepeatedly(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(saveInterval):
		}
		if p.hasTimedOut() {
			return sqlerr.New(sqlerr.QueryCanceled, "the replication client has sent no status update for %v", clientTimeout)
		}
		if err := p.saveState(ctx, true); err != nil {
			return err
		}
	}
}

// saveState renews the lease if keepsLease is set, and otherwise ends it. It fails if the slot has been dropped or lost, or another
// connection has acquired it.
func (p *progress) saveState(ctx context.Context, keepsLease bool) error {
	p.saveMutex.Lock()
	defer p.saveMutex.Unlock()
	state := p.advanceState()
	listing, err := p.service.listSlots(ctx)
	if err != nil {
		return err
	}
	if stored, err := listing.findUsableSlot(state.Name); err != nil {
		return err
	} else if stored.Owner != state.Owner {
		return newActiveError(state.Name)
	}
	if state.LeaseExpiry = 0; keepsLease {
		if _, err := resolvePublications(listing.catalog, p.options.PublicationNames); err != nil {
			return err
		} else if err := listing.catalog.AuthorizeReplication(p.options.Principal); err != nil {
			return err
		}
		state.LeaseExpiry = p.service.Gateway.ReadClock().Add(leaseDuration)
	}
	return p.service.storeState(&listing, &state)
}
