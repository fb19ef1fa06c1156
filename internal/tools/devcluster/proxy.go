package devcluster

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/tools/linkproxy"
)

const manifestRefreshInterval = 250 * time.Millisecond

// RunProxy is the body of the proxy's process, which Up launches as 'EXECUTABLE dev proxy --dir D'.
// It runs until ctx ends. It also clears the PID in cluster.json of a node that exits by itself.
func (c *Cluster) RunProxy(ctx context.Context, logger *slog.Logger) error {
	var listeners []net.Listener
	defer func() {
		for _, listener := range listeners {
			_ = listener.Close()
		}
	}()
	var cluster atomic.Pointer[config.Cluster]
	cluster.Store(c.loadConfig())
	proxyConfig := linkproxy.Config{Logger: logger, GetDelay: func(source, destination txn.NodeID) time.Duration {
		nodes := cluster.Load().Nodes
		return c.getLinkDelay(nodes[source-1], nodes[destination-1])
	}}
	if c.settings.Capture {
		proxyConfig.CaptureDirectory = c.CaptureDirectory()
	}
	for _, node := range cluster.Load().Nodes {
		proxied, err := listenForNode(node)
		if err != nil {
			return err
		}
		listeners, proxyConfig.Nodes = append(listeners, proxied.Listener), append(proxyConfig.Nodes, proxied)
	}
	controlListener, err := net.Listen("tcp", c.settings.getControlAddress())
	if err != nil {
		return err
	}
	listeners = append(listeners, controlListener)
	proxy, err := linkproxy.New(proxyConfig)
	if err != nil {
		return err
	}
	logger.Info("link proxy started", "nodes", len(proxyConfig.Nodes), "rtt", c.settings.RTT, "capture", c.settings.Capture)

	group, ctx := errgroup.WithContext(ctx)
	// Nothing waits for these goroutines: they may be blocked on the lock that Down holds until this process exits.
	go c.refreshManifestUntilDone(ctx, logger)
	go c.applyMachineFaultsUntilDone(ctx, proxy, logger)
	server := &http.Server{Handler: linkproxy.NewControlHandler(proxy), ReadHeaderTimeout: probeTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	group.Go(func() error { return proxy.Run(ctx) })
	group.Go(func() error { return c.proxyAddedNodes(ctx, proxy, &cluster) })
	group.Go(func() error {
		if err := server.Serve(controlListener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return group.Wait()
}

func listenForNode(node config.Node) (linkproxy.Node, error) {
	listener, err := net.Listen("tcp", node.PeerAddress)
	return linkproxy.Node{Region: node.Region, Listener: listener, ForwardAddress: node.PeerListenAddress}, err
}

// proxyAddedNodes gives proxy the nodes that are added after those of known, until ctx ends.
func (c *Cluster) proxyAddedNodes(ctx context.Context, proxy *linkproxy.Proxy, known *atomic.Pointer[config.Cluster]) error {
	for ; ctx.Err() == nil; clock.SleepUnlessDone(ctx, manifestRefreshInterval) {
		current := c.loadConfig()
		for index := len(known.Swap(current).Nodes); index < len(current.Nodes); index++ {
			proxied, err := listenForNode(current.Nodes[index])
			if err != nil {
				return err
			}
			zonePeers, _ := c.selectNodeIDs(current.Nodes[index].Zone)
			proxy.AddNode(proxied, slices.DeleteFunc(zonePeers, func(id txn.NodeID) bool { return int(id) > index }))
		}
	}
	return nil
}

func (c *Cluster) getLinkDelay(from, to config.Node) time.Duration {
	if from.Zone == to.Zone {
		return 0
	}
	roundTrip, err := c.settings.RTT.GetRoundTrip(from.Region, to.Region)
	if err != nil {
		panic(err) // Settings.Validate checked every region.
	}
	return roundTrip / 2
}

func (c *Cluster) refreshManifestUntilDone(ctx context.Context, logger *slog.Logger) {
	for ; ctx.Err() == nil; clock.SleepUnlessDone(ctx, manifestRefreshInterval) {
		// Reading the settings first keeps this loop from writing into a directory that was emptied.
		_, err := ReadSettings(c.directory)
		if err == nil {
			err = c.refreshManifest()
		}
		if err != nil {
			logger.Error("stopped refreshing "+manifestFileName, "error", err)
			return
		}
	}
}
