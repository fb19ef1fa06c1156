package devcluster_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// These environment variables name the fake node that misbehaves.
const (
	crashVariable      = "FAKE_NODE_CRASH"
	neverReadyVariable = "FAKE_NODE_NEVER_READY"
)

// TestMain lets the test binary replace the domicile binary, with a fake node and the real proxy.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || !slices.Contains([]string{"node", "dev", "parent"}, os.Args[1]) {
		os.Exit(m.Run())
	}
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := runSubcommand(ctx, os.Args[1:])
	stopSignals()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runSubcommand(ctx context.Context, arguments []string) error {
	if arguments[0] == "node" {
		return runFakeNode(ctx, arguments[2], arguments[4])
	}
	cluster, err := devcluster.Open(arguments[len(arguments)-1], devcluster.Options{Executable: os.Args[0], KillOnParentExit: true})
	if err != nil {
		return err
	}
	if arguments[0] == "parent" {
		// This process exits without calling Down.
		return cluster.Up(ctx)
	}
	return cluster.RunProxy(ctx, slog.Default())
}

// runFakeNode serves /readyz, /maxprocs, and /send?to=NAME&text=TEXT. It appends the bytes that it
// receives from peers to the file "received" in its data directory.
func runFakeNode(ctx context.Context, configPath, name string) error {
	if os.Getenv(crashVariable) == name {
		return errors.New("injected startup failure")
	}
	cluster, err := config.Load(configPath)
	if err != nil {
		return err
	}
	id, err := cluster.FindNode(name)
	if err != nil {
		return err
	}
	self := cluster.Nodes[id-1]
	received, err := os.OpenFile(filepath.Join(self.DataDirectory, "received"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	peerListener, err := net.Listen("tcp", self.GetPeerListenAddress())
	if err != nil {
		return err
	}
	go copyFromPeers(peerListener, received)

	http.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
		if os.Getenv(neverReadyVariable) == name {
			http.Error(w, "no quorum", http.StatusServiceUnavailable)
		}
	})
	http.HandleFunc("/maxprocs", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, os.Getenv("GOMAXPROCS")) })
	http.HandleFunc("/send", func(w http.ResponseWriter, r *http.Request) {
		destination, err := cluster.FindNode(r.FormValue("to"))
		if err == nil {
			header := transport.Preamble{Source: id, Destination: destination}.Append(nil)
			err = sendBytes(cluster.Nodes[destination-1].PeerAddress, append(header, r.FormValue("text")...))
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	server := &http.Server{Addr: self.HTTPAddress, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	fmt.Println("orderly shutdown")
	return nil
}

func copyFromPeers(listener net.Listener, output io.Writer) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		if _, err := transport.ReadPreamble(connection); err == nil {
			_, _ = io.Copy(output, connection)
		}
		_ = connection.Close()
	}
}

func sendBytes(address string, data []byte) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	_, err = connection.Write(data)
	return errors.Join(err, connection.Close())
}
