package membership

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/server/config"
)

// RecoveryPlan is an AcceptedLoss with its consequences, as sentences for the operator.
type RecoveryPlan struct {
	AcceptedLoss
	// IsNeeded is set if a log has no leader, and a replica that waits.
	IsNeeded bool
	// Losses says what may be lost, and Forks which regions have mirrored batches that are lost.
	// Obstacles must be removed before the plan is applied.
	Losses, Forks, Obstacles []string

	// participants is the nodes that have reported a replica.
	participants []config.Node
}

// isRegional reports whether replica belongs to a group within one of the plan's regions.
func (p *RecoveryPlan) isRegional(replica ReplicaReport) bool {
	return !replica.IsCrossRegion && slices.Contains(p.Regions, replica.Region)
}

func (r ReplicaReport) hasStreamOf(other ReplicaReport) bool {
	return r.Home == other.Home && r.Partition == other.Partition
}

func (r ReplicaReport) isInGroupOf(other ReplicaReport) bool {
	return r.hasStreamOf(other) && r.IsCrossRegion == other.IsCrossRegion && (r.IsCrossRegion || r.Region == other.Region)
}

func (r ReplicaReport) formatEnd() string {
	if r.End.Time == 0 {
		return "its first batch"
	}
	return time.UnixMicro(int64(r.End.Time)).UTC().Format("2006-01-02 15:04:05.000000 UTC")
}

func containsNode(replicas []ReplicaReport, name string) bool {
	return slices.ContainsFunc(replicas, func(r ReplicaReport) bool { return r.Node == name })
}

func appendOnce(list *[]string, format string, arguments ...any) {
	text := fmt.Sprintf(format, arguments...)
	if !slices.Contains(*list, text) {
		*list = append(*list, text)
	}
}

// buildRecoveryPlan takes the replicas of all nodes that have answered.
func buildRecoveryPlan(cluster *config.Cluster, regions []string, replicas []ReplicaReport) *RecoveryPlan {
	p := &RecoveryPlan{AcceptedLoss: AcceptedLoss{Regions: regions}}
	for _, node := range cluster.Nodes {
		isVoter := slices.ContainsFunc(replicas, func(r ReplicaReport) bool { return slices.Contains(r.Voters, node.Name) })
		if containsNode(replicas, node.Name) {
			p.participants = append(p.participants, node)
		} else if isVoter && slices.Contains(regions, node.Region) {
			p.AbandonedNodes = append(p.AbandonedNodes, node.Name)
		}
	}
	for i, replica := range replicas {
		if (replica.IsCrossRegion || p.isRegional(replica)) && slices.IndexFunc(replicas, replica.isInGroupOf) == i {
			p.addGroup(slices.DeleteFunc(slices.Clone(replicas), func(r ReplicaReport) bool { return !r.isInGroupOf(replica) }), replicas)
		}
	}
	for _, region := range cluster.Regions {
		switch {
		case slices.ContainsFunc(replicas, func(r ReplicaReport) bool { return r.Region == region }):
		case slices.Contains(regions, region):
			p.IsNeeded = true
			appendOnce(&p.Obstacles, "No node of region %s answers. Start two of its zones.", region)
		case len(p.Losses) > 0:
			appendOnce(&p.Forks, "Region %s does not answer, and may have mirrored batches that are lost.", region)
		}
	}
	return p
}

// addGroup adds the consequences for one Raft group, of which members have answered.
func (p *RecoveryPlan) addGroup(members, replicas []ReplicaReport) {
	if slices.ContainsFunc(members, func(r ReplicaReport) bool { return r.HasLeader }) {
		return
	}
	longest := slices.MaxFunc(members, func(a, b ReplicaReport) int { return a.End.Compare(b.End) })
	if !longest.IsCrossRegion && 2*len(members) <= len(longest.Voters) {
		silent := slices.DeleteFunc(slices.Clone(longest.Voters), func(name string) bool { return containsNode(members, name) })
		p.IsNeeded = true
		appendOnce(&p.Obstacles, "A log needs two zones. Start %s, on an empty disk if need be.", strings.Join(silent, " or "))
	}
	if !slices.ContainsFunc(members, func(r ReplicaReport) bool { return r.IsRejoining }) {
		return
	}
	p.IsNeeded = true
	if !longest.IsCrossRegion && longest.Home != longest.Region {
		// A mirror takes the batches that it has lost from their home again.
		return
	}
	logName := fmt.Sprintf("partition %d of %s", longest.Partition, longest.Home)
	appendOnce(&p.Losses, "The longest copy of %s is on %s, and ends at %s. Every later commit and erasure is lost.", logName, longest.Node, longest.formatEnd())
	for _, name := range longest.CheckpointsBeyondEnd {
		appendOnce(&p.Obstacles, "The checkpoint of %s has commits that no log has. Stop it, move its rows/ and personal/ away, and start it.", name)
	}
	for _, mirror := range replicas {
		if mirror.hasStreamOf(longest) && longest.End.Less(mirror.End) {
			appendOnce(&p.Forks, "Region %s has mirrored batches of %s that are lost.", mirror.Region, logName)
		}
	}
}
