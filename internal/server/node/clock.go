package node

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
)

const (
	// clockStartTimeout bounds the wait for other clocks at the start. The wait spares the other parts a
	// step of the clock; nothing is sealed by an unverified clock in any case.
	clockStartTimeout = time.Second
	// A wall clock that is off by maxQuietClockError or more is reported every clockWarningInterval.
	maxQuietClockError   = 250 * time.Millisecond
	clockWarningInterval = time.Minute
)

// startClock makes the corrected clock the clock of the process. It needs the transport.
func (n *node) startClock(ctx context.Context, name string) error {
	source, err := clock.NewSystemSource(name)
	if err != nil {
		return err
	}
	c := clock.New(clock.Config{Self: n.self, Topology: n.topology, Source: source, Send: n.sendClockMessage, Nonce: rand.Uint64()})
	n.clock.Store(c)
	clock.SetProcessClock(c)
	for start := time.Now(); !c.IsUsable() && time.Since(start) < clockStartTimeout && ctx.Err() == nil; time.Sleep(clock.TickInterval) {
		c.Tick()
	}
	return nil
}

// sendClockMessage sends m directly until the node has a router, since the clock starts first.
func (n *node) sendClockMessage(m message.Message) {
	if n.isAssembled.Load() {
		m = n.router.RouteMessage(m)
	}
	n.transport.Send(m)
}

func (n *node) tickClock(ctx context.Context) error {
	c := n.clock.Load()
	var warnedAt time.Time
	for range clock.IterateTicks(ctx, clock.TickInterval) {
		c.Tick()
		if offset := c.GetWallClockError(); offset.Abs() >= maxQuietClockError && time.Since(warnedAt) >= clockWarningInterval {
			warnedAt = time.Now()
			n.logger.Warn("this machine's clock differs from the zones' median, which the node uses instead", "ahead_by", offset)
		}
	}
	return nil
}

func (n *node) deliverToClock(m message.Message) {
	if c := n.clock.Load(); c != nil {
		if err := c.Step(m); err != nil {
			n.logger.Warn("dropped a malformed message", "kind", m.Kind, "from", m.From, "error", err)
		}
	}
}
