// Package deferred runs the deferred calls in a region's queues.
package deferred

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/takeover"
	"github.com/domicile-db/domicile/internal/sql"
)

// Entry is a row of a queue, with the position of the transaction that wrote it.
type Entry struct {
	Key      txn.Key
	Row      row.Row
	Position txn.Position
}

// Gateway is what the queues need from their node's gateway. It must be goroutine-safe.
type Gateway interface {
	takeover.Prober
	// GetReplica returns the node of zone that stores this node's buckets, or this node if there is none.
	GetReplica(zone int) txn.NodeID
	// IsCaughtUp reports whether the node has caught up with the logs.
	IsCaughtUp() bool
	// IsHomeCurrent reports whether the log of home is reaching this node.
	IsHomeCurrent(home txn.Home) bool
	// GetFrontierTime returns the time through which this node has the log of its own home.
	GetFrontierTime() txn.Time
	// IsRestoring reports whether the region's rows may belong to an unfinished restore.
	IsRestoring() bool
	// ScanOwnBuckets calls visit with each page of the rows of span that this node stores.
	ScanOwnBuckets(ctx context.Context, span txn.Span, visit func([]Entry) error) error
	// WriteInternal sequences call in a session of its own.
	WriteInternal(call sql.InternalCall) error
	// OpenSession returns a session for call whose timeout has started. Its programs poll checkInterrupt.
	OpenSession(call *sql.DeferredCall, token txn.Position, timeout time.Duration, checkInterrupt func() error) Session
}

// Session runs one attempt on a queue entry.
type Session interface {
	// IsEntryAvailable reports whether the entry at key exists with no transaction pending on it.
	IsEntryAvailable(key txn.Key) bool
	// PrepareTransaction builds the transaction that deletes the entry at key and invokes its routine.
	PrepareTransaction(call *sql.DeferredCall, key txn.Key) error
	// FindHomes returns the homes that a dry run of the prepared transaction touches.
	FindHomes() (txn.HomeSet, error)
	// CommitTransaction sequences the prepared transaction.
	CommitTransaction() error
	// ReleaseLocks releases the advisory locks that the routine has taken.
	ReleaseLocks()
	// AwaitHomes fails unless homes become reachable.
	AwaitHomes(homes txn.HomeSet) error
	// RestartTimeout gives the following calls a whole statement timeout.
	RestartTimeout()
	// CheckDeadline fails once that timeout has expired.
	CheckDeadline() error
	// GetFunctionTime returns the time that the routine has spent in functions such as pg_sleep and nextval, unless a fault delayed them.
	GetFunctionTime() time.Duration
	// GetRequestedSleepTime returns the sum of the routine's arguments of pg_sleep.
	GetRequestedSleepTime() time.Duration
	// JoinMemoryBudget charges the following calls to the memory budget of the node's sessions.
	JoinMemoryBudget()
	// ReleaseMemory returns the attempt's memory to the node's budget. It reports whether err, the result of the
	// attempt, is a 53200 that other sessions caused.
	ReleaseMemory(err error) (isRetriable bool)
}

// Config holds the parameters of RunQueues.
type Config struct {
	Gateway Gateway
	// Region and Zone locate this node.
	Region txn.Home
	Zone   int
	// Homes has the homes that a call may await. Each has a queue.
	Homes txn.HomeSet
	// WaitForTick is clock.WaitForTick, or one for a test's clock.
	WaitForTick func(ctx context.Context, interval time.Duration) bool
	// Steps counts this node's attempts. Its label is "outcome".
	Steps *prometheus.CounterVec
}

// RunQueues runs this node's share of the calls until ctx ends.
func RunQueues(ctx context.Context, config Config) {
	for _, step := range callSteps {
		// This makes the counter appear with the value 0.
		config.Steps.WithLabelValues(string(step))
	}
	var workers sync.WaitGroup
	pacer := newCallPacer()
	for home := range config.Homes.All() {
		calls := &homeCalls{config: &config, pacer: pacer, awaited: home}
		for _, isBacklog := range []bool{false, true} {
			workers.Go(func() { runCallQueue(ctx, calls, isBacklog) })
		}
	}
	workers.Wait()
}
