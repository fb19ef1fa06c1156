package node

import (
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/frontend/pgwire"
)

// preemptedListener frees its port late. As with a net.TCPListener, only the first Close waits for that.
type preemptedListener struct {
	net.Listener
	isClosing, isPortFree atomic.Bool
}

func (l *preemptedListener) Accept() (net.Conn, error) { return nil, net.ErrClosed }

func (l *preemptedListener) Close() error {
	if l.isClosing.Swap(true) {
		return net.ErrClosed
	}
	time.Sleep(time.Second)
	l.isPortFree.Store(true)
	return nil
}

func TestPortOfAStoppedServerIsFree(t *testing.T) {
	for name, server := range map[string]temporaryServer{
		"HTTP": &http.Server{ReadHeaderTimeout: httpHeaderTimeout},
		"SQL":  pgwire.NewRefusingServer(func() error { return nil }, slog.New(slog.DiscardHandler)),
	} {
		synctest.Test(t, func(t *testing.T) {
			// The server is closed before Serve starts, which then closes the listener.
			require.NoError(t, server.Close())
			listener := &preemptedListener{}
			stop := startServer(server, listener)
			synctest.Wait()
			stop()
			require.True(t, listener.isPortFree.Load(), name)
		})
	}
}
