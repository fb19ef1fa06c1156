// Package pgwire serves the PostgreSQL wire protocol. It owns a connection's prepared statements,
// portals, settings and transaction status, and passes queries to a gateway.Session.
//
// It defers queries until their results are needed, so that a whole transaction usually reaches the
// gateway in one call. It never logs statement text, parameters or errors about them.
package pgwire

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/admission"
	"github.com/domicile-db/domicile/internal/frontend/changefeed"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/frontend/requeststats"
	"github.com/domicile-db/domicile/internal/frontend/statementstats"
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/net/netbatch"
	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
)

// DefaultMaxSessionCount is the initial value of Server.MaxSessionCount.
const DefaultMaxSessionCount = 32768

const (
	// spareSocketCount bounds the sockets beyond MaxSessionCount. They carry cancel requests, and let
	// a refused client receive its error.
	spareSocketCount = 256
	acceptRetryDelay = 50 * time.Millisecond
	// shutdownWriteTimeout is how long Close lets clients take to read their last responses.
	shutdownWriteTimeout = time.Second
	interruptInterval    = 20 * time.Millisecond
)

// Server accepts client connections. Its methods are goroutine-safe.
type Server struct {
	// Feeds serves the connections for logical replication, which are refused if it is nil.
	Feeds *changefeed.Service
	// MaxSessionCount bounds the open sessions; further clients get 53300. Set it before Serve.
	MaxSessionCount int
	// CheckReady, if it is set before Serve, returns the error with which a new connection is refused.
	CheckReady func() error
	// IsHomeUnreachable, if it is set before Serve, reports whether the node can serve nothing but stale reads.
	IsHomeUnreachable func() bool
	// Credentials, if it is set before Serve, makes every client use TLS and a password.
	Credentials *security.Credentials
	// LoadCatalog returns the roles that a login and SET ROLE are checked against. Set it before Serve.
	LoadCatalog func() (*catalog.Catalog, error)
	// StartupTimeout bounds the time from a connection to its login. Set it before Serve.
	StartupTimeout time.Duration
	// Poller, if it is set before Serve, adopts each accepted socket. Its event loop then runs the connections.
	Poller *netbatch.Poller
	// Admission decides which requests get 53000. Set it before Serve.
	Admission AdmissionController
	// Statistics counts the requests and errors of all connections.
	Statistics requeststats.Counters
	// Statements counts their statements and write conflicts.
	Statements statementstats.Statistics
	// AskRegion and ProcessIDBase, if they are set before Serve, extend the statistics views to the other servers of the region.
	AskRegion     func(_ pgcatalog.StatisticsRequest, checkDeadline func() error) (pgcatalog.StatisticsReply, error)
	ProcessIDBase uint32

	gateway  gateway.SessionOpener
	logger   *slog.Logger
	isClosed atomic.Bool
	// statementAccount holds the prepared statements of all connections.
	statementAccount *memory.SharedAccount
	// Drain sets isDraining at its start, and refusesTransactions once its connectionWait has passed.
	isDraining, refusesTransactions atomic.Bool

	mutex     sync.Mutex
	listeners []net.Listener
	sockets   map[net.Conn]struct{}
	// sessions holds, by process ID, the connections that have an open gateway.Session.
	sessions      map[uint32]*connection
	lastProcessID uint32
}

// NewServer returns a Server that opens its sessions with opener. A nil logger discards.
func NewServer(opener gateway.SessionOpener, logger *slog.Logger) *Server {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	s := NewRefusingServer(nil, logger)
	s.gateway, s.statementAccount = opener, opener.NewSharedAccount()
	s.AskRegion = func(request pgcatalog.StatisticsRequest, _ func() error) (pgcatalog.StatisticsReply, error) {
		return s.AnswerStatisticsRequest(request), nil
	}
	// After a restart, an ID that an operator has just read is unlikely to name another session.
	s.lastProcessID = mathrand.Uint32()
	return s
}

// NewRefusingServer returns a Server without a gateway. checkReady is its CheckReady, and must always fail.
func NewRefusingServer(checkReady func() error, logger *slog.Logger) *Server {
	return &Server{
		MaxSessionCount: DefaultMaxSessionCount, CheckReady: checkReady, logger: logger, Admission: &admission.Controller{},
		LoadCatalog: func() (*catalog.Catalog, error) { return catalog.NewEmpty(), nil }, StartupTimeout: defaultStartupTimeout,
		sockets: map[net.Conn]struct{}{}, sessions: map[uint32]*connection{},
	}
}

// Serve accepts connections until listener is closed. It returns nil if Close or Drain closed it.
func (s *Server) Serve(listener net.Listener) error {
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	if s.isClosed.Load() || s.isDraining.Load() {
		_ = listener.Close()
	}
	for {
		socket, err := listener.Accept()
		if err == nil && s.Poller != nil {
			socket, err = s.Poller.AdoptClient(socket)
		}
		switch {
		case err == nil && s.registerSocket(socket):
			s.startConnection(socket)
		case err == nil:
			_ = socket.Close()
		case s.isClosed.Load() || s.isDraining.Load():
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.logger.Warn("failed to accept a client connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// startConnection serves socket on the event loop if its waits can park a task, and otherwise on a goroutine.
func (s *Server) startConnection(socket net.Conn) {
	c := newConnection(s, socket)
	serve := func() {
		defer s.closeSocket(socket)
		c.serveClient()
	}
	if c.polled == nil {
		go serve()
		return
	}
	c.polled.StartTask(func(task *eventloop.Task) {
		c.task = task
		serve()
	})
}

// Close closes the listeners, cancels the calls in progress, ends every connection with 57P01, and
// waits until all sessions are closed.
func (s *Server) Close() error {
	s.isClosed.Store(true)
	result := s.closeListeners()
	// Cancel affects only a call in progress, so it is repeated for calls that were about to start.
	for deadline := time.Now().Add(shutdownWriteTimeout); s.interruptConnections(deadline) > 0; {
		time.Sleep(interruptInterval)
	}
	return result
}

func (s *Server) closeListeners() (result error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listener := range s.listeners {
		if err := listener.Close(); !errors.Is(err, net.ErrClosed) {
			result = errors.Join(result, err)
		}
	}
	return result
}

// interruptConnections returns the number of sockets that are still open.
func (s *Server) interruptConnections(writeDeadline time.Time) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for socket := range s.sockets {
		_ = socket.SetReadDeadline(time.Now())
		_ = socket.SetWriteDeadline(writeDeadline)
	}
	for _, c := range s.sessions {
		c.session.Cancel()
	}
	return len(s.sockets)
}

// GetSessionCount returns the number of open sessions.
func (s *Server) GetSessionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sessions)
}

func (s *Server) registerSocket(socket net.Conn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() || len(s.sockets) >= s.MaxSessionCount+spareSocketCount {
		return false
	}
	s.sockets[socket] = struct{}{}
	return true
}

func (s *Server) closeSocket(socket net.Conn) {
	_ = socket.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sockets, socket)
}

// registerSession assigns c the key with which its client can cancel a call.
func (s *Server) registerSession(c *connection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.sessions) >= s.MaxSessionCount {
		return sqlerr.New(sqlerr.TooManyConnections, "too many connections: the limit is %d", s.MaxSessionCount)
	}
	for c.cancelKey.ProcessID == 0 || s.sessions[c.cancelKey.ProcessID] != nil {
		s.lastProcessID = s.lastProcessID%(statementstats.ProcessIDsPerNode-1) + 1
		c.cancelKey.ProcessID = s.ProcessIDBase + s.lastProcessID
	}
	c.cancelKey.SecretKey = make([]byte, 4)
	_, _ = rand.Read(c.cancelKey.SecretKey) // It never returns an error.
	c.user, c.openedAt = c.settings.login.User, time.Now()
	s.sessions[c.cancelKey.ProcessID] = c
	return nil
}

// deregisterSession guarantees that the Server does not call Cancel on c's session any more.
func (s *Server) deregisterSession(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, c.cancelKey.ProcessID)
}

func (s *Server) cancelCall(request *pgproto3.CancelRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c := s.sessions[request.ProcessID]; c != nil && subtle.ConstantTimeCompare(c.cancelKey.SecretKey, request.SecretKey) == 1 {
		c.cancelRequest()
	}
}
