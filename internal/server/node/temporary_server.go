package node

import (
	"net"
	"sync"
)

// temporaryServer answers on a port that the process listens on again later. Serve closes its listener if Close has been called.
type temporaryServer interface {
	Serve(net.Listener) error
	Close() error
}

// startServer serves listener in the background. The port is free once stop has returned.
func startServer(server temporaryServer, listener net.Listener) (stop func()) {
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	return func() {
		_ = server.Close()
		// A Serve that starts late closes the listener itself. A second Close of the listener would not wait for that one.
		serving.Wait()
	}
}
