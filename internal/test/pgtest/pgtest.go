// Package pgtest starts a temporary stock PostgreSQL server for tests that use it as the reference implementation.
package pgtest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/workload"
)

const (
	binaryPattern  = "/usr/lib/postgresql/*/bin/initdb"
	startupTimeout = time.Minute
)

// Server is a PostgreSQL server on a loopback port, with collation C, the character classes of C.UTF-8 and the UTC time zone.
type Server struct {
	t                testing.TB
	binaryDirectory  string
	clusterDirectory string
	credential       *syscall.Credential
	port             int
	process          *os.Process
	exited           chan struct{}
	databaseCount    atomic.Int32
}

// Start starts a server, which the test's cleanup stops and deletes. If PostgreSQL is not installed,
// the test fails when the environment has CI=true and is skipped otherwise.
func Start(t testing.TB) *Server {
	t.Helper()
	server := &Server{t: t, binaryDirectory: findBinaryDirectory(t), port: findFreePort(t)}

	// The parent of t.TempDir() is not accessible to the unprivileged user.
	directory, err := os.MkdirTemp("", "pgtest-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	server.clusterDirectory = directory
	if os.Geteuid() == 0 {
		server.credential, err = findUnprivilegedUser()
		require.NoError(t, err)
		require.NoError(t, os.Chown(directory, int(server.credential.Uid), int(server.credential.Gid)))
	}

	output, err := server.newCommand("initdb", "--pgdata=data", "--username=postgres", "--auth=trust",
		"--locale=C", "--lc-ctype=C.UTF-8", "--encoding=UTF8", "--no-sync").CombinedOutput()
	require.NoError(t, err, "initdb: %s", output)
	t.Cleanup(server.Kill)
	server.Restart()
	return server
}

// CreateDatabase creates a database that holds only workload.PostgresShimSQL, and returns its URL.
func (s *Server) CreateDatabase() string {
	s.t.Helper()
	url := s.CreateEmptyDatabase()
	require.NoError(s.t, executeScript(url, workload.PostgresShimSQL))
	return url
}

// CreateEmptyDatabase creates a database without the shim, and returns its URL.
func (s *Server) CreateEmptyDatabase() string {
	s.t.Helper()
	name := fmt.Sprintf("test%d", s.databaseCount.Add(1))
	require.NoError(s.t, executeScript(s.formatURL("postgres"), "CREATE DATABASE "+name))
	return s.formatURL(name)
}

// GetPID returns the postmaster's process ID.
func (s *Server) GetPID() int { return s.process.Pid }

// Kill ends the server without a checkpoint and without finishing its transactions.
func (s *Server) Kill() {
	if s.process == nil {
		return
	}
	// SIGQUIT is the immediate shutdown; unlike SIGKILL it also ends the backends and frees the shared memory.
	if err := s.process.Signal(syscall.SIGQUIT); err != nil && !errors.Is(err, os.ErrProcessDone) {
		s.t.Errorf("signal the postmaster %d: %v", s.process.Pid, err)
	}
	<-s.exited
	s.process = nil
}

// Restart starts the server after Kill, on the same port and data, and waits until it accepts connections.
func (s *Server) Restart() {
	s.t.Helper()
	logPath := filepath.Join(s.clusterDirectory, "postgres.log")
	logFile, err := os.Create(logPath)
	require.NoError(s.t, err)
	defer func() { require.NoError(s.t, logFile.Close()) }()

	command := s.newCommand("postgres", "-D", "data", "-p", strconv.Itoa(s.port),
		"-c", "listen_addresses=127.0.0.1", "-c", "unix_socket_directories=", "-c", "timezone=UTC",
		"-c", "fsync=off", "-c", "jit=off", "-c", "max_connections=150", "-c", "deadlock_timeout=50ms")
	command.Stdout, command.Stderr = logFile, logFile
	started, exited := make(chan error), make(chan struct{})
	go func() {
		// Pdeathsig fires when the starting thread ends, so that thread must outlive the server.
		runtime.LockOSThread()
		defer close(exited)
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // Kill causes the exit, and a failed startup is reported below with the log.
		}
	}()
	require.NoError(s.t, <-started)
	s.process, s.exited = command.Process, exited

	deadline := time.After(startupTimeout)
	for executeScript(s.formatURL("postgres"), "SELECT 1") != nil {
		select {
		case <-time.After(20 * time.Millisecond):
			continue
		case <-exited:
		case <-deadline:
		}
		log, err := os.ReadFile(logPath)
		require.NoError(s.t, err)
		s.t.Fatalf("PostgreSQL did not accept connections on port %d:\n%s", s.port, log)
	}
}

func (s *Server) formatURL(database string) string {
	return fmt.Sprintf("postgres://postgres@127.0.0.1:%d/%s?sslmode=disable", s.port, database)
}

func (s *Server) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.binaryDirectory, program), arguments...)
	command.Dir = s.clusterDirectory
	command.Env = []string{"LC_ALL=C", "TZ=UTC"}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: s.credential, Pdeathsig: syscall.SIGQUIT}
	return command
}

func findBinaryDirectory(t testing.TB) string {
	t.Helper()
	matches, err := filepath.Glob(binaryPattern)
	require.NoError(t, err)
	if len(matches) > 0 {
		return filepath.Dir(matches[len(matches)-1])
	}
	const message = "PostgreSQL is not installed: no file matches " + binaryPattern + "; run apt-get install postgresql"
	if os.Getenv("CI") == "true" {
		t.Fatal(message)
	}
	t.Skip(message)
	return ""
}

func findFreePort(t testing.TB) int {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	port := listener.Addr().(*net.TCPAddr).Port
	require.NoError(t, listener.Close())
	return port
}

// findUnprivilegedUser returns the credential of the user nobody, since PostgreSQL refuses to run as root.
func findUnprivilegedUser() (*syscall.Credential, error) {
	account, err := user.Lookup("nobody")
	if err != nil {
		return nil, err
	}
	uid, uidErr := strconv.ParseUint(account.Uid, 10, 32)
	gid, gidErr := strconv.ParseUint(account.Gid, 10, 32)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}, errors.Join(uidErr, gidErr)
}

func executeScript(url, script string) error {
	ctx, cancel := context.WithTimeout(context.Background(), startupTimeout)
	defer cancel()
	connection, err := pgconn.Connect(ctx, url)
	if err != nil {
		return err
	}
	return errors.Join(connection.Exec(ctx, script).Close(), connection.Close(ctx))
}
