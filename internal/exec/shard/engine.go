// Package shard executes transactions deterministically on the buckets that one node owns, for
// every home. It is a set of state machines with no goroutines or clock of their own.
//
// Each home has a homeEngine, which owns the home's versions and executes its transactions. They may all run at the
// same time. The Engine routes records to them, and coordinates the distributed transactions: those that are
// cross-border, or span several nodes of the zone. It exchanges only mailbox messages with a running homeEngine.
//
// A record passes through these steps:
//
//  1. Each of its homes holds it until the home's frontier passes its position.
//  2. In position order, each home installs a placeholder version for every write that it declares,
//     unless the record can take the remaining steps at once.
//  3. A cross-border record waits for the commit rule. If it is validated, each home then installs its writes by itself.
//  4. Each home gathers its inputs, waiting only for earlier transactions that write them. The Engine sends those of
//     a distributed transaction to the other nodes of the zone that write.
//  5. Each writing node executes it and keeps the writes to its own buckets.
//
// Steps 3 to 5 run in any order across transactions, and the result equals serial execution in
// position order.
package shard

import (
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/storage"
)

// Eras is the states of the Global home. It must be goroutine-safe.
type Eras interface {
	// GetNewestEra returns the highest era whose state is known.
	GetNewestEra() txn.Era
	// GetSource returns the Global home in an era from Engine.FindOldestEra to GetNewestEra.
	GetSource(era txn.Era) workspace.Source
	// GetDigest returns the digest of the Global home in any era that is still known. Any goroutine may call it.
	GetDigest(era txn.Era) (_ uint64, isKnown bool)
}

// Evaluator runs a record's program. It must be a pure function of program and of what it reads
// from store. It returns an error only if store did, or kv.ErrStaleGuess. global is the result of Eras.GetSource
// for the record's era. Jobs call it concurrently.
type Evaluator func(global workspace.Source, store kv.Store, program []byte, encodeResults bool) (results []byte, commit bool, err error)

// Config is what an Engine needs from its node.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	Storage  storage.Reader
	Eras     Eras
	Evaluate Evaluator
	Send     message.Sender
	// OnOutcome receives the outcomes of records that Self submitted.
	OnOutcome func(Outcome)
	Defect    Defect
	// InitialCounters is those of the Engine that this one replaces.
	InitialCounters Counters
	Limits
	WorkLimits
	Driver
	// EstimateStepCount returns the expected cost of a program, in the steps of package eval. If nil, every program is short.
	EstimateStepCount func(program []byte) int
	// ReportWrites, if set, receives the encoded purge.WriteReports of the region's home, in its turns.
	ReportWrites func(report []byte)
	// Changes receives the committed writes of the homes that it selects.
	Changes changelog.Sink
	// OnExecuted, if set, learns of every record that this node executes. record has only Reported and the Header
	// without Buckets, and must not be retained.
	OnExecuted func(record *txn.Record, position txn.Position, isCommitted bool)
}

// Driver lets an Engine use other goroutines. With the zero value, Run does all the work of the homes.
type Driver struct {
	// StartHome must arrange calls of RunHome for home, until one reports no more work. It must not block.
	StartHome func(home txn.Home)
	// LoadRows loads fetch and returns true, or arranges that and a later FinishFetch. The homes call it concurrently.
	LoadRows func(fetch *Fetch) (isLoaded bool)
}

// nodeState is what the Engine and its homes share. Each field is immutable or goroutine-safe, unless noted.
type nodeState struct {
	Config
	region    txn.Home
	homes     []*homeEngine
	ownership atomic.Pointer[ownership]

	// barrier is held for reading during each turn of a home, and for writing by PauseHomes.
	barrier sync.RWMutex
	// isSnapshotAwaited changes only while the homes are paused.
	isSnapshotAwaited bool
	isStorageSlow     atomic.Bool
	slots             slotTable
	largeInputs       largeInputLedger
	// fetchedBytes is the size of the rows in the unfinished fetches.
	fetchedBytes atomic.Int64
	// scannedCount is Counters.ScannedCount.
	scannedCount atomic.Uint64
}

// Engine is the shards of one node. Any goroutine may call RunHome, GetFrontier and the methods that serve reads at any
// time. The other methods must not run concurrently with each other, unless they are all queries. After a method returns
// an error the node must stop.
type Engine struct {
	// scheduler holds the distributed transactions.
	scheduler
	links     []homeLink
	evidence  *commit.Evidence
	decodings []*decoding
	deferred  deferredRecords
	// purgeLimit is the argument of SetPurgeLimit.
	purgeLimit *txn.Seal
	exchanger
	memoryState
	surveyState

	// executedRecord is the argument of OnExecuted for a transaction that a home has executed.
	executedRecord txn.Record
	// snapshotCount is the epoch of the last Snapshot, in the version logs of all homes.
	snapshotCount uint64
	isPaused      bool
	// needsDecisions is set if the next Run must apply the commit rule to every pending transaction.
	needsDecisions bool
	// failure is the first error of a home or a decoding, which Run returns.
	failure error
}

// NewEngine returns an Engine with no history. Restore loads a checkpoint into it.
func NewEngine(config Config) *Engine {
	config.Limits, config.WorkLimits = config.Limits.applyDefaults(), config.WorkLimits.applyDefaults()
	location, homes := config.Topology.GetLocation(config.Self), config.Topology.GetHomes()
	node := &nodeState{Config: config, region: location.Region}
	node.storeOwnership(placement.NewBucketMaps(config.Topology))
	node.slots.homes = make([]homeSlots, homes.Count())
	e := &Engine{evidence: commit.NewEvidence(config.Topology, location.Region)}
	e.scheduler = scheduler{nodeState: node, owner: e, localHomes: homes, statistics: Statistics{Counters: config.InitialCounters}}
	e.distributedEras = make([]eraCounts, homes.Count())
	e.exchanger = newExchanger(&e.scheduler, e.isPassed)
	for home := range homes.All() {
		node.homes = append(node.homes, newHomeEngine(node, home))
		e.links = append(e.links, homeLink{seals: make([]txn.Seal, config.Topology.GetPartitionCount(home))})
	}
	e.minHorizons, e.cacheCapacityBytes = make([]txn.Time, len(e.homes)), config.CacheBytes
	return e
}

// GetFrontier returns the seal through which home's records are installed on this node.
func (e *nodeState) GetFrontier(home txn.Home) txn.Seal {
	return *e.homes[home].publishedFrontier.Load()
}

// Run does what the calls since the last one have made possible, and sends the resulting messages. It takes the short
// turns of the homes itself, and leaves the others to Driver.StartHome. The caller then calls TakeWork.
func (e *Engine) Run(now txn.Time) error { return e.run(now, e.StartHome != nil) }

// RunInline is Run, except that every home has had a turn when it returns.
func (e *Engine) RunInline(now txn.Time) error {
	for home := range e.links {
		e.links[home].needsTurn = true
	}
	return e.run(now, false)
}

func (e *Engine) run(now txn.Time, mayStartHomes bool) error {
	e.ranAt, e.isGrouping, e.inlineCount = now, mayStartHomes, 0
	e.collectOutputs()
	e.decidePending()
	for home := range e.links {
		e.releaseCovered(txn.Home(home))
		link := &e.links[home]
		link.needsTurn, link.hasRemainingWork = link.needsTurn || link.hasRemainingWork, false
	}
	for hasRunTurns := true; hasRunTurns && e.failure == nil; {
		e.prefetchReady()
		if err := e.runReady(); err != nil {
			return err
		}
		hasRunTurns = e.dispatchTurns(now, mayStartHomes)
	}
	if e.failure != nil {
		return e.failure
	}
	e.startEvaluationGroup()
	e.flushMessages()
	e.reuseFinished()
	return nil
}
