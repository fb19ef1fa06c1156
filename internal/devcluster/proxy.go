package devcluster

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/linkproxy"
	"github.com/domicile-db/domicile/internal/txn"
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
	proxyConfig := linkproxy.Config{GetDelay: c.getLinkDelay, Logger: logger}
	if c.settings.Capture {
		proxyConfig.CaptureDirectory = c.CaptureDirectory()
	}
	for _, node := range c.config.Nodes {
		listener, err := net.Listen("tcp", node.PeerAddress)
		if err != nil {
			return err
		}
		listeners = append(listeners, listener)
		proxyConfig.Nodes = append(proxyConfig.Nodes,
			linkproxy.Node{Region: node.Region, Listener: listener, ForwardAddress: node.PeerListenAddress})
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
	logger.Info("link proxy started", "nodes", len(c.config.Nodes), "rtt", c.settings.RTT, "capture", c.settings.Capture)

	group, ctx := errgroup.WithContext(ctx)
	// Nothing waits for this goroutine: it may be blocked on the lock that Down holds until this process exits.
	go c.refreshManifestUntilDone(ctx, logger)
	server := &http.Server{Handler: linkproxy.NewControlHandler(proxy), ReadHeaderTimeout: probeTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	group.Go(func() error { return proxy.Run(ctx) })
	group.Go(func() error {
		if err := server.Serve(controlListener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return group.Wait()
}

func (c *Cluster) getLinkDelay(source, destination txn.NodeID) time.Duration {
	from, to := c.config.Nodes[source-1], c.config.Nodes[destination-1]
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
	for ; ctx.Err() == nil; sleepUnlessDone(ctx, manifestRefreshInterval) {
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
