package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/membership"
)

const nodesFileName = "nodes.json"

// nodeChanges is what has happened to the nodes of Settings.
type nodeChanges struct {
	Added   []addedNode `json:"added"`
	Removed []string    `json:"removed"`
}

type addedNode struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Zone   string `json:"zone"`
	// Replaces lets an interrupted ReplaceNode continue with the same new node.
	Replaces string `json:"replaces,omitempty"`
}

// loadChanges reads the file at each call, since another process may have written it. Open has reported
// an unreadable one, so after an error the last result is returned.
func (c *Cluster) loadChanges() nodeChanges {
	var changes nodeChanges
	if readClusterFile(c.directory, nodesFileName, &changes) == nil {
		c.changes.Store(&changes)
	}
	return *c.changes.Load()
}

// loadConfig returns the cluster file. It lists removed nodes too, so each node's ID is its number.
func (c *Cluster) loadConfig() *config.Cluster {
	cluster := c.settings.buildConfig(c.directory)
	for i, added := range c.loadChanges().Added {
		node := newNodeEntry(c.directory, added.Name, added.Region, added.Zone, func(portKind int) string {
			return formatLoopbackAddress(c.settings.BasePort + c.settings.CountPortsWithAddedNodes(i) + portKind)
		})
		node.ID = txn.NodeID(len(cluster.Nodes) + 1)
		cluster.Nodes = append(cluster.Nodes, node)
	}
	return cluster
}

// listNodes returns the nodes that have not been removed.
func (c *Cluster) listNodes() []config.Node {
	removed := c.loadChanges().Removed
	return slices.DeleteFunc(c.loadConfig().Nodes, func(node config.Node) bool { return slices.Contains(removed, node.Name) })
}

// updateChanges saves the result of update, and with it the cluster file and cluster.json.
func (c *Cluster) updateChanges(update func(*nodeChanges) error) error {
	return c.updateProcesses(func(processTable) error {
		changes := c.loadChanges()
		if err := update(&changes); err != nil {
			return err
		}
		if err := writeClusterFile(c.directory, nodesFileName, changes); err != nil {
			return err
		}
		return writeClusterFile(c.directory, configFileName, c.loadConfig())
	})
}

// createNode lists a new node in the zone of peer, with its certificates, and returns its name.
func (c *Cluster) createNode(peer config.Node, replaces string) (name string, err error) {
	err = c.updateChanges(func(changes *nodeChanges) error {
		if index := slices.IndexFunc(changes.Added, func(a addedNode) bool { return a.Replaces == replaces }); index >= 0 && replaces != "" {
			name = changes.Added[index].Name
			return nil
		}
		usedPortCount := c.settings.CountPortsWithAddedNodes(len(changes.Added))
		if usedPortCount+portKindCount > maxPortCount {
			return fmt.Errorf("another node does not fit in the cluster's %d ports", maxPortCount)
		}
		if err := checkPortRange(c.settings.BasePort+usedPortCount, portKindCount); err != nil {
			return err
		}
		zoneNodes := slices.DeleteFunc(c.loadConfig().Nodes, func(node config.Node) bool { return node.Zone != peer.Zone })
		name = fmt.Sprintf("%s-%d", peer.Zone, len(zoneNodes)+1)
		changes.Added = append(changes.Added, addedNode{Name: name, Region: peer.Region, Zone: peer.Zone, Replaces: replaces})
		return c.issueCertificates(peer.Region, name)
	})
	return name, err
}

// findNode returns the node with the given name, which may have been removed.
func (c *Cluster) findNode(name string) (config.Node, error) {
	cluster := c.loadConfig()
	number, err := cluster.FindNode(name)
	if err != nil {
		return config.Node{}, fmt.Errorf("no node is named %q", name)
	}
	return cluster.Nodes[number-1], nil
}

// AddNode starts a new node in the zone that selector names, makes it a member, and returns its name once
// it has caught up. If selector names a node, that one takes its share of its zone's virtual nodes.
func (c *Cluster) AddNode(ctx context.Context, selector string, isSpare bool) (name string, err error) {
	nodes, err := c.selectNodes(selector)
	switch {
	case err != nil:
	case selector == nodes[0].Region:
		err = fmt.Errorf("%s is a region, expected a zone such as %s", selector, nodes[0].Zone)
	case selector == nodes[0].Zone:
		name, err = c.createNode(nodes[0], "")
	default:
		name = selector
	}
	if err != nil {
		return "", err
	}
	return name, c.joinNode(ctx, name, membership.Change{IsSpare: isSpare})
}

// ReplaceNode moves everything from a node, running or not, to a new one, and returns the new one's name.
func (c *Cluster) ReplaceNode(ctx context.Context, name string) (string, error) {
	old, err := c.findNode(name)
	if err != nil {
		return "", err
	}
	successor, err := c.createNode(old, name)
	if err == nil {
		err = c.joinNode(ctx, successor, membership.Change{Leave: name})
	}
	if err == nil {
		err = c.RemoveNode(ctx, name)
	}
	return successor, err
}

// EvacuateNode moves everything from a node, running or not, to successor, and keeps it as a spare.
func (c *Cluster) EvacuateNode(ctx context.Context, name, successor string) error {
	return c.joinNode(ctx, successor, membership.Change{Leave: name, KeepsAsSpare: true})
}

func (c *Cluster) joinNode(ctx context.Context, name string, change membership.Change) error {
	member, err := membership.NewMember(c.loadConfig(), name)
	if err != nil {
		return err
	}
	if _, err := c.Start(name); err != nil {
		return err
	}
	change.Join = &member
	_, err = c.applyChange(ctx, change)
	return err
}

// RemoveNode moves the virtual nodes of a node, running or not, to the rest of its zone. It then kills
// the node, and deletes its data directory unless the node has emptied it.
func (c *Cluster) RemoveNode(ctx context.Context, name string) error {
	node, err := c.findNode(name)
	if err != nil {
		return err
	}
	status, err := c.applyChange(ctx, membership.Change{Leave: name})
	if err != nil {
		return err
	}
	if !slices.Contains(c.loadChanges().Removed, name) {
		if _, err := c.Kill(name); err != nil {
			return err
		}
		if err := c.updateChanges(func(changes *nodeChanges) error { changes.Removed = append(changes.Removed, name); return nil }); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(status.Members, func(member membership.MemberStatus) bool { return member.Name == name }) {
		return nil
	}
	if err := os.RemoveAll(node.DataDirectory); err != nil {
		return err
	}
	_, err = c.applyChange(ctx, membership.Change{Leave: name, IsDiskDestroyed: true})
	return err
}

// NewMembershipClient returns a client for the cluster file as it is now.
func (c *Cluster) NewMembershipClient() (*membership.Client, error) {
	return membership.NewClient(c.loadConfig())
}

func (c *Cluster) applyChange(ctx context.Context, change membership.Change) (*membership.Status, error) {
	processes, err := c.readProcesses()
	if err == nil && processes[proxyName].PID == 0 {
		err = errProxyStopped
	}
	client, clientErr := c.NewMembershipClient()
	if err := errors.Join(err, clientErr); err != nil {
		return nil, err
	}
	client.OnProgress = c.options.OnProgress
	return client.ApplyChange(ctx, change)
}
