// Package check is the fault test. It runs clients against a real cluster under a seeded schedule of
// faults, and checks what they saw against the database's promises. docs/testing.md describes it.
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/tools/check/client"
	"github.com/domicile-db/domicile/internal/tools/check/fault"
	"github.com/domicile-db/domicile/internal/tools/check/history"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const (
	// HistoryFileName is the file in the cluster's directory that holds the history.
	HistoryFileName = "history.jsonl"
	// progressTimeout bounds each wait for something that must happen. It is far above any promised
	// latency, so that a starved machine causes no violation.
	progressTimeout = 90 * time.Second
	// healedLoadDuration is how long the clients run on after the last fault.
	healedLoadDuration = 2 * time.Second
)

// Options configure a run.
type Options struct {
	Seed uint64
	// Duration is the planned length of the schedule. Waits for progress extend it.
	Duration time.Duration
	// MaxFaultDuration bounds the planned length of one fault. 0 means fault.DefaultMaxDuration.
	MaxFaultDuration time.Duration
	// Faults names the kinds of fault. If it is empty, the clients run for Duration without any.
	Faults []string
	// Log gets a line for each fault and phase, and the counts of outcomes.
	Log io.Writer
	// sharesProcessors omits verify.Refusals, since a node without CPU time causes refusals too.
	sharesProcessors bool
	// dropsSessionTokens is client.Config.DropsSessionTokens.
	dropsSessionTokens bool
}

// run is the state of one call of Run or RunExternal.
type run struct {
	Options
	// fileRestorers holds the RestoreFiles of the faults so far.
	fileRestorers []func() error
	// cluster is nil in RunExternal.
	cluster        *devcluster.Cluster
	waitUntilReady func(context.Context) error
	permits        []history.ErrorPermit
	outages        []history.Outage
	erasureProbes  []client.ErasureProbe
	corruptions    []corruption
	manifest       *devcluster.Manifest
	workload       *client.Workload
	report         verify.Report
	longestFault   time.Duration
}

// Run tests cluster, which must be ready, empty, of two regions or more, and capture its links. It
// stops the cluster, and saves the history in its directory. An error means that there is no verdict.
func Run(ctx context.Context, cluster *devcluster.Cluster, options Options) (verify.Report, error) {
	manifest, err := devcluster.ReadManifest(cluster.GetDirectory())
	if err != nil {
		return nil, err
	}
	r := newRun(manifest, options)
	r.cluster, r.waitUntilReady = cluster, cluster.WaitUntilReady
	h, evidence, err := r.runClients(ctx, r.runSchedule)
	if h == nil {
		return nil, err
	}
	if err == nil && h.Final != nil {
		err = r.restartCrashedNodes(ctx, nil)
	}
	var expectedSecrets map[string]string
	if err == nil && h.Final != nil {
		expectedSecrets, err = r.backUpEraseAndKill(ctx)
	}
	if err := errors.Join(err, cluster.Down(), r.checkHistory(h, cluster.GetDirectory())); err != nil {
		return nil, err
	}
	for _, restoreFiles := range slices.Backward(r.fileRestorers) {
		if err := restoreFiles(); err != nil {
			return nil, err
		}
	}
	if !r.sharesProcessors {
		r.report.CheckRefusals(h)
	}
	checkCanaries(r.report, manifest, cluster.CaptureDirectory())
	checkPurge(r.report, manifest, evidence)
	if expectedSecrets != nil {
		return r.report, r.checkRestore(ctx, expectedSecrets)
	}
	return r.report, nil
}

func newRun(manifest *devcluster.Manifest, options Options) *run {
	options.MaxFaultDuration = cmp.Or(options.MaxFaultDuration, fault.DefaultMaxDuration)
	config := client.Config{Seed: options.Seed, MaxFaultDuration: options.MaxFaultDuration, DropsSessionTokens: options.dropsSessionTokens}
	for _, node := range manifest.Nodes {
		config.Gateways = append(config.Gateways, newGateway(node))
	}
	return &run{Options: options, manifest: manifest, workload: client.New(config), report: verify.Report{}}
}

// runClients runs the clients until injectFaults has returned and the cluster has recovered, and then reads
// the final state. The history is nil if the clients never started.
func (r *run) runClients(ctx context.Context, injectFaults func(context.Context) error) (h *history.History, evidence client.PurgeEvidence, err error) {
	if err := callWithTimeout(ctx, r.workload.Setup); err != nil {
		return nil, evidence, fmt.Errorf("create the schema: %w", err)
	}
	clientContext, cancelClients := context.WithCancel(ctx)
	defer cancelClients()
	r.workload.Start(clientContext)
	err = injectFaults(ctx)
	isRecovered := err == nil && r.checkRecovery(ctx)
	if isRecovered {
		clock.SleepUnlessDone(ctx, healedLoadDuration)
	} else {
		cancelClients()
	}
	h = r.workload.Stop()
	r.report.CheckNoError(verify.Recovery, "read the logs of nodes with a corrupted file", r.permitRepairs())
	h.LongestFault, h.ErrorPermits, h.Outages = r.longestFault, r.permits, r.outages
	if isRecovered {
		r.report.CheckNoError(verify.Recovery, "resolve unknown outcomes", callWithTimeout(ctx, r.workload.ResolveUnknownOutcomes))
		r.report.CheckNoError(verify.Recovery, "wait for deferred calls", callWithTimeout(ctx, r.workload.WaitForDeferredCalls))
		r.report.CheckNoError(verify.Replicas, "compare digests", callWithTimeout(ctx, func(ctx context.Context) error { return CompareDigests(ctx, r.manifest) }))
		r.report.CheckNoError(verify.Recovery, "read the final state", callWithTimeout(ctx, r.workload.ReadFinalState))
		r.report.CheckNoError(verify.ChangeFeed, "compare the consumers' replicas", callWithTimeout(ctx, r.workload.CompareFeeds))
		r.report.CheckNoError(verify.Purge, "wait for the purge", callWithTimeout(ctx, func(ctx context.Context) (err error) {
			evidence, err = r.workload.WaitForPurge(ctx)
			return err
		}))
	}
	return h, evidence, errors.Join(err, ctx.Err())
}

// checkHistory judges h, and saves it in directory.
func (r *run) checkHistory(h *history.History, directory string) error {
	err := h.Save(filepath.Join(directory, HistoryFileName))
	r.logOutcomes(h)
	r.report.CheckHistory(h)
	return err
}

func newGateway(node devcluster.Node) client.Gateway {
	return client.Gateway{Name: node.Name, Region: node.Region, URL: node.SQLURL}
}

func callWithTimeout(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	return call(ctx)
}

func (r *run) logEvent(text string) {
	fmt.Fprintf(r.Log, "%7.3fs  %s\n", r.workload.ReadClock().Seconds(), text)
}

// runSchedule applies each fault in turn. It ends early once the cluster has failed to make progress.
func (r *run) runSchedule(ctx context.Context) error {
	if len(r.Faults) == 0 {
		clock.SleepUnlessDone(ctx, r.Duration)
	}
	for _, f := range fault.BuildSchedule(r.Seed, r.Faults, r.manifest.Nodes, r.Duration, r.MaxFaultDuration) {
		if f.MustSettle && !r.checkRecovery(ctx) {
			break
		}
		clock.SleepUnlessDone(ctx, f.Gap)
		if err := errors.Join(ctx.Err(), r.restartCrashedNodes(ctx, nil)); err != nil {
			return err
		}
		r.startOutage(ctx, f)
		r.logEvent(f.Description)
		if f.RestoreFiles != nil {
			r.fileRestorers = append(r.fileRestorers, f.RestoreFiles)
			r.corruptions = append(r.corruptions, corruption{selectors: f.Impaired, injectedAt: time.Now()})
		}
		startedAt := time.Now()
		r.permitErrors(codeCatchingUp, slices.Concat(f.Impaired, f.Isolated))
		if f.StopsNodes {
			r.permitErrors(codeStopping, f.Impaired)
		}
		if err := f.Inject(ctx, r.cluster); err != nil {
			return fmt.Errorf("%s: %w", f.Description, err)
		}
		clock.SleepUnlessDone(ctx, f.Duration)
		isAvailable := r.checkAvailability(ctx, f) && r.checkFilesDuringFault(ctx, f)
		if err := errors.Join(r.restartCrashedNodes(ctx, f.Impaired), f.Repair(ctx, r.cluster)); err != nil {
			return fmt.Errorf("repair after %s: %w", f.Description, err)
		}
		r.logEvent("  repaired")
		r.revokePermits(codeStopping)
		r.longestFault = max(r.longestFault, time.Since(startedAt))
		if !isAvailable || f.DamagesDisk && !r.checkRecovery(ctx) {
			break
		}
	}
	return r.restartCrashedNodes(ctx, nil)
}

func (r *run) logOutcomes(h *history.History) {
	counts := map[string]int{}
	for _, o := range h.Operations {
		if o.Form == history.FormDeferred {
			counts["deferred"]++
		} else {
			counts[o.Code]++
		}
	}
	fmt.Fprintf(r.Log, "%d operations: %d committed", len(h.Operations), counts[""])
	delete(counts, "")
	for _, code := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(r.Log, ", %d %s", counts[code], code)
	}
	fmt.Fprintln(r.Log)
}
