package check

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/fault"
	"github.com/domicile-db/domicile/internal/tools/check/history"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// slowProbeDuration is the time from which a probe during a fault is logged. That is no violation.
const slowProbeDuration = 3 * time.Second

// probe is a transaction over homes that must commit through node.
type probe struct {
	node  devcluster.Node
	homes []string
	// touchesAllRows makes it use the rows of the other clients, and not only new ones.
	touchesAllRows bool
}

func isSelected(node devcluster.Node, selectors []string) bool {
	return slices.Contains(selectors, node.Name) || slices.Contains(selectors, node.Zone) || slices.Contains(selectors, node.Region)
}

// listProbes returns what must commit during f: a local transaction in each region that has two intact
// zones, and if a majority of such regions reach each other, one over them all, one in home world and a
// global write.
func listProbes(manifest *devcluster.Manifest, f fault.Fault) (probes []probe) {
	impairedZones := map[string]bool{}
	for _, node := range manifest.Nodes {
		if isSelected(node, f.Impaired) {
			impairedZones[node.Zone] = true
		}
	}
	var crossBorder probe
	for _, region := range manifest.ListRegions() {
		intact := slices.DeleteFunc(slices.Clone(manifest.Nodes), func(n devcluster.Node) bool { return n.Region != region || impairedZones[n.Zone] })
		if len(intact) == 0 || intact[0].Zone == intact[len(intact)-1].Zone {
			continue
		}
		probes = append(probes, probe{node: intact[0], homes: []string{region}})
		if !slices.Contains(f.Isolated, region) {
			crossBorder = probe{node: intact[0], homes: append(crossBorder.homes, region), touchesAllRows: f.MustSettle}
		}
	}
	if len(crossBorder.homes) > 1 && 2*len(crossBorder.homes) > len(manifest.ListRegions()) {
		probes = append(probes, crossBorder,
			probe{node: crossBorder.node, homes: []string{history.WorldHome}}, probe{node: crossBorder.node, homes: []string{history.GlobalHome}})
	}
	return probes
}

func (r *run) runProbe(ctx context.Context, p probe) error {
	switch gateway := newGateway(p.node); {
	case p.homes[0] == history.GlobalHome:
		return r.workload.ProbeGlobal(ctx, gateway)
	case p.touchesAllRows:
		return r.workload.ProbeAllRows(ctx, gateway, p.homes...)
	default:
		return r.workload.Probe(ctx, gateway, p.homes...)
	}
}

// runProbes runs probes concurrently, and reports whether all committed.
func (r *run) runProbes(ctx context.Context, promise verify.Promise, circumstance string, probes []probe) bool {
	errs, durations, start := make([]error, len(probes)), make([]time.Duration, len(probes)), time.Now()
	var group sync.WaitGroup
	for i, p := range probes {
		group.Go(func() {
			errs[i] = callWithTimeout(ctx, func(ctx context.Context) error { return r.runProbe(ctx, p) })
			durations[i] = time.Since(start)
		})
	}
	group.Wait()
	isKept := true
	for i, p := range probes {
		if durations[i] >= slowProbeDuration && promise == verify.Availability {
			r.logEvent(fmt.Sprintf("  %s took %v to commit to %v", p.node.Name, durations[i].Round(time.Millisecond), p.homes))
		}
		isKept = r.report.CheckNoError(promise, fmt.Sprintf("%s, %s committed no write to %v", circumstance, p.node.Name, p.homes), errs[i]) && isKept
	}
	return isKept
}

// checkAvailability keeps f in force until everything that it should not affect has committed.
func (r *run) checkAvailability(ctx context.Context, f fault.Fault) bool {
	return r.runProbes(ctx, verify.Availability, fmt.Sprintf("during %q", f.Description), listProbes(r.manifest, f))
}

// checkRecovery reports whether every node has become ready, and commits to all homes.
func (r *run) checkRecovery(ctx context.Context) bool {
	if !r.report.CheckNoError(verify.Recovery, "wait until all nodes are ready", callWithTimeout(ctx, r.waitUntilReady)) {
		return false
	}
	var probes []probe
	for _, node := range r.manifest.Nodes {
		probes = append(probes, probe{node: node, homes: r.manifest.ListRegions()})
	}
	isRecovered := r.runProbes(ctx, verify.Recovery, "after the repair", probes)
	if isRecovered {
		r.logEvent("all nodes commit")
		r.revokePermits(codeCatchingUp)
		r.endOutages()
	}
	return isRecovered
}

// restartCrashedNodes records a violation for each stopped node outside exempt, and starts it.
func (r *run) restartCrashedNodes(ctx context.Context, exempt []string) error {
	status, err := r.cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if node.State != devcluster.StateStopped || isSelected(node.Node, exempt) {
			continue
		}
		r.report.Check(verify.Recovery, false, "%s exited by itself:\n%s", node.Name, devcluster.ReadLogTail(node.LogFile))
		if _, err := r.cluster.Start(node.Name); err != nil {
			return err
		}
	}
	return nil
}
