package shard

import (
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Counters counts what an Engine has done. No field ever decreases.
type Counters struct {
	CommittedCount, FailedCount, StaleGuessCount, AbortedCount uint64
	// AmbiguousAddCount counts executions repeated because a bounded add needed the exact row.
	AmbiguousAddCount uint64
	// JobCount and SliceCount count the long steps that ran on other goroutines, and the slices of others.
	JobCount, SliceCount uint64
	// DirectInstallCount counts the resolved records that needed no transaction.
	DirectInstallCount uint64
	// DetachedCount counts the validated records whose parts have finished without the Engine.
	DetachedCount uint64
	// GroupedEvaluationCount counts the short programs that shared a Job.
	GroupedEvaluationCount uint64
	// ScannedCount adds up the lengths of all scans of pending transactions.
	ScannedCount uint64
	// A home passes its bound on pending transactions by one batch, which has at most MaxBatchRecordCount records, and by the
	// CertifyingRecordCount records of the batches that it needs for a certificate.
	MaxBatchRecordCount, CertifyingRecordCount int
	// MissingValueCount counts references stored at home without their value. It must stay 0.
	MissingValueCount uint64
}

// Statistics is the Counters of an Engine, and what it holds now.
type Statistics struct {
	Counters
	PendingCount, ChainCount, DirtyCount, OutboxCount int
	// BlockedCount is the pending transactions that roots block. One counts in each of its homes.
	BlockedCount int
	// CacheBytes is the memory of the rows and their versions.
	CacheBytes int
}

// homeSummary is what the Engine knows of a home without waiting for it.
type homeSummary struct {
	// statistics leaves out what the Engine counts.
	statistics                                                           Statistics
	unsaved                                                              unsavedChanges
	admittedCount, admittedBytes, heldCount, installingCount, fetchCount int
	// insertedBytes is the memory that has ever entered the version log, and historyBytes its GetHistoryBytes.
	insertedBytes, historyBytes int
	oldestEra, horizonEra       txn.Era
	hasLargeTransactions        bool
	// needsTick is set if a transaction waits for the next Tick.
	needsTick bool
	pendingMemory
}

func (e *homeEngine) buildSummary() homeSummary {
	log, statistics := e.rows.log, e.statistics
	statistics.ChainCount, statistics.DirtyCount, statistics.CacheBytes = len(e.rows.chains), log.GetDirtyCount(), log.GetByteCount()
	statistics.PendingCount += len(e.queue.listRecords())
	return homeSummary{
		statistics: statistics, unsaved: e.measureOwnUnsaved(), admittedCount: e.admittedCount, admittedBytes: e.admittedBytes, heldCount: e.countHeld(),
		installingCount: e.installingCount, pendingMemory: e.pendingMemory,
		insertedBytes: statistics.CacheBytes + e.cleanedBytes, historyBytes: log.GetHistoryBytes(), oldestEra: e.oldestEra, horizonEra: e.eraHorizon.era,
		fetchCount: len(e.fetches), hasLargeTransactions: e.mayHaveLongTurns(),
		needsTick: len(e.postponed) > 0 || e.requestCount > 0,
	}
}

func (l *homeLink) countUndecoded() int { return l.sentCount - l.summary.admittedCount }

// countAboveFrontier returns the number of records that the home has been sent and has not installed.
func (l *homeLink) countAboveFrontier() int { return l.countUndecoded() + l.summary.heldCount }

// GetStatistics returns the counters as of the last Run.
func (e *Engine) GetStatistics() Statistics {
	total := e.statistics
	total.ScannedCount, total.BlockedCount = total.ScannedCount+e.scannedCount.Load(), len(e.blocked.reached)
	total.PendingCount, total.OutboxCount = total.PendingCount+len(e.decodings)+len(e.deferred.records), e.outbox.entryCount
	for i := range e.links {
		home := &e.links[i].summary.statistics
		total.AmbiguousAddCount += home.AmbiguousAddCount
		total.DirectInstallCount += home.DirectInstallCount
		total.JobCount += home.JobCount
		total.SliceCount += home.SliceCount
		total.MissingValueCount += home.MissingValueCount
		total.PendingCount += home.PendingCount + e.links[i].countUndecoded()
		total.ChainCount += home.ChainCount
		total.DirtyCount += home.DirtyCount
		total.CacheBytes += home.CacheBytes
	}
	return total
}

// FindOldestEra returns an era below which no transaction will execute.
func (e *Engine) FindOldestEra() txn.Era {
	oldest := e.findOldestEraOf(0)
	for home := range e.links {
		oldest = min(oldest, e.findOldestEraOf(home))
	}
	return oldest
}

func (e *homeEngine) advanceOldestEra() {
	if e.oldestEra != e.frontier.Era {
		e.oldestEra = e.findLowestInstalled().Era
	}
}
