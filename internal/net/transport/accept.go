package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
)

const (
	preambleTimeout  = 30 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// Acceptor reads the Preamble of each connection to the peer port of a process.
type Acceptor struct {
	Listener net.Listener
	// MaxConnectionCount bounds the open connections.
	MaxConnectionCount int
	// Serve returns when it has finished with the connection, which the Acceptor then closes.
	Serve  func(net.Conn, Preamble)
	Logger *slog.Logger

	refusals refusalLog
}

// Run accepts connections until ctx ends. Then it closes them and the Listener, and waits for Serve.
func (a *Acceptor) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer context.AfterFunc(ctx, func() { _ = a.Listener.Close() })()
	slots := make(chan struct{}, a.MaxConnectionCount)
	for {
		connection, err := a.Listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || !clock.SleepUnlessDone(ctx, acceptRetryDelay) {
				return
			}
			a.Logger.Warn("failed to accept a peer connection", "error", err)
			continue
		}
		select {
		case slots <- struct{}{}:
			goroutines.Go(func() {
				defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
				a.serveConnection(connection)
				_ = connection.Close()
				<-slots
			})
		default:
			_ = connection.Close()
		}
	}
}

// CountRefusals returns the number of connections that had no valid Preamble.
func (a *Acceptor) CountRefusals() uint64 { return a.refusals.count.Load() }

func (a *Acceptor) serveConnection(connection net.Conn) {
	if connection.SetReadDeadline(time.Now().Add(preambleTimeout)) != nil {
		return
	}
	preamble, err := ReadPreamble(connection)
	if err == nil {
		err = checkWireVersion(preamble.WireVersion)
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	switch {
	case isNetworkError || errors.Is(err, io.EOF):
	case err != nil:
		a.refusals.report(a.Logger, connection, err)
	case connection.SetReadDeadline(time.Time{}) == nil:
		a.Serve(connection, preamble)
	}
}

// refusalLog counts the connections that are closed for a wrong certificate or a protocol violation.
type refusalLog struct {
	count atomic.Uint64
	// lastSecond is the Unix time at which a refusal was last logged.
	lastSecond atomic.Int64
}

// report logs at most once a second, because a refused node dials again at once.
func (l *refusalLog) report(logger *slog.Logger, socket net.Conn, err error) {
	l.count.Add(1)
	if second := time.Now().Unix(); l.lastSecond.Swap(second) != second {
		logger.Error("refused a peer connection", "address", socket.RemoteAddr().String(), "error", err)
	}
}
