package membership

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// ErrRetryable marks a refusal that may end by itself.
var ErrRetryable = errors.New("cannot change the placement now")

// ErrSpare is what the HTTP port of a process without a virtual node answers.
var ErrSpare = errors.New("this node runs no virtual node, so it serves no client")

var errPlacementChanged = fmt.Errorf("%w: another change came first", ErrRetryable)

// Host is the process in which a Coordinator runs.
type Host interface {
	BuildReport() Report
	// Suspend starts an orderly stop of those of assignments that are the process's own. They start again after duration.
	Suspend(assignments []Assignment, duration time.Duration)
	// IsKeyless reports whether nobody can decrypt the personal files of a virtual node of the region.
	IsKeyless(virtualNode txn.NodeID) bool
	// ReadPlacement returns a committed value of the region's placement row, or nil.
	ReadPlacement() ([]byte, error)
	// SwapPlacement stores next if the row has expectedVersion, and returns the row's value afterwards.
	SwapPlacement(expectedVersion uint32, next []byte) ([]byte, error)
}

// Coordinator makes the changes of its region that reach this process, and rebuilds dead nodes.
type Coordinator struct {
	Self      Member
	Region    txn.Home
	Topology  *placement.Topology
	Directory *Directory
	Host      Host
	Mover     Mover
	// NewTLSConfig is nil without TLS. Its result must accept only the certificate of the Member, or any of its region if it has no Name.
	NewTLSConfig func(Member) *tls.Config
	// AdoptClusterVersion, unless nil, receives the version of each other process, and that of a finalized upgrade.
	AdoptClusterVersion func(clusterversion.Version)
	// RebuildAfter is how long a node may be dead before its virtual nodes move. If negative, they never do.
	RebuildAfter time.Duration
	Logger       *slog.Logger

	mutex sync.Mutex // serializes the changes of this process
	// reservedUntil is nil unless a coordinator has reserved this process.
	reservedUntil atomic.Pointer[time.Time]
}

// GetPlacement returns the newest known Placement of the process's region.
func (c *Coordinator) GetPlacement() *Placement { return c.Directory.GetPlacement(c.Region) }

// ApplyChange returns once change is committed, which starts its moves. After an error it may have
// been committed too, and can be repeated.
func (c *Coordinator) ApplyChange(ctx context.Context, change Change) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if change.Leave == c.Self.Name {
		return fmt.Errorf("node %s cannot coordinate its own removal", c.Self.Name)
	}
	if err := c.refreshPlacement(); err != nil {
		return fmt.Errorf("%w: %w", ErrRetryable, err)
	}
	current := c.GetPlacement()
	probed, err := c.listAffectedMembers(current, change)
	if err != nil {
		return err
	}
	reports := c.collectReports(ctx, probed, nil)
	plan := func(base *Placement) (*Placement, error) {
		return base.planChange(c.Topology, change, func(m Member) bool { return reports[m.ID] != nil })
	}
	next, err := plan(current)
	if next == nil {
		return err
	}
	if leaving := current.FindMemberByName(change.Leave); leaving != nil && (change.isRebuild || change.IsDiskDestroyed) {
		if err := c.checkDead(ctx, current, leaving); err != nil {
			return err
		}
	}
	moves := current.listMoves(next)
	if err := c.checkRedundancy(ctx, moves, false); err != nil {
		return err
	}
	running := slices.DeleteFunc(slices.Clone(moves), func(a Assignment) bool { return reports[a.Host] == nil })
	if err = c.prepareMoves(ctx, moves, running); err == nil {
		c.markKeylessMember(current, next, change.Leave)
		err = c.commitPlacement(next)
	}
	// The step carries the placement, so a virtual node that has moved does not start again.
	if c.sendMoveStep(context.WithoutCancel(ctx), stepRelease, running); err != nil {
		return err
	}
	c.Logger.Info("changed the placement", "version", next.Version, "moved_virtual_nodes", len(moves))
	c.collectReports(ctx, slices.DeleteFunc(probed, func(m Member) bool { return reports[m.ID] == nil }), nil)
	return nil
}

// markKeylessMember records in next that no purge needs to wait for the member with the given name, if all its keys are destroyed.
func (c *Coordinator) markKeylessMember(current, next *Placement, name string) {
	leaving := current.FindMemberByName(name)
	if leaving != nil && leaving.UnpurgedVersion == 0 &&
		!slices.ContainsFunc(current.ListAssignments(leaving.ID), func(a Assignment) bool { return !c.Host.IsKeyless(a.VirtualNode) }) {
		member := next.FindMember(leaving.ID)
		member.KeylessVersion = member.UnpurgedVersion
	}
}

// listAffectedMembers returns the processes that change may give a virtual node, or take one from.
func (c *Coordinator) listAffectedMembers(current *Placement, change Change) ([]Member, error) {
	subject := current.FindMemberByName(change.Leave)
	if change.Join != nil {
		subject = change.Join
		if other, isKnown := c.Directory.FindMember(subject.GetKey()); isKnown && other.Name != subject.Name {
			return nil, fmt.Errorf("node %s has id %d, which belongs to %s", subject.Name, subject.ID, other.Name)
		}
	}
	if subject == nil {
		return nil, nil
	}
	if change.Leave == "" && !change.IsSpare {
		// A new replica set has a node in every zone.
		return append(slices.DeleteFunc(slices.Clone(current.Members), func(m Member) bool { return m.IsRemoved }), *subject), nil
	}
	return append(current.listZoneMembers(subject), *subject), nil
}

// checkRedundancy fails unless the logs and buckets of moves survive without them. Together with the
// compare-and-swap this keeps two replicas from being emptied at once: a later change sees the new
// incarnation, and waits until that is complete.
func (c *Coordinator) checkRedundancy(ctx context.Context, moves []Assignment, ignoresReservations bool) error {
	for _, move := range moves {
		if err := c.requireComplete(ctx, c.Topology.ListBucketReplicas(move.VirtualNode), ignoresReservations); err != nil {
			return err
		}
	}
	return nil
}

// requireComplete fails unless all of virtualNodes have caught up and vote.
func (c *Coordinator) requireComplete(ctx context.Context, virtualNodes []txn.NodeID, ignoresReservations bool) error {
	states := c.collectReplicaStates(ctx, virtualNodes)
	for _, id := range virtualNodes {
		problem := states[id].problem
		if problem == "" && states[id].isReserved && !ignoresReservations {
			problem = "another change is about to stop it"
		}
		if problem != "" {
			return fmt.Errorf("%w: the move needs virtual node %d on %s, but %s", ErrRetryable, id, c.Directory.GetHost(id).Name, problem)
		}
	}
	return nil
}

// replicaState is what a Report says of one virtual node.
type replicaState struct {
	problem    string
	isReserved bool
}

// collectReplicaStates judges virtualNodes by placements that include those of every answer.
func (c *Coordinator) collectReplicaStates(ctx context.Context, virtualNodes []txn.NodeID) map[txn.NodeID]replicaState {
	hostsByRegion := make([][]Member, c.Topology.GetRegions().Count())
	for _, id := range virtualNodes {
		region := c.Topology.GetLocation(id).Region
		hostsByRegion[region] = append(hostsByRegion[region], c.Directory.GetHost(id))
	}
	reportsByRegion := make([]map[txn.NodeID]*Report, len(hostsByRegion))
	var calls sync.WaitGroup
	for region, hosts := range hostsByRegion {
		calls.Go(func() { reportsByRegion[region] = c.collectReports(ctx, hosts, nil) })
	}
	calls.Wait()
	current, states := c.Directory.current.Load(), map[txn.NodeID]replicaState{}
	for _, id := range virtualNodes {
		region := c.Topology.GetLocation(id).Region
		a := *current.placements[region].getAssignment(id)
		report := reportsByRegion[region][a.Host]
		states[id] = replicaState{problem: report.findProblem(a), isReserved: report != nil && report.IsReserved}
	}
	return states
}

func (c *Coordinator) commitPlacement(next *Placement) error {
	encoded := encodeJSON(next)
	stored, err := c.swapPlacement(next.Version-1, encoded)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRetryable, err)
	}
	if err := c.adoptStored(stored); err != nil {
		return err
	}
	if string(stored) != string(encoded) {
		return errPlacementChanged
	}
	return nil
}

// swapPlacement is Host.SwapPlacement, but first raises the version of a row that is behind expectedVersion. A recovery
// leaves it so if it loses changes that a process has stored.
func (c *Coordinator) swapPlacement(expectedVersion uint32, next []byte) ([]byte, error) {
	stored, err := c.Host.SwapPlacement(expectedVersion, next)
	var old Placement
	if err == nil && len(stored) > 0 {
		err = json.Unmarshal(stored, &old)
	}
	if err != nil || old.Version >= expectedVersion {
		return stored, err
	}
	// The data stays, so that a later call resumes after an interruption.
	for version := old.Version; version < expectedVersion; version++ {
		if _, err := c.Host.SwapPlacement(version, stored); err != nil {
			return nil, err
		}
	}
	return c.Host.SwapPlacement(expectedVersion, next)
}

// refreshPlacement adopts a change whose coordinator failed before it told anyone.
func (c *Coordinator) refreshPlacement() error {
	stored, err := c.Host.ReadPlacement()
	if err != nil {
		return err
	}
	return c.adoptStored(stored)
}

func (c *Coordinator) adoptStored(stored []byte) error {
	if len(stored) == 0 {
		return nil
	}
	var p Placement
	if err := json.Unmarshal(stored, &p); err != nil {
		return err
	}
	return c.Directory.adoptPlacements(&p)
}

// ListUnpurgedNodes is Placement.ListUnpurgedNodes for the region of the process.
func (c *Coordinator) ListUnpurgedNodes() []string { return c.GetPlacement().ListUnpurgedNodes() }
