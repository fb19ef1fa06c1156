package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/tools/linkproxy"
)

const proxyStartTimeout = 30 * time.Second

var errProxyStopped = errors.New("the link proxy is not running: start the cluster with 'domicile dev up'")

// Cut silently stops all traffic between the nodes of selectors a and b (see Manifest.SelectNodes)
// until Heal. An empty b means every other node. If one selector contains the other, the smaller is
// cut from the rest of the larger.
func (c *Cluster) Cut(ctx context.Context, a, b string) error {
	description := "cut " + a
	if b != "" {
		description += " from " + b
	}
	return c.addFault(ctx, a, b, linkproxy.Fault{Description: description, IsCut: true})
}

// CutOneWay is Cut for only what the nodes of from send to those of to. Either may be empty.
func (c *Cluster) CutOneWay(ctx context.Context, from, to string) error {
	description := fmt.Sprintf("cut what %s sends to %s", cmp.Or(from, "any node"), cmp.Or(to, "any node"))
	return c.addFault(ctx, from, to, linkproxy.Fault{Description: description, IsCut: true, IsOneWay: true})
}

// Delay adds a one-way delay to both directions of the links between the nodes of selector and every
// other node, until Heal. Delays accumulate.
func (c *Cluster) Delay(ctx context.Context, selector string, delay time.Duration) error {
	return c.addFault(ctx, selector, "", linkproxy.Fault{Description: fmt.Sprintf("delay %s by %s", selector, delay), Delay: delay})
}

// LosePackets loses lossPercent of the packets between the nodes of selector and every other node, until Heal.
func (c *Cluster) LosePackets(ctx context.Context, selector string, lossPercent float64) error {
	return c.addFault(ctx, selector, "", linkproxy.Fault{Description: fmt.Sprintf("lose %v%% of the packets of %s", lossPercent, selector), LossPercent: lossPercent})
}

// Heal removes all faults of links, and those of Throttle and DelaySyncs.
func (c *Cluster) Heal(ctx context.Context) error {
	if err := c.callProxy(ctx, func(client linkproxy.Client) error { return client.Heal(ctx) }); err != nil {
		return err
	}
	// The directory's lock is free only once the last pause of a throttled node has ended.
	return c.refreshManifest()
}

func (c *Cluster) listFaults(ctx context.Context) (faults []linkproxy.Fault, err error) {
	err = c.callProxy(ctx, func(client linkproxy.Client) error {
		faults, err = client.ListFaults(ctx)
		return err
	})
	return faults, err
}

func (c *Cluster) addFault(ctx context.Context, a, b string, fault linkproxy.Fault) error {
	var err error
	if fault.SideA, err = c.selectSide(a); err != nil {
		return err
	}
	if fault.SideB, err = c.selectSide(b); err != nil {
		return err
	}
	smaller, larger := &fault.SideA, &fault.SideB
	if len(*smaller) > len(*larger) {
		smaller, larger = larger, smaller
	}
	if *larger = slices.DeleteFunc(*larger, func(id txn.NodeID) bool { return slices.Contains(*smaller, id) }); len(*larger) == 0 {
		return fmt.Errorf("cannot %s: no node is on the other side", fault.Description)
	}
	return c.callProxy(ctx, func(client linkproxy.Client) error { return client.AddFault(ctx, fault) })
}

// selectSide returns the nodes of selector, or all nodes if it is empty.
func (c *Cluster) selectSide(selector string) (ids []txn.NodeID, err error) {
	if selector != "" {
		return c.selectNodeIDs(selector)
	}
	for i := range c.loadConfig().Nodes {
		ids = append(ids, txn.NodeID(i+1))
	}
	return ids, nil
}

func (c *Cluster) selectNodeIDs(selector string) ([]txn.NodeID, error) {
	nodes, err := c.buildManifest(nil).SelectNodes(selector)
	if err != nil {
		return nil, err
	}
	ids, cluster := make([]txn.NodeID, len(nodes)), c.loadConfig()
	for i, node := range nodes {
		if ids[i], err = cluster.FindNode(node.Name); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// callProxy retries call while the proxy's process exists but does not listen yet. It never calls if
// the process is gone, since the control port may then belong to another cluster.
func (c *Cluster) callProxy(ctx context.Context, call func(linkproxy.Client) error) error {
	deadline := time.Now().Add(proxyStartTimeout)
	for {
		processes, err := c.readProcesses()
		if err != nil {
			return err
		}
		if processes[proxyName].PID == 0 {
			return errProxyStopped
		}
		err = call(linkproxy.Client{Address: c.settings.getControlAddress()})
		if !errors.Is(err, syscall.ECONNREFUSED) || time.Now().After(deadline) {
			return err
		}
		clock.SleepUnlessDone(ctx, processPollInterval)
	}
}
