package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/frontend/requeststats"
	"github.com/domicile-db/domicile/internal/frontend/statementstats"
)

// minAvailableDiskPercent is the free space below which a cluster is not healthy.
const minAvailableDiskPercent = 5

// Cluster is the answer of GET /status.
type Cluster struct {
	Version int `json:"version"`
	// CollectedBy names the node that asked the others.
	CollectedBy string `json:"collected_by"`
	// IsHealthy is set if Problems is empty.
	IsHealthy bool     `json:"is_healthy"`
	Problems  []string `json:"problems"`
	// Warnings need attention, but do not make it unsafe to stop a node.
	Warnings             []string  `json:"warnings"`
	PurgeDeadlineSeconds float64   `json:"purge_deadline_seconds"`
	LatencyLimitsSeconds []float64 `json:"latency_limits_seconds"`
	Regions              []Region  `json:"regions"`
	Nodes                []Node    `json:"nodes"`
}

// Region combines the reports of a region's nodes. Links is empty if none has answered.
type Region struct {
	Name     string  `json:"name"`
	Links    []Link  `json:"links"`
	InDoubt  Backlog `json:"in_doubt"`
	Erasures Backlog `json:"erasures"`
	statementstats.Top
}

// Summarize returns the status of a cluster of nodes.
func Summarize(collectedBy string, nodes []Node, purgeDeadline time.Duration) *Cluster {
	cluster := &Cluster{Version: FormatVersion, CollectedBy: collectedBy, Nodes: nodes, Problems: []string{}, PurgeDeadlineSeconds: purgeDeadline.Seconds()}
	for i := range nodes {
		if nodes[i].State == Unreachable {
			nodes[i].InDoubt.IsIncomplete, nodes[i].Erasures.IsIncomplete = true, true
		}
	}
	for bucket := range requeststats.BucketCount - 1 {
		cluster.LatencyLimitsSeconds = append(cluster.LatencyLimitsSeconds, requeststats.GetBucketLimit(bucket).Seconds())
	}
	addProblem := func(format string, arguments ...any) {
		cluster.Problems = append(cluster.Problems, fmt.Sprintf(format, arguments...))
	}
	// Nodes with the same problem share one line, so that a cut among hundreds of nodes stays readable.
	var descriptions []string
	affectedNames := map[string][]string{}
	for _, node := range nodes {
		if !slices.ContainsFunc(cluster.Regions, func(region Region) bool { return region.Name == node.Region }) {
			cluster.Regions = append(cluster.Regions, summarizeRegion(node.Region, nodes))
		}
		if description := describeProblem(node.Report, collectedBy); description != "" {
			if affectedNames[description] == nil {
				descriptions = append(descriptions, description)
			}
			affectedNames[description] = append(affectedNames[description], node.Name)
		}
	}
	cluster.Problems = append(cluster.Problems, cluster.describeReachability()...)
	for _, description := range descriptions {
		addProblem("%s: %s", abbreviateNames(affectedNames[description]), description)
	}
	for _, region := range cluster.Regions {
		if region.InDoubt.Count > 0 {
			addProblem("%s: %d transactions in doubt, for up to %.0f s", region.Name, region.InDoubt.Count, region.InDoubt.OldestSeconds)
		}
		if region.Erasures.IsIncomplete && len(region.Links) > 0 {
			addProblem("%s: the number of unpurged erasures is %v", region.Name, region.Erasures)
		}
		if region.Erasures.OldestSeconds > purgeDeadline.Seconds() {
			addProblem("%s: an erasure is unpurged after %.0f s, past the deadline of %.0f s", region.Name, region.Erasures.OldestSeconds, purgeDeadline.Seconds())
		}
	}
	for i := range nodes {
		nodes[i].Top = statementstats.Top{}
	}
	cluster.Warnings = cluster.listWarnings()
	cluster.IsHealthy = len(cluster.Problems) == 0
	return cluster
}

func describeProblem(report Report, collectedBy string) string {
	switch {
	case report.State == Unreachable:
		return "no answer to " + collectedBy
	case len(report.DivergedHomes) > 0:
		return "the regions have made different writes to " + abbreviateNames(report.DivergedHomes)
	case report.State != Ready:
		return report.Problem
	case report.DiskAvailableBytes < report.DiskCapacityBytes/100*minAvailableDiskPercent:
		return fmt.Sprintf("less than %d%% of the disk is free", minAvailableDiskPercent)
	}
	return ""
}

func abbreviateNames(names []string) string {
	const maxNameCount = 3
	text := names[0]
	for _, name := range names[1:min(len(names), maxNameCount)] {
		text += ", " + name
	}
	if len(names) > maxNameCount {
		text += fmt.Sprintf(" and %d more", len(names)-maxNameCount)
	}
	return text
}

func summarizeRegion(name string, nodes []Node) Region {
	region, erasures := Region{Name: name, Links: []Link{}, InDoubt: Backlog{IsIncomplete: true}}, map[string][]Backlog{}
	var tops []statementstats.Top
	for _, node := range nodes {
		if node.Region != name {
			continue
		}
		erasures[node.Zone] = append(erasures[node.Zone], node.Erasures)
		tops = append(tops, node.Top)
		region.InDoubt = mergeReplicas(region.InDoubt, node.InDoubt)
		if node.IsUnused {
			continue
		}
		for _, link := range node.Links {
			index := slices.IndexFunc(region.Links, func(known Link) bool { return known.Home == link.Home })
			if index < 0 {
				region.Links = append(region.Links, link)
				continue
			}
			worst := &region.Links[index]
			worst.IsCurrent, worst.IsLagUnknown = worst.IsCurrent && link.IsCurrent, worst.IsLagUnknown || link.IsLagUnknown
			worst.IsCut = worst.IsCut || link.IsCut
			worst.LagSeconds, worst.RoundTripSeconds = max(worst.LagSeconds, link.LagSeconds), max(worst.RoundTripSeconds, link.RoundTripSeconds)
		}
	}
	region.Erasures, region.Top = sumErasures(erasures), statementstats.MergeTops(tops...)
	return region
}
