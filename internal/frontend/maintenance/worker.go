// Package maintenance runs the periodic jobs that scan a node's own buckets of system rows: it reports purges, deletes expired
// rows and unused holder rows, ends abandoned advisory locks, and publishes queued calls of setval.
package maintenance

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// Gateway is what a Worker needs from its node's gateway.
type Gateway interface {
	// ReadClock returns the node's time.
	ReadClock() txn.Time
	// ReadTimeBounds returns the node's time and the frontier of its home, the earlier one first.
	ReadTimeBounds() (earlier, later txn.Time)
	// ReadInstant returns the clocks that measure the lease of an advisory lock.
	ReadInstant() advisorylock.Instant
	// IsHomeCurrent reports whether records can be sent to home now.
	IsHomeCurrent(home txn.Home) bool
	// IsRestoring reports whether the region's rows may be part of a restore whose catalog is not installed yet.
	IsRestoring() bool
	// LoadEra returns the home Global and the catalog of an era.
	LoadEra(number txn.Era) (*globallog.Snapshot, *catalog.Catalog, error)
	// ScanOwnBuckets calls visit with each page of the newest executed rows of span that this node stores.
	ScanOwnBuckets(ctx context.Context, span txn.Span, visit func([]shard.KeyVersion) error) error
	// GuessFirstRow returns a page with the first of the newest executed rows of span, which is within one bucket.
	GuessFirstRow(span txn.Span) (shard.ReadResult, error)
	// WriteInternal sequences calls after token, and returns their position.
	WriteInternal(token txn.Position, calls ...sql.InternalCall) (txn.Position, error)
	// PublishQueuedResets publishes the calls of setval that the region has queued for the sequences with counterIDs.
	PublishQueuedResets(counterIDs []int64) error
}

// Worker runs the jobs of one node. All exported fields must be set before its first job starts.
type Worker struct {
	Gateway       Gateway
	Region, World txn.Home
	Executor      *executor.Handle
	Purge         *purge.Tracker
	// IsPurgedFromBackups reports whether the pending erasure at key has left the backups, given that the points of all nodes
	// have reached confirmedThrough.
	IsPurgedFromBackups func(key txn.Key, confirmedThrough txn.Seal) bool
	// ExpiredRows counts the expired system rows that this node has deleted.
	ExpiredRows            prometheus.Counter
	IdempotencyKeyLifetime time.Duration
	Logger                 *slog.Logger

	// unpurgedTables is the result of ListUnpurgedTables.
	unpurgedTables atomic.Pointer[[]string]
}

// RunJobs runs all jobs but SweepHolderRows, until ctx ends.
func (w *Worker) RunJobs(ctx context.Context) {
	var jobs sync.WaitGroup
	jobs.Go(func() { w.expireAdvisoryLocks(ctx) })
	// Every replica would meet the same rows in these.
	for name, run := range map[string]func(context.Context){
		"expired rows": w.collectExpiredRows, "purge reports": w.reportPurges, "queued setval": w.sweepQueuedResets,
	} {
		jobs.Go(func() { background.Supervise(ctx, w.Logger, name, run) })
	}
	jobs.Wait()
}

func (w *Worker) writeInternal(call sql.InternalCall) error {
	_, err := w.Gateway.WriteInternal(txn.Position{}, call)
	return err
}
