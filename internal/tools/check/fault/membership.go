package fault

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// Each of these faults adds one node and removes it in its repair, so the clients' gateways stay the same.

const (
	// changeTimeout bounds one change of the nodes. It is far above the expected time.
	changeTimeout = 2 * time.Minute
	// maxAddedNodeCount keeps a cluster of 45 nodes within its ports.
	maxAddedNodeCount = 200
)

// EstimateAddedNodes returns an upper bound on the nodes that a schedule of kindCount kinds adds.
func EstimateAddedNodes(duration time.Duration, kindCount int) int {
	const addingKindCount = 3
	roundCount := 1 + int(duration/(MinDuration+minGap))/max(kindCount, 1)
	return min(addingKindCount*roundCount, maxAddedNodeCount)
}

// newInterruptedChange runs change and interruption concurrently.
func newInterruptedChange(change, interruption Action) Action {
	return func(ctx context.Context, cluster *devcluster.Cluster) error {
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		interrupted := make(chan error, 1)
		go func() { interrupted <- interruption(ctx, cluster) }()
		return errors.Join(change(ctx, cluster), <-interrupted)
	}
}

// addCrash returns the action that interrupts a change of f, in half of the faults, by a
// restart of the changed zone or of the one that may coordinate it.
func (f *Fault) addCrash(t targets) Action {
	selector, delay := []string{"", "", t.node.Zone, t.sibling.Zone}[t.random.IntN(4)], drawDuration(t.random, 0, 2*time.Second)
	if selector == "" {
		return newSequence()
	}
	f.Description += fmt.Sprintf(", and restart %s after %v", selector, delay)
	f.Impaired = append(f.Impaired, selector)
	kill := newKill(selector)
	return newSequence(newSleep(delay), kill.Inject, kill.Repair)
}

// setNodeAddition makes f move buckets to a new replica set and back, or virtual nodes if the zones have more of them than nodes.
func (f *Fault) setNodeAddition(zone string, interruption Action) {
	var added string
	f.Inject = newInterruptedChange(func(ctx context.Context, cluster *devcluster.Cluster) (err error) {
		added, err = cluster.AddNode(ctx, zone, false)
		return err
	}, interruption)
	f.Repair = newInterruptedChange(func(ctx context.Context, cluster *devcluster.Cluster) error { return cluster.RemoveNode(ctx, added) }, interruption)
}

func buildNodeAddition(t targets) Fault {
	f := Fault{Description: "add a node to " + t.node.Zone, DamagesDisk: true, MustSettle: true}
	f.setNodeAddition(t.node.Zone, f.addCrash(t))
	return f
}

// buildInterruptedMove has an outage start in any phase of a move of buckets.
func buildInterruptedMove(t targets) Fault {
	const maxDelay, maxOutageDuration = 12 * time.Second, 6 * time.Second
	outages := []Fault{
		newRegionCut(t.node.Region), newRegionCut(t.foreign.Region), newCut(t.sibling.Zone, "", t.sibling.Zone),
		newKill(t.node.Name), newKill(t.sibling.Zone), newKill(t.node.Region), newPause(t.node.Name),
	}
	outage, delay, duration := outages[t.random.IntN(len(outages))], drawDuration(t.random, 2*time.Second, maxDelay), drawDuration(t.random, time.Second, maxOutageDuration)
	f := Fault{
		Description: fmt.Sprintf("add a node to %s, and after %v %s for %v", t.node.Zone, delay, outage.Description, duration),
		Impaired:    outage.Impaired, Isolated: outage.Isolated, DamagesDisk: true, MustSettle: true,
	}
	f.setNodeAddition(t.node.Zone, newSequence(newSleep(delay), outage.Inject, newSleep(duration), outage.Repair))
	return f
}

// buildNodeReplacement moves everything from a node to a new one, and back. A paused or isolated node
// returns with its superseded replicas running.
func buildNodeReplacement(t targets) Fault {
	name := t.node.Name
	outage := []Fault{{Description: "run " + name, Inject: newSequence(), Repair: newSequence()}, newKill(name), newPause(name), newCut(name, "")}[t.random.IntN(4)]
	f := Fault{Description: outage.Description + ", replace it", Impaired: []string{name}, DamagesDisk: true, StopsNodes: true, MustSettle: true}
	interruption := f.addCrash(t)
	var successor string
	f.Inject = newSequence(
		newInterruptedChange(func(ctx context.Context, cluster *devcluster.Cluster) (err error) {
			successor, err = cluster.AddNode(ctx, t.node.Zone, true)
			return err
		}, newSequence()),
		outage.Inject,
		newInterruptedChange(func(ctx context.Context, cluster *devcluster.Cluster) error {
			return cluster.EvacuateNode(ctx, name, successor)
		}, interruption))
	f.Repair = newSequence(outage.Repair, newInterruptedChange(func(ctx context.Context, cluster *devcluster.Cluster) error {
		if err := cluster.EvacuateNode(ctx, successor, name); err != nil {
			return err
		}
		return cluster.RemoveNode(ctx, successor)
	}, interruption))
	return f
}
