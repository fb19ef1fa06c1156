package recovery

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

// groupID identifies a Raft group. region is empty for a cross-region group.
type groupID struct {
	stream txn.Stream
	region string
}

func (r ReplicaReport) getGroupID() groupID {
	if r.IsCrossRegion {
		return groupID{stream: r.Stream}
	}
	return groupID{stream: r.Stream, region: r.Region}
}

// group has the replicas of one Raft group that have answered, of which there is at least one.
type group struct {
	groupID
	members []ReplicaReport
	// longest is the member whose log Raft prefers.
	longest     ReplicaReport
	activeCount int
}

func (g *group) addMember(r ReplicaReport) {
	if len(g.members) == 0 || cmp.Or(cmp.Compare(r.LastTerm, g.longest.LastTerm), cmp.Compare(r.LastIndex, g.longest.LastIndex)) > 0 {
		g.longest = r
	}
	if g.members = append(g.members, r); !r.IsRejoining {
		g.activeCount++
	}
}

func (g *group) isMirror() bool { return g.longest.Kind == logserver.MirrorCopy }

// isDamaged reports whether some quorum has no member that is known to have lost nothing.
func (g *group) isDamaged() bool { return 2*g.activeCount < len(g.longest.Voters) }

// lacksQuorum also holds for a group with an even number of voters that is not damaged.
func (g *group) lacksQuorum() bool { return 2*g.activeCount <= len(g.longest.Voters) }

// findLeader returns nil unless the leader has answered.
func (g *group) findLeader() *ReplicaReport {
	if index := slices.IndexFunc(g.members, func(r ReplicaReport) bool { return r.IsLeader && r.LastTerm == g.longest.LastTerm }); index >= 0 {
		return &g.members[index]
	}
	return nil
}

func (g *group) listSilentVoters() []string {
	return filterSlice(g.longest.Voters, func(name string) bool {
		return !slices.ContainsFunc(g.members, func(r ReplicaReport) bool { return r.Node == name })
	})
}

// mayHaveLostBatches reports whether a mirror may have committed batches that it no longer has. An earlier recovery may have resumed it.
func (g *group) mayHaveLostBatches() bool {
	return g.isDamaged() || slices.ContainsFunc(g.members, func(r ReplicaReport) bool { return r.Promise.EndTime > g.longest.getLastBatch().Seal.Time })
}

// listGroups returns the groups in the order of reports. A node without a cluster ID knows only the initial placement, so it
// gets an empty replica in each group in which another node names it as a voter.
func listGroups(reports []Report) (groups []*group) {
	addReplicas := func(hasClusterID bool) {
		knownCount := len(groups)
		for _, report := range filterSlice(reports, func(r Report) bool { return (r.ClusterID != "") == hasClusterID }) {
			for _, r := range filterSlice(report.Replicas, func(r ReplicaReport) bool { return r.Kind != logserver.SpoolCopy }) {
				index := slices.IndexFunc(groups, func(g *group) bool { return g.groupID == r.getGroupID() })
				if index < 0 {
					index, groups = len(groups), append(groups, &group{groupID: r.getGroupID()})
				}
				if index >= knownCount {
					groups[index].addMember(r)
				}
			}
		}
	}
	addReplicas(true)
	for _, g := range groups {
		for _, report := range reports {
			if r := g.longest; report.ClusterID == "" && slices.Contains(r.Voters, report.Node) {
				g.addMember(ReplicaReport{
					Node: report.Node, Region: report.Region, Home: r.Home, Stream: r.Stream, Kind: r.Kind, IsCrossRegion: r.IsCrossRegion, Voters: r.Voters,
					IsRejoining: true, LastBatches: []batchlog.BatchID{{}},
				})
			}
		}
	}
	addReplicas(false)
	return groups
}
