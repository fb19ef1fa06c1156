package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/clusterid"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/membership"
)

const (
	// reconcileInterval is how late the end of a suspension may be noticed.
	reconcileInterval = time.Second
	// spareConnectionCount bounds the peer connections in excess of two for each pair of virtual nodes, or for each virtual node that the cluster can add.
	spareConnectionCount = 256
)

// host is the process. It runs the virtual nodes that its region's placement assigns to it.
type host struct {
	cluster  *config.Cluster
	own      config.Node
	topology *placement.Topology
	memory   memoryBudget
	logger   *slog.Logger
	// credentials is nil without TLS and authentication.
	credentials *security.Credentials
	directory   *membership.Directory
	coordinator *membership.Coordinator
	clusterID   *clusterid.Agent
	acceptor    *transport.Acceptor
	versionFile *clusterversion.File
	// hasSeenVersion4Release is the last result of membership.Coordinator.DetectVersion4Release.
	hasSeenVersion4Release atomic.Bool
	// restartProcess is the argument of Run.
	restartProcess func()

	// appliedVersion is membership.Report.AppliedVersion.
	appliedVersion atomic.Uint32
	wakeup         chan struct{}
	// stopSpareServer is set while the host, and no virtual node, answers on the HTTP port. Only reconcile uses it.
	stopSpareServer func()

	mutex sync.Mutex
	// nodes is the virtual nodes that have started and not stopped. The slice is replaced, never modified.
	nodes          []*node
	suspendedUntil map[membership.Assignment]time.Time
}

// Run runs the node with the given name until it fails, or until ctx ends and the node has drained.
// restartProcess must end the process at once, and should start it again. Nothing else clears its memory of personal values.
func Run(ctx context.Context, cluster *config.Cluster, name string, restartProcess func()) (err error) {
	number, err := cluster.FindNode(name)
	if err != nil {
		return err
	}
	h := &host{
		cluster: cluster, own: cluster.Nodes[number-1], restartProcess: restartProcess,
		wakeup: make(chan struct{}, 1), suspendedUntil: map[membership.Assignment]time.Time{},
	}
	defer func() {
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) {
			err = fmt.Errorf("the disk of %s is full; free some space and start the node again: %w", h.own.DataDirectory, err)
		}
	}()
	if h.logger, err = newLogger(name); err != nil {
		return err
	}
	if err := h.loadCredentials(); err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", h.own.GetPeerListenAddress())
	if err != nil {
		return err
	}
	defer listener.Close() //nolint:errcheck // the acceptor may have closed it already
	if err := h.assemble(listener); err != nil {
		return err
	}
	adviseHugePages(min(h.memory.getShare(heapPercent), maxHugePageBytes))

	// The peer port outlives the request to stop, since the drains need it.
	services, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer stopServices()
	group, ctx := errgroup.WithContext(ctx)
	goroutines.Go(func() { h.acceptor.Run(services) })
	goroutines.Go(func() { h.coordinator.Run(ctx) })
	goroutines.Go(func() { h.commitInitialVersion(ctx) })
	goroutines.Go(func() { h.upgradeFromVersion3(ctx) })
	goroutines.Go(func() { h.recordMinProgramVersion(ctx) })
	goroutines.Go(func() { _ = h.memory.paceCollector(services) })
	goroutines.Go(func() { _ = h.memory.trimAllocator(services) })
	group.Go(func() error { return h.clusterID.Run(ctx) })
	group.Go(func() error { return h.followPlacement(ctx, group) })
	return group.Wait()
}

func (h *host) assemble(listener net.Listener) (err error) {
	self, err := membership.NewMember(h.cluster, h.own.Name)
	if err != nil {
		return err
	}
	if h.versionFile, err = clusterversion.OpenFile(h.own.DataDirectory, h.hasData()); err != nil {
		return err
	}
	if h.directory, err = membership.OpenDirectory(h.cluster, h.own); err != nil {
		return err
	}
	region := txn.Home(slices.Index(h.cluster.Regions, self.Region))
	h.topology, h.memory = h.directory.Topology, findMemoryBudget(h.cluster, h.own)
	h.coordinator = &membership.Coordinator{
		Self: self, Region: region, Topology: h.topology, Directory: h.directory, Host: h, Mover: h, NewTLSConfig: h.getMemberTLS(), Logger: h.logger,
		RebuildAfter: cmp.Or(time.Duration(h.cluster.RebuildAfterS)*time.Second, membership.DefaultRebuildAfter), AdoptClusterVersion: h.adoptClusterVersion,
	}
	h.acceptor = &transport.Acceptor{
		Listener: listener, Serve: h.serveConnection, Logger: h.logger,
		MaxConnectionCount: 2*max(h.topology.GetNodeCount()*h.topology.GetZoneSize(region), h.topology.GetMaxNodeID()) + spareConnectionCount,
	}
	h.clusterID, err = h.openClusterID()
	return err
}

func (h *host) serveConnection(connection net.Conn, preamble transport.Preamble) {
	if preamble.IsClusterIDCall {
		h.clusterID.ServeCall(connection, preamble)
		return
	}
	// h.clusterID logs the nodes whose IDs keep differing.
	if preamble.ClusterID != h.directory.GetRoutes().ConnectionID {
		h.clusterID.NoteRefusedConnection(preamble.Source)
		return
	}
	if preamble.DestinationVirtualNode == 0 {
		h.coordinator.ServeExchange(connection, preamble)
	}
	for _, n := range h.listNodes() {
		if n.self == preamble.DestinationVirtualNode && n.hasTransport.Load() {
			n.transport.Serve(connection, preamble)
		}
	}
}

func (h *host) listNodes() []*node {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.nodes
}

// followPlacement runs each virtual node as a goroutine of group, until ctx ends.
func (h *host) followPlacement(ctx context.Context, group *errgroup.Group) error {
	defer h.closeSpareServer()
	h.waitForSharedID(ctx)
	if err := h.coordinator.VerifyDirectory(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	for {
		if err := h.reconcile(ctx, group); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-h.directory.Changed:
		case <-h.wakeup:
		case <-time.After(reconcileInterval):
		}
	}
}

// reconcile stops the virtual nodes that have left or are suspended, deletes the files of those that
// have left, and starts the missing ones.
func (h *host) reconcile(ctx context.Context, group *errgroup.Group) error {
	current := h.coordinator.GetPlacement()
	if err := h.directory.CheckIdentity(); err != nil {
		return err
	}
	assigned := current.ListAssignments(h.coordinator.Self.ID)
	expected := h.selectUnsuspended(assigned)
	h.stopNodes(expected)
	if h.appliedVersion.Load() != current.Version {
		if err := membership.DeleteRetiredFiles(h.own.DataDirectory, assigned, current.Version); err != nil {
			return err
		}
		h.appliedVersion.Store(current.Version)
		h.logger.Info("applied a placement", "version", current.Version, "virtual_nodes", len(assigned))
	}
	if len(expected) == 0 {
		return h.openSpareServer(ctx)
	}
	h.closeSpareServer()
	for _, a := range expected {
		if ctx.Err() == nil && !slices.ContainsFunc(h.listNodes(), func(n *node) bool { return n.assignment == a }) {
			h.startNode(ctx, group, a, len(assigned))
		}
	}
	return nil
}

// selectUnsuspended returns none if the first is suspended, because the others use its clock.
func (h *host) selectUnsuspended(assigned []membership.Assignment) []membership.Assignment {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isSuspended := func(a membership.Assignment) bool { return time.Now().Before(h.suspendedUntil[a]) }
	if len(assigned) == 0 || isSuspended(assigned[0]) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(assigned), isSuspended)
}

// stopNodes returns once only virtual nodes of kept run, with its first as the primary.
func (h *host) stopNodes(kept []membership.Assignment) {
	nodes := h.listNodes()
	if len(nodes) > 0 && len(kept) > 0 && nodes[0].assignment == kept[0] {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(kept, n.assignment) })
	}
	for _, n := range nodes {
		n.requestStop()
	}
	for _, n := range nodes {
		<-n.stopped
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.nodes = slices.DeleteFunc(slices.Clone(h.nodes), func(n *node) bool { return slices.Contains(nodes, n) })
}

// startNode returns once the virtual node has its clock, or has failed.
func (h *host) startNode(ctx context.Context, group *errgroup.Group, a membership.Assignment, assignedCount int) {
	n := &node{
		host: h, assignment: a, self: a.VirtualNode, directory: a.GetDirectory(h.own.DataDirectory), memory: h.memory / memoryBudget(assignedCount),
		cluster: h.cluster, own: h.own, topology: h.topology, logger: h.logger, credentials: h.credentials,
		hasClock: make(chan struct{}), stopped: make(chan struct{}),
	}
	if a.VirtualNode != a.Host || a.Incarnation != 0 {
		n.logger = h.logger.With("virtual_node", a.VirtualNode)
	}
	ctx, n.requestStop = context.WithCancel(ctx)
	h.mutex.Lock()
	if n.isPrimary = len(h.nodes) == 0; !n.isPrimary {
		n.clock.Store(h.nodes[0].clock.Load())
	}
	h.nodes = append(slices.Clip(h.nodes), n)
	h.mutex.Unlock()
	group.Go(func() error {
		defer close(n.stopped)
		return n.run(ctx)
	})
	select {
	case <-n.hasClock:
	case <-ctx.Done():
	}
}

// openSpareServer tells probes and operators why the node serves no client.
func (h *host) openSpareServer(ctx context.Context) error {
	if h.stopSpareServer != nil {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", h.own.HTTPAddress)
	if err != nil {
		return err
	}
	h.stopSpareServer = h.startSpareServer(listener, h.addClusterIDReason(func() error { return membership.ErrSpare }))
	return nil
}

// startSpareServer answers every request but those of a recovery with the error of checkReady.
func (h *host) startSpareServer(listener net.Listener, checkReady func() error) (stop func()) {
	mux := http.NewServeMux()
	mux.Handle("/", newProbeHandler(checkReady))
	// A replacement that has lost its disk counts as a spare until it has the cluster ID, which may take a recovery.
	membership.RegisterRecoveryHandlers(mux, h)
	membership.RegisterGenerationHandler(mux, h.clusterID.MergeGenerations)
	server := h.newHTTPServer(mux)
	return startServer(server, h.secureHTTPServer(server, listener))
}

func (h *host) closeSpareServer() {
	if h.stopSpareServer != nil {
		h.stopSpareServer()
		h.stopSpareServer = nil
	}
}

func (h *host) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: httpHeaderTimeout, IdleTimeout: httpHeaderTimeout, MaxHeaderBytes: maxHTTPHeaderBytes,
		ErrorLog: slog.NewLogLogger(h.logger.Handler(), slog.LevelWarn),
	}
}
