package pgwire

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// The protocol cannot ask a client to reconnect, so a drain leaves a pool as many chances as possible to
// replace a connection before a statement fails on it (journal/graceful-drain.md).

const (
	// validatedIdleTime exceeds the idle time after which pools test a connection before they use it:
	// 500 ms in HikariCP, and 1 s in pgx.
	validatedIdleTime = 1200 * time.Millisecond
	// lingerTimeout is how long a drained connection discards input. Closing a socket that has unread
	// input resets it, which may destroy the final error before the client has read it.
	lingerTimeout = 200 * time.Millisecond
)

var errDrained = &fatalError{sqlerr.New(sqlerr.AdminShutdown, "terminating connection because the node is shutting down").
	WithHint("No unanswered statement has run. Send it again on a new connection.")}

// boundary tracks whether a connection is between two transactions, where closing it loses nothing.
type boundary struct {
	// state is 0 inside a transaction, drainedState once Drain has taken the connection, and otherwise number.
	state atomic.Uint64
	// number counts the boundaries. It and isReached belong to the connection's goroutine.
	number    uint64
	isReached bool
}

const drainedState = math.MaxUint64

// enterBoundary is called when every response has been sent and no transaction is open.
func (c *connection) enterBoundary() {
	b := &c.boundary
	b.number, b.isReached = b.number+1, true
	b.state.Store(b.number)
}

// leaveBoundary is called after each attempt to receive a message. It reports whether the connection may go on.
func (c *connection) leaveBoundary() bool {
	b := &c.boundary
	if !b.isReached {
		return true
	}
	b.isReached = false
	return b.state.Swap(0) != drainedState && !c.server.refusesTransactions.Load()
}

// tryLeaveBoundary is leaveBoundary, except that a connection which Drain has taken stays at its boundary.
func (c *connection) tryLeaveBoundary() bool {
	b := &c.boundary
	b.isReached = !b.state.CompareAndSwap(b.number, 0)
	return !b.isReached
}

func (c *connection) discardInput() {
	_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.socket)
}

// Drain closes the listeners, and then each connection at a point between two transactions, with 57P01.
// For connectionWait it closes only those that have been idle for validatedIdleTime. Open transactions then
// have transactionWait more, unless ctx ends. It returns the number of sessions that remain for Close.
func (s *Server) Drain(ctx context.Context, connectionWait, transactionWait time.Duration) (int, error) {
	s.isDraining.Store(true)
	err := s.closeListeners()
	seen := map[*connection]seenBoundary{}
	for start := time.Now(); ctx.Err() == nil && time.Since(start) < connectionWait+transactionWait; time.Sleep(interruptInterval) {
		minIdleTime := validatedIdleTime
		if time.Since(start) >= connectionWait {
			s.refusesTransactions.Store(true)
			minIdleTime = 0
		}
		if s.interruptIdleSessions(seen, minIdleTime) == 0 {
			break
		}
	}
	return s.GetSessionCount(), err
}

// seenBoundary is when Drain first saw a value of boundary.state.
type seenBoundary struct {
	state  uint64
	seenAt time.Time
}

// interruptIdleSessions returns the number of sockets that are still open.
func (s *Server) interruptIdleSessions(seen map[*connection]seenBoundary, minIdleTime time.Duration) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for _, c := range s.sessions {
		state := c.boundary.state.Load()
		if seen[c].state != state {
			seen[c] = seenBoundary{state, now}
		}
		// A drained connection is interrupted again, since the end of its startup may have cleared the deadline.
		if state != 0 && now.Sub(seen[c].seenAt) >= minIdleTime && c.boundary.state.CompareAndSwap(state, drainedState) {
			_ = c.socket.SetReadDeadline(now)
		}
	}
	return len(s.sockets)
}
