package recovery

import (
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/server/config"
)

// Plan is what a recovery would do, and its consequences.
type Plan struct {
	// Losses has sentences that say what may be lost. Obstacles has those that say why the plan cannot be applied.
	Losses, Obstacles []string
	// AbandonedNodes do not answer, and can never run on their present disks again.
	AbandonedNodes []string
	// Ends has the seal of the last batch of each damaged log that is known to have committed.
	Ends map[txn.Stream]txn.Seal
	// InDoubt is in position order.
	InDoubt []Transaction

	cluster *config.Cluster
	// namedRegions are those in which the operator allows changes. resumedRegions are those of them that get a new generation.
	namedRegions, resumedRegions []string
	// reports is those of participants. silentNodes is the other nodes that run a virtual node.
	reports      []Report
	participants []string
	silentNodes  []config.Node
	// executors and spools are those of the participants other than nodesWithoutID.
	executors      []ExecutorReport
	spools         []ReplicaReport
	nodesWithoutID []string
	groups         []*group
	damagedLogs    []*damagedLog
	// views is those of getLastEra, and finalViews includes the tentative batches of the global log. addScans sets both.
	views, finalViews *commit.Views
	// valueLosses is the executors that must continue from their own rows, without personal values.
	valueLosses []ExecutorReport
	// rebuilds follow the resumption of the logs.
	rebuilds []Rebuild
}

// needsResumption reports whether some group cannot elect a leader without an operator.
func (p *Plan) needsResumption() bool { return slices.ContainsFunc(p.groups, (*group).lacksQuorum) }

func (p *Plan) isNeeded() bool {
	return p.needsResumption() || len(p.Obstacles) > 0 || len(p.rebuilds) > 0 || len(p.valueLosses) > 0
}

// buildPlan takes the reports of all nodes that have answered. The result is incomplete until addScans.
func buildPlan(cluster *config.Cluster, namedRegions []string, reports []Report) *Plan {
	p := &Plan{cluster: cluster, namedRegions: namedRegions, reports: reports, Ends: map[txn.Stream]txn.Seal{}}
	if p.addParticipants(); len(p.executors) == 0 {
		appendOnce(&p.Obstacles, "Only nodes with empty disks answer. Start a node that has data.")
	}
	if len(p.Obstacles) > 0 {
		return p
	}
	p.groups = listGroups(reports)
	for _, region := range cluster.Regions {
		p.addRegion(region)
	}
	for _, g := range p.groups {
		if !g.isMirror() && g.isDamaged() {
			p.addDamagedLog(g)
		}
	}
	for _, node := range p.silentNodes {
		if slices.Contains(p.resumedRegions, node.Region) {
			p.AbandonedNodes = append(p.AbandonedNodes, node.Name)
		}
	}
	p.markTruncatedExecutors()
	p.addExecutorObstacles()
	for _, region := range p.resumedRegions {
		p.addAbandonedRows(region)
	}
	p.addMirrorGaps()
	return p
}

// addParticipants adds an obstacle unless the reports have exactly one cluster ID. The logs of two clusters are not comparable.
// It also adds one for each host that the cluster file lacks, since the command could neither ask nor list that node.
func (p *Plan) addParticipants() {
	holders := map[string][]string{}
	for _, report := range p.reports {
		p.participants, holders[report.ClusterID] = append(p.participants, report.Node), append(holders[report.ClusterID], report.Node)
		if report.ClusterID != "" {
			p.executors = append(p.executors, report.Executors...)
			p.spools = append(p.spools, filterSlice(report.Replicas, func(r ReplicaReport) bool { return r.Kind == logserver.SpoolCopy })...)
		}
	}
	p.silentNodes = filterSlice(p.cluster.Nodes, func(node config.Node) bool {
		return !hasReport(p.reports, node.Name) && slices.Contains(findNewestPlacement(p.reports, node.Region).Hosts, node.Name)
	})
	p.nodesWithoutID = holders[""]
	delete(holders, "")
	var descriptions []string
	for _, id := range slices.Sorted(maps.Keys(holders)) {
		descriptions = append(descriptions, id+" on "+strings.Join(holders[id], ", "))
	}
	if len(descriptions) > 1 {
		appendOnce(&p.Obstacles, "The nodes have different cluster IDs: %s. Stop those that run on the disk of another cluster.", strings.Join(descriptions, "; "))
	}
	for _, region := range p.cluster.Regions {
		for _, name := range findNewestPlacement(p.reports, region).Hosts {
			if _, err := p.cluster.FindNode(name); err != nil {
				appendOnce(&p.Obstacles, "%s is a member of region %s, but the cluster file lacks it. Pass the current file to --config.", name, region)
			}
		}
	}
}

// findGroup returns nil if no replica of the group has answered.
func (p *Plan) findGroup(id groupID) *group {
	if index := slices.IndexFunc(p.groups, func(g *group) bool { return g.groupID == id }); index >= 0 {
		return p.groups[index]
	}
	return nil
}

// findSequencerGroup is findGroup for the group that sequences stream.
func (p *Plan) findSequencerGroup(stream txn.Stream) *group {
	if index := slices.IndexFunc(p.groups, func(g *group) bool { return g.stream == stream && !g.isMirror() }); index >= 0 {
		return p.groups[index]
	}
	return nil
}

func (p *Plan) listMirrors(stream txn.Stream) []*group {
	return filterSlice(p.groups, func(g *group) bool { return g.stream == stream && g.isMirror() })
}

// listStreams returns every stream of the cluster, or nil if no executor has answered.
func (p *Plan) listStreams() []StreamReport {
	if len(p.executors) == 0 {
		return nil
	}
	return p.executors[0].Streams
}

func (p *Plan) hasSilentNode(region string) bool {
	return slices.ContainsFunc(p.silentNodes, func(node config.Node) bool { return node.Region == region })
}

// addRegion checks that each group of region is intact, or can and may resume.
func (p *Plan) addRegion(region string) {
	groups := filterSlice(p.groups, func(g *group) bool { return g.region == region })
	damagedGroups, hasSilentGroup := filterSlice(groups, (*group).isDamaged), len(groups) < len(p.listStreams())
	switch {
	case len(groups) == 0:
		appendOnce(&p.Obstacles, "No node of region %s answers, so its copies of the logs are unknown. Start two of its zones.", region)
	case !hasSilentGroup && len(damagedGroups) == 0:
	case !slices.Contains(p.namedRegions, region):
		appendOnce(&p.Obstacles, "Region %s does not answer with two intact zones. Start them, or name %[1]s in the command too if their disks are lost.", region)
	case hasSilentGroup:
		appendOnce(&p.Obstacles, "A log needs two zones, and none of its replicas in region %s answers. Start them, on empty disks if need be.", region)
	default:
		p.addResumedRegion(region)
		for _, g := range damagedGroups {
			if 2*len(g.members) <= len(g.longest.Voters) {
				appendOnce(&p.Obstacles, "A log needs two zones. Start %s, on an empty disk if need be.", strings.Join(g.listSilentVoters(), " or "))
			}
		}
	}
}

func (p *Plan) addResumedRegion(region string) {
	appendOnce(&p.resumedRegions, "%s", region)
	for _, report := range filterSlice(p.reports, func(r Report) bool { return r.Region == region }) {
		for _, obstacle := range report.Obstacles {
			appendOnce(&p.Obstacles, "%s", obstacle)
		}
	}
}

// abandonHolders takes the nodes that, unless they answer, may have batches beyond the end of log.
func (p *Plan) abandonHolders(log *group, mayHoldBatches func(config.Node) bool) {
	for _, node := range filterSlice(p.silentNodes, mayHoldBatches) {
		if slices.Contains(p.namedRegions, node.Region) {
			p.addResumedRegion(node.Region)
		} else {
			appendOnce(&p.Obstacles, "%s does not answer, and may have later batches of %s. Start it, or name %s in the command to abandon it.",
				node.Name, log.longest.formatLogName(), node.Region)
		}
	}
}
