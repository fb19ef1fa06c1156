// Package node assembles one Domicile process: transport, log server, executor, gateway, and the SQL
// and HTTP listeners. No lower package imports it.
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
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/clock"
	"github.com/domicile-db/domicile/internal/config"
	"github.com/domicile-db/domicile/internal/executor"
	"github.com/domicile-db/domicile/internal/gateway"
	"github.com/domicile-db/domicile/internal/logserver"
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/netbatch"
	"github.com/domicile-db/domicile/internal/pgwire"
	"github.com/domicile-db/domicile/internal/placement"
	"github.com/domicile-db/domicile/internal/purge"
	"github.com/domicile-db/domicile/internal/raftlog"
	"github.com/domicile-db/domicile/internal/readclient"
	"github.com/domicile-db/domicile/internal/relay"
	"github.com/domicile-db/domicile/internal/release"
	"github.com/domicile-db/domicile/internal/security"
	"github.com/domicile-db/domicile/internal/sequencer"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/status"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/transport"
	"github.com/domicile-db/domicile/internal/txn"
)

const (
	defaultCheckpointIntervalMS = 10_000
	// requestBatchInterval is how long clients' requests gather under load. They share wake-ups and a read index.
	requestBatchInterval = 2 * time.Millisecond
)

// node holds the parts of a running node.
type node struct {
	cluster  *config.Cluster
	self     txn.NodeID
	topology *placement.Topology
	memory   memoryBudget
	logger   *slog.Logger
	// credentials is nil without TLS and authentication.
	credentials *security.Credentials

	store     *storage.ReplaceableStore
	transport *transport.Transport
	router    *relay.Router
	logs      *logserver.Runner
	executor  *executor.Runner
	reads     *readclient.Client
	gateway   *gateway.Gateway
	purge     *purge.Tracker
	statuses  *status.Collector
	// isAssembled is set once the fields above are, and messages can be delivered.
	isAssembled atomic.Bool
	clock       atomic.Pointer[clock.Clock]

	sqlServer  *pgwire.Server
	isDraining atomic.Bool
}

// Run runs the node with the given name until it fails, or until ctx ends and the node has drained.
func Run(ctx context.Context, cluster *config.Cluster, name string) (err error) {
	n := &node{cluster: cluster}
	if n.logger, err = newLogger(name); err != nil {
		return err
	}
	if n.topology, err = cluster.BuildTopology(); err != nil {
		return err
	}
	if n.self, err = cluster.FindNode(name); err != nil {
		return err
	}
	own := cluster.Nodes[n.self-1]
	defer func() {
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) {
			err = fmt.Errorf("the disk of %s is full; free some space and start the node again: %w", own.DataDirectory, err)
		}
	}()
	if err := n.loadCredentials(); err != nil {
		return err
	}
	var listeners [3]net.Listener
	for i, address := range [...]string{own.GetPeerListenAddress(), own.SQLAddress, own.HTTPAddress} {
		if listeners[i], err = new(net.ListenConfig).Listen(ctx, "tcp", address); err != nil {
			return err
		}
		defer listeners[i].Close() //nolint:errcheck // its server may have closed it already
	}
	n.memory = findMemoryBudget(cluster, own)
	adviseHugePages(min(n.memory.getShare(heapPercent), maxHugePageBytes))
	// The store's lock keeps a second process out of the data directory, so it is opened first.
	n.store, err = storage.OpenReplaceable(storage.Options{
		Directory: own.DataDirectory, DisableCompression: cluster.DisableCompression,
		CacheBytes: n.memory.getShare(blockCachePercent), Logger: n.logger,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()
	if n.transport, err = n.startTransport(listeners[0]); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.transport.Close()) }()
	if err := n.startClock(ctx, name); err != nil {
		return err
	}

	// The parts outlive the request to stop, since the drain needs them.
	stopRequested := ctx.Done()
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	metrics := newMetrics(n)
	if err := n.assemble(own.DataDirectory, ctx.Done(), metrics); err != nil {
		return err
	}
	poller, err := netbatch.NewPoller(netbatch.Config{Interval: requestBatchInterval, TakeMark: n.reads.TakeMark})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, poller.Close()) }()
	sqlServer := pgwire.NewServer(n.gateway, n.logger)
	sqlServer.CheckReady, sqlServer.AdoptSocket = n.gateway.CheckCaughtUp, poller.Adopt
	n.sqlServer = sqlServer
	n.registerStatusMetrics(metrics.registry)
	httpServer := &http.Server{
		Handler: n.newHTTPHandler(metrics), ReadHeaderTimeout: 10 * time.Second, ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelWarn),
	}
	listeners[2] = n.secureServers(sqlServer, httpServer, listeners[2], metrics)
	checkpointInterval := time.Duration(cmp.Or(cluster.CheckpointIntervalMS, defaultCheckpointIntervalMS)) * time.Millisecond
	checkpointInterval = min(checkpointInterval, n.getPurgeDeadline().GetMaxCheckpointInterval())
	group.Go(func() error { return n.logs.Run(ctx) })
	group.Go(func() error { return n.executor.Run(ctx, checkpointInterval, n.store) })
	group.Go(func() error { return n.tickClock(ctx) })
	group.Go(func() error { return n.memory.paceCollector(ctx) })
	group.Go(func() error {
		n.gateway.RunBackgroundWork(ctx)
		return nil
	})
	group.Go(func() error { return tickUntilDone(ctx, readclient.TickInterval, n.reads.Tick) })
	group.Go(func() error { return tickUntilDone(ctx, purge.TickInterval, n.purge.Tick) })
	group.Go(func() error { return tickUntilDone(ctx, relay.TickInterval, n.router.Tick) })
	group.Go(func() error { return n.statuses.Run(ctx, n.buildReport) })
	group.Go(func() error { return sqlServer.Serve(listeners[1]) })
	group.Go(func() error {
		if err := httpServer.Serve(listeners[2]); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() (err error) {
		select {
		case <-stopRequested:
			err = n.drain(ctx)
		case <-ctx.Done():
		}
		stop()
		return errors.Join(err, sqlServer.Close(), httpServer.Close())
	})
	n.logger.Info("node started", "release", release.GetVersion(), "sql_address", own.SQLAddress, "http_address", own.HTTPAddress)
	return group.Wait()
}

func (n *node) startTransport(listener net.Listener) (*transport.Transport, error) {
	addresses := map[txn.NodeID]string{}
	for i, peer := range n.cluster.Nodes {
		addresses[txn.NodeID(i+1)] = peer.PeerAddress
	}
	return transport.New(transport.Config{
		Self: n.self, Topology: n.topology, Addresses: addresses, Listener: listener, Deliver: n.deliver, Logger: n.logger,
		NewTLSConfig: n.getPeerTLS(),
	})
}

func (n *node) deliver(m message.Message) {
	switch {
	case m.Kind.IsForClock():
		n.deliverToClock(m)
	case !n.isAssembled.Load():
	case relay.IsRouterKind(m.Kind):
		n.logMalformedMessage(m, n.router.Receive(executor.ReadClock(), m, n.deliver))
	case m.Kind == message.PurgeReport:
		n.logMalformedMessage(m, n.purge.Receive(executor.ReadClock(), m))
	case m.Kind == message.StatusRequest || m.Kind == message.StatusReply:
		n.logMalformedMessage(m, n.statuses.Receive(m))
	case m.Kind.IsForLogServer():
		n.logs.Deliver(m)
	case m.Kind.IsForReadClient():
		n.logMalformedMessage(m, n.reads.Step(executor.ReadClock(), m))
	default:
		n.executor.Deliver(m)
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
	engine := sql.NewEngine(n.topology.RegionNames())
	n.reads = readclient.New(n.self, n.topology, n.transport.Send, newRandom())
	x, err := executor.New(executor.ReadClock(), executor.Config{
		IsClockUsable: n.clock.Load().IsUsable,
		Self:          n.self, Topology: n.topology, Storage: n.store, State: state, PersonalState: personalState,
		Evaluate: executor.NewSQLEvaluator(engine), Send: n.router.Send, Random: newRandom(), Logger: n.logger,
		FindOldestSnapshot: func() txn.Time { return n.gateway.FindOldestSnapshot() }, Reads: n.reads,
		ListDroppedRelations: executor.NewDroppedRelationLister(engine), CacheBytes: int(n.memory.getShare(rowCachePercent)),
	})
	if err != nil {
		return fmt.Errorf("restore the checkpoint in %s: %w", directory, err)
	}
	n.executor = executor.NewRunner(x)
	n.gateway = gateway.New(gateway.Config{
		Self: n.self, Topology: n.topology, Engine: engine, Runner: n.executor, Reads: n.reads,
		Stopped: stopped, Attempts: metrics.attempts, DeferredSteps: metrics.deferredSteps, ExpiredRows: metrics.expiredRows, Logger: n.logger,
		IdempotencyKeyLifetime: cmp.Or(time.Duration(n.cluster.IdempotencyKeyLifetimeS)*time.Second, gateway.DefaultIdempotencyKeyLifetime),
	})
	n.logs, err = logserver.NewRunner(logserver.Config{
		Self: n.self, Topology: n.topology, FS: vfs.Default, Directory: directory, Rand: newRandom(), Send: n.router.Send, IsRemote: n.router.IsRemote,
		GetEraLead: func() time.Duration { return sequencer.ComputeEraLead(n.executor.GetMaxRoundTrip()) },
		Retention: logserver.Retention{
			MaxAge: time.Duration(n.cluster.LogRetentionS) * time.Second, MaxBytes: uint64(n.cluster.LogRetentionMiB) << 20,
			MaxRegionBytes: uint64(n.cluster.RegionRetentionMiB) << 20,
			MaxPersonalAge: n.getPurgeDeadline().GetMaxAbsence(),
		},
		Storage:       raftlog.Options{SegmentAge: n.getPurgeDeadline().GetSegmentAge()},
		IsClockUsable: n.clock.Load().IsUsable,
	}, n.logger)
	if err != nil {
		return fmt.Errorf("open the logs in %s: %w", directory, err)
	}
	n.purge = n.newPurgeTracker(metrics.registry)
	n.gateway.Purge = n.purge
	engine.ListPendingNodes = func(startedAt txn.Time) []string { return n.purge.ListPendingNodes(executor.ReadClock(), startedAt) }
	n.statuses = status.NewCollector(n.transport.Send)
	n.isAssembled.Store(true)
	return nil
}
