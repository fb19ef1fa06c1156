package check

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/tools/check/fault"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// RunExternal tests a running, empty cluster of two regions or more, whose faults the caller injects and
// repairs within options.Duration. It ignores options.Faults, searches no file and leaves the cluster running.
// It saves the history in directory, which holds the cluster's manifest.
func RunExternal(ctx context.Context, directory string, options Options) (verify.Report, error) {
	manifest, err := devcluster.ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	if count := len(manifest.ListRegions()); count < 2 {
		return nil, fmt.Errorf("the manifest in %s has %d regions, expected at least 2", directory, count)
	}
	r := newRun(manifest, options)
	r.waitUntilReady = r.pollReadiness
	r.longestFault = cmp.Or(options.MaxFaultDuration, fault.DefaultMaxDuration)
	h, _, err := r.runClients(ctx, func(ctx context.Context) error {
		r.logEvent("the clients are running")
		r.permitErrors(codeStopping, manifest.ListRegions())
		r.permitErrors(codeCatchingUp, manifest.ListRegions())
		clock.SleepUnlessDone(ctx, r.Duration)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return r.report, r.checkHistory(h, directory)
}

// pollReadiness returns once /readyz of each node has answered 200.
func (r *run) pollReadiness(ctx context.Context) error {
	for _, node := range r.manifest.Nodes {
		for ; ; time.Sleep(pollInterval) {
			if _, err := fetchPage(ctx, node, "/readyz"); err == nil {
				break
			} else if ctx.Err() != nil {
				return fmt.Errorf("%s is not ready: %w", node.Name, err)
			}
		}
	}
	return nil
}
