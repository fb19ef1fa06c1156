package devcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/domicile-db/domicile/internal/linkproxy"
	"github.com/domicile-db/domicile/internal/txn"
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

// Delay adds a one-way delay to both directions of the links between the nodes of selector and every
// other node, until Heal. Delays accumulate.
func (c *Cluster) Delay(ctx context.Context, selector string, delay time.Duration) error {
	return c.addFault(ctx, selector, "", linkproxy.Fault{Description: fmt.Sprintf("delay %s by %s", selector, delay), Delay: delay})
}

// Heal removes all cuts and delays.
func (c *Cluster) Heal(ctx context.Context) error {
	return c.callProxy(ctx, func(client linkproxy.Client) error { return client.Heal(ctx) })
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
	if fault.SideA, err = c.selectNodeIDs(a); err != nil {
		return err
	}
	if b == "" {
		for i := range c.config.Nodes {
			fault.SideB = append(fault.SideB, txn.NodeID(i+1))
		}
	} else if fault.SideB, err = c.selectNodeIDs(b); err != nil {
		return err
	}
	if len(fault.SideA) > len(fault.SideB) {
		fault.SideA, fault.SideB = fault.SideB, fault.SideA
	}
	fault.SideB = slices.DeleteFunc(fault.SideB, func(id txn.NodeID) bool { return slices.Contains(fault.SideA, id) })
	if len(fault.SideB) == 0 {
		return fmt.Errorf("cannot %s: no node is on the other side", fault.Description)
	}
	return c.callProxy(ctx, func(client linkproxy.Client) error { return client.AddFault(ctx, fault) })
}

func (c *Cluster) selectNodeIDs(selector string) ([]txn.NodeID, error) {
	nodes, err := c.buildManifest(nil).SelectNodes(selector)
	if err != nil {
		return nil, err
	}
	ids := make([]txn.NodeID, len(nodes))
	for i, node := range nodes {
		if ids[i], err = c.config.FindNode(node.Name); err != nil {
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
		sleepUnlessDone(ctx, processPollInterval)
	}
}
