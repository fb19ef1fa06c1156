package status

import (
	"fmt"
	"slices"
)

// describeReachability returns the problems of whole regions that follow from which nodes have answered.
func (c *Cluster) describeReachability() (problems []string) {
	collector := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == c.CollectedBy })
	if collector >= 0 && c.isIsolated(c.Nodes[collector].Zone) {
		problems = []string{c.CollectedBy + ": this node reaches no other zone, so it cannot tell the state of any region. Ask a node of another zone"}
		if len(c.Regions) == 1 {
			problems = append(problems, c.Regions[0].Name+": no quorum, unless its other two zones reach each other")
		}
		return problems
	}
	var silentRegions []string
	for _, region := range c.Regions {
		nodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.Region != region.Name })
		if !slices.ContainsFunc(nodes, func(node Node) bool { return node.State != Unreachable }) {
			silentRegions = append(silentRegions, region.Name)
		} else if lacksQuorum(nodes, isUnreachable) {
			problems = append(problems, fmt.Sprintf("%s: no quorum for some of its rows or logs, since their nodes in two zones give no answer to %s", region.Name, c.CollectedBy))
		} else if lacksQuorum(nodes, func(node Node) bool { return isUnreachable(node) || node.State == Unavailable }) {
			problems = append(problems, region.Name+": no quorum for some of its rows or logs, since their nodes in two zones are unavailable")
		}
	}
	if collector >= 0 && 2*len(silentRegions) >= len(c.Regions) {
		return append(problems, fmt.Sprintf("%s: cut off from a majority of the regions, unless all nodes of %s are down", c.Nodes[collector].Region, abbreviateNames(silentRegions)))
	}
	for _, name := range silentRegions {
		if collector >= 0 && slices.ContainsFunc(c.Nodes[collector].Links, func(link Link) bool { return link.Home == name && link.IsCurrent }) {
			problems = append(problems, fmt.Sprintf("%s: no answer to %s, but its log is current there", name, c.CollectedBy))
		} else {
			problems = append(problems, fmt.Sprintf("%s: down, or cut off from %s", name, c.CollectedBy))
		}
	}
	return problems
}

// isIsolated reports whether there are several other zones, and none of them answers.
func (c *Cluster) isIsolated(zone string) bool {
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.Zone == zone })
	return slices.ContainsFunc(others, func(node Node) bool { return node.Zone != others[0].Zone }) &&
		!slices.ContainsFunc(others, func(node Node) bool { return !isUnreachable(node) })
}

func isUnreachable(node Node) bool { return node.State == Unreachable }

// lacksQuorum reports whether most replicas of one of nodes, which are those of one region, are missing. Replicas have
// the same index in their zones.
func lacksQuorum(nodes []Node, isMissing func(Node) bool) bool {
	zoneSizes, missingCounts := map[string]int{}, make([]int, len(nodes))
	for _, node := range nodes {
		if isMissing(node) && !node.IsUnused {
			missingCounts[zoneSizes[node.Zone]]++
		}
		zoneSizes[node.Zone]++
	}
	return 2*slices.Max(missingCounts) > len(zoneSizes)
}

// AddUnpurgedNode adds the problem of a member that may still have the files of a virtual node that has left it. Nodes
// omits it if it runs no other.
func (c *Cluster) AddUnpurgedNode(name, effect string) {
	c.Problems, c.IsHealthy = append(c.Problems, name+": its old files "+effect+"; if it is down, start it, or remove it with --disk-destroyed"), false
}

// AddSilentSpare adds the warning of a member that runs no virtual node, and does not answer.
func (c *Cluster) AddSilentSpare(name string) {
	c.Warnings = append(c.Warnings, fmt.Sprintf("%s: this spare gives no answer to %s, so it may not replace a node that fails", name, c.CollectedBy))
}
