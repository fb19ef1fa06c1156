package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/log/sequencer"
	"github.com/domicile-db/domicile/internal/net/relay"
	"github.com/domicile-db/domicile/internal/server/recovery"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

// node is one simulated process and its disk.
type node struct {
	simulation *simulation
	id         txn.NodeID
	region     txn.Home
	// The wall clock is ahead of simulated time by clockOffset, and during a fault by clockError too.
	clockOffset, clockError time.Duration
	clock                   *clock.Clock
	// logFiles loses unsynced writes in a crash. A checkpoint in flight is lost whole.
	logFiles *vfs.MemFS
	// memoryFiles holds the mark of logFiles. It survives a crash, but not powerOff.
	memoryFiles *vfs.MemFS
	// remainingWriteCount, unless 0, counts the operations on logFiles up to the first that finds it full.
	remainingWriteCount int
	storage             storagetest.Memory
	changes             *changelog.Store
	// stalledWrites holds the log and checkpoint writes that wait while isDiskStalled is set.
	isDiskStalled bool
	stalledWrites []func(now txn.Time)
	machineFault  machineFault
	// hasLostCheckpoint is set from the loss until the node has caught up and checkpointed.
	hasLostCheckpoint bool
	skipsCheckpoints  bool
	transfers         transferState
	// predecessor is the incarnation that this one has replaced, or nil.
	predecessor *node
	incarnation int
	moves       knownMoves
	// token is the session token of the node's client.
	token txn.Position

	// logs and executor are nil while the node is down.
	logs     *logserver.Server
	executor *executor.Executor
	reads    *readclient.Client
	router   *relay.Router
	host     *gatewayHost
	// bootCount invalidates the events of earlier boots.
	bootCount int
	// logsWakeAt is in simulated time.
	logsWakeAt txn.Time
	// pausedUntil is the simulated time before which the process handles no message and no timer.
	pausedUntil txn.Time
	// throttleTimes has the start of each pause of throttledProcess.
	throttleTimes []txn.Time
	// lateSyncAt is when the last job of the defect AcknowledgeBeforeSync is synced.
	lateSyncAt txn.Time
	// unansweredCount is the number of this boot's submissions that have no outcome.
	unansweredCount int
}

func newNode(s *simulation, id txn.NodeID) *node {
	return &node{
		simulation: s, id: id, region: s.topology.GetLocation(id).Region,
		clockOffset: s.drawDuration(2*maxClockOffset) - maxClockOffset, logFiles: vfs.NewCrashableMem(), memoryFiles: vfs.NewMem(),
	}
}

func (n *node) check(err error) {
	if err != nil {
		n.simulation.check(fmt.Errorf("node %d: %w", n.id, err))
	}
}

// schedule runs an event with the node's clock, unless the node has crashed by then.
func (n *node) schedule(delay time.Duration, run func(now txn.Time)) {
	bootCount := n.bootCount
	n.simulation.schedule(delay, func() {
		switch remainingPause := n.pausedUntil.Sub(n.simulation.now); {
		case n.bootCount != bootCount:
		case remainingPause > 0:
			n.schedule(remainingPause, run)
		default:
			run(n.readClock(n.simulation.now))
		}
	})
}

func (n *node) send(m message.Message) {
	if n.host != nil && n.host.isStopping {
		return
	}
	routed := n.router.RouteMessage(m)
	// The network shows the observer only the batches that travel directly.
	if s := n.simulation; m.Kind == message.MirrorBatches && routed.Kind == message.Detour {
		m.From = n.id
		s.check(s.observer.observe(s.now, m))
	}
	n.sendDirectly(routed)
}

func (n *node) sendDirectly(m message.Message) {
	// A dropped replica set has no node.
	if m.From = n.id; int(m.To) <= len(n.simulation.nodes) {
		n.simulation.network.send(m, n.route(m.To))
	}
}

// newCipher returns nil in half of the seeds. No event depends on the random nonces.
func (n *node) newCipher() *filecipher.Cipher {
	if bits.OnesCount64(n.simulation.options.Seed)%2 == 0 {
		return nil
	}
	return filecipher.New(filecipher.Key{byte(n.id)})
}

func (n *node) start() {
	if n.executor != nil {
		return
	}
	n.startClock()
	s, now := n.simulation, n.readClock(n.simulation.now)
	newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(s.random.Uint64(), 0)) }
	n.router = relay.NewRouter(n.id, s.topology, n.sendDirectly)
	n.reads = readclient.New(n.id, s.topology, n.send, newRandom())
	n.reads.Cadence = n.startCadence()
	n.startTransfers(newRandom())
	n.openChangeLog()
	x, err := executor.New(now, executor.Config{
		Changes:       n.changes,
		IsClockUsable: n.clock.IsUsable,
		Self:          n.id, Topology: s.topology, Storage: n.transfers.storage, State: n.storage.State, PersonalState: n.storage.PersonalState,
		Evaluate: n.evaluate, Send: n.send, Random: newRandom(), Logger: slog.New(slog.DiscardHandler),
		FindOldestSnapshot: func() txn.Time { return n.host.gateway.FindOldestSnapshot() }, Reads: n.reads, OutboxBytes: s.getOutboxBytes(),
		MovePageKeyCount: movePageKeyCount, MoveAbsenceTimeout: moveAbsenceTimeout,
		TransferPageKeyCount: transferPageKeyCount, CacheBytes: n.getCacheBytes(),
		WorkLimits: n.getWorkLimits(), EstimateStepCount: n.estimateStepCount, Defect: shardDefects[s.options.Defect],
		UnsavedBytes: s.options.UnsavedBytes, LargeInputBytes: s.options.LargeInputBytes, PendingBytes: s.options.PendingBytes,
		PendingCount: s.options.getPendingCount(),
	})
	n.check(err)
	n.logs, err = logserver.New(now, logserver.Config{
		Self: n.id, Topology: s.topology, FS: n.openLogFiles(), Directory: "data", Rand: newRandom(), Send: n.send, IsRemote: n.router.IsRemote, Repairer: &repairer{node: n},
		ConfirmReads: n.reads.NewForeignReadConfirmer(func() txn.Time { return n.readClock(s.now) }, x.NewHandle(nil).GetKnownOwners),
		Storage: raftlog.Options{
			SegmentBytes: 16 << 10, SegmentAge: 2 * time.Second, PreallocationBytes: 1 << 10, CacheBytes: s.getLogCacheBytes(),
			UnsafeTrustDisk: s.options.Defect == VoteWithEmptyDisk, MarkFS: n.memoryFiles, MarkPath: markPath, ExclusionDelay: s.getExclusionDelay(),
			Cipher: n.newCipher(),
		},
		Cadence:        n.reads.Cadence,
		GetKnownOwners: x.NewHandle(nil).GetKnownOwners,
		FindSchemaEra:  func(era txn.Era) txn.Era { return recovery.FindSchemaEra(x.GetGlobalSnapshot(era)) },
		GetEraLead:     func() time.Duration { return sequencer.ComputeEraLead(x.GetMaxRoundTrip()) },
		IsClockUsable:  n.clock.IsUsable, Retention: logserver.Retention{MaxAge: s.options.LogRetention, MaxRegionBytes: s.options.RegionRetentionBytes},
	})
	if n.check(err); s.failure != nil {
		return
	}
	n.logs.SetResolverFactory(n.newResolver)
	x.SetDriver(n.buildDriver())
	n.executor, n.logsWakeAt = x, 0
	n.startGateway(now, newRandom())
	n.schedule(0, n.driveLogs)
	n.schedule(0, n.tickExecutor)
	n.schedule(0, n.tickRouter)
	n.schedule(s.drawDuration(time.Second), n.startCheckpoint)
}

func (n *node) crash() {
	s := n.simulation
	if n.executor == nil {
		return
	}
	n.host.stopSessions()
	n.host = nil
	s.summary.CrashCount++
	s.summary.HomeTransferCount += int(n.executor.GetHomeTransferCount())
	s.summary.EarlyDeletionCount += int(n.executor.GetMoveProgress(s.now).EarlyDeletionCount)
	s.summary.AmbiguousAddCount += int(n.executor.GetStatistics().AmbiguousAddCount)
	n.logs, n.executor, n.logFiles = nil, nil, n.logFiles.CrashClone(vfs.CrashCloneCfg{})
	n.bootCount++
	n.unansweredCount, n.pausedUntil, n.stalledWrites = 0, 0, nil
}

func (n *node) evaluate(global *globallog.Snapshot, store kv.Store, encoded []byte, encodeResults bool) ([]byte, bool, error) {
	results, isCommit, err := n.simulation.evaluateProgram(global, store, encoded, encodeResults)
	isCorrupt := n.simulation.options.Defect == CorruptExecution && n.region == 1 && xxhash.Sum64(encoded)%100 == 0
	buffer, isGlobal := store.(globallog.RecordStore)
	if defect := n.simulation.options.Defect; isGlobal && (defect == CorruptGlobalExecution && n.region == 1 || defect == CorruptGlobalReplica && n.id == 8) {
		err = errors.Join(err, buffer.Put(txn.NewKey(txn.Global, rates).AppendInt(-1), row.Row{}.AppendInt(0)))
	}
	return results, isCommit && !isCorrupt, err
}

func (n *node) receive(m message.Message) {
	if n.simulation.now < n.pausedUntil {
		n.schedule(n.pausedUntil.Sub(n.simulation.now), func(txn.Time) { n.receive(m) })
		return
	}
	now := n.readClock(n.simulation.now)
	if m.Kind == message.InputsRequest {
		n.simulation.observer.observeInputsRequest(m)
	}
	if m.Kind.IsSubmit() && n.simulation.options.Defect == SkipStatusOwner {
		m = n.removeStatusBucket(m)
	}
	switch defect := n.simulation.options.Defect; {
	case n.executor == nil:
	case m.Kind == message.Detour && defect == DropDetours, m.Kind == message.FreezeReply && defect == DropReports:
	case m.Kind == message.Freeze && defect == SkipFreeze:
		n.forgeFreezeReply(m)
	case m.Kind == message.HomePageReply && defect == DropCopiedRows:
		n.check(n.executor.Step(now, removePageRows(m)))
	case relay.IsRouterKind(m.Kind):
		n.check(n.router.Receive(now, m, n.receive))
	case m.Kind.IsForClock():
		n.check(n.clock.Step(m))
	case m.Kind.IsForLogServer():
		n.check(n.logs.Step(now, m))
		n.driveLogs(now)
	case m.Kind.IsForRowLocks():
		n.check(n.host.gateway.RowLocks.Receive(m))
	case m.Kind == message.Reservation:
		n.check(n.host.gateway.Reservations.Receive(m))
	case m.Kind == message.UnconfirmedSubmit:
		n.host.confirmations.Receive(m)
	case m.Kind == message.StatementRequest:
		n.check(n.host.forwarded.Receive(m))
	case m.Kind.IsForReadClient():
		n.check(n.reads.Step(now, m))
	case m.Kind.IsForSnapshotTransfer():
		n.receiveTransferMessage(m)
	default:
		n.check(n.executor.Step(now, m))
		n.runExecutor(now)
	}
}

// driveLogs is one turn of the log server's event loop.
func (n *node) driveLogs(now txn.Time) {
	s := n.simulation
	if n.check(n.logs.Tick(now)); s.failure != nil {
		return
	}
	if s.options.Defect == AcknowledgeBeforeSync {
		n.finishJobBeforeSync(now)
	} else if job := n.logs.TakeJob(now); job != nil {
		// A crash may come before either file is synced, between them, or before the server learns of it.
		writes := []func() error{job.WritePublic, job.WritePersonal}
		s.random.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
		var delay time.Duration
		for _, write := range writes {
			delay += s.drawDelay()
			n.scheduleDiskWrite(delay, func(txn.Time) { n.checkLogWrite(write()) })
		}
		n.scheduleDiskWrite(delay+s.drawDelay(), func(now txn.Time) {
			n.logs.FinishJob(job)
			if n.checkLogWrite(job.RemoveObsoleteFiles()); n.logs != nil {
				n.driveLogs(now)
			}
		})
	}
	sleep := max(n.logs.GetNextDeadline(), now.Add(100*time.Microsecond)).Sub(now)
	if wakeAt := s.now.Add(min(sleep, logserver.MaxSleep)); n.logsWakeAt <= s.now || wakeAt < n.logsWakeAt {
		n.logsWakeAt = wakeAt
		n.schedule(wakeAt.Sub(s.now), func(now txn.Time) {
			if s.now == n.logsWakeAt {
				n.driveLogs(now)
			}
		})
	}
}

func (n *node) tickExecutor(now txn.Time) {
	n.check(n.executor.Tick(now))
	n.startWork()
	n.checkPendingBound()
	n.reads.Tick(now)
	n.transfers.endpoint.Tick(now, n.executor.GetSnapshotRole())
	n.schedule(executor.TickInterval, n.tickExecutor)
	if n.simulation.options.Defect == SkipCertification {
		n.forgeCertificates()
	}
}

func (n *node) tickRouter(now txn.Time) {
	n.router.Tick(now)
	n.schedule(relay.TickInterval, n.tickRouter)
}

func (n *node) startCheckpoint(txn.Time) {
	s := n.simulation
	if n.executor.GetSnapshotRole() == snapshot.Receiver || n.skipsCheckpoints {
		n.schedule(s.drawDuration(time.Second), n.startCheckpoint)
		return
	}
	checkpoint, isCaughtUp := n.executor.TakeCheckpoint(), n.executor.IsCaughtUp()
	if checkpoint == nil {
		s.summary.DelayedCheckpointCount++
		n.schedule(executor.TickInterval, n.startCheckpoint)
		return
	}
	n.transfers.isCheckpointing = true
	n.scheduleDiskWrite(s.drawCheckpointDelay(300*time.Millisecond), func(txn.Time) {
		built, err := checkpoint.Build()
		n.check(err)
		n.check(n.changes.Sync(built.State))
		n.check(n.transfers.endpoint.WriteCheckpoint(built))
		n.schedule(s.drawDelay(), func(txn.Time) {
			n.executor.FinishCheckpoint(checkpoint)
			n.transfers.isCheckpointing, n.hasLostCheckpoint = false, n.hasLostCheckpoint && !isCaughtUp
			n.schedule(s.drawCheckpointDelay(2*time.Second), n.startCheckpoint)
		})
	})
}
