package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/tools/workload"
)

const (
	phaseLoad   = "load"
	phaseRun    = "run"
	phaseVerify = "verify"
)

// benchFlags holds the command line of domicile bench.
type benchFlags struct {
	directory         string
	configPath        string
	securityDirectory string
	gateways          []string
	metricsURLs       []string
	rttProfile        string
	postmasterPIDs    []int
	riderCount        int64
	phases            []string
	historyPaths      []string
	startAt           string
	canariesPath      string
	printsJSON        bool
	target            workload.Target
	scenario          workload.ScenarioOptions
	options           workload.RunOptions
}

func newBenchCommand() *cobra.Command {
	bench := &benchFlags{}
	command := &cobra.Command{
		Use:   "bench (--dir D | --config FILE | --gateway REGION=URL...) --rate N",
		Short: "Load and run the reference workload, and check its invariants",
		Long: "Loads the reference workload, offers N transactions a second with 7.5 reads each, and checks the\n" +
			"invariants in every region. Exits 1 if an invariant fails. Progress goes to standard error.",
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			bench.target.Progress = command.ErrOrStderr()
			if err := cmp.Or(bench.checkScenarioFlags(command.Flags()), bench.resolvePhases()); err != nil {
				return addUsageHint(command, err)
			}
			if err := bench.resolveTarget(); err != nil {
				return err
			}
			return bench.runPhases(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	bench.bindScenarioFlags(flags)
	flags.StringVar(&bench.directory, "dir", "", "directory of a cluster that domicile dev up started")
	flags.StringVar(&bench.configPath, "config", "", "configuration file of a deployed cluster, instead of --dir")
	flags.StringVar(&bench.securityDirectory, "security-dir", "", "directory with ca.crt, http.token and admin.password (default: security_dir of --config)")
	flags.StringArrayVar(&bench.gateways, "gateway", nil, "a gateway as REGION=URL, instead of --dir; repeatable")
	flags.StringArrayVar(&bench.metricsURLs, "metrics", nil, "a node's metrics URL, with --gateway; repeat it for every node")
	flags.StringVar(&bench.rttProfile, "rtt", "", "round trips for the latency limits: zalenta, none, or one duration for all pairs "+
		"(default: the cluster's with --dir, none with --postgres, else zalenta)")
	flags.Float64Var(&bench.options.Rate, "rate", 0, "transactions a second that this driver offers")
	flags.DurationVar(&bench.options.Duration, "duration", time.Minute, "length of the measured window")
	flags.DurationVar(&bench.options.Warmup, "warmup", 4*time.Second, "unmeasured load before the window")
	flags.Int64Var(&bench.riderCount, "riders", 0, "riders to load, over all drivers (default 200 for each offered transaction a second)")
	flags.StringVar((*string)(&bench.options.Mix), "mix", string(workload.MixFull), "transaction mix: full or light")
	flags.Float64Var(&bench.options.CrossBorderPercent, "cross-border-percent", 10, "share of trips and transfers that involve a second region")
	flags.Float64Var(&bench.options.ExtraHotProfileRate, "extra-hot-profile-rate", 0, "changes a second for each hot-profile rider, on top of --rate")
	bench.options.ErasureRate = flags.Float64("erasure-rate", workload.ReferenceErasureRate, "erasures a second, over all drivers")
	flags.StringVar(&bench.canariesPath, "erased-canaries", "", "file that the run phase writes the erased values to, for domicile audit scan --canary-file")
	flags.StringVar(&bench.options.TimelinePath, "timeline", "", "file that the run phase writes counts, errors and latencies to, by second and pair of regions")
	flags.Uint64Var(&bench.options.Seed, "seed", 1, "seed of the operations and their keys")
	flags.IntVar(&bench.options.MaxConnections, "max-connections", 0, "scale the connection pools down to about this total")
	flags.StringSliceVar(&bench.phases, "phases", nil, "any of load,run,verify (default: all; load,run with several drivers)")
	flags.StringArrayVar(&bench.historyPaths, "history", nil, "file that the run phase writes; for a separate verify phase, repeat it for every driver")
	flags.IntVar(&bench.target.DriverIndex, "driver-index", 0, "this driver's index, from 0")
	flags.IntVar(&bench.target.DriverCount, "driver-count", 1, "number of drivers that load one cluster together")
	flags.StringVar(&bench.startAt, "start-at", "", "RFC 3339 time at which the warmup starts, to align several drivers")
	flags.BoolVar(&bench.target.IsPostgres, "postgres", false, "the gateways are one stock PostgreSQL database")
	flags.StringVar(&bench.target.Isolation, "isolation", "serializable", "with --postgres: serializable, repeatable-read or read-committed")
	flags.IntSliceVar(&bench.postmasterPIDs, "postmaster-pid", nil, "with --postgres: the processes whose trees' CPU time is measured")
	flags.BoolVar(&bench.printsJSON, "json", false, "print the report as one JSON object")
	return command
}

func (b *benchFlags) hasPhase(phase string) bool { return slices.Contains(b.phases, phase) }

// resolvePhases applies defaults, and rejects bad options before a long load starts.
func (b *benchFlags) resolvePhases() error {
	if len(b.phases) == 0 {
		b.phases = []string{phaseLoad, phaseRun}
		if b.target.DriverCount == 1 {
			b.phases = append(b.phases, phaseVerify)
		}
	}
	for _, phase := range b.phases {
		if !slices.Contains([]string{phaseLoad, phaseRun, phaseVerify}, phase) {
			return fmt.Errorf("phase %q is not load, run or verify", phase)
		}
	}
	if b.riderCount == 0 {
		b.riderCount = int64(math.Ceil(b.options.Rate * workload.RidersPerTransactionRate * float64(b.target.DriverCount)))
	}
	switch {
	case b.target.DriverCount < 1:
		return fmt.Errorf("--driver-count %d must be positive", b.target.DriverCount)
	case b.options.Rate == 0 && (b.hasPhase(phaseRun) || b.hasPhase(phaseLoad) && b.riderCount == 0):
		return errors.New("--rate is required")
	case !b.hasPhase(phaseRun):
		return nil
	case len(b.historyPaths) > 1:
		return errors.New("the run phase writes one --history file")
	case b.target.DriverCount > 1 && b.hasPhase(phaseVerify):
		return errors.New("with several drivers, run --phases verify once after all have finished, with the --history of each")
	}
	if b.startAt != "" {
		var err error
		if b.options.StartAt, err = time.Parse(time.RFC3339, b.startAt); err != nil {
			return fmt.Errorf("--start-at: %w", err)
		}
	}
	return b.options.Validate()
}

func (b *benchFlags) runPhases(ctx context.Context, output io.Writer) error {
	var report workload.Report
	err := b.fillReport(ctx, &report)
	if err != nil && report.Measurements == nil {
		return err
	}
	// The measurements of a finished run are printed even if the verify phase could not complete.
	if b.printsJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		err = errors.Join(err, encoder.Encode(report))
	} else {
		report.WriteText(output)
	}
	if report.Verification != nil && !report.InvariantsHold {
		return fmt.Errorf("violated invariants: %s", strings.Join(report.ListViolated(), ", "))
	}
	return err
}

func (b *benchFlags) fillReport(ctx context.Context, report *workload.Report) (err error) {
	if b.scenario.Name != referenceWorkload {
		return b.runScenario(ctx, report)
	}
	if b.hasPhase(phaseLoad) {
		if err := workload.Load(ctx, b.target, b.riderCount); err != nil {
			return fmt.Errorf("load: %w", err)
		}
	}
	var histories []*workload.History
	if b.hasPhase(phaseRun) {
		var canaries *workload.RiderCanaries
		if b.canariesPath != "" {
			if canaries, err = workload.ReadRiderCanaries(ctx, b.target); err != nil {
				return fmt.Errorf("read the riders' values: %w", err)
			}
		}
		var history *workload.History
		restoreRuntime := b.tuneRuntimeOnStart()
		report.Measurements, history, err = workload.Run(ctx, b.target, b.options)
		restoreRuntime()
		if canaries != nil && err == nil {
			err = canaries.WriteErased(b.canariesPath, history)
		}
		if err != nil {
			return fmt.Errorf("run: %w", err)
		}
		histories = append(histories, history)
	}
	for _, path := range b.historyPaths {
		if b.hasPhase(phaseRun) {
			err = histories[0].WriteFile(path)
		} else {
			var history *workload.History
			history, err = workload.ReadHistory(path)
			histories = append(histories, history)
		}
		if err != nil {
			return err
		}
	}
	if b.hasPhase(phaseVerify) {
		if report.Verification, err = workload.Verify(ctx, b.target, histories...); err != nil {
			return fmt.Errorf("verify: %w", err)
		}
	}
	return nil
}
