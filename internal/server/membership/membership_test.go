package membership

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/config"
)

// buildCluster returns the regions eu and us. Zone a of each has two nodes, and the others one.
func buildCluster(t *testing.T, virtualNodesPerZone int) *config.Cluster {
	cluster := &config.Cluster{Version: config.FormatVersion, Regions: []string{"eu", "us"}, VirtualNodesPerZone: virtualNodesPerZone}
	for _, region := range cluster.Regions {
		for _, suffix := range []string{"a-1", "a-2", "b-1", "c-1"} {
			port := 1 + 3*len(cluster.Nodes)
			cluster.Nodes = append(cluster.Nodes, config.Node{
				Name: region + "-" + suffix, Region: region, Zone: suffix[:1], DataDirectory: t.TempDir(),
				PeerAddress: fmt.Sprint("localhost:", port), SQLAddress: fmt.Sprint("localhost:", port+1), HTTPAddress: fmt.Sprint("localhost:", port+2),
			})
		}
	}
	require.NoError(t, cluster.Validate())
	return cluster
}

// buildRegion returns the topology of buildCluster, and version 0 of the placement of eu.
func buildRegion(t *testing.T, virtualNodesPerZone int) (*placement.Topology, *Placement) {
	cluster := buildCluster(t, virtualNodesPerZone)
	topology, err := cluster.BuildTopology()
	require.NoError(t, err)
	return topology, buildInitialPlacements(cluster)[0]
}

func reachAll(Member) bool { return true }

func TestUnequalZonesHaveReplicasOfEveryVirtualNode(t *testing.T) {
	topology, err := buildCluster(t, 0).BuildTopology()
	require.NoError(t, err)
	require.Equal(t, 12, topology.GetNodeCount())
	for id := range topology.GetNodeCount() {
		require.Len(t, topology.ListBucketReplicas(txn.NodeID(id+1)), 2)
	}
}

func TestRandomChangesKeepTheInvariants(t *testing.T) {
	topology, initial := buildRegion(t, 7)
	for seed := range uint64(50) {
		random, current := rand.New(rand.NewPCG(seed, 0)), initial
		for step := range 30 {
			subject := current.Members[random.IntN(len(current.Members))]
			joining := &Member{ID: txn.NodeID(100 + step), Name: fmt.Sprint("n", step), Region: "eu", Zone: subject.Zone}
			change := []Change{{Join: joining}, {Join: joining, IsSpare: true}, {Join: joining, Leave: subject.Name}, {Leave: subject.Name}}[random.IntN(4)]
			next, err := current.planChange(topology, change, reachAll)
			if next == nil {
				require.True(t, subject.IsRemoved || len(current.listZoneMembers(&subject)) == 0, "%+v: %v", change, err)
				continue
			}
			require.NoError(t, next.validate(topology, initial))
			for _, moved := range current.listMoves(next) {
				require.Equal(t, next.Version, next.getAssignment(moved.VirtualNode).Incarnation)
				require.Equal(t, next.Version, next.FindMember(moved.Host).UnpurgedVersion)
			}
			for _, member := range current.Members {
				if before := current.ListAssignments(member.ID); len(before) > 0 && member.Name != change.Leave {
					require.Equal(t, before[0], next.ListAssignments(member.ID)[0], "a gateway has moved")
				}
			}
			if change.Leave == "" && !change.IsSpare {
				require.LessOrEqual(t, next.compareLoads(slices.MaxFunc(next.listZoneMembers(joining), next.compareLoads), *joining), 1)
			}
			repeated, err := next.planChange(topology, change, reachAll)
			require.NoError(t, err)
			require.Nil(t, repeated)
			current = next
		}
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	topology, initial := buildRegion(t, 0)
	current, err := initial.planChange(topology, Change{Leave: "eu-a-2"}, reachAll)
	require.NoError(t, err)
	for expected, change := range map[string]Change{
		"names no node":           {},
		"no member named":         {Leave: "us-a-1"},
		"no other node of zone b": {Leave: "eu-b-1"},
		"not a zone of region":    {Join: &Member{ID: 20, Name: "new", Region: "us", Zone: "a"}},
		"another node of zone b":  {Join: &Member{ID: 20, Name: "new", Region: "eu", Zone: "a"}, Leave: "eu-b-1"},
		"eu-a-2 with id 2":        {Join: &Member{ID: 2, Name: "eu-a-2", Region: "eu", Zone: "a"}},
		"eu-b-1 with id 3":        {Join: &Member{ID: 3, Name: "new", Region: "eu", Zone: "b"}},
		"still answers":           {Leave: "eu-a-2", IsDiskDestroyed: true},
	} {
		_, err := current.planChange(topology, change, reachAll)
		require.ErrorContains(t, err, expected)
	}
}

func TestDirectoryKeepsOnlyNewerValidPlacements(t *testing.T) {
	cluster := buildCluster(t, 0)
	directory, err := OpenDirectory(cluster, cluster.Nodes[0])
	require.NoError(t, err)
	first, err := directory.GetPlacement(0).planChange(directory.Topology, Change{Leave: "eu-a-2"}, reachAll)
	require.NoError(t, err)
	require.ErrorIs(t, directory.Merge(encodeJSON([]*Placement{first}), true), transport.ErrSuperseded)
	require.Zero(t, directory.GetPlacement(0).Version)
	require.NoError(t, directory.Merge(encodeJSON([]*Placement{first.buildSuccessor(), first}), false))
	require.EqualValues(t, 2, directory.GetPlacement(0).Version)

	for _, relocate := range []func(*Member){func(m *Member) { m.Region = "us" }, func(m *Member) { m.Zone = "b" }} {
		invalid := directory.GetPlacement(0).buildSuccessor()
		relocate(&invalid.Members[0])
		require.ErrorContains(t, directory.Merge(encodeJSON([]*Placement{invalid}), false), "on a member of zone")
	}
	reopened, err := OpenDirectory(cluster, cluster.Nodes[0])
	require.NoError(t, err)
	require.Equal(t, directory.GetRoutes(), reopened.GetRoutes())
	require.Equal(t, "eu-a-1", reopened.GetHost(2).Name)

	other := cluster.Nodes[1]
	other.DataDirectory = cluster.Nodes[0].DataDirectory
	_, err = OpenDirectory(cluster, other)
	require.ErrorContains(t, err, "belongs to node eu-a-1")
	cluster.VirtualNodesPerZone = 3
	_, err = OpenDirectory(cluster, cluster.Nodes[0])
	require.ErrorContains(t, err, "another layout")
}

func TestOnlyRetiredFilesAreDeleted(t *testing.T) {
	root, kept := t.TempDir(), []string{"notes", "virtual-7-3", "virtual-8-9"}
	for _, name := range append([]string{"log", "personal", "personal-log.corrupt-1", "rows", "virtual-7-0"}, kept...) {
		require.NoError(t, os.Mkdir(filepath.Join(root, name), 0o700))
	}
	require.NoError(t, DeleteRetiredFiles(root, []Assignment{{VirtualNode: 7, Host: 1, Incarnation: 3}}, 5))
	entries, err := os.ReadDir(root)
	require.NoError(t, err)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	require.Equal(t, kept, names)
}

func TestBrowserCannotPostAChange(t *testing.T) {
	for _, header := range []http.Header{{"Content-Type": {"text/plain"}}, {"Content-Type": {jsonContentType}, "Origin": {"http://example.test"}}} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, Path, strings.NewReader(`{"leave":"eu-a-1"}`)), httptest.NewRecorder()
		request.Header = header
		newPostHandler(new(Coordinator).ApplyChange, nil)(response, request)
		require.Equal(t, http.StatusForbidden, response.Code)
	}
}
