package gateway

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
)

// Runtime is the only source of time and randomness for a session's reads and writes. Together with the waits in wait.go,
// it lets the simulation run them deterministically. Its methods are goroutine-safe.
type Runtime interface {
	rand.Source
	// DrawUUIDKey returns a cryptographically random key.
	DrawUUIDKey() builtin.UUIDKey
	// ReadClock returns the node's time, by the median of the zones' clocks.
	ReadClock() txn.Time
	// Now returns a monotonic time, for timeouts.
	Now() time.Time
	// AfterFunc is like time.AfterFunc. run must not block.
	AfterFunc(delay time.Duration, run func()) Timer
}

// Timer is the part of time.Timer that a session uses.
type Timer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// SystemRuntime is the Runtime of a real process.
type SystemRuntime struct{}

// monotonicOrigin lets Now read only the monotonic clock, which halves its cost.
var monotonicOrigin = time.Now()

// Uint64 implements Runtime.
func (SystemRuntime) Uint64() uint64 { return rand.Uint64() }

// DrawUUIDKey implements Runtime.
func (SystemRuntime) DrawUUIDKey() (key builtin.UUIDKey) {
	_, _ = cryptorand.Read(key[:]) // it cannot fail
	return key
}

// ReadClock implements Runtime.
func (SystemRuntime) ReadClock() txn.Time { return clock.ReadProcessClock() }

// Now implements Runtime.
func (SystemRuntime) Now() time.Time { return monotonicOrigin.Add(time.Since(monotonicOrigin)) }

// AfterFunc implements Runtime.
func (SystemRuntime) AfterFunc(delay time.Duration, run func()) Timer {
	return time.AfterFunc(delay, run)
}

// measureSince is time.Since for a result of Runtime.Now.
func (g *Gateway) measureSince(start time.Time) time.Duration { return g.Now().Sub(start) }
