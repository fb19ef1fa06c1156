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
	const addingKindCount = 2
	roundCount := 1 + int(duration/(MinDuration+minGap))/max(kindCount, 1)
	return min(addingKindCount*roundCount, maxAddedNodeCount)
}

// newInterruptedChange runs change, and meanwhile restarts the nodes of selector after delay.
func newInterruptedChange(change Action, selector string, delay time.Duration) Action {
	return func(ctx context.Context, cluster *devcluster.Cluster) error {
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		if selector == "" {
			return change(ctx, cluster)
		}
		kill, restarted := newKill(selector), make(chan error, 1)
		go func() { restarted <- newSequence(newSleep(delay), kill.Inject, kill.Repair)(ctx, cluster) }()
		return errors.Join(change(ctx, cluster), <-restarted)
	}
}

// addCrash returns the function that makes a change of f be interrupted, in half of the faults, by a
// restart of the changed zone or of the one that may coordinate it.
func (f *Fault) addCrash(t targets) func(Action) Action {
	selector, delay := []string{"", "", t.node.Zone, t.sibling.Zone}[t.random.IntN(4)], drawDuration(t.random, 0, 2*time.Second)
	if selector != "" {
		f.Description += fmt.Sprintf(", and restart %s after %v", selector, delay)
		f.Impaired = append(f.Impaired, selector)
	}
	return func(change Action) Action { return newInterruptedChange(change, selector, delay) }
}

// buildNodeAddition moves buckets to a new replica set and back, or virtual nodes if the zones have more of them than nodes.
func buildNodeAddition(t targets) Fault {
	f := Fault{Description: "add a node to " + t.node.Zone, DamagesDisk: true, MustSettle: true}
	interrupt := f.addCrash(t)
	var added string
	f.Inject = interrupt(func(ctx context.Context, cluster *devcluster.Cluster) (err error) {
		added, err = cluster.AddNode(ctx, t.node.Zone, false)
		return err
	})
	f.Repair = interrupt(func(ctx context.Context, cluster *devcluster.Cluster) error { return cluster.RemoveNode(ctx, added) })
	return f
}

// buildNodeReplacement moves everything from a node to a new one, and back. A paused or isolated node
// returns with its superseded replicas running.
func buildNodeReplacement(t targets) Fault {
	name := t.node.Name
	outage := []Fault{{Description: "run " + name, Inject: newSequence(), Repair: newSequence()}, newKill(name), newPause(name), newCut(name, "")}[t.random.IntN(4)]
	f := Fault{Description: outage.Description + ", replace it", Impaired: []string{name}, DamagesDisk: true, StopsNodes: true, MustSettle: true}
	interrupt := f.addCrash(t)
	var successor string
	f.Inject = newSequence(
		newInterruptedChange(func(ctx context.Context, cluster *devcluster.Cluster) (err error) {
			successor, err = cluster.AddNode(ctx, t.node.Zone, true)
			return err
		}, "", 0),
		outage.Inject,
		interrupt(func(ctx context.Context, cluster *devcluster.Cluster) error {
			return cluster.EvacuateNode(ctx, name, successor)
		}))
	f.Repair = newSequence(outage.Repair, interrupt(func(ctx context.Context, cluster *devcluster.Cluster) error {
		if err := cluster.EvacuateNode(ctx, successor, name); err != nil {
			return err
		}
		return cluster.RemoveNode(ctx, successor)
	}))
	return f
}
