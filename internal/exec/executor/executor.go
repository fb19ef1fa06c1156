// Package executor is the half of a node that follows the logs. It feeds committed batches to the
// shards and to the era history, and gives the gateway submission and reads.
//
// Executor is a state machine with no goroutines, clock or I/O of its own. Runner drives one in real
// time.
package executor

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/bucketmove"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/digestcheck"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/sequencer"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

// TickInterval is how often Tick must be called.
const TickInterval = 10 * time.Millisecond

// Config is what an Executor needs from its node.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	Storage  storage.Reader
	// State and PersonalState are those of the checkpoint in Storage, or nil if there is none.
	State, PersonalState []byte
	Evaluate             globallog.Evaluator
	Send                 message.Sender
	Random               *rand.Rand
	Logger               *slog.Logger
	// FindOldestSnapshot returns the time of the oldest snapshot open at this node's gateway, or 0.
	FindOldestSnapshot func() txn.Time
	// IsClockUsable is clock.Clock.IsUsable, or nil if the clock is trusted.
	IsClockUsable func() bool
	// Reads supplies the read indexes that show when the node has caught up.
	Reads *readclient.Client
	// ListRelations describes the catalog in global. It should return one pointer for consecutive calls with one catalog. It may be nil.
	ListRelations func(global *globallog.Snapshot) (*Relations, error)
	// These are the fields of shard.Limits.
	OutboxBytes, CacheBytes, UnsavedBytes, LargeInputBytes, PendingBytes, PendingCount int
	// These are the fields of shard.Config.
	WorkLimits        shard.WorkLimits
	EstimateStepCount func(program []byte) int
	ReportWrites      func(report []byte)
	Defect            shard.Defect
	// Changes may be nil.
	Changes *changelog.Store
	// TransferPageKeyCount is hometransfer.Config.PageKeyCount.
	TransferPageKeyCount int
	// MovePageKeyCount is bucketmove.Config.PageKeyCount.
	MovePageKeyCount int
	// MoveAbsenceTimeout is how long a move of buckets waits for a silent node, and how long a snapshot
	// can delay the deletion of moved or dropped personal values. 0 means maxMoveAbsenceTimeout, which also bounds it.
	MoveAbsenceTimeout time.Duration

	// droppedRowGuard may be nil.
	droppedRowGuard DroppedRowGuard
}

// nodeContext is what the parts of an Executor share.
type nodeContext struct {
	config    Config
	location  placement.Location
	history   *globallog.History
	shards    *shard.Engine
	moves     *bucketmove.Mover
	followers followerSet
	submitter *submitter
	// globalRecorder is nil unless the region has a change feed or a continuous backup.
	globalRecorder *changelog.Recorder
	// published is shared with other goroutines.
	published *atomic.Pointer[logStatus]
	// role starts as snapshot.Idle, and becomes snapshot.Source once the node has caught up. Either can become
	// snapshot.Receiver, which only Reload ends.
	role snapshot.Role
}

// Executor is the state machine. Its Get, Check and Try methods may run concurrently with each other
// and with nothing else. Callbacks run inside its methods and must not call back into it. After a
// method returns an error the node must stop.
type Executor struct {
	nodeContext
	driver shard.Driver
	// publishedHistory is the copy of history in published.
	publishedHistory *globallog.History

	delays      *delayEstimator
	backlog     *backlogMonitor
	outcomes    *outcomeTracker
	checkpoints *checkpointer
	recovery    *replicaRecovery
	logs        *logSubscriber
	status      statusExchange
	digests     *digestcheck.Checker
	views       viewChanger
	quarantines quarantineExchange
	departure   departureState
	slowPeers   slowPeerMonitor
	inherited   inheritedCounters
	// bootstrap is nil unless the node belongs to an added replica set, and has no checkpoint yet.
	bootstrap *bootstrapState
	// proposedVersion is the version of the bucket map that this node last proposed, at proposedAt.
	proposedVersion uint64
	proposedAt      txn.Time
}

// inheritedCounters is the counts from before the last Reload. They are metrics, which must not decrease within a process.
type inheritedCounters struct {
	shards            shard.Counters
	homeTransferCount uint64
}

// New returns an Executor that continues from the checkpoint in config.
func New(now txn.Time, config Config) (*Executor, error) {
	x := &Executor{nodeContext: nodeContext{published: new(atomic.Pointer[logStatus])}}
	x.submitter = newSubmitter(&config, x.published)
	if err := x.initialize(now, config); err != nil {
		return nil, err
	}
	return x, nil
}

func (x *Executor) initialize(now txn.Time, config Config) error {
	node := nodeContext{config: config, location: config.Topology.GetLocation(config.Self), published: x.published, submitter: x.submitter}
	*x = Executor{nodeContext: node, driver: x.driver, inherited: x.inherited}
	defer x.publishHistory()
	x.history = globallog.NewHistory(config.Topology)
	x.shards = shard.NewEngine(shard.Config{
		Self: config.Self, Topology: config.Topology, Storage: config.Storage, Eras: eraSource{x.published}, Send: config.Send,
		OnOutcome: x.submitter.complete, InitialCounters: x.inherited.shards, Changes: config.Changes.Resume(config.State),
		OnExecuted: func(record *txn.Record, position txn.Position, isCommitted bool) {
			x.outcomes.recordOutcome(record, position, isCommitted)
		},
		Limits: shard.Limits{
			CacheBytes: config.CacheBytes, UnsavedBytes: config.UnsavedBytes, OutboxBytes: config.OutboxBytes, LargeInputBytes: config.LargeInputBytes,
			PendingBytes: config.PendingBytes, PendingCount: config.PendingCount,
		},
		WorkLimits: config.WorkLimits, Driver: x.driver, EstimateStepCount: config.EstimateStepCount, ReportWrites: config.ReportWrites, Defect: config.Defect,
		Evaluate: func(global workspace.Source, store kv.Store, program []byte, encodeResults bool) ([]byte, bool, error) {
			return config.Evaluate(global.(*globallog.Snapshot), store, program, encodeResults)
		},
	})
	x.followers = newFollowerSet(now, config.Topology)
	x.initializeParts()
	x.shards.SetReadable(false)
	if string(config.State) == storage.IncompleteState {
		return x.RequireSnapshot(errIncompleteCheckpoint)
	}
	if config.State == nil && x.location.Index >= len(config.Topology.ListInitialZoneNodes(x.location.Region, x.location.Zone)) {
		x.bootstrap = &bootstrapState{}
	}
	if config.State != nil {
		if err := x.restore(); err != nil {
			return err
		}
		x.config.State, x.config.PersonalState = nil, nil
	}
	x.logs.recordGlobalChanges()
	x.recovery.requireVerification()
	x.logs.subscribe()
	return nil
}

// initializeParts creates each part after those that it uses.
func (x *Executor) initializeParts() {
	node, config := &x.nodeContext, &x.config
	x.moves = x.newMover()
	x.delays = newDelayEstimator(node)
	x.quarantines = quarantineExchange{rootDetector: rootDetector{nodeContext: node}, publishStatus: x.publishStatus}
	x.slowPeers = slowPeerMonitor{nodeContext: &x.nodeContext}
	x.status = statusExchange{nodeContext: node, peers: map[txn.NodeID]*peerStatus{}}
	x.digests = digestcheck.New(digestcheck.Config{
		Self: config.Self, Topology: config.Topology, CollectDigests: x.collectComparedDigests, GetBucketMaps: node.GetBucketMaps,
		Send: config.Send, Logger: config.Logger,
	})
	x.backlog = newBacklogMonitor(node, &x.quarantines)
	x.outcomes = &outcomeTracker{nodeContext: node, backlog: x.backlog, journal: txnstatus.NewJournal(txnstatus.MaxEntryCount)}
	x.checkpoints = &checkpointer{nodeContext: node, backlog: x.backlog, outcomes: x.outcomes, digests: x.digests, durable: x.listSequences()}
	x.recovery = &replicaRecovery{nodeContext: node, backlog: x.backlog, checkpoints: x.checkpoints, publishStatus: x.publishStatus}
	x.logs = &logSubscriber{
		nodeContext: node, backlog: x.backlog, checkpoints: x.checkpoints, outcomes: x.outcomes, recovery: x.recovery, status: &x.status,
		publishStatus: x.publishStatus, publishHistory: x.publishHistory,
	}
	x.views = viewChanger{nodeContext: node, delays: x.delays, transfers: x.backlog.transfers, proposals: map[proposalSubject]sentProposal{}}
}

// eraSource presents the published era history to the shards.
type eraSource struct{ published *atomic.Pointer[logStatus] }

func (s eraSource) GetNewestEra() txn.Era { return s.published.Load().history.GetNewestEra() }

func (s eraSource) GetSource(era txn.Era) workspace.Source {
	return s.published.Load().history.GetSnapshot(era)
}

func (s eraSource) GetDigest(era txn.Era) (uint64, bool) {
	if snapshot := s.published.Load().history.GetSnapshot(era); snapshot != nil {
		return snapshot.GetDigest(), true
	}
	return 0, false
}

// Step handles one message. The caller calls Run after one or more of them.
func (x *Executor) Step(now txn.Time, m message.Message) error {
	if x.isAwaitingSnapshot() && m.Kind != message.ReadRequest {
		return nil
	}
	if x.bootstrap != nil && m.Kind != message.ReadRequest {
		return x.receiveBootstrapReply(now, m)
	}
	var err error
	switch m.Kind {
	case message.SliceBatches:
		return x.logs.receiveBatches(now, m)
	case message.BatchVerificationReply:
		return x.recovery.receiveVerification(m)
	case message.ReadRequest:
		err = x.shards.ReceiveReads(m, x.runReadJob)
	case message.TransactionStatusRequest:
		err = x.outcomes.serveStatusRequest(m)
	case message.FreezeReply:
		err = x.views.receiveFreezeReply(now, m)
	case message.RegionObservation:
		err = x.views.receiveObservation(now, m)
	case message.CertificateNotice:
		err = x.logs.receiveCertificate(m)
	case message.ClockReply:
		err = x.delays.receiveClockReply(now, m)
	case message.ValuesTooLarge:
		err = x.submitter.receiveValuesTooLarge(m)
	case message.Quarantine:
		err = x.quarantines.receiveQuarantine(now, m)
	case message.HomeSurveyRequest, message.HomeSurveyReply, message.HomePageRequest, message.HomePageReply:
		err = x.backlog.stepTransfer(now, m)
	case message.BucketPageRequest, message.BucketPageReply, message.BucketReport, message.DeadRowRequest, message.DeadRowReply:
		if m.Kind != message.BucketPageRequest || x.mayServeBucketPages(now) {
			err = x.moves.Step(now, m)
		}
	case message.BootstrapRequest:
		x.serveBootstrapRequest(now, m.From)
	case message.BootstrapReply:
	case message.FrontiersRequest:
		if x.IsCaughtUp() {
			x.backlog.exchange.serveFrontiersRequest(now, m.From)
		}
	case message.FrontiersReply:
		err = x.backlog.exchange.receiveFrontiersReply(m)
	case message.BacklogRequest:
		err = x.recovery.serveBacklogRequest(m)
	case message.BacklogReply:
		err = x.recovery.receiveBacklogReply(m)
	case message.Departure:
		x.receiveDeparture(now, m.From)
	case message.DigestRequest, message.DigestReply, message.DivergenceNotice:
		err = x.digests.Step(m)
	case message.ShardStatus:
		err = x.status.receiveStatus(now, m)
	default:
		err = x.shards.Step(m)
	}
	if err != nil {
		x.config.Logger.Warn("dropped a malformed message", "kind", m.Kind, "from", m.From, "error", err)
	}
	return nil
}

// SetDriver lets the shards use the goroutines of driver. It must precede the first Run.
func (x *Executor) SetDriver(driver shard.Driver) { x.driver, x.shards.Driver = driver, driver }

// RunHome is shard.Engine.RunHome.
func (x *Executor) RunHome(home txn.Home) shard.Turn { return x.shards.RunHome(home) }

// FinishFetch is shard.Engine.FinishFetch. The caller then calls Run.
func (x *Executor) FinishFetch(fetch *shard.Fetch) { x.shards.FinishFetch(fetch) }

// TakeWork is shard.Engine.TakeWork. The caller calls it after each Run and Tick.
func (x *Executor) TakeWork() shard.Work {
	if x.isAwaitingSnapshot() {
		return shard.Work{}
	}
	work := x.shards.TakeWork()
	work.NeedsRun = work.NeedsRun || x.logs.mayResume
	return work
}

// FinishJob is shard.Engine.FinishJob. The caller then calls Run.
func (x *Executor) FinishJob(job *shard.Job) { x.shards.FinishJob(job) }

// Run executes what the messages so far have made possible.
func (x *Executor) Run(now txn.Time) error {
	if err := x.logs.appendQueued(now); err != nil || x.isAwaitingSnapshot() {
		return err
	}
	x.views.applyViews()
	if err := x.shards.Run(now); errors.Is(err, storage.ErrCorrupt) {
		return x.RequireSnapshot(err)
	} else if err != nil {
		return fmt.Errorf("shard: %w", err)
	}
	x.logs.checkDelayedQueues(now)
	x.outcomes.releaseGlobalOutcomes()
	return nil
}

// Tick does the work that depends on time, and then calls Run.
func (x *Executor) Tick(now txn.Time) error {
	x.followers.exemptStall(now)
	if x.bootstrap != nil && !x.isAwaitingSnapshot() {
		x.requestBootstrap(now)
		return nil
	}
	if err := x.recovery.tickRecovery(now); err != nil {
		return err
	}
	if x.isAwaitingSnapshot() {
		x.publishStatus()
		x.checkpoints.reportProgress(now)
		x.shards.RetractCheckpoint(now)
		if x.logs.scheduleTimer.fire(now, eraScheduleInterval) {
			x.config.Send(logserver.NewReplayProgress(x.config.Self, sequencer.ReplayProgress{}))
		}
		return nil
	}
	if x.backlog.tryObserveCommittedRound() {
		x.checkpoints.dropped.forgetListedRelations(x.location.Region)
		if err := x.logs.retryGaps(now); err != nil {
			return err
		}
	}
	x.backlog.tickBacklog(now)
	if err := x.logs.replayGlobalBatches(now); err != nil {
		return err
	}
	if err := x.tickMoves(now); err != nil || x.isAwaitingSnapshot() {
		return err
	}
	x.logs.tickFollowers(now)
	x.publishStatus()
	x.tickDeparture(now)
	x.slowPeers.bypassSlowPeers(now)
	x.delays.probeClocks(now)
	x.views.monitorRegions(now)
	x.views.requestFreezes(now)
	x.submitter.tickSubmissions(now)
	x.quarantines.exchangeQuarantines(now, x.logs.isDelayedHere)
	x.outcomes.forgetOldOutcomes()
	x.checkpoints.reportProgress(now)
	if err := errors.Join(x.status.exchangeStatus(now), x.digests.Tick(now)); err != nil {
		return err
	}
	x.shards.Tick(now, x.status.oldestSnapshot)
	return x.Run(now)
}

// TryRead answers a read of this node's buckets, and reports whether the answer is final.
func (x *Executor) TryRead(request *shard.ReadRequest) (result shard.ReadResult, isFinal bool) {
	return x.shards.TryRead(request)
}

// GetFrontier returns the seal through which this node has installed the records of home.
func (x *Executor) GetFrontier(home txn.Home) txn.Seal { return x.shards.GetFrontier(home) }

// GetNewestEra returns the highest era that this node knows.
func (x *Executor) GetNewestEra() txn.Era { return x.history.GetNewestEra() }

// GetGlobalSnapshot returns the Global home in era, or nil if era is unknown or has been dropped.
func (x *Executor) GetGlobalSnapshot(era txn.Era) *globallog.Snapshot {
	return x.history.GetSnapshot(era)
}

// GetStatistics returns the shards' counters.
func (x *Executor) GetStatistics() shard.Statistics { return x.shards.GetStatistics() }

// CollectDigests returns the digest of each region's home on this node.
func (x *Executor) CollectDigests() []shard.Digest { return x.shards.CollectDigests() }

// GetDifferingHomes is digestcheck.Checker.GetDifferingHomes.
func (x *Executor) GetDifferingHomes() txn.HomeSet { return x.digests.GetDifferingHomes() }

// periodicTimer fires at most once per interval. The zero value fires at once.
type periodicTimer struct{ firedAt txn.Time }

// fire reports whether the clock has reached a multiple of interval, or has stepped back, since it last returned true.
func (t *periodicTimer) fire(now txn.Time, interval time.Duration) bool {
	if t.firedAt != 0 && !now.HasReachedMultiple(t.firedAt, interval) {
		return false
	}
	t.firedAt = now
	return true
}
