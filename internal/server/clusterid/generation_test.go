package clusterid

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// testProcess keeps its ports while its Agent is stopped, and answers nothing on them.
type testProcess struct {
	config       Config
	agent        atomic.Pointer[Agent]
	connectionID atomic.Value
	// remainingMergeCount is the number of requests of the command that succeed.
	remainingMergeCount atomic.Int32
	stop                func()
	exitErrors          chan error
}

// startTestProcesses starts eu-0, eu-1, eu-2, us-3, us-4 and us-5 on data directories of format 1.
func startTestProcesses(t *testing.T) ([]*testProcess, *membership.Client) {
	var processes []*testProcess
	var peers []Peer
	cluster, logger := &config.Cluster{}, slog.New(slog.DiscardHandler)
	for i, region := range []string{"eu", "eu", "eu", "us", "us", "us"} {
		p := &testProcess{}
		peerListener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		httpListener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		acceptor := &transport.Acceptor{Listener: peerListener, Logger: logger, MaxConnectionCount: 64, Serve: func(connection net.Conn, preamble transport.Preamble) {
			if agent := p.agent.Load(); agent != nil {
				agent.ServeCall(connection, preamble)
			}
		}}
		mux := http.NewServeMux()
		membership.RegisterGenerationHandler(mux, func(state membership.GenerationState) (membership.GenerationState, error) {
			if p.remainingMergeCount.Add(-1) < 0 {
				return state, membership.ErrRetryable
			}
			return p.agent.Load().MergeGenerations(state)
		})
		dataDirectory := t.TempDir()
		var accepting sync.WaitGroup
		accepting.Go(func() { acceptor.Run(t.Context()) })
		t.Cleanup(accepting.Wait)
		go func() { _ = http.Serve(httpListener, mux) }()
		t.Cleanup(func() { _ = httpListener.Close() })
		p.config = Config{
			Self:   membership.Member{ID: txn.NodeID(i + 1), Name: fmt.Sprint(region, "-", i), Region: region, Zone: fmt.Sprint(i), PeerAddress: peerListener.Addr().String()},
			Logger: logger, DataDirectory: dataDirectory, ReadFingerprints: func() ([]uint64, error) { return nil, nil }, HasData: func() bool { return true },
			SetIDs: func(_, id transport.ClusterID) { p.connectionID.Store(id) },
		}
		require.NoError(t, filesync.WriteChecksummedFile(filepath.Join(p.config.DataDirectory, fileNames[0]), []byte(`{"format":1,"id":"0102030405060708090a0b0c0d0e0f10"}`)))
		processes, peers = append(processes, p), append(peers, Peer{Member: p.config.Self, IsInitial: true})
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: p.config.Self.Name, HTTPAddress: httpListener.Addr().String()})
	}
	for i, p := range processes {
		p.config.Peers = slices.Concat(peers[:i], peers[i+1:])
		p.startAgent(t, p.config.DataDirectory)
	}
	client, err := membership.NewClient(cluster)
	require.NoError(t, err)
	return processes, client
}

func (p *testProcess) startAgent(t *testing.T, dataDirectory string) {
	p.config.DataDirectory = dataDirectory
	agent, err := Open(p.config)
	require.NoError(t, err)
	p.remainingMergeCount.Store(100)
	p.agent.Store(agent)
	ctx, cancel := context.WithCancel(t.Context())
	exitErrors := make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() {
		err := agent.Run(ctx)
		p.agent.Store(nil)
		exitErrors <- err
	})
	p.exitErrors, p.stop = exitErrors, func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(p.stop)
}

func (p *testProcess) requireAbandoned(t *testing.T) {
	t.Helper()
	select {
	case err := <-p.exitErrors:
		require.ErrorIs(t, err, ErrAbandonedDisk)
	case <-time.After(20 * time.Second):
		require.FailNow(t, "the process on an abandoned disk keeps running", p.config.Self.Name)
	}
}

func requireEqualConnectionIDs(t *testing.T, processes ...*testProcess) {
	t.Helper()
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(processes, func(p *testProcess) bool { return p.connectionID.Load() != processes[0].connectionID.Load() })
	}, 20*time.Second, time.Millisecond)
	for _, p := range processes {
		require.Empty(t, p.exitErrors, p.config.Self.Name)
	}
}

func TestRecoveryExcludesOnlyTheNonemptyDisksOfItsRegionThatTookNoPart(t *testing.T) {
	p, client := startTestProcesses(t)
	oldDirectory, oldID := p[0].config.DataDirectory, p[0].connectionID.Load()
	oldFile, err := os.ReadFile(filepath.Join(oldDirectory, fileNames[0]))
	require.NoError(t, err)
	p[0].stop()
	p[5].stop()
	require.NoError(t, client.ExcludeAbandonedDisks(t.Context(), []string{"eu"}, []string{"eu-1", "eu-2", "us-3", "us-4"}))
	for _, participant := range p[1:5] {
		require.NotEqual(t, oldID, participant.connectionID.Load())
		participant.stop()
	}

	// The only running participant is of another region, and has restarted.
	for _, i := range []int{3, 5, 0} {
		p[i].startAgent(t, p[i].config.DataDirectory)
	}
	p[0].requireAbandoned(t)
	require.Equal(t, oldID, p[0].connectionID.Load())
	newFile, err := os.ReadFile(filepath.Join(oldDirectory, fileNames[0]))
	require.NoError(t, err)
	require.Equal(t, oldFile, newFile)

	for _, i := range []int{1, 2, 4} {
		p[i].startAgent(t, p[i].config.DataDirectory)
	}
	p[0].startAgent(t, t.TempDir())
	requireEqualConnectionIDs(t, p...)

	// A spare has a cluster ID, but no logs or rows.
	p[0].stop()
	p[0].config.HasData = func() bool { return false }
	p[0].startAgent(t, oldDirectory)
	requireEqualConnectionIDs(t, p...)
}

func TestEarlierDiskOfAParticipantIsExcluded(t *testing.T) {
	p, client := startTestProcesses(t)
	original, restoredCopy := p[0].config.DataDirectory, t.TempDir()
	p[0].stop()
	require.NoError(t, os.CopyFS(restoredCopy, os.DirFS(original)))
	p[0].startAgent(t, restoredCopy)
	require.NoError(t, client.ExcludeAbandonedDisks(t.Context(), []string{"eu"}, []string{"eu-0", "eu-1"}))
	p[2].requireAbandoned(t)
	p[0].stop()
	p[0].startAgent(t, original)
	p[0].requireAbandoned(t)
}

// The command loses contact with eu-1 before each of its three requests, and is then repeated without eu-2.
func TestInterruptedExclusionAbandonsNoParticipant(t *testing.T) {
	for mergeCount := range int32(3) {
		p, client := startTestProcesses(t)
		p[1].remainingMergeCount.Store(mergeCount)
		require.Error(t, client.ExcludeAbandonedDisks(t.Context(), []string{"eu"}, []string{"eu-0", "eu-1", "eu-2", "us-3"}))
		requireEqualConnectionIDs(t, p...)

		p[1].remainingMergeCount.Store(3)
		require.NoError(t, client.ExcludeAbandonedDisks(t.Context(), []string{"eu"}, []string{"eu-0", "eu-1"}))
		p[2].requireAbandoned(t)
		requireEqualConnectionIDs(t, slices.Delete(p, 2, 3)...)
	}
}
