package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/recovery"
)

// maxCommandCount bounds the commands of one recovery.
const maxCommandCount = 12

// RecoverySummary says what a run of RunRecovery exercised.
type RecoverySummary struct {
	// Obstacles is set if the command has refused for good.
	Obstacles []string
	// ChangingCommandCount is the number of commands that changed a node.
	ChangingCommandCount                    int
	RepairCount, PaddingCount, PromiseCount int
	NeedsFork                               bool
	// ChangedResultCount counts the acknowledged results that the recovery changed, and StaleWriteSetCount the write sets that differ from their replay.
	ChangedResultCount, StaleWriteSetCount int
}

func (r *RecoverySummary) countExtension(extension *recovery.LogExtension) {
	switch {
	case extension.Source != nil:
		r.RepairCount++
	case extension.Padding != nil:
		r.PaddingCount++
	default:
		r.PromiseCount++
	}
}

// RunRecovery simulates a disaster under load, recovers from it with the production command, and returns the first broken promise.
// Of options it uses only the seed, the shape of the cluster and the defect.
func RunRecovery(options Options, disaster Disaster) (RecoverySummary, error) {
	s, err := newSimulation(options)
	if err != nil {
		return RecoverySummary{}, err
	}
	defer s.stopSessions()
	d := &disasterRun{simulation: s, disaster: disaster, archive: newBatchArchive()}
	s.network.isBlocked, s.network.blocksLoopback, s.observer.ignoresMessages = d.isBlocked, true, true
	for _, n := range s.nodes {
		// The logs and outboxes then retain what an empty node needs for a replay.
		n.skipsCheckpoints = disaster == LostInputs
	}
	s.startAllNodes()
	s.schedule(0, d.archiveBatches)
	for s.runFor(time.Second); !s.isRecovered() && s.failure == nil && s.now.Sub(startTime) < recoveryTimeout; {
		s.runFor(cutCheckInterval)
	}
	s.schedule(0, d.runTransferClient)
	s.runFor(time.Second)
	d.prepareDisaster()
	d.loseZones()
	if disaster == LostInputs {
		d.removeLastCheckpoints()
	}
	acceptedPlans := d.runCommands()
	if s.failure == nil && d.result.Obstacles == nil {
		d.replaceAbsentNodes()
		s.isDraining = true
		s.network.heal()
		s.awaitQuiescence()
	}
	if s.failure == nil && d.result.Obstacles == nil {
		s.check(d.checkRecoveredHistory(acceptedPlans))
	}
	return d.result, s.failure
}

func (d *disasterRun) replaceAbsentNodes() {
	// Each has then run on its old disk.
	d.runFor(fenceDuration * time.Duration(min(len(d.absentNodes), 1)))
	for _, id := range d.absentNodes {
		d.wipeNode(d.nodes[id-1])
	}
	d.absentNodes = nil
	d.startAllNodes()
}

// runCommands acts as an operator who passes --accept-fork only when told to. It returns the first plans of the commands that changed a node.
func (d *disasterRun) runCommands() (acceptedPlans []*recovery.Plan) {
	if d.damagedRegions.Count() > 1 && d.random.IntN(3) == 0 {
		o := &operator{disasterRun: d, remainingChangeCount: -1}
		if err := o.runCommand(txn.NewHomeSet(d.pickRegion(d.damagedRegions)), true); !errors.Is(err, recovery.ErrObstacles) || o.changeCount > 0 {
			d.check(errors.Join(fmt.Errorf("a command that omits a damaged region has made %d changes", o.changeCount), err))
		}
	}
	for range maxCommandCount {
		o, startedAt := &operator{disasterRun: d, remainingChangeCount: -1}, d.now
		if d.disaster == RandomLoss && d.result.ChangingCommandCount < 3 && d.random.IntN(2) == 0 {
			o.remainingChangeCount = d.random.IntN(20)
		}
		err := o.runCommand(d.damagedRegions, d.result.NeedsFork)
		if o.changeCount > 0 {
			acceptedPlans = append(acceptedPlans, o.plans[0])
			d.result.ChangingCommandCount++
			d.checkAcceptedPlan(o.plans[0])
		}
		switch {
		case d.failure != nil || err == nil:
			return acceptedPlans
		case errors.Is(err, errInterrupted):
			d.restartRandomNode()
		case errors.Is(err, recovery.ErrForkNotAccepted):
			if d.result.NeedsFork = true; d.damagedRegions.Count() == 1 && d.options.RegionCount > 1 {
				d.check(errors.New("one damaged region needs --accept-fork"))
			}
		case d.cutEndsAt > startedAt:
			d.runFor(max(d.cutEndsAt.Sub(d.now), 0))
		case errors.Is(err, recovery.ErrObstacles) && d.tryFollowAdvice(o.plans[len(o.plans)-1].Obstacles):
		case errors.Is(err, recovery.ErrObstacles):
			d.result.Obstacles = o.plans[len(o.plans)-1].Obstacles
			d.checkRefusal()
			return nil
		case !errors.Is(err, recovery.ErrPlanChanged):
			d.check(fmt.Errorf("the command has failed: %w", err))
		}
	}
	d.check(fmt.Errorf("%d commands have not completed the recovery", maxCommandCount))
	return nil
}

// tryFollowAdvice removes the checkpoints and kills the nodes that obstacles name, and reports whether there is one.
func (d *disasterRun) tryFollowAdvice(obstacles []string) (isFollowed bool) {
	for _, n := range d.listPresentNodes() {
		for _, obstacle := range obstacles {
			switch name := d.getNodeName(n.id); {
			case strings.HasPrefix(obstacle, "The checkpoint of "+name):
				n.restartWithoutCheckpoint()
				isFollowed = true
			case strings.HasPrefix(obstacle, name) && strings.Contains(obstacle, "SIGKILL"):
				n.crash()
				n.start()
				isFollowed = true
			}
		}
	}
	return isFollowed
}

func (d *disasterRun) restartRandomNode() {
	nodes := d.listPresentNodes()
	n := nodes[d.random.IntN(len(nodes))]
	n.crash()
	d.runFor(d.drawDuration(3 * time.Second))
	n.start()
}

// checkAcceptedPlan takes the first plan of a command that has changed a node.
func (d *disasterRun) checkAcceptedPlan(plan *recovery.Plan) {
	if len(plan.Obstacles) > 0 || len(plan.ListPartialTransactions()) > 0 && !d.result.NeedsFork {
		d.check(fmt.Errorf("a command has changed a node after it refused its plan: %q", plan.Obstacles))
	}
	for _, id := range d.absentNodes {
		if d.result.ChangingCommandCount == 1 && !slices.Contains(plan.AbandonedNodes, d.getNodeName(id)) {
			d.check(fmt.Errorf("the plan does not list the abandoned node %d", id))
		}
	}
}
