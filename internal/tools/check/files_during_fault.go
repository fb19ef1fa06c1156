package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/tools/check/fault"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// checkFilesDuringFault searches the nodes while f is in force, since its repair may remove a leak or complete a
// purge. It erases a subject in each available home for the later faults, and reports whether that has committed.
func (r *run) checkFilesDuringFault(ctx context.Context, f fault.Fault) bool {
	purgedCanaries := map[string][]string{}
	for _, p := range listProbes(r.manifest, f) {
		if !slices.Equal(p.homes, []string{p.node.Region}) {
			continue
		}
		err := callWithTimeout(ctx, func(ctx context.Context) error {
			probe, err := r.workload.ProbeErasure(ctx, newGateway(p.node))
			if err == nil {
				r.erasureProbes = append(r.erasureProbes, probe)
				purgedCanaries[probe.Home], err = r.workload.ListPurgedCanaries(ctx, newGateway(p.node), r.erasureProbes)
			}
			return err
		})
		if !r.report.CheckNoError(verify.Availability, fmt.Sprintf("during %q, %s erased no subject", f.Description, p.node.Name), err) {
			return false
		}
	}
	searchRunningNodes(r.report, r.manifest, f, purgedCanaries)
	return true
}

// searchRunningNodes looks for foreign values, and for those of purgedCanaries, which is keyed by home.
func searchRunningNodes(report verify.Report, manifest *devcluster.Manifest, f fault.Fault, purgedCanaries map[string][]string) {
	for _, node := range manifest.Nodes {
		foreign, purged := listForeignCanaries(manifest, node), purgedCanaries[node.Region]
		if f.DamagesDisk && isSelected(node, f.Impaired) {
			purged = nil // The disk may be a copy from before the purge.
		}
		canaries := slices.Concat(foreign, purged)
		// A fault may have made a file undecodable. The final search reports such errors.
		result, _ := scanWithKeys(manifest, node.DataDirectory, canaries...)
		for i, paths := range result.Paths {
			promise := verify.Residency
			if i >= len(foreign) {
				promise = verify.Purge
			}
			report.Check(promise, len(paths) == 0, "found %q in %v during %q", canaries[i], paths, f.Description)
		}
	}
}
