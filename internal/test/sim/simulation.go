// Package sim runs a whole cluster on one goroutine with simulated time, links and disks. The log
// servers (Raft, sequencers, mirrors) and executors (commit rule, shards, eras, checkpoints) are the
// production code, and so are the gateways that run its SQL sessions. Programs in a small key-value language
// write the same rows without a gateway, so the logs also get the records that a gateway would hold back.
// Everything that clients see is then compared with serial execution in position order. A run is a function of its Options.
package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/test/sim/eventqueue"
)

const (
	startTime = txn.Time(1_800_000_000_000_000)
	// recoveryTimeout is how long a healed cluster may take to finish everything that was sequenced.
	recoveryTimeout = 60 * time.Second
	clientInterval  = 4 * time.Millisecond
)

// Defect is a fault outside the promises, planted to show that the checks can fail.
type Defect uint8

// The defects.
const (
	NoDefect Defect = iota
	// LoseSyncedWrites makes a crash of all nodes also lose the last second of synced data.
	LoseSyncedWrites
	// CorruptExecution makes the nodes of one region skip the writes of some transactions.
	CorruptExecution
	// CorruptGlobalExecution makes the nodes of one region add a row, which nothing reads, to each write of home Global.
	CorruptGlobalExecution
	// CorruptGlobalReplica does that on one node.
	CorruptGlobalReplica
	// LeakPersonalSection copies personal sections into a message to another region.
	LeakPersonalSection
	// VoteWithEmptyDisk lets a replica whose logs were wiped vote at once.
	VoteWithEmptyDisk
	// DropSnapshotRows makes the receiver of a snapshot store only the rows of its last chunk.
	DropSnapshotRows
	// SkipCertification makes each home take its own log as certified.
	SkipCertification
	// SkipFreeze makes mirrors report their frontiers without freezing.
	SkipFreeze
	// DropReports keeps every fence open.
	DropReports
	// DropDetours loses every message that takes a detour.
	DropDetours
	// TrustOwnClock makes each node use its wall clock without the correction.
	TrustOwnClock
	// AcknowledgeBeforeSync reports each write job as finished before its files are written.
	AcknowledgeBeforeSync
	// KeepSupersededNode lets the old incarnation of a moved node talk to nodes that know of the move.
	KeepSupersededNode
	// DropCopiedRows makes the source of a copy past retention omit the rows of each page.
	DropCopiedRows
	// KeepMarkOnDisk restores the mark together with the log files, in a run with Options.HasOldDisks.
	KeepMarkOnDisk
)

// Options determines a run.
type Options struct {
	Seed                                      uint64
	RegionCount, NodesPerZone, PartitionCount int
	// LoadDuration is how long clients and faults run.
	LoadDuration time.Duration
	Scenario     Scenario
	// LogRetention is logserver.Retention.MaxAge.
	LogRetention time.Duration
	// RegionRetentionBytes is logserver.Retention.MaxRegionBytes.
	RegionRetentionBytes uint64
	// HasUnequalRegions gives each zone of the first region one more node.
	HasUnequalRegions bool
	// AddedSetCount is the number of replica sets that each region adds. If it is not 0, buckets move throughout the load.
	AddedSetCount int
	// VariesCadence gives each node a CPU utilization that changes at random, and with it the batching intervals.
	VariesCadence bool
	// RestartsResolvers makes each resolver discard its history regularly, as at a change of leader.
	RestartsResolvers bool
	// ReplaysLocalRecords leaves only the write sets of cross-border records.
	ReplaysLocalRecords bool
	// ReplaysCrossBorderRecords leaves only the others, except in SQL sessions.
	ReplaysCrossBorderRecords bool
	Defect                    Defect
	// OutageNode, if it is not 0, is down from the start of the faults until the end of the load. No other
	// node fails.
	OutageNode txn.NodeID
	// HasOldDisks replaces the crashes and cuts of MixedFaults with old disks in cut-off regions, and reboots.
	HasOldDisks bool
	// RequiresSnapshot delays the old log files of MixedFaults, during which no checkpoint is lost, until a node has
	// installed a snapshot.
	RequiresSnapshot bool
	// HasClientTimeouts makes clients abandon some records, and then ask for their status.
	HasClientTimeouts bool
	// HasResolverLoad adds inserts, locking reads, interactive transactions, slow gateways and early fragments.
	HasResolverLoad bool
	// HasTiedFragments adds conflicting cross-border transactions with one time to that load.
	HasTiedFragments bool
	// HasBlindErasures makes erasures frequent and blind, and gives each a further operation in its home.
	HasBlindErasures bool
	// In the scenario SlowRegion, AddedRoundTrip slows the region that is SlowRegionOffset after that of the
	// global log's leader.
	AddedRoundTrip   time.Duration
	SlowRegionOffset txn.Home
	// HasLateEra adds a global write at the start of that fault.
	HasLateEra bool
	// PausesSlowRegion pauses the processes of that region for the duration of the fault.
	PausesSlowRegion bool
	// RegionClockError is added to the clocks of all zones of that region, which restarts in the middle of the fault.
	RegionClockError time.Duration
	// SlowsAllRegions instead slows every wide-area link until the end of the load, and restarts the cross-region logs' leaders.
	SlowsAllRegions bool
	// HasDefaultLimits omits the small limits, small caches and delays of the executors and resolvers. With those, a
	// transaction can hold its rows for several milliseconds, which bounds the throughput of a hot row.
	HasDefaultLimits bool
	// HasUniformDelays omits the rare long delays of disks and tasks, which would otherwise determine the p99.
	HasUniformDelays bool
	// These are the fields of shard.Limits.
	UnsavedBytes, LargeInputBytes, PendingBytes, PendingCount int
	// InputLimit is that of every record.
	InputLimit txn.InputLimit
	// ChangeLogDirectory, if set, holds a change log for each node.
	ChangeLogDirectory string
}

// DeriveOptions returns the cluster shape and duration that a seed is run on.
func DeriveOptions(seed uint64) Options {
	options := Options{
		Seed: seed, RegionCount: 2 + int(seed%2), NodesPerZone: 1 + int(seed/2%3), PartitionCount: 1 + int(seed/6%2),
		LoadDuration: 8 * time.Second, LogRetention: time.Duration(1+seed%7) * 500 * time.Millisecond, VariesCadence: seed%7 >= 4,
	}
	if seed%5 == 2 {
		// Long enough for nodes to restart on truncated logs.
		options.LoadDuration = 3 * txn.MaxRecordLifetime
	}
	return options
}

// Summary says what a run exercised.
type Summary struct {
	// JobCount counts the steps that ran as a shard.Job, and DelayedCheckpointCount the waits for a partly installed write set.
	JobCount, DelayedCheckpointCount int
	// Trace is a hash of every delivered message and its time.
	Trace         uint64
	OutcomeCounts map[shard.Status]int
	// TicketCounts counts the records with an unknown outcome by their last status.
	TicketCounts [txnstatus.Committed + 1]int
	// CrossBorderCount is the number of cross-border records that the commit rule commits, and
	// PartialCount the number that only some homes accepted.
	CrossBorderCount, PartialCount           int
	ReadCount, CrashCount, AmbiguousAddCount int
	// ResolvedCount is the number of records that were logged as write sets, and RepairedCount those of them that a leader computed.
	ResolvedCount, RepairedCount int
	// ValidatedCount is the number of cross-border records that committed with all their verdicts.
	ValidatedCount int
	// WipedLogCount and RestoredLogCount count the starts on empty and on old log files.
	WipedLogCount, RestoredLogCount int
	// OutageRebootCount is the number of zones that resumed after a reboot while another zone was down.
	OutageRebootCount int
	// SnapshotCount is the number of snapshots that nodes installed.
	SnapshotCount int
	// HomeTransferCount is the number of times that a node completed a copy of other homes' rows.
	HomeTransferCount int
	// ChangeCount is the number of changes that were compared, and CompleteChangeLogCount that of the logs with all changes of their home.
	ChangeCount, CompleteChangeLogCount int
	// FullDiskCount is the number of times that a node stopped because a log write failed.
	FullDiskCount int
	// MaxBlockedCount is the most transactions that roots blocked on a node, and MaxUnblockedCount the most that were pending beyond those.
	MaxBlockedCount, MaxUnblockedCount int
	// UnansweredCount is the number of records whose node is still waiting for their outcome.
	UnansweredCount int
	// MaxHomedLatency is the longest time from submitting a record that is not global to its outcome.
	MaxHomedLatency time.Duration
	// FencedCount is the number of records that a fence aborted, and FencedAcceptedCount the number of
	// those that every home had accepted.
	ViewChangeCount, FencedCount, FencedAcceptedCount int
	// CheckedCutCount is the number of cuts during which progress was required, and MaxSettleTime the
	// longest time that a transaction was in doubt on the connected side of one.
	CheckedCutCount int
	MaxSettleTime   time.Duration
	ClockFaultCount int
	MoveCount       int
	// SwitchCount is the number of times that a region switched to other owners of its buckets during the load.
	SwitchCount int
	// EarlyDeletionCount is the number of passes in which an old owner deleted rows before phase placement.Deleting.
	EarlyDeletionCount int
	Latencies          []LatencySample
	// MaxEraLead is the longest time until the start of the newest era at any check of the seals.
	MaxEraLead time.Duration
	SQL        SQLSummary
}

type simulation struct {
	options  Options
	random   *rand.Rand
	topology *placement.Topology
	now      txn.Time
	events   eventqueue.Queue
	failure  error

	nodes    []*node
	network  network
	observer *logObserver
	seals    sealChecker
	trace    *xxhash.Digest
	summary  Summary

	// All nodes share engine, so that each statement is compiled once. statements caches the parser's results by text.
	engine     *sql.Engine
	statements map[string][]*parser.Statement
	// hosts holds the gateway of every boot.
	hosts           []*gatewayHost
	sqlTransactions []*sqlTransaction
	changeLogStops  []func()
	// lastToken is the token of the session that committed last.
	lastToken txn.Position

	nextReferenceSerial uint64
	attempts            []attempt
	tickets             []*ticketHistory
	// acknowledged holds, by region and home, the highest position that the region has acknowledged.
	acknowledged []map[txn.Home]txn.Position
	isDraining   bool
	// loadResumesAt is the time until which the random clients start nothing.
	loadResumesAt txn.Time
	// isRestoringLogs is set while a zone is given old log files, which no other fault may overlap.
	isRestoringLogs bool
	// isolatedProcesses is a cut that tells the incarnations of one node apart.
	isolatedProcesses map[*node]bool
	pendingAllowance  pendingAllowance
	// finalSeal lies above every record, and every node has executed through it.
	finalSeal txn.Seal
}

// newSimulation returns a cluster whose nodes have not started. The caller must call stopSessions.
func newSimulation(options Options) (*simulation, error) {
	s := &simulation{options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), now: startTime, trace: xxhash.New()}
	var err error
	if s.topology, err = options.buildTopology(); err != nil {
		return nil, err
	}
	s.observer, s.network = newLogObserver(s.topology), newNetwork(s)
	for range options.RegionCount {
		s.acknowledged = append(s.acknowledged, map[txn.Home]txn.Position{})
	}
	for id := range s.topology.GetNodeCount() {
		s.nodes = append(s.nodes, newNode(s, txn.NodeID(id+1)))
	}
	s.engine, s.statements = sql.NewEngine(s.topology.GetRegionNames()), map[string][]*parser.Statement{}
	return s, nil
}

func (s *simulation) stopSessions() {
	for _, h := range s.hosts {
		h.stopSessions()
	}
	for _, stop := range s.changeLogStops {
		stop()
	}
}

// Run simulates a cluster under load and faults, heals it, and returns the first broken promise.
func Run(options Options) (Summary, error) {
	s, err := newSimulation(options)
	if err != nil {
		return Summary{}, err
	}
	defer s.stopSessions()
	s.startClockFaults()
	s.startAllNodes()
	s.schedule(time.Second, s.runClient)
	if options.Scenario != SlowRegion {
		s.schedule(0, s.createSchema)
	}
	if options.AddedSetCount > 0 {
		s.schedule(time.Second, s.addReplicaSets)
	}
	switch options.Scenario {
	case MixedFaults:
		s.schedule(2*time.Second, s.injectFaults)
	case FullDisks:
		s.schedule(2*time.Second, s.injectFullDisk)
	case LaggingNodes:
		s.schedule(time.Second, s.runSQLClient)
		s.schedule(2*time.Second, s.injectLaggingNodes)
	case Backlog:
		s.schedule(2*time.Second, func() { s.runWhen(s.isRecovered, s.injectBacklog) })
	case Moves:
		s.schedule(2*time.Second, s.injectMove)
	case SlowRegion:
		s.network.disorderRate = 0
		s.schedule(4*time.Second, s.injectSlowRegion)
	case LongCut, StalledMirror, RestartedCut, UnreportedMirror, RecoveredThirdRegion, CutUnderGlobalWrites:
		s.followHomeLogs()
		s.schedule(2*time.Second, func() { s.runWhen(s.isRecovered, s.selectRetentionFault()) })
	default:
		// Round trips of up to 300 ms, as between the farthest real regions.
		s.network.wideAreaDelay *= 2
		s.schedule(2*time.Second, s.injectCut)
	}
	s.runFor(options.LoadDuration)
	if options.AddedSetCount > 0 && s.summary.SwitchCount == 0 {
		// Frequent faults have delayed the first switch.
		s.runFor(options.LoadDuration)
	}

	s.isDraining = true
	s.network.heal()
	s.startAllNodes()
	s.awaitQuiescence()
	if s.failure == nil {
		s.check(s.checkHistory())
	}
	return s.summarize(), s.failure
}

// check ends the run if err is the first failure.
func (s *simulation) check(err error) {
	if err != nil && s.failure == nil {
		s.failure = fmt.Errorf("%+v, at %v: %w", s.options, s.now.Sub(startTime), err)
	}
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.events.Push(s.now.Add(delay), run)
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now.Add(duration)
	for s.failure == nil && s.events.HasEventBy(end) {
		next := s.events.Pop()
		s.now = next.Time
		next.Run()
	}
	if s.failure == nil {
		s.now = end
	}
}

// drawDuration returns a uniform duration below limit.
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// drawDelay returns a delay that is usually short and now and then long.
func (s *simulation) drawDelay() time.Duration {
	if !s.options.HasUniformDelays && s.random.IntN(50) == 0 {
		return s.drawDuration(30 * time.Millisecond)
	}
	return s.drawDuration(500 * time.Microsecond)
}

func (s *simulation) pickNode() *node { return s.nodes[s.random.IntN(len(s.nodes))] }

func (s *simulation) runClient() {
	if s.isDraining || s.options.Scenario == SlowRegion {
		return
	}
	if n := s.pickNode(); n.executor != nil && s.random.IntN(3) == 0 {
		s.startRead(n)
	} else if n.executor != nil {
		s.startTransaction(n)
	}
	if s.random.IntN(4) == 0 {
		s.startSQLWrite(s.pickNode())
	}
	s.schedule(max(s.drawDuration(2*s.getClientInterval()), s.loadResumesAt.Sub(s.now)), s.runClient)
}

// awaitQuiescence runs the healed cluster until every node has executed everything.
func (s *simulation) awaitQuiescence() {
	// After this no record is in flight, since each has reached its log or expired.
	s.runFor(10 * time.Second)
	for deadline := s.now.Add(recoveryTimeout); s.failure == nil; {
		s.finalSeal = s.nodes[0].executor.GetFrontier(0)
		s.runFor(time.Second)
		if s.failure != nil || s.isQuiescent() {
			return
		}
		if s.now > deadline {
			s.check(errors.New("the healed cluster did not finish its transactions"))
		}
	}
}

func (s *simulation) isQuiescent() bool {
	for _, n := range s.nodes {
		if !n.executor.IsCaughtUp() || n.executor.GetStatistics().PendingCount > 0 || n.executor.GetNewestEra() != s.finalSeal.Era ||
			n.executor.GetNewestView().Members != s.topology.GetRegions() || !n.hasInitialOwners() {
			return false
		}
		for home := range s.topology.GetHomes().All() {
			// A copy that has finished since finalSeal was chosen may have skipped it.
			if n.executor.GetFrontier(home).Less(s.finalSeal) || s.finalSeal.Less(n.executor.GetImportedSeal(home)) {
				return false
			}
		}
	}
	// DDL has no timeout, and nothing proves that a global record was lost.
	isRunning := func(t *sqlTransaction) bool { return !t.isFinished && !t.isDDL() }
	return s.now.Sub(s.finalSeal.Time) < 2*time.Second && !slices.ContainsFunc(s.sqlTransactions, isRunning)
}

func (s *simulation) summarize() Summary {
	summary := s.summary
	summary.Trace, summary.OutcomeCounts = s.trace.Sum64(), map[shard.Status]int{}
	for _, a := range s.attempts {
		summary.OutcomeCounts[a.outcome.Status]++
	}
	summary.RepairedCount = s.observer.repairedCount
	summary.ViewChangeCount = len(s.observer.fences.members) - 1
	for _, logged := range s.observer.records {
		if logged.record.IsResolved {
			summary.ResolvedCount++
		}
		isFencedOff := s.observer.fences.isFencedOff(&logged.record.Header)
		if isFencedOff {
			summary.FencedCount++
		}
		if logged.homes != logged.record.Homes {
			summary.PartialCount++
		} else if isFencedOff {
			summary.FencedAcceptedCount++
		} else if logged.record.IsCrossBorder() {
			summary.CrossBorderCount++
		}
	}
	for _, n := range s.nodes {
		if n.executor != nil {
			summary.HomeTransferCount += int(n.executor.GetHomeTransferCount())
			summary.EarlyDeletionCount += int(n.executor.GetMoveProgress(s.now).EarlyDeletionCount)
			summary.UnansweredCount += n.unansweredCount
			summary.AmbiguousAddCount += int(n.executor.GetStatistics().AmbiguousAddCount)
		}
	}
	return summary
}
