// Package node assembles one Domicile process: the SQL and HTTP listeners, and for each of its virtual
// nodes a transport, log server, executor and gateway. No lower package imports it.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/release"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/repair"
	"github.com/domicile-db/domicile/internal/frontend/changefeed"
	"github.com/domicile-db/domicile/internal/frontend/forwarding"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/frontend/maintenance"
	"github.com/domicile-db/domicile/internal/frontend/pgwire"
	"github.com/domicile-db/domicile/internal/frontend/rowlock"
	"github.com/domicile-db/domicile/internal/frontend/statementstats"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/log/sequencer"
	"github.com/domicile-db/domicile/internal/net/netbatch"
	"github.com/domicile-db/domicile/internal/net/relay"
	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/server/clusterid"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/keycustody"
	"github.com/domicile-db/domicile/internal/server/membership"
	"github.com/domicile-db/domicile/internal/server/recovery"
	"github.com/domicile-db/domicile/internal/server/status"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/slowdisk"
)

const (
	defaultCheckpointIntervalMS = 10_000
)

// node holds the parts of a running virtual node.
type node struct {
	host       *host
	assignment membership.Assignment
	// isPrimary is set for the one virtual node of the process that has its clock, and its SQL and HTTP ports.
	isPrimary bool
	// own is the entry of the process, and directory holds the files of this virtual node.
	own       config.Node
	directory string
	// requestStop starts the drain. hasClock and stopped are closed as run proceeds.
	requestStop       context.CancelFunc
	hasClock, stopped chan struct{}

	cluster  *config.Cluster
	self     txn.NodeID
	topology *placement.Topology
	memory   memoryBudget
	logger   *slog.Logger
	// credentials is nil without TLS and authentication.
	credentials *security.Credentials

	// keys and cipher are nil without encryption.
	keys   *keycustody.Agent
	cipher *filecipher.Cipher

	store                      *storage.ReplaceableStore
	cadence                    cadence.Controller
	poller                     *netbatch.Poller
	transport                  *transport.Transport
	router                     *relay.Router
	logs                       *logserver.Runner
	repairs                    *repair.Pool
	executor                   *executor.Runner
	reads                      *readclient.Client
	gateway                    *gateway.Gateway
	maintenance                *maintenance.Worker
	purge                      *purge.Tracker
	scrub                      logScrub
	valueScan                  valueScan
	logProgress, storeProgress writeProgress
	backups                    *backup.Agent
	lostDraws                  lostDraws
	statuses                   *status.Collector
	statistics                 *statementstats.Region
	// changeClient reads the change logs of the region, of which changes is this node's.
	changes       *changelog.Store
	changeClient  *changelog.Client
	feeds         *changefeed.Service
	confirmations *confirmationRunner
	// forwarded serves the statements of other gateways.
	forwarded        *forwarding.Server
	statementWorkers forwarding.Workers
	rowLockInbox     rowlock.Inbox
	// isAssembled is set once the fields above are, and messages can be delivered.
	isAssembled, hasTransport atomic.Bool
	// copyLoadCount is the number of goroutines of receiveCopies.
	copyLoadCount atomic.Int32
	clock         atomic.Pointer[clock.Clock]

	sqlServer  *pgwire.Server
	isDraining atomic.Bool
}

// run returns when the virtual node fails, or when ctx has ended and it has drained.
func (n *node) run(ctx context.Context) (err error) {
	if err := n.assignment.CreateDirectory(n.own.DataDirectory); err != nil {
		return err
	}
	if err := n.openKeyCustody(); err != nil {
		return err
	}
	if n.keys != nil {
		defer func() { err = errors.Join(err, n.keys.Close()) }()
	}
	if n.poller, err = n.newPoller(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.poller.Close()) }()
	if n.transport, err = n.startTransport(); err != nil {
		return err
	}
	defer n.transport.Close()
	if n.hasTransport.Store(true); n.isPrimary {
		if err := n.startClock(ctx, n.own.Name); err != nil {
			return err
		}
	}
	close(n.hasClock)
	if n.keys != nil {
		return n.runWithKey(ctx)
	}
	return n.runParts(ctx)
}

func (n *node) openListeners(ctx context.Context) (sqlListener, httpListener net.Listener, err error) {
	if sqlListener, err = new(net.ListenConfig).Listen(ctx, "tcp", n.own.SQLAddress); err != nil {
		return nil, nil, err
	}
	if httpListener, err = new(net.ListenConfig).Listen(ctx, "tcp", n.own.HTTPAddress); err != nil {
		return nil, nil, errors.Join(err, sqlListener.Close())
	}
	return sqlListener, httpListener, nil
}

// runParts is the rest of run. It needs the transport, the clock and the cipher.
func (n *node) runParts(ctx context.Context) (err error) {
	own := n.own
	var sqlListener, httpListener net.Listener
	if n.isPrimary {
		if sqlListener, httpListener, err = n.openListeners(ctx); err != nil {
			return err
		}
		defer sqlListener.Close()  //nolint:errcheck // its server may have closed it already
		defer httpListener.Close() //nolint:errcheck // its server may have closed it already
	}
	// The store's lock keeps a second process out of the data directory, so it is opened first.
	n.store, err = storage.OpenReplaceable(storage.Options{
		FS: n.storeProgress.wrapFS(slowdisk.NewFS(own.Name)), Directory: n.directory, DisableCompression: n.cluster.DisableCompression, Cipher: n.cipher,
		CacheBytes: n.memory.getShare(storageCachePercent), Logger: n.logger, ClaimSubdirectory: n.host.clusterID.ClaimSubdirectory,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()

	// The parts outlive the request to stop, since the drain needs them.
	stopRequested := ctx.Done()
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	metrics := newMetrics(n)
	if err := n.assemble(n.directory, ctx.Done(), metrics); err != nil {
		return err
	}
	sqlServer := pgwire.NewServer(n.gateway, n.logger)
	sqlServer.CheckReady, sqlServer.IsHomeUnreachable, sqlServer.Poller = n.gateway.CheckCaughtUp, n.gateway.IsOwnHomeUnreachable, n.poller
	sqlServer.AskRegion, sqlServer.ProcessIDBase = n.statistics.Ask, n.statistics.GetProcessIDBase()
	n.sqlServer, sqlServer.Feeds, sqlServer.Admission = sqlServer, n.feeds, &n.gateway.Admission
	n.registerStatusMetrics(metrics.registry)
	metrics.registry.MustRegister(stageCollector{n, n.poller})
	httpServer := n.host.newHTTPServer(n.newHTTPHandler(metrics))
	checkpointInterval := time.Duration(cmp.Or(n.cluster.CheckpointIntervalMS, defaultCheckpointIntervalMS)) * time.Millisecond
	checkpointInterval = min(checkpointInterval, n.getPurgeDeadline().GetMaxCheckpointInterval())
	group.Go(func() error { return n.logs.Run(ctx) })
	group.Go(func() error { return n.repairs.Run(ctx) })
	group.Go(func() error { return n.confirmations.runLongTurns(ctx) })
	group.Go(func() error { return n.controlAdmission(ctx) })
	group.Go(func() error { return n.controlCadence(ctx) })
	group.Go(func() error { return n.runExecutor(ctx, checkpointInterval) })
	group.Go(func() error {
		n.gateway.RunBackgroundWork(ctx)
		return nil
	})
	group.Go(func() error {
		n.maintenance.RunJobs(ctx)
		return nil
	})
	group.Go(func() error {
		n.statementWorkers.Run(ctx)
		return nil
	})
	group.Go(func() error { return tickUntilDone(ctx, readclient.TickInterval, n.reads.Tick) })
	group.Go(func() error { return tickUntilDone(ctx, purge.TickInterval, n.purge.Tick) })
	group.Go(func() error { return tickUntilDone(ctx, yieldInterval, n.yieldRowCache) })
	group.Go(func() error { return tickUntilDone(ctx, deletionScanInterval, n.executor.ScanDeletions) })
	group.Go(func() error { return tickUntilDone(ctx, relay.TickInterval, n.router.Tick) })
	group.Go(func() error { return n.statuses.Run(ctx, n.buildReport) })
	group.Go(func() error { return n.statistics.Run(ctx, sqlServer.AnswerStatisticsRequest) })
	group.Go(func() error { return tickUntilDone(ctx, statementstats.SampleInterval, n.sampleStatistics) })
	group.Go(func() error { return n.backups.Run(ctx) })
	group.Go(func() error { return n.runLostDrawSkips(ctx) })
	group.Go(func() error { return n.maintainSlots(ctx) })
	group.Go(func() error { return n.scrubOverdueLogs(ctx) })
	group.Go(func() error { return n.saveWriteReports(ctx) })
	group.Go(func() error { return n.scrub.queries.AnswerQueries(ctx) })
	group.Go(func() error { return n.scrubCopiesInDoubt(ctx) })
	group.Go(func() error { return n.scanValuesOnRequest(ctx) })
	group.Go(func() error { return n.logRejoinWaits(ctx) })
	if n.isPrimary {
		httpListener := n.secureServers(sqlServer, httpServer, httpListener, metrics)
		group.Go(func() error { return n.tickClock(ctx) })
		group.Go(func() error { return sqlServer.Serve(sqlListener) })
		group.Go(func() error {
			if err := httpServer.Serve(httpListener); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		})
	}
	group.Go(func() (err error) {
		select {
		case <-stopRequested:
			if !n.isSuperseded() {
				err = n.drain(ctx)
			}
		case <-ctx.Done():
		}
		stop()
		return errors.Join(err, sqlServer.Close(), httpServer.Close())
	})
	n.logger.Info("node started", "release", release.GetVersion(), "sql_address", own.SQLAddress, "http_address", own.HTTPAddress)
	return group.Wait()
}

func (n *node) startTransport() (*transport.Transport, error) {
	return transport.New(transport.Config{
		Self: n.self, Topology: n.topology, Directory: n.host.directory, Poller: n.poller, Deliver: n.deliver, AfterDelivery: n.processDeliveries, Logger: n.logger,
		Endpoint: transport.Endpoint{Host: n.assignment.Host, Incarnation: n.assignment.Incarnation}, NewTLSConfig: n.host.getPeerTLS(),
		AdoptClusterVersion: n.host.adoptClusterVersion, BeforeFlush: n.flushReads,
	})
}

func (n *node) deliver(m message.Message) {
	switch {
	case m.Kind.IsForClock():
		n.deliverToClock(m)
	case m.Kind == message.KeyRequest || m.Kind == message.KeyReply:
		n.deliverToKeyCustody(m)
	case !n.isAssembled.Load() || n.isBlocked(m.From):
	case relay.IsRouterKind(m.Kind):
		n.logMalformedMessage(m, n.router.Receive(executor.ReadClock(), m, n.deliver))
	case m.Kind.IsForRowLocks():
		n.rowLockInbox.Put(m)
	case m.Kind == message.Reservation:
		n.logMalformedMessage(m, n.gateway.Reservations.Receive(m))
	case m.Kind == message.SubmitWithCopies:
		n.logMalformedMessage(m, n.receiveCopies(m))
	case m.Kind == message.UnconfirmedSubmit:
		n.confirmations.Receive(m)
	case m.Kind == message.PurgeReport:
		n.logMalformedMessage(m, n.purge.Receive(executor.ReadClock(), m))
	case m.Kind == message.ErasurePrepareRequest || m.Kind == message.ErasureRecordRequest || m.Kind == message.ErasureRecordReply:
		n.logMalformedMessage(m, n.backups.Receive(m))
	case m.Kind == message.ChangesRequest || m.Kind == message.ChangesReply:
		n.logMalformedMessage(m, n.changeClient.Receive(m))
	case m.Kind == message.WriteReport:
		n.logMalformedMessage(m, n.scrub.writes.Receive(m))
	case m.Kind == message.ReferenceQuery || m.Kind == message.ReferenceReply:
		n.logMalformedMessage(m, n.scrub.queries.Receive(m))
	case m.Kind == message.StatisticsRequest || m.Kind == message.StatisticsReply:
		n.logMalformedMessage(m, n.statistics.Receive(m))
	case m.Kind == message.StatusRequest || m.Kind == message.StatusReply:
		n.logMalformedMessage(m, n.statuses.Receive(m))
	case m.Kind.IsForLogServer() && m.From == n.self:
		n.logs.Deliver(m)
	case m.Kind.IsForLogServer():
		n.logs.Queue(m)
	case m.Kind == message.StatementRequest:
		n.logMalformedMessage(m, n.forwarded.Receive(m))
	case m.Kind.IsForReadClient():
		n.logMalformedMessage(m, n.reads.Step(executor.ReadClock(), m))
	default:
		n.executor.Deliver(m)
	}
}

// processDeliveries follows the calls of deliver for the messages of another node.
func (n *node) processDeliveries() {
	if n.isAssembled.Load() {
		n.logs.ProcessQueued()
	}
}

// logMalformedMessage logs err, the result of handling m, unless it is nil.
func (n *node) logMalformedMessage(m message.Message, err error) {
	if err != nil {
		n.logger.Warn("dropped a malformed message", "kind", m.Kind, "from", m.From, "error", err)
	}
}

func tickUntilDone(ctx context.Context, interval time.Duration, tick func(now txn.Time)) error {
	for now := range clock.IterateTicks(ctx, interval) {
		tick(now)
	}
	return nil
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// assemble recovers the executor and the logs from the data directory, and creates the gateway.
func (n *node) assemble(directory string, stopped <-chan struct{}, metrics *metrics) error {
	state, personalState, err := n.store.LoadState()
	if err != nil {
		return err
	}
	n.router = relay.NewRouter(n.self, n.topology, n.transport.Send)
	n.initializeScrub()
	n.openChangeLog()
	engine := sql.NewEngine(n.topology.GetRegionNames())
	engine.AdoptClusterVersion = n.host.adoptClusterVersion
	n.reads = readclient.New(n.self, n.topology, n.router.Send, newRandom())
	n.reads.Cadence = &n.cadence
	x, err := executor.New(executor.ReadClock(), executor.Config{
		IsClockUsable: n.clock.Load().IsUsable, Changes: n.changes, MoveAbsenceTimeout: n.getPurgeDeadline().GetMaxAbsence(),
		Self: n.self, Topology: n.topology, Storage: n.store, State: state, PersonalState: personalState,
		Evaluate: newSQLEvaluator(engine), EstimateStepCount: sql.EstimateStepCount, Send: n.router.Send, Random: newRandom(), Logger: n.logger,
		FindOldestSnapshot: func() txn.Time { return n.gateway.FindOldestSnapshot() }, Reads: n.reads,
		ListRelations: newRelationLister(engine), CacheBytes: int(n.memory.getShare(rowCachePercent)), ReportWrites: n.newWriteReportSender(),
	})
	if err != nil {
		return fmt.Errorf("restore the checkpoint in %s: %w", directory, err)
	}
	n.executor = executor.NewRunner(x)
	n.runShortTurnsOnLoop()
	n.confirmations = newConfirmationRunner(n)
	n.gateway = gateway.New(gateway.Config{
		Self: n.self, Topology: n.topology, Engine: engine, Executor: n.executor.Handle, Runtime: gateway.SystemRuntime{}, Reads: n.reads, Memory: n.host.memory.newSessionPool(),
		Send: n.router.Send, Stopped: stopped, Attempts: metrics.attempts, DeferredSteps: metrics.deferredSteps, Logger: n.logger,
		SkipsVersion4: n.host.skipsVersion4, Submitter: n.executor, IdempotencyKeyLifetime: cmp.Or(time.Duration(n.cluster.IdempotencyKeyLifetimeS)*time.Second, gateway.DefaultIdempotencyKeyLifetime),
	})
	n.rowLockInbox.Handle = func(m message.Message) { n.logMalformedMessage(m, n.gateway.RowLocks.Receive(m)) }
	n.statementWorkers = forwarding.NewWorkers()
	n.forwarded = n.gateway.NewForwardingServer(n.transport.Send, n.statementWorkers.Schedule)
	n.repairs = repair.NewPool(repair.Config{
		GetGlobalSnapshot: n.executor.GetGlobalSnapshot, Evaluate: newSQLEvaluator(engine), EstimateStepCount: sql.EstimateStepCount,
	}, func() time.Duration { return repair.ComputeBatchBudget(n.cadence.GetIntervals().Seal) })
	n.logs, err = logserver.NewRunner(logserver.Config{
		Self: n.self, Topology: n.topology, FS: n.logProgress.wrapFS(slowdisk.NewFS(n.own.Name)), Directory: directory, Rand: newRandom(), IsRemote: n.router.IsRemote, Repairer: n.repairs,
		Send: n.queueLogMessage, Flush: n.transport.Flush, CompressesBatches: !n.cluster.DisableCompression,
		Cadence: &n.cadence, IsBusy: n.gateway.Admission.IsBusy, GetKnownOwners: n.executor.GetKnownOwners,
		ConfirmReads:     n.reads.NewForeignReadConfirmer(executor.ReadClock, n.executor.GetKnownOwners),
		GetGlobalChanges: func(era txn.Era) *txn.GlobalChanges { return n.executor.GetGlobalSnapshot(era).GetChanges() },
		FindSchemaEra:    func(era txn.Era) txn.Era { return recovery.FindSchemaEra(n.executor.GetGlobalSnapshot(era)) },
		GetEraLead:       func() time.Duration { return sequencer.ComputeEraLead(n.executor.GetMaxRoundTrip()) },
		Retention: logserver.Retention{
			MaxAge: time.Duration(n.cluster.LogRetentionS) * time.Second, MaxBytes: uint64(n.cluster.LogRetentionMiB) << 20,
			MaxRegionBytes: uint64(n.cluster.RegionRetentionMiB) << 20,
			MaxPersonalAge: n.getPurgeDeadline().GetMaxAbsence(),
		},
		Storage: raftlog.Options{
			SegmentAge: n.chooseSegmentAge(), Cipher: n.cipher, GetMembershipVersion: n.host.directory.SumIncarnations,
			MarkPath: n.prepareMarkPath(), MarkFS: vfs.Default, ClaimSubdirectory: n.host.clusterID.ClaimSubdirectory,
			StampFileName: clusterid.StampFileName,
		},
		IsClockUsable: n.clock.Load().IsUsable,
	}, n.logger)
	if err != nil {
		return fmt.Errorf("open the logs in %s: %w", directory, err)
	}
	n.purge = n.newPurgeTracker(metrics.registry)
	n.gateway.Purge = n.purge
	n.maintenance = n.gateway.NewMaintenanceWorker(metrics.expiredRows)
	n.openChangeFeeds()
	n.backups, engine.ListPendingNodes = n.newBackupAgent(metrics.registry), n.listPendingHolders
	engine.FindUnrecordedErasures, engine.ListBucketOwners = n.backups.FindUnrecordedErasures, n.listBucketOwners
	n.loadLostDraws()
	n.gateway.IsAdvancingSequences = n.isAdvancingSequences
	n.statuses = status.NewCollector(n.transport.Send)
	n.statistics = statementstats.NewRegion(n.self, n.topology, n.transport.Send)
	n.isAssembled.Store(true)
	return nil
}
