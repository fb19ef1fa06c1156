package membership

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/config"
)

// placementRow is the row of one region.
type placementRow struct {
	mutex   sync.Mutex
	version uint32
	data    []byte
	// beforeSwap may be nil.
	beforeSwap func()
}

// testProcess is a Host whose moved virtual nodes never catch up. A suspension lasts for one report, as if
// the process then restarted.
type testProcess struct {
	*Coordinator
	row                        *placementRow
	isUnreachable, isSuspended atomic.Bool
	keylessNode                txn.NodeID
}

func (p *testProcess) BuildReport() Report {
	report := Report{Name: p.Self.Name}
	if p.isSuspended.Swap(false) {
		p.reservedUntil.Store(nil)
		return report
	}
	for _, a := range p.GetPlacement().ListAssignments(p.Self.ID) {
		running := VirtualNodeReport{Assignment: a}
		if a.Incarnation != 0 {
			running.Problem = "it is catching up"
		}
		report.Running = append(report.Running, running)
	}
	return report
}

func (p *testProcess) Suspend(_ []Assignment, duration time.Duration) {
	p.isSuspended.Store(duration > 0)
}

func (p *testProcess) IsKeyless(virtualNode txn.NodeID) bool { return virtualNode == p.keylessNode }

func (p *testProcess) ReadPlacement() ([]byte, error) {
	p.row.mutex.Lock()
	defer p.row.mutex.Unlock()
	return p.row.data, nil
}

func (p *testProcess) SwapPlacement(expectedVersion uint32, next []byte) ([]byte, error) {
	if p.row.beforeSwap != nil {
		p.row.beforeSwap()
	}
	p.row.mutex.Lock()
	defer p.row.mutex.Unlock()
	if p.row.version == expectedVersion {
		p.row.version, p.row.data = expectedVersion+1, next
	}
	return p.row.data, nil
}

// idleMover is the Mover of a region that has one replica set, and moves no bucket.
type idleMover struct{ Mover }

func (idleMover) GetMapState() (*placement.MapState, []txn.NodeID) {
	return &placement.MapState{Owners: placement.NewModuloOwners(1)}, nil
}

// startProcesses returns, by name, two processes for each zone of regions. The second is an added one.
func startProcesses(t *testing.T, regions ...string) map[string]*testProcess {
	cluster := &config.Cluster{Version: config.FormatVersion, Regions: regions}
	var listeners []net.Listener
	for number := 1; number <= 2; number++ {
		for _, region := range regions {
			for _, zone := range []string{"a", "b", "c"} {
				listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
				require.NoError(t, err)
				listeners = append(listeners, listener)
				cluster.Nodes = append(cluster.Nodes, config.Node{
					ID: txn.NodeID((number - 1) * len(listeners)), Name: fmt.Sprintf("%s-%s-%d", region, zone, number), Region: region, Zone: zone,
					DataDirectory: t.TempDir(), PeerAddress: listener.Addr().String(),
				})
			}
		}
	}
	processes, rows, logger := map[string]*testProcess{}, make([]placementRow, len(regions)), slog.New(slog.DiscardHandler)
	var acceptors sync.WaitGroup
	t.Cleanup(acceptors.Wait)
	for i, node := range cluster.Nodes {
		directory, err := OpenDirectory(cluster, node)
		require.NoError(t, err)
		p := &testProcess{row: &rows[directory.region]}
		p.Coordinator = &Coordinator{Self: convertEntry(cluster, i), Region: directory.region, Topology: directory.Topology, Directory: directory, Host: p, Mover: idleMover{}, Logger: logger}
		acceptor := &transport.Acceptor{Listener: listeners[i], Logger: logger, MaxConnectionCount: 100, Serve: func(connection net.Conn, preamble transport.Preamble) {
			if !p.isUnreachable.Load() {
				p.ServeExchange(connection, preamble)
			}
		}}
		acceptors.Go(func() { acceptor.Run(t.Context()) })
		processes[node.Name] = p
	}
	return processes
}

// replaceHost moves the virtual node of a zone, such as "eu-a", to its added process.
func replaceHost(t *testing.T, processes map[string]*testProcess, coordinator, zone string) error {
	return processes[coordinator].ApplyChange(t.Context(), Change{Join: &processes[zone+"-2"].Self, Leave: zone + "-1"})
}

func TestOnlyAKeylessMemberLeavesWithoutHoldingBackPurges(t *testing.T) {
	for keylessNode, expected := range map[txn.NodeID][]string{1: nil, 3: {"eu-a-1"}} {
		processes := startProcesses(t, "eu")
		coordinator := processes["eu-b-1"]
		coordinator.keylessNode = keylessNode
		processes["eu-a-1"].isUnreachable.Store(true)
		require.NoError(t, replaceHost(t, processes, "eu-b-1", "eu-a"))
		require.Equal(t, expected, coordinator.ListUnpurgedNodes())
		require.Len(t, coordinator.GetPlacement().ListRetiredMembers(), 1)
	}
}

func TestSimultaneousVoterMovesLeaveAQuorum(t *testing.T) {
	regions := []string{"eu", "us", "br", "in", "jp"}
	processes := startProcesses(t, regions...)
	// Every zone has a voter. Every change passes its checks before any is committed.
	coordinatorZones := map[string]string{"a": "b", "b": "c", "c": "a"}
	var changes sync.WaitGroup
	var movedCount atomic.Int32
	mayCommit := make(chan struct{})
	for _, region := range regions {
		hasPassedChecks := make(chan struct{}, 2*len(coordinatorZones))
		processes[region+"-a-1"].row.beforeSwap = func() {
			hasPassedChecks <- struct{}{}
			<-mayCommit
		}
		for zone, coordinatorZone := range coordinatorZones {
			changes.Go(func() {
				err := replaceHost(t, processes, region+"-"+coordinatorZone+"-1", region+"-"+zone)
				if err == nil {
					movedCount.Add(1)
				} else if !assert.ErrorIs(t, err, errPlacementChanged) {
					hasPassedChecks <- struct{}{}
				}
			})
			<-hasPassedChecks
		}
	}
	close(mayCommit)
	changes.Wait()
	require.EqualValues(t, len(regions), movedCount.Load(), "each region must move exactly one of its three voters")
	requireIntactQuorums(t, processes)

	// No moved voter catches up, so every retry must be refused, also by a coordinator that has not heard of the move.
	for _, region := range regions {
		first := processes[region+"-a-1"]
		first.row.beforeSwap = nil
		for zone, coordinatorZone := range coordinatorZones {
			if first.GetPlacement().FindMemberByName(region + "-" + zone + "-1").IsRemoved {
				continue
			}
			for _, suffix := range []string{"-2", "-1"} {
				err := replaceHost(t, processes, region+"-"+coordinatorZone+suffix, region+"-"+zone)
				requireIntactQuorums(t, processes)
				require.ErrorIs(t, err, ErrRetryable)
			}
		}
	}
}

// requireIntactQuorums requires that, by the committed placement rows, most voters of every log have never moved.
func requireIntactQuorums(t *testing.T, processes map[string]*testProcess) {
	t.Helper()
	hasMoved := map[txn.NodeID]bool{}
	for _, p := range processes {
		var committed Placement
		if p.row.data != nil {
			require.NoError(t, json.Unmarshal(p.row.data, &committed))
		}
		for _, a := range committed.Assignments {
			hasMoved[a.VirtualNode] = a.Incarnation != 0
		}
	}
	topology := processes["eu-a-1"].Topology
	for home := range topology.GetHomes().With(txn.Global).All() {
		voters := topology.ListSequencers(txn.Stream{Home: home})
		intactVoters := slices.DeleteFunc(slices.Clone(voters), func(id txn.NodeID) bool { return hasMoved[id] })
		require.Greater(t, len(intactVoters), len(voters)/2, "home %d has the voters %v, of which %v are intact", home, voters, intactVoters)
	}
}

func TestPartitionedRegionMovesItsReplicas(t *testing.T) {
	processes := startProcesses(t, "eu", "us", "br", "in", "jp")
	// This move never finishes.
	require.NoError(t, replaceHost(t, processes, "us-c-1", "us-b"))
	for _, p := range processes {
		p.isUnreachable.Store(p.Self.Region != "br")
	}
	require.ErrorIs(t, replaceHost(t, processes, "br-b-1", "br-a"), ErrRetryable, "br-a-1 runs a voter of the global log")
	processes["br-a-1"].isUnreachable.Store(true)
	require.NoError(t, replaceHost(t, processes, "br-b-1", "br-a"))
	require.NotEmpty(t, processes["br-b-1"].GetPlacement().ListAssignments(processes["br-a-2"].Self.ID))
	requireIntactQuorums(t, processes)
}

// eu-a-1 has forgotten that eu-c-1 was replaced, and eu-c-1 has never heard of it. They would be a quorum.
func TestOldDiskDoesNotStartBesideASupersededIncarnation(t *testing.T) {
	processes := startProcesses(t, "eu", "us")
	old, informed := processes["eu-a-1"], processes["eu-b-1"]
	moved, err := informed.GetPlacement().planChange(informed.Topology, Change{Join: &processes["eu-c-2"].Self, Leave: "eu-c-1"}, reachAll)
	require.NoError(t, err)
	for name, p := range processes {
		if p.Self.Region == "us" || slices.Contains([]string{"eu-b-1", "eu-c-2"}, name) {
			require.NoError(t, p.Directory.adoptPlacements(moved))
			p.isUnreachable.Store(p.Self.Region == "eu")
		}
	}
	// On a loaded machine a survey may time out before any answer, which is the documented limit.
	for isBlocked, deadline := false, time.Now().Add(time.Minute); !isBlocked; {
		require.True(t, time.Now().Before(deadline), "the node starts without the move")
		ctx, cancel := context.WithTimeout(t.Context(), 2*startupSurveyTimeout)
		require.NoError(t, old.VerifyDirectory(ctx))
		isBlocked = errors.Is(ctx.Err(), context.DeadlineExceeded) && old.Directory.hasMissedMove()
		cancel()
	}
	require.Zero(t, old.GetPlacement().Version, "another region has no authority over the placement")

	informed.isUnreachable.Store(false)
	require.NoError(t, old.VerifyDirectory(t.Context()))
	require.Equal(t, moved, old.GetPlacement())
	require.EqualValues(t, moved.Version, old.Directory.SumIncarnations())
}

func TestNodeStartsIfNoOtherAnswers(t *testing.T) {
	processes := startProcesses(t, "eu", "us")
	for _, p := range processes {
		p.isUnreachable.Store(true)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, processes["eu-a-1"].VerifyDirectory(ctx))
	require.NoError(t, ctx.Err())
}
