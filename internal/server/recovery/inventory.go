package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/server/config"
)

const (
	// stabilityDuration exceeds the time in which a started replica with a current disk becomes active.
	stabilityDuration = 1500 * time.Millisecond
	// leaderTimeout exceeds the time in which a cross-region group elects a leader, or notices that it has none.
	leaderTimeout = 15 * time.Second
)

// missingClusterIDError reports that a node with data has not started while empty disks lack the cluster ID. They refuse its
// connections, so it cannot ask them for the key of its personal files, and it reports no log without that key.
type missingClusterIDError struct{ startingNodes, nodesWithoutID []string }

func (e *missingClusterIDError) Error() string {
	return fmt.Sprintf("%s did not start within %v, and may wait for the key holders among %s, whose empty disks have no cluster ID",
		strings.Join(e.startingNodes, ", "), stepTimeout, strings.Join(e.nodesWithoutID, ", "))
}

// buildStartTimeoutError returns a missingClusterIDError if the adoption of the cluster ID may let one of awaited start.
func (c *Command) buildStartTimeoutError(awaited []string, reports []Report) (isMissingClusterID bool, _ error) {
	plan := &Plan{cluster: c.Config, reports: reports}
	plan.addParticipants()
	isStartingWithID := func(r Report) bool { return r.IsStarting && r.ClusterID != "" }
	if len(plan.Obstacles) == 0 && len(plan.nodesWithoutID) > 0 && slices.ContainsFunc(reports, isStartingWithID) {
		return true, &missingClusterIDError{startingNodes: awaited, nodesWithoutID: plan.nodesWithoutID}
	}
	return false, fmt.Errorf("%s did not start within %v; repeat the command to continue", strings.Join(awaited, ", "), stepTimeout)
}

// takeInventory returns the result of buildPlan once no node is starting and all of c.participants answer, so that it abandons no running node.
// A node of another region that is still starting after stepTimeout counts as silent from then on.
func (c *Command) takeInventory(ctx context.Context) (*Plan, error) {
	requiredNodes := c.participants
	isOptional := func(r Report) bool {
		return r.IsStarting && r.ClusterID != "" && !slices.Contains(c.Regions, r.Region) && !slices.Contains(c.participants, r.Node)
	}
	for deadline := c.Cluster.ReadClock().Add(stepTimeout); ; {
		reports, err := c.Cluster.CollectReports(ctx)
		if err != nil {
			return nil, fmt.Errorf("list the log replicas: %w", err)
		}
		if index := slices.IndexFunc(reports, func(r Report) bool { return r.ProtocolVersion != ProtocolVersion }); index >= 0 {
			return nil, fmt.Errorf("%s has recovery protocol version %d, expected %d: run the same release as the nodes", reports[index].Node, reports[index].ProtocolVersion, ProtocolVersion)
		}
		// An abandoned node that returns answers until it has learned of the new generation.
		reports = slices.DeleteFunc(reports, func(r Report) bool {
			return c.omitsOptionalNodes && isOptional(r) || slices.Contains(c.abandonedNodes, r.Node)
		})
		if c.hasResumedLogs {
			requiredNodes = c.omitRemovedNodes(requiredNodes, reports)
		}
		awaited := listAwaitedNodes(c.Regions, requiredNodes, reports)
		if len(awaited) == 0 {
			return buildPlan(c.Config, c.Regions, reports), nil
		}
		if c.Cluster.ReadClock().After(deadline) {
			if isMissingClusterID, err := c.buildStartTimeoutError(awaited, reports); isMissingClusterID || len(filterSlice(reports, isOptional)) < len(awaited) {
				return nil, err
			}
			c.omitsOptionalNodes = true
			return buildPlan(c.Config, c.Regions, slices.DeleteFunc(reports, isOptional)), nil
		}
		// A node closes its HTTP port while it replaces its first virtual node.
		requiredNodes = append(slices.Clip(requiredNodes), awaited...)
		if err := c.waitForNextPoll(ctx, "waiting for "+strings.Join(awaited, ", ")+" to start"); err != nil {
			return nil, err
		}
	}
}

// omitRemovedNodes returns names without the nodes that run no virtual node. A pending change of members may finish once the logs have resumed.
func (c *Command) omitRemovedNodes(names []string, reports []Report) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.ContainsFunc(c.Config.Nodes, func(node config.Node) bool {
			hosts := findNewestPlacement(reports, node.Region).Hosts
			return node.Name == name && hosts != nil && !slices.Contains(hosts, name)
		})
	})
}

// listAwaitedNodes returns those of requiredNodes without a report, and the nodes that do not run their current virtual nodes.
func listAwaitedNodes(regions, requiredNodes []string, reports []Report) []string {
	awaited := filterSlice(requiredNodes, func(name string) bool { return !hasReport(reports, name) })
	for _, r := range reports {
		hasOldPlacement := slices.Contains(regions, r.Region) && slices.ContainsFunc(reports, func(other Report) bool {
			return other.Region == r.Region && other.ClusterID == r.ClusterID && other.PlacementVersion > r.PlacementVersion
		})
		// A new node receives no placement until it is a member, which needs the logs.
		if r.IsStarting || hasOldPlacement && !r.isSpare(reports) {
			awaited = append(awaited, r.Node)
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// listLeaderObstacles describes the groups whose reports are not final. A damaged group with a leader may still commit. In an intact group
// without one, a silent replica may yet commit entries that no report shows.
func (p *Plan) listLeaderObstacles() (obstacles []string) {
	for _, g := range p.groups {
		if g.lacksQuorum() && slices.ContainsFunc(g.members, func(r ReplicaReport) bool { return r.HasLeader }) {
			appendOnce(&obstacles, "The replica of %s on %s still has a leader. Wait until its peers have caught up, or make them answer this command.", g.longest.formatLogName(), g.longest.Node)
		} else if !g.lacksQuorum() && g.findLeader() == nil {
			appendOnce(&obstacles, "The replica of %s on %s has a quorum, but no leader that answers. Check the links between the nodes.", g.longest.formatLogName(), g.longest.Node)
		}
	}
	return obstacles
}

func (p *Plan) hasSameQuorumsAs(other *Plan) bool {
	return slices.Equal(p.participants, other.participants) && slices.EqualFunc(p.groups, other.groups, func(a, b *group) bool {
		return a.groupID == b.groupID && a.isDamaged() == b.isDamaged() && a.lacksQuorum() == b.lacksQuorum()
	})
}

// waitForStableInventory is takeInventory, but it lets the groups finish the elections and verifications that need no operator.
func (c *Command) waitForStableInventory(ctx context.Context) (*Plan, error) {
	var previous *Plan
	for stableSince := c.Cluster.ReadClock(); ; {
		plan, err := c.takeInventory(ctx)
		if err != nil || !plan.needsResumption() {
			return plan, err
		}
		if previous == nil || !plan.hasSameQuorumsAs(previous) {
			previous, stableSince = plan, c.Cluster.ReadClock()
		}
		elapsed, obstacles := c.Cluster.ReadClock().Sub(stableSince), plan.listLeaderObstacles()
		if elapsed >= stabilityDuration && len(obstacles) == 0 || elapsed >= leaderTimeout {
			plan.Obstacles = append(plan.Obstacles, obstacles...)
			return plan, nil
		}
		if err := c.Cluster.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// computePlan returns a complete plan, and changes nothing.
func (c *Command) computePlan(ctx context.Context) (*Plan, error) {
	plan, err := c.waitForStableInventory(ctx)
	if err != nil || len(plan.Obstacles) > 0 || !plan.needsResumption() {
		return plan, err
	}
	scans, err := plan.scanLogs(ctx, c.Cluster)
	if err != nil {
		return nil, err
	}
	plan.addScans(scans)
	return plan, nil
}
