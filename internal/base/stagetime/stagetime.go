// Package stagetime measures how long the serial stages of a node are busy, and how long work waits. It reads the
// monotonic clock for metrics and watchdogs alone, so a state machine that uses it stays deterministic.
package stagetime

import (
	"sync"
	"sync/atomic"
	"time"
)

var origin = time.Now().Add(-time.Nanosecond)

// Instant is a positive reading of the monotonic clock.
type Instant int64

// ReadClock returns the current Instant.
func ReadClock() Instant { return Instant(time.Since(origin)) }

// Waits sums the durations of waits. Its zero value is ready, and it is goroutine-safe.
type Waits struct{ nanoseconds, count atomic.Int64 }

// RecordSince adds a wait that ends now.
func (w *Waits) RecordSince(start Instant) { w.record(start, ReadClock()) }

func (w *Waits) record(start, end Instant) {
	w.nanoseconds.Add(int64(max(end-start, 0)))
	w.count.Add(1)
}

// GetReading returns the totals under the name stage.
func (w *Waits) GetReading(stage string) Reading {
	return Reading{Stage: stage, WaitTime: time.Duration(w.nanoseconds.Load()), WaitCount: w.count.Load()}
}

// Meter measures a stage that takes one turn at a time. Its zero value is ready, and it is goroutine-safe.
type Meter struct {
	// queuedAt is the Instant of the first NoteQueued since the last StartTurn, or 0.
	queuedAt atomic.Int64
	waits    Waits

	mutex    sync.Mutex
	busyTime time.Duration
	// startedAt is 0 between turns.
	startedAt Instant
}

// NoteQueued reports work for the next turn. Only the first call before each turn reads the clock.
func (m *Meter) NoteQueued() {
	if m.queuedAt.Load() == 0 {
		m.queuedAt.CompareAndSwap(0, int64(ReadClock()))
	}
}

// StartTurn ends the wait of the queued work.
func (m *Meter) StartTurn() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startedAt = ReadClock()
	if queuedAt := m.queuedAt.Swap(0); queuedAt != 0 {
		m.waits.record(Instant(queuedAt), m.startedAt)
	}
}

// EndTurn does nothing between turns.
func (m *Meter) EndTurn() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.busyTime, m.startedAt = m.measureBusyTimeLocked(), 0
}

// MeasureTurn returns the duration of the turn in progress, or 0.
func (m *Meter) MeasureTurn() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.measureBusyTimeLocked() - m.busyTime
}

func (m *Meter) measureBusyTimeLocked() time.Duration {
	if m.startedAt == 0 {
		return m.busyTime
	}
	return m.busyTime + time.Duration(ReadClock()-m.startedAt)
}

// GetReading returns the totals, with the turn in progress. part tells several meters of one stage apart.
func (m *Meter) GetReading(stage, part string) Reading {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reading := m.waits.GetReading(stage)
	reading.Part, reading.BusyTime = part, m.measureBusyTimeLocked()
	return reading
}

// Reading holds the totals of one stage. None of them ever decreases.
type Reading struct {
	Stage, Part        string
	BusyTime, WaitTime time.Duration
	WaitCount          int64
}
