// Package shard executes transactions deterministically on the buckets that one node owns, for
// every home. It is a state machine with no goroutines or clock of its own.
//
// A record passes through these steps:
//
//  1. Append holds it until its home's frontier passes its position.
//  2. In position order, each home installs a placeholder version for every write that it declares,
//     unless the record can take the remaining steps at once.
//  3. A cross-border record waits for the commit rule.
//  4. It gathers its inputs, waiting only for earlier transactions that write them, and sends them
//     to the other nodes of the zone that write.
//  5. Each writing node executes it and keeps the writes to its own buckets.
//
// Steps 3 to 5 run in any order across transactions, and the result equals serial execution in
// position order.
package shard

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// Eras is the states of the Global home.
type Eras interface {
	// GetNewestEra returns the highest era whose state is known.
	GetNewestEra() txn.Era
	// GetSource returns the Global home in an era from Engine.FindOldestEra to GetNewestEra.
	GetSource(era txn.Era) workspace.Source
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
	Limits
	WorkLimits
	// EstimateStepCount returns the expected cost of a program, in the steps of package eval. If nil, every program is short.
	EstimateStepCount func(program []byte) int
	// OnExecuted, if set, learns of every record that this node executes. It must not retain record.
	OnExecuted func(record *txn.Record, position txn.Position, isCommitted bool)
}

// maxHeldCount is the number of held records in a home above which its leading streams are paused.
const maxHeldCount = 200_000

// homeState is the progress of one home's shard.
type homeState struct {
	// frontier is the seal through which every record of the home is installed.
	frontier txn.Seal
	// publishedFrontier is a copy for goroutines that do not hold the latch.
	publishedFrontier atomic.Pointer[txn.Seal]
	// held is the known transactions that name the home and lie above frontier.
	held transactionHeap
	// uncertified is the installed cross-border transactions that await the home's certificate.
	uncertified []*transaction
	spanWriters spanWriters
	seals       []txn.Seal // by partition
	digest      digestHistory
	eraHorizon  eraHorizon
	transfer    transferState
	slots       homeSlots
}

// Engine is the shards of one node. Any goroutine may call the Try methods and GetFrontier at any time. The other
// methods must not run concurrently with each other. After a method returns an error the node must stop.
type Engine struct {
	Config
	region   txn.Home
	peers    []txn.NodeID // the nodes of this zone
	evidence *commit.Evidence
	homes    []homeState
	rows     *versionStore

	tracker
	ready       []*transaction
	replay      workspace.Replay
	valueBuffer personal.Values

	work      Work
	decodings []*decoding
	// decodingError is the failure of a decoding, which Run returns.
	decodingError error
	// yielded is the suspended transactions that the next Run resumes.
	yielded []*transaction
	// installingCount is the number of transactions that have isInstalling set.
	installingCount                  int
	isSnapshotAwaited, isStorageSlow bool

	fetcher
	exchanger
	memoryState
	// parkedMutex guards newlyParkedReads, which are those since the last Run.
	parkedMutex      sync.Mutex
	newlyParkedReads []parkedRead
	parkedReads      []parkedRead
	isUnreadable     bool
	statistics       Statistics
}

// Statistics counts what an Engine has done since it started, and what it holds now.
type Statistics struct {
	CommittedCount, FailedCount, StaleGuessCount, AbortedCount uint64
	// AmbiguousAddCount counts executions repeated because a bounded add needed the exact row.
	AmbiguousAddCount uint64
	// JobCount and SliceCount count the long steps that ran on other goroutines, and the slices of others.
	JobCount, SliceCount uint64
	// MissingValueCount counts references stored at home without their value. It must stay 0.
	MissingValueCount                                 uint64
	PendingCount, ChainCount, DirtyCount, OutboxCount int
	// CacheBytes is the memory of the rows and their versions.
	CacheBytes int
}

// NewEngine returns an Engine with no history. Restore loads a checkpoint into it.
func NewEngine(config Config) *Engine {
	config.Limits, config.WorkLimits = config.Limits.applyDefaults(), config.WorkLimits.applyDefaults()
	location := config.Topology.GetLocation(config.Self)
	e := &Engine{
		Config: config, region: location.Region,
		peers:    config.Topology.ListZoneNodes(location.Region, location.Zone),
		evidence: commit.NewEvidence(config.Topology, location.Region),
		homes:    make([]homeState, config.Topology.GetHomes().Count()),
		rows:     newVersionStore(config.Storage, config.Topology.GetHomes().Count(), config.CacheBytes),
		tracker:  tracker{transactions: map[txn.Position]*transaction{}},
	}
	for home := range e.homes {
		e.homes[home].publishedFrontier.Store(&txn.Seal{})
		e.homes[home].seals = make([]txn.Seal, config.Topology.GetPartitionCount(txn.Home(home)))
	}
	e.minHorizons = make([]txn.Time, len(e.homes))
	e.exchanger = newExchanger(config.Topology, config.Self)
	return e
}

// GetFrontier returns the seal through which home's records are installed on this node.
func (e *Engine) GetFrontier(home txn.Home) txn.Seal { return *e.homes[home].publishedFrontier.Load() }

func (e *Engine) setFrontier(state *homeState, frontier txn.Seal) {
	if frontier == state.frontier {
		return
	}
	published := frontier
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	state.frontier = frontier
	state.publishedFrontier.Store(&published)
}

// GetStatistics returns the current counters.
func (e *Engine) GetStatistics() Statistics {
	statistics := e.statistics
	statistics.PendingCount, statistics.OutboxCount = e.pending.count, e.outbox.entryCount
	statistics.ChainCount, statistics.DirtyCount = len(e.rows.chains), e.rows.log.GetDirtyCount()
	statistics.CacheBytes = e.rows.log.GetByteCount()
	return statistics
}

// IsBacklogged reports whether the caller should stop appending batches of stream for now, because
// they would only add to records that wait for another partition or for an era.
func (e *Engine) IsBacklogged(stream txn.Stream) bool {
	state := &e.homes[stream.Home]
	return len(state.held) > maxHeldCount && state.frontier.Less(state.seals[stream.Partition])
}

// FindOldestEra returns the lowest era in which a transaction may still execute.
func (e *Engine) FindOldestEra() txn.Era {
	oldest := e.homes[0].frontier.Era
	for home := range e.homes {
		oldest = min(oldest, e.homes[home].frontier.Era)
	}
	for t := range e.iteratePending {
		oldest = min(oldest, t.position.Era)
	}
	return oldest
}

// Append takes this node's slice of the next committed batch of a region's stream. sections is nil
// or parallel to batch.Entries. Run then executes what has become possible.
func (e *Engine) Append(stream txn.Stream, batch *txn.Batch, sections [][]byte) error {
	for i, entry := range batch.Entries {
		t, err := e.findOrAdmit(entry.Record, txn.NewLocalPosition(batch.Seal, stream, entry.Index))
		if err != nil {
			return fmt.Errorf("record %d of batch %d in stream %v: %w", entry.Index, batch.Sequence, stream, err)
		}
		if t == nil {
			continue
		}
		t.accepted = t.accepted.With(stream.Home)
		if sections != nil && len(sections[i]) > 0 {
			t.section = sections[i]
		}
	}
	e.homes[stream.Home].seals[stream.Partition] = batch.Seal
	e.evidence.Observe(stream, batch)
	return nil
}

// findOrAdmit returns the pending transaction of a record, or nil if admit refuses it. localPosition applies if the
// record has one home.
func (e *Engine) findOrAdmit(encoded []byte, localPosition txn.Position) (*transaction, error) {
	if t := e.startDecoding(encoded, localPosition); t != nil {
		return t, nil
	}
	decoded, err := e.decodeTransaction(encoded)
	if err != nil {
		return nil, err
	}
	var t *transaction
	decoded.position = localPosition
	if decoded.record.IsCrossBorder() {
		decoded.position = decoded.record.Position
		t = e.transactions[decoded.position]
	}
	if t == nil && e.admit(decoded) {
		return decoded, nil
	}
	e.reuse(decoded)
	return t, nil
}

// AddCertificate takes a certificate of a region's stream ahead of the batch that will carry it.
func (e *Engine) AddCertificate(stream txn.Stream, certificate txn.Certificate) {
	e.evidence.AddCertificate(stream, certificate)
}

// admit starts tracking a record. It returns false if this node has no part in it, or if one of its
// homes has already passed it, which means that it is aborted.
func (e *Engine) admit(t *transaction) bool {
	for home := range t.record.Homes.All() {
		if e.homes[home].frontier.Covers(t.position) {
			return false
		}
	}
	if !e.planTransaction(t) {
		return false
	}
	e.track(t)
	e.claimEarlyInputs(t)
	e.noteUncheckedKeys(t)
	return true
}

// Run installs the records that the frontiers have passed, executes every transaction that can
// execute, answers the reads that were waiting, and sends the resulting messages. The caller then calls TakeWork.
func (e *Engine) Run(now txn.Time) error {
	if e.decodingError != nil {
		return e.decodingError
	}
	e.forgetUncheckedKeys()
	e.rows.applyFills()
	e.resumeYielded()
	for offset := range e.homes {
		// The region's own home goes first.
		if err := e.advanceHome(txn.Home((int(e.region) + offset) % len(e.homes))); err != nil {
			return err
		}
	}
	if err := e.runReady(); err != nil {
		return err
	}
	e.flushMessages()
	e.retryParkedReads(now)
	e.reuseFinished()
	// These would keep the rows of the last transactions in memory.
	clear(e.covered)
	e.replay.Release()
	return nil
}

func (e *Engine) advanceHome(home txn.Home) error {
	state := &e.homes[home]
	if frontier := e.limitFrontier(home, e.evidence.GetFrontier(home)); frontier.Era <= e.Eras.GetNewestEra() {
		for keyCount := 0; len(state.held) > 0 && frontier.Covers(state.held[0].position); {
			if seal := state.held[0].position.GetSeal(); keyCount >= e.InlineKeyCount && seal.Less(frontier) {
				// A home with a backlog takes turns with the others.
				frontier, e.work.NeedsRun = seal, true
			}
			for _, t := range e.takeCovered(&state.held, frontier) {
				keyCount += len(t.keys) + seekKeyCount*len(t.record.Footprint.Spans)
				if err := e.release(t, home); err != nil {
					return err
				}
				// Executing now keeps the chains of hot rows short.
				if err := e.runReady(); err != nil {
					return err
				}
			}
		}
		e.setFrontier(state, frontier)
	}
	state.uncertified = slices.DeleteFunc(state.uncertified, func(t *transaction) bool {
		if t.isFinished {
			return true
		}
		isCertified := e.evidence.IsCertified(home, &t.record.Header)
		if isCertified {
			e.decide(t)
		}
		return isCertified
	})
	return nil
}

// release handles a transaction whose position home's frontier has reached.
func (e *Engine) release(t *transaction, home txn.Home) error {
	if t.isFinished {
		return nil
	}
	if !t.record.IsCrossBorder() {
		// Nothing later has been released, so a transaction that finishes at once needs no placeholders.
		t.isCommitted = true
		if err := e.advanceTransaction(t); err != nil || t.isFinished {
			return err
		}
		return e.install(t, home)
	}
	if t.accepted.Contains(home) {
		if err := e.install(t, home); err != nil {
			return err
		}
		if !e.evidence.IsCertified(home, &t.record.Header) {
			e.homes[home].uncertified = append(e.homes[home].uncertified, t)
		}
	}
	e.decide(t)
	return nil
}

// decide aborts t, or schedules it once it is committed and installed in all its homes.
func (e *Engine) decide(t *transaction) {
	if t.isCommitted {
		return
	}
	decision := commit.Commit
	if t.record.IsCrossBorder() {
		decision = e.evidence.Decide(&t.record.Header, t.accepted)
	}
	switch {
	case decision == commit.Abort:
		e.statistics.AbortedCount++
		e.finish(t)
	case decision == commit.Commit && t.installed == t.record.Homes:
		t.isCommitted = true
		e.schedule(t)
	}
}

func (e *Engine) schedule(t *transaction) {
	if t.isCommitted && !t.isScheduled && !t.isFinished {
		t.isScheduled = true
		e.ready = append(e.ready, t)
	}
}

func (e *Engine) runReady() error {
	// Finishing a transaction appends its waiters to e.ready.
	for i := 0; i < len(e.ready); i++ {
		t := e.ready[i]
		e.ready[i], t.isScheduled = nil, false
		if err := e.advanceTransaction(t); err != nil {
			return err
		}
	}
	e.ready = e.ready[:0]
	return nil
}
