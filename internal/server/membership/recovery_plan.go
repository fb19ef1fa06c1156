package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/server/config"
)

// RecoveryPlan is an AcceptedLoss with its consequences, as sentences for the operator.
type RecoveryPlan struct {
	AcceptedLoss
	// IsNeeded is set if a log has no leader and a replica that waits, or if there are rebuilds or Obstacles.
	IsNeeded bool
	// Losses says what may be lost, and Forks which regions may have mirrored batches that are lost.
	// Obstacles must be removed before the plan is applied.
	Losses, Forks, Obstacles []string

	cluster *config.Cluster
	// participants is the nodes that have answered.
	participants []string
	// executors is those of the participants that have the cluster ID.
	executors []ExecutorReport
	replicas  []ReplicaReport
	spools    []ReplicaReport
	// rebuilds follow the recovery of the logs.
	rebuilds []Rebuild
	// hasDeferredRebuild is set if a region needs a rebuild whose source can be chosen only after the logs have resumed.
	hasDeferredRebuild bool
	// continuedLogs has the longest copy of each log that no mirror can extend. forkedMirrors will refuse its next batch.
	continuedLogs, forkedMirrors []ReplicaReport
	// blockedLogs has the longest copy of each cross-region log that still awaits a silent voter of another region.
	blockedLogs []ReplicaReport
	// Before the loss is accepted, nodesWithoutID must adopt the cluster ID, and repairs must be complete and durable.
	nodesWithoutID  []string
	repairs         []LogRepair
	hasUnsyncedCopy bool
	// leaderlessMirrors must first elect a leader, which commits the batches that a repair needs.
	leaderlessMirrors []ReplicaReport
	// valueLosses is the executors that must first continue from their own rows, without personal values.
	valueLosses []ExecutorReport
	// nodesWithMirrorGap is the nodes of valueLosses whose region lacks batches that a log has dropped. It is empty if Forks has another cause.
	nodesWithMirrorGap []string
}

func (p *RecoveryPlan) isPrepared() bool {
	return len(p.nodesWithoutID) == 0 && len(p.repairs) == 0 && len(p.leaderlessMirrors) == 0 && !p.hasUnsyncedCopy && len(p.valueLosses) == 0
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

func (r ReplicaReport) isMirror() bool { return !r.IsCrossRegion && r.Home != r.Region }

func (r ReplicaReport) formatEnd() string {
	if r.End.Time == 0 {
		return "its first batch"
	}
	return time.UnixMicro(int64(r.End.Time)).UTC().Format("2006-01-02 15:04:05.000000 UTC")
}

func (r ReplicaReport) formatLogName() string {
	return fmt.Sprintf("partition %d of %s", r.Partition, r.Home)
}

func (r ReplicaReport) describeCopy() string {
	return fmt.Sprintf("The longest copy of %s is on %s, and ends at %s.", r.formatLogName(), r.Node, r.formatEnd())
}

func containsNode(replicas []ReplicaReport, name string) bool {
	return slices.ContainsFunc(replicas, func(r ReplicaReport) bool { return r.Node == name })
}

func hasReport(reports []RecoveryReport, name string) bool {
	return slices.ContainsFunc(reports, func(r RecoveryReport) bool { return r.Node == name })
}

func selectReplicas(replicas []ReplicaReport, isSelected func(ReplicaReport) bool) []ReplicaReport {
	return slices.DeleteFunc(slices.Clone(replicas), func(r ReplicaReport) bool { return !isSelected(r) })
}

func appendOnce(list *[]string, format string, arguments ...any) {
	text := fmt.Sprintf(format, arguments...)
	if !slices.Contains(*list, text) {
		*list = append(*list, text)
	}
}

// listReplicas returns the replicas of the nodes that have answered. A node without a cluster ID knows only the initial
// placement, so it gets an empty replica in each group in which another node names it as a voter.
func listReplicas(reports []RecoveryReport) []ReplicaReport {
	var known, initial []ReplicaReport
	for _, report := range reports {
		if report.ClusterID != "" {
			known = append(known, report.Replicas...)
		} else {
			initial = append(initial, report.Replicas...)
		}
	}
	replicas := slices.Concat(known, slices.DeleteFunc(initial, func(r ReplicaReport) bool { return slices.ContainsFunc(known, r.isInGroupOf) }))
	for i, r := range known {
		for _, report := range reports {
			if report.ClusterID == "" && slices.Contains(r.Voters, report.Node) && slices.IndexFunc(known, r.isInGroupOf) == i {
				replicas = append(replicas, ReplicaReport{
					Node: report.Node, Region: report.Region, Home: r.Home, Partition: r.Partition, IsCrossRegion: r.IsCrossRegion, Voters: r.Voters,
					IsRejoining: true, LastBatches: []batchlog.BatchID{{}},
				})
			}
		}
	}
	return replicas
}

// buildRecoveryPlan takes the reports of all nodes that have answered.
func buildRecoveryPlan(cluster *config.Cluster, regions []string, reports []RecoveryReport) *RecoveryPlan {
	p := &RecoveryPlan{AcceptedLoss: AcceptedLoss{Regions: regions}, cluster: cluster}
	if p.addParticipants(reports); len(p.Obstacles) == 0 {
		p.replicas = listReplicas(reports)
		p.markTruncatedExecutors()
		p.addGroups(p.replicas)
		p.addExecutorObstacles()
		p.addMirrorGaps()
	}
	p.IsNeeded = p.IsNeeded || len(p.Obstacles) > 0
	return p
}

// addParticipants adds an obstacle unless the reports have exactly one cluster ID. The logs of two clusters are not comparable.
func (p *RecoveryPlan) addParticipants(reports []RecoveryReport) {
	holders := map[string][]string{}
	for _, report := range reports {
		p.participants, holders[report.ClusterID] = append(p.participants, report.Node), append(holders[report.ClusterID], report.Node)
		if report.ClusterID != "" {
			p.executors, p.spools = append(p.executors, report.Executors...), append(p.spools, report.Spools...)
		}
	}
	for _, e := range p.executors {
		p.KeyIDs = append(p.KeyIDs, e.KeyID)
	}
	for _, node := range p.cluster.Nodes {
		isHost := slices.ContainsFunc(reports, func(r RecoveryReport) bool { return r.ClusterID != "" && slices.Contains(r.Hosts, node.Name) })
		if isHost && slices.Contains(p.Regions, node.Region) && !hasReport(reports, node.Name) {
			p.AbandonedNodes = append(p.AbandonedNodes, node.Name)
		}
	}
	p.nodesWithoutID = holders[""]
	delete(holders, "")
	var groups []string
	for _, id := range slices.Sorted(maps.Keys(holders)) {
		groups = append(groups, id+" on "+strings.Join(holders[id], ", "))
	}
	if len(groups) == 0 {
		appendOnce(&p.Obstacles, "Only nodes with empty disks answer. Start a node that has data.")
	} else if len(groups) > 1 {
		appendOnce(&p.Obstacles, "The nodes have different cluster IDs: %s. Stop those that run on the disk of another cluster.", strings.Join(groups, "; "))
	}
}

func (p *RecoveryPlan) addGroups(replicas []ReplicaReport) {
	for i, replica := range replicas {
		if (replica.IsCrossRegion || p.isRegional(replica)) && slices.IndexFunc(replicas, replica.isInGroupOf) == i {
			p.addGroup(selectReplicas(replicas, replica.isInGroupOf), replicas)
		}
	}
	for _, region := range p.Regions {
		if !slices.ContainsFunc(replicas, func(r ReplicaReport) bool { return r.Region == region }) {
			appendOnce(&p.Obstacles, "No node of region %s answers. Start two of its zones.", region)
		}
	}
}

// addGroup adds the consequences for one Raft group, of which members have answered.
func (p *RecoveryPlan) addGroup(members, replicas []ReplicaReport) {
	if slices.ContainsFunc(members, func(r ReplicaReport) bool { return r.HasLeader }) {
		return
	}
	// This is the order in which Raft prefers logs.
	longest := slices.MaxFunc(members, func(a, b ReplicaReport) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	})
	if !longest.IsCrossRegion && 2*len(members) <= len(longest.Voters) {
		silent := slices.DeleteFunc(slices.Clone(longest.Voters), func(name string) bool { return containsNode(members, name) })
		appendOnce(&p.Obstacles, "A log needs two zones. Start %s, on an empty disk if need be.", strings.Join(silent, " or "))
	}
	if !slices.ContainsFunc(members, func(r ReplicaReport) bool { return r.IsRejoining }) {
		return
	}
	p.IsNeeded = true
	// A mirror takes the batches that it has lost from their home again.
	if longest.isMirror() || hasEveryCommit(members) || p.compareMirrors(longest, replicas) {
		return
	}
	p.hasUnsyncedCopy = p.hasUnsyncedCopy || !longest.IsSynced
	appendOnce(&p.Losses, "%s Every later commit and erasure is lost.", longest.describeCopy())
	if len(p.Regions) > 1 {
		// No report says which lost batches the write sets in another log have read.
		appendOnce(&p.Losses, "A lost cross-border transaction can remain in part, in the rows that a surviving commit has written since. Check such rows.")
	}
	// The log still awaits the voters of other regions, which may have a longer copy, or a quorum of their own.
	if index := slices.IndexFunc(longest.Voters, p.isSilentAndKept); index >= 0 {
		appendOnce(&p.Forks, "%s does not answer, so the end of %s is unknown.", longest.Voters[index], longest.formatLogName())
		p.blockedLogs = append(p.blockedLogs, longest)
		return
	}
	p.continuedLogs = append(p.continuedLogs, longest)
	p.addPadding(longest)
}

// hasEveryCommit reports whether every quorum of a group includes one of members that has lost nothing.
func hasEveryCommit(members []ReplicaReport) bool {
	return 2*len(selectReplicas(members, func(r ReplicaReport) bool { return !r.IsRejoining })) >= len(members[0].Voters)
}

// isSilentAndKept reports whether the named node does not answer, and is not given up.
func (p *RecoveryPlan) isSilentAndKept(name string) bool {
	return !slices.Contains(p.participants, name) && !slices.Contains(p.AbandonedNodes, name)
}
