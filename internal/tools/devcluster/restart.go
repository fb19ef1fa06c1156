package devcluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clock"
)

// WithExecutable returns a Cluster for the same directory that launches processes from path.
func (c *Cluster) WithExecutable(path string) *Cluster {
	derived := *c
	derived.options.Executable = path
	return &derived
}

// Restart drains the nodes of selector, one at a time, and launches each from Options.Executable. It proceeds once the
// node serves its own region again, so it also works in a region that is cut off.
func (c *Cluster) Restart(ctx context.Context, selector string) error {
	nodes, err := c.selectNodes(selector)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if _, err := c.Stop(node.Name); err != nil {
			return err
		}
		if _, err := c.Start(node.Name); err != nil {
			return err
		}
		if err := c.waitUntilServing(ctx, node.Name); err != nil {
			return err
		}
		if c.options.OnProgress != nil {
			c.options.OnProgress("restarted " + node.Name)
		}
	}
	return nil
}

// waitUntilServing returns once the node with the given name passes /healthz or is a spare. It fails if the node exits.
func (c *Cluster) waitUntilServing(ctx context.Context, name string) error {
	client, err := c.NewHTTPClient()
	for err == nil {
		var processes processTable
		if processes, err = c.readProcesses(); err != nil {
			break
		}
		nodes := c.buildManifest(processes).Nodes
		status := probeNode(ctx, client, nodes[slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name })], processes[name].getState(), "/healthz")
		switch {
		case status.IsReady || status.IsSpare:
			return nil
		case status.State == StateStopped:
			return c.newExitError(name)
		case !clock.SleepUnlessDone(ctx, readyPollInterval):
			return fmt.Errorf("%s does not serve: %w: %s", name, context.Cause(ctx), status.Reason)
		}
	}
	return err
}
