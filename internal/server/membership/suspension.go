package membership

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// SuspensionLifetime is how long a virtual node stays stopped or reserved after the last moveStep. It
	// outlasts the check and the transaction that follow.
	SuspensionLifetime = 15 * time.Second
	// suspensionTimeout exceeds the longest drain of a suspended node.
	suspensionTimeout      = time.Minute
	suspensionPollInterval = 20 * time.Millisecond
)

// moveStep is what a coordinator asks of the processes whose virtual nodes it moves.
type moveStep string

const (
	stepReserve moveStep = "reserve"
	stepSuspend moveStep = "suspend"
	stepRelease moveStep = "release"
)

// prepareMoves stops running, which is those of moves whose processes answer. A stop hands the leadership of the logs
// over, which an incarnation cannot do once it is superseded.
func (c *Coordinator) prepareMoves(ctx context.Context, moves, running []Assignment) error {
	if len(running) == 0 {
		return nil
	}
	// Of two coordinators that would stop replicas of each other's virtual nodes, at least one sees the other's reservation.
	c.sendMoveStep(ctx, stepReserve, running)
	if err := c.checkRedundancy(ctx, moves, false); err != nil {
		return err
	}
	if err := c.checkCrossRegionQuorums(ctx, running); err != nil {
		return err
	}
	c.suspendVirtualNodes(ctx, running)
	return c.checkRedundancy(ctx, moves, true)
}

// checkCrossRegionQuorums fails unless the global log and that of home world have a quorum without running. A moved voter
// catches up only from a quorum, and a region that is cut off cannot tell how many voters the others have moved.
func (c *Coordinator) checkCrossRegionQuorums(ctx context.Context, running []Assignment) error {
	isMoved := func(id txn.NodeID) bool {
		return slices.ContainsFunc(running, func(a Assignment) bool { return a.VirtualNode == id })
	}
	votersByHome := map[txn.Home][]txn.NodeID{}
	var allVoters []txn.NodeID
	for _, home := range []txn.Home{txn.Global, c.Topology.GetWorld()} {
		if voters := c.Topology.ListSequencers(txn.Stream{Home: home}); slices.ContainsFunc(voters, isMoved) {
			votersByHome[home], allVoters = voters, append(allVoters, voters...)
		}
	}
	states := c.collectReplicaStates(ctx, allVoters)
	for home, voters := range votersByHome {
		remainingCount := 0
		for _, id := range voters {
			if states[id].problem == "" && !isMoved(id) && !states[id].isReserved {
				remainingCount++
			}
		}
		if quorum := len(voters)/2 + 1; remainingCount < quorum {
			return fmt.Errorf("%w: the move would leave the log of %s %d voters, and it needs %d", ErrRetryable, c.Topology.GetHomeName(home), remainingCount, quorum)
		}
	}
	return nil
}

// suspendVirtualNodes returns once they have stopped or do not answer.
func (c *Coordinator) suspendVirtualNodes(ctx context.Context, assignments []Assignment) {
	ctx, cancel := context.WithTimeout(ctx, suspensionTimeout)
	defer cancel()
	for {
		reports := c.sendMoveStep(ctx, stepSuspend, assignments)
		if !slices.ContainsFunc(assignments, func(a Assignment) bool {
			return reports[a.Host] != nil && reports[a.Host].findProblem(a) != problemNotRunning
		}) {
			return
		}
		time.Sleep(suspensionPollInterval)
	}
}

func (c *Coordinator) sendMoveStep(ctx context.Context, step moveStep, assignments []Assignment) map[txn.NodeID]*Report {
	return c.collectReports(ctx, c.GetPlacement().listHosts(assignments), &exchangeRequest{Moves: assignments, Step: step})
}

func (c *Coordinator) applyMoveStep(step moveStep, assignments []Assignment) {
	switch step {
	case stepReserve:
		c.reservedUntil.Store(new(time.Now().Add(SuspensionLifetime)))
	case stepSuspend:
		c.Host.Suspend(assignments, SuspensionLifetime)
	case stepRelease:
		c.reservedUntil.Store(nil)
		c.Host.Suspend(assignments, 0)
	}
}

func (c *Coordinator) isReserved() bool {
	until := c.reservedUntil.Load()
	return until != nil && time.Now().Before(*until)
}
