package status

import (
	"fmt"
	"slices"
)

// describeReachability returns the problems of whole regions that follow from which nodes have answered.
func (c *Cluster) describeReachability() (problems []string) {
	var silentRegions []string
	for _, region := range c.Regions {
		nodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.Region != region.Name })
		if !slices.ContainsFunc(nodes, func(node Node) bool { return node.State != Unreachable }) {
			silentRegions = append(silentRegions, region.Name)
		} else if lacksQuorum(nodes) {
			problems = append(problems, fmt.Sprintf("%s: no quorum for some of its rows or logs, since their nodes in two zones give no answer to %s", region.Name, c.CollectedBy))
		}
	}
	collector := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == c.CollectedBy })
	if collector >= 0 && 2*len(silentRegions) >= len(c.Regions) {
		return append(problems, fmt.Sprintf("%s: cut off from a majority of the regions, unless all nodes of %s are down", c.Nodes[collector].Region, abbreviateNames(silentRegions)))
	}
	for _, name := range silentRegions {
		problems = append(problems, fmt.Sprintf("%s: down, or cut off from %s", name, c.CollectedBy))
	}
	return problems
}

// lacksQuorum reports whether most replicas of one of nodes, which are those of one region, are unreachable. Replicas have
// the same index in their zones.
func lacksQuorum(nodes []Node) bool {
	zoneSizes, unreachableCounts := map[string]int{}, make([]int, len(nodes))
	for _, node := range nodes {
		if node.State == Unreachable {
			unreachableCounts[zoneSizes[node.Zone]]++
		}
		zoneSizes[node.Zone]++
	}
	return 2*slices.Max(unreachableCounts) > len(zoneSizes)
}

// AddUnpurgedNode adds the problem of a member that may still have the files of a virtual node that has left it. Nodes
// omits it if it runs no other.
func (c *Cluster) AddUnpurgedNode(name, effect string) {
	c.Problems, c.IsHealthy = append(c.Problems, name+": its old files "+effect+"; if it is down, start it, or remove it with --disk-destroyed"), false
}
