package membership

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/config"
)

// editClusterFile gives p a new Directory, on its own copy of the cluster file in which edit has changed one node.
func (p *testProcess) editClusterFile(t *testing.T, name string, edit func(*config.Node)) {
	cluster := *p.Directory.cluster
	cluster.Nodes = slices.Clone(cluster.Nodes)
	findIndex := func(name string) int {
		return slices.IndexFunc(cluster.Nodes, func(node config.Node) bool { return node.Name == name })
	}
	edit(&cluster.Nodes[findIndex(name)])
	directory, err := OpenDirectory(&cluster, cluster.Nodes[findIndex(p.Self.Name)])
	require.NoError(t, err)
	p.Directory, p.Self = directory, convertEntry(&cluster, findIndex(p.Self.Name))
}

func TestNodeIsRebuiltOnlyIfNoOtherReachesIt(t *testing.T) {
	processes := startProcesses(t, "eu")
	watcher := processes["eu-a-1"]
	// This node ignores connections for another, so only the watcher's link to eu-b-1 fails.
	watcher.editClusterFile(t, "eu-b-1", func(node *config.Node) { node.PeerAddress = processes["eu-a-2"].Self.PeerAddress })
	require.NoError(t, watcher.ApplyChange(t.Context(), Change{Join: &processes["eu-b-2"].Self, IsSpare: true}))
	rebuild := Change{Leave: "eu-b-1", KeepsAsSpare: true, isRebuild: true}
	require.ErrorContains(t, watcher.ApplyChange(t.Context(), rebuild), "eu-b-1 still answers")
	require.ErrorContains(t, watcher.ApplyChange(t.Context(), Change{Leave: "eu-b-1", IsDiskDestroyed: true}), "eu-b-1 still answers")

	processes["eu-b-1"].isUnreachable.Store(true)
	require.NoError(t, watcher.ApplyChange(t.Context(), rebuild))
	require.Equal(t, "eu-b-2", watcher.Directory.GetHost(2).Name)
}

func TestRegionsReconnectAfterAddingOneIDDuringACut(t *testing.T) {
	processes := startProcesses(t, "eu", "us")
	sharedID := processes["eu-a-2"].Self.ID
	for _, p := range processes {
		p.editClusterFile(t, "us-a-2", func(node *config.Node) { node.ID = sharedID })
		// Neither region's file has the other's new node.
		other := map[string]string{"eu": "us-a-2", "us": "eu-a-2"}[p.Self.Region]
		p.editClusterFile(t, other, func(node *config.Node) { node.ID, node.Name = 99, "unused" })
	}
	require.NoError(t, replaceHost(t, processes, "eu-b-1", "eu-a"))
	require.NoError(t, replaceHost(t, processes, "us-b-1", "us-a"))

	for _, pair := range [][2]string{{"eu-b-1", "us-b-1"}, {"eu-b-1", "eu-a-2"}, {"us-b-1", "us-a-2"}, {"eu-a-2", "us-a-2"}, {"us-a-2", "eu-a-2"}} {
		require.Len(t, processes[pair[0]].collectReports(t.Context(), []Member{processes[pair[1]].Self}, nil), 1, "%v", pair)
	}
	directory := processes["eu-a-2"].Directory
	for index, name := range map[int]string{0: "eu-a-2", 3: "us-a-2"} {
		expected := transport.Route{Endpoint: transport.Endpoint{Host: sharedID, Incarnation: 1}, Address: processes[name].Self.PeerAddress}
		require.Equal(t, expected, directory.GetRoutes().ByVirtualNode[index])
	}
	// The shared ID gives the node of us no authority in eu.
	reports := processes["us-a-2"].collectReports(t.Context(), []Member{processes["eu-b-1"].Self}, &exchangeRequest{Step: stepSuspend, Moves: []Assignment{{VirtualNode: 2, Host: 2}}})
	require.NotEmpty(t, reports[2].Running)
}

// newTestClient returns a Client whose cluster file has the wildcard address of an HTTP server of p on host.
func newTestClient(t *testing.T, p *testProcess, host string) *Client {
	mux := http.NewServeMux()
	p.RegisterHandlers(mux)
	server := httptest.NewUnstartedServer(mux)
	require.NoError(t, server.Listener.Close())
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", host+":0")
	require.NoError(t, err)
	server.Listener = listener
	server.Start()
	t.Cleanup(server.Close)
	cluster := *p.Directory.cluster
	cluster.Nodes = slices.Clone(cluster.Nodes)
	for i := range cluster.Nodes {
		cluster.Nodes[i].PeerAddress, cluster.Nodes[i].HTTPAddress = host+":1", strings.TrimPrefix(listener.Addr().String(), host)
	}
	client, err := NewClient(&cluster)
	require.NoError(t, err)
	return client
}

func TestClientDialsThePeerHostOfAWildcardAddress(t *testing.T) {
	status, err := newTestClient(t, startProcesses(t, "eu")["eu-b-1"], "127.0.0.2").GetStatus(t.Context(), "eu")
	require.NoError(t, err)
	require.Len(t, status.Members, 3)
}

func TestRepeatedRemovalWaitsForAReceiverThatIsDown(t *testing.T) {
	processes := startProcesses(t, "eu")
	coordinator := processes["eu-b-1"]
	require.NoError(t, replaceHost(t, processes, "eu-b-1", "eu-a"))
	coordinator.recordPurges(coordinator.GetPlacement(), map[txn.NodeID]*Report{1: {AppliedVersion: 1}})
	require.EqualValues(t, 2, coordinator.GetPlacement().Version)
	processes["eu-a-2"].isUnreachable.Store(true)

	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	client := newTestClient(t, coordinator, "127.0.0.1")
	client.OnProgress = func(progress string) { cancel(errors.New(progress)) }
	_, err := client.ApplyChange(ctx, Change{Leave: "eu-a-1"})
	require.ErrorContains(t, err, "waiting for virtual node 1 on eu-a-2")
}
