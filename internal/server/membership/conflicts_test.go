package membership

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/config"
)

// suspendedHost stays suspended until it is released.
type suspendedHost struct {
	*testProcess
	isStopped, wasStopped atomic.Bool
	afterReport           func()
}

func wrapHost(p *testProcess, afterReport func()) *suspendedHost {
	host := &suspendedHost{testProcess: p, afterReport: afterReport}
	p.Host = host
	return host
}

func (h *suspendedHost) BuildReport() Report {
	report := h.testProcess.BuildReport()
	if h.isStopped.Load() {
		report.Running = nil
		h.wasStopped.Store(true)
	}
	h.afterReport()
	return report
}

func (h *suspendedHost) Suspend(_ []Assignment, duration time.Duration) {
	h.isStopped.Store(duration > 0)
}

func TestConcurrentChangesNeverStopTwoZones(t *testing.T) {
	processes := startProcesses(t, "eu")
	// Each host reports first to the change of its zone, and then to the redundancy check of the other. Both checks pass.
	var rounds [2]sync.WaitGroup
	var hosts []*suspendedHost
	for _, name := range []string{"eu-a-1", "eu-b-1"} {
		var reportCount atomic.Int32
		rounds[0].Add(1)
		rounds[1].Add(1)
		hosts = append(hosts, wrapHost(processes[name], func() {
			if index := int(reportCount.Add(1)) - 1; index < len(rounds) {
				rounds[index].Done()
				rounds[index].Wait()
			}
		}))
	}
	var changes sync.WaitGroup
	for zone, coordinator := range map[string]string{"eu-a": "eu-c-1", "eu-b": "eu-c-2"} {
		changes.Go(func() {
			if err := replaceHost(t, processes, coordinator, zone); err != nil {
				assert.ErrorIs(t, err, ErrRetryable)
			}
		})
	}
	changes.Wait()
	require.False(t, hosts[0].wasStopped.Load() && hosts[1].wasStopped.Load())
}

func TestFailedChangeEndsItsSuspension(t *testing.T) {
	processes := startProcesses(t, "eu")
	var leaving *suspendedHost
	leaving = wrapHost(processes["eu-a-1"], func() { processes["eu-b-1"].isUnreachable.Store(leaving.wasStopped.Load()) })
	require.ErrorIs(t, replaceHost(t, processes, "eu-c-1", "eu-a"), ErrRetryable)
	require.True(t, leaving.wasStopped.Load())
	require.False(t, leaving.isStopped.Load())
}

func TestChangeCommitsAfterTheRowHasLostVersions(t *testing.T) {
	for _, keptCount := range []int{0, 1} {
		processes := startProcesses(t, "eu")
		coordinator := processes["eu-a-1"]
		var keptData []byte
		for index, name := range []string{"eu-b-2", "eu-c-2"} {
			require.NoError(t, coordinator.ApplyChange(t.Context(), Change{Join: &processes[name].Self, IsSpare: true}))
			if index < keptCount {
				keptData = coordinator.row.data
			}
		}
		coordinator.row.version, coordinator.row.data = uint32(keptCount), keptData
		require.NoError(t, replaceHost(t, processes, "eu-a-1", "eu-c"))
		require.EqualValues(t, 3, coordinator.row.version)
	}
}

func TestMemberKeepsItsIdentity(t *testing.T) {
	for name, edit := range map[string]func(*config.Node){
		"unused id": func(node *config.Node) { node.ID = 99 },
		"used id":   func(node *config.Node) { node.ID = 2 },
		"zone":      func(node *config.Node) { node.Zone = "b" },
		"region":    func(node *config.Node) { node.Region = "us" },
	} {
		processes := startProcesses(t, "eu", "us")
		require.NoError(t, replaceHost(t, processes, "eu-b-1", "eu-a"))
		added := processes["eu-a-2"]
		cluster := added.Directory.cluster
		node := &cluster.Nodes[added.Self.ID-1]
		_, err := OpenDirectory(cluster, *node)
		require.NoError(t, err)
		edit(node)
		_, err = OpenDirectory(cluster, *node)
		require.ErrorContains(t, err, "node eu-a-2 joined with id 7 in zone a of region eu", name)
	}
}

func TestMoveKeepsTheCrossRegionQuorum(t *testing.T) {
	processes := startProcesses(t, "eu", "us", "br")
	for _, p := range processes {
		p.isUnreachable.Store(p.Self.Region == "br")
	}
	// This move never finishes, so five of the nine voters remain.
	require.NoError(t, replaceHost(t, processes, "eu-b-1", "eu-a"))
	require.NoError(t, processes["eu-c-1"].refreshPlacement())
	require.ErrorContains(t, replaceHost(t, processes, "us-b-1", "us-a"), "4 voters, and it needs 5")
	processes["br-a-1"].isUnreachable.Store(false)
	require.NoError(t, replaceHost(t, processes, "us-b-1", "us-a"))
}

func TestForeignCopyWithoutAMoveIsNotRefused(t *testing.T) {
	processes := startProcesses(t, "eu", "us")
	own := processes["eu-c-1"]
	withSpare, err := own.GetPlacement().planChange(own.Topology, Change{Join: &processes["eu-a-2"].Self, IsSpare: true}, reachAll)
	require.NoError(t, err)
	require.NoError(t, own.Directory.Merge(encodeJSON([]*Placement{withSpare}), true))
	require.Zero(t, own.GetPlacement().Version)
}

func TestUnknownForeignNodeMayIntroduceItself(t *testing.T) {
	processes := startProcesses(t, "eu", "us")
	uninformed := processes["us-a-1"]
	for _, name := range []string{"eu-a-2", "us-b-2"} {
		uninformed.editClusterFile(t, name, func(node *config.Node) { node.ID, node.Name = node.ID+100, "unused-"+name })
	}
	uninformed.isUnreachable.Store(true)
	require.NoError(t, replaceHost(t, processes, "eu-b-1", "eu-a"))
	uninformed.isUnreachable.Store(false)
	require.Nil(t, processes["us-b-2"].exchange(t.Context(), uninformed.Self, exchangeRequest{}), "an unknown node has no authority in the own region")
	require.NotNil(t, processes["eu-a-2"].exchange(t.Context(), uninformed.Self, exchangeRequest{}))
	require.Equal(t, "eu-a-2", uninformed.Directory.GetHost(1).Name)
}
