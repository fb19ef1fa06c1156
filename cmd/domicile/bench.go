package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/workload"
)

const (
	phaseLoad    = "load"
	phaseOpen    = "open"
	phaseRun     = "run"
	phaseReport  = "report"
	phaseVerify  = "verify"
	phaseCompare = "compare"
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
	totalRate         float64
	nodeNames         []string
	phases            []string
	historyPaths      []string
	startAt           string
	canariesPath      string
	copyResultPath    string
	printsJSON        bool
	target            workload.Target
	scenario          workload.ScenarioOptions
	options           workload.RunOptions
}

func newBenchCommand() *cobra.Command {
	bench := &benchFlags{}
	command := &cobra.Command{
		Use:   "bench (--dir D | --config FILE | --gateway REGION=URL...) --rate N [HISTORY...]",
		Short: "Load and run the reference workload, and check its invariants",
		Long: "Loads the reference workload, offers N transactions a second with 7.5 reads each, and checks the\n" +
			"invariants in every region. Exits 1 if an invariant fails. Progress goes to standard error.",
		Args: cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, historyPaths []string) error {
			bench.target.Progress = command.ErrOrStderr()
			if err := cmp.Or(bench.checkScenarioFlags(command.Flags()), bench.resolvePhases(historyPaths)); err != nil {
				return addUsageHint(command, err)
			}
			if !bench.hasOnlyPhase(phaseReport) && !bench.hasOnlyPhase(phaseCompare) {
				if err := bench.resolveTarget(); err != nil {
					return err
				}
			}
			return bench.runPhases(command.Context(), command.OutOrStdout())
		},
	}
	command.AddCommand(newZoneBenchCommand(), newLogBenchCommand(), newStageNodeCommand())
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
	flags.Float64Var(&bench.totalRate, "total-rate", 0, "transactions a second of all drivers of all regions, of which this one offers its share; instead of --rate")
	command.MarkFlagsMutuallyExclusive("rate", "total-rate")
	flags.DurationVar(&bench.options.Duration, "duration", time.Minute, "length of the measured window")
	flags.DurationVar(&bench.options.Warmup, "warmup", 4*time.Second, "unmeasured load before the window")
	flags.Int64Var(&bench.riderCount, "riders", 0, "riders to load, over all drivers (default 200 for each offered transaction a second)")
	flags.StringVar((*string)(&bench.options.Mix), "mix", string(workload.MixFull), "transaction mix: full or light")
	flags.Float64Var(&bench.options.CrossBorderPercent, "cross-border-percent", 10, "share of trips and transfers that involve a second region")
	flags.Float64Var(&bench.options.ExtraHotProfileRate, "extra-hot-profile-rate", 0, "changes a second for each hot-profile rider, on top of --rate")
	bench.options.ErasureRate = flags.Float64("erasure-rate", workload.ReferenceErasureRate, "erasures a second, over all drivers")
	flags.StringVar(&bench.canariesPath, "erased-canaries", "", "file that the run phase writes the erased values to, for domicile audit scan --canary-file")
	flags.StringVar(&bench.options.TimelinePath, "timeline", "", "file that the run phase writes counts, errors and latencies to, by second and pair of regions")
	flags.BoolVar(&bench.options.IsTimelineByGateway, "timeline-by-gateway", false, "separate the rows of --timeline by gateway too")
	flags.Uint64Var(&bench.options.Seed, "seed", 1, "seed of the operations and their keys")
	flags.IntVar(&bench.options.MaxConnections, "max-connections", 0, "limit of all connection pools together (default: the limit of open files)")
	flags.DurationVar(&bench.options.NetworkAllowance, "network-allowance", 0, "add this to every latency limit, and size the pools for it, if the network within a region is slow")
	flags.BoolVar(&bench.options.RoutesReads, "route-reads", false, "send each local read to an owner of its partition, unlike a stock client")
	flags.StringSliceVar(&bench.phases, "phases", nil, "any of load,open,run,report,verify, or compare (default: load,run,verify; load,run with several drivers; run with --region)")
	flags.StringArrayVar(&bench.historyPaths, "history", nil, "file that the open or run phase writes; report and verify read those of all drivers, which may also be arguments")
	flags.StringVar(&bench.copyResultPath, "result", "", "with --phases verify --region: file for the result of that region's copy; --phases compare takes those of all regions as arguments")
	flags.IntVar(&bench.target.DriverIndex, "driver-index", 0, "this driver's index, from 0")
	flags.IntVar(&bench.target.DriverCount, "driver-count", 1, "number of drivers that load one cluster together")
	flags.StringVar(&bench.target.DriverRegion, "region", "", "drive only this region's riders, without a scan at the start; --driver-index and --driver-count are then within it")
	flags.StringSliceVar(&bench.nodeNames, "node", nil, "with --region: the only nodes of that region to use and to monitor, such as the one on this machine")
	flags.StringVar(&bench.startAt, "start-at", "", "RFC 3339 time at which the warmup starts, to align several drivers")
	flags.BoolVar(&bench.target.IsPostgres, "postgres", false, "the gateways are one stock PostgreSQL database")
	flags.StringVar(&bench.target.Isolation, "isolation", "serializable", "with --postgres: serializable, repeatable-read or read-committed")
	flags.IntSliceVar(&bench.postmasterPIDs, "postmaster-pid", nil, "with --postgres: the processes whose trees' CPU time is measured")
	flags.BoolVar(&bench.printsJSON, "json", false, "print the report as one JSON object")
	return command
}

func (b *benchFlags) hasPhase(phase string) bool { return slices.Contains(b.phases, phase) }

func (b *benchFlags) hasOnlyPhase(phase string) bool { return slices.Equal(b.phases, []string{phase}) }

// resolvePhases applies defaults, and rejects bad options before a long load starts.
func (b *benchFlags) resolvePhases(historyPaths []string) error {
	switch {
	case len(b.phases) > 0:
	case b.target.DriverRegion != "":
		b.phases = []string{phaseRun}
	case b.target.DriverCount != 1:
		b.phases = []string{phaseLoad, phaseRun}
	default:
		b.phases = []string{phaseLoad, phaseRun, phaseVerify}
	}
	for _, phase := range b.phases {
		if !slices.Contains([]string{phaseLoad, phaseOpen, phaseRun, phaseReport, phaseVerify, phaseCompare}, phase) {
			return fmt.Errorf("phase %q is not load, open, run, report, verify or compare", phase)
		}
	}
	if b.riderCount == 0 {
		b.riderCount = int64(math.Ceil(cmp.Or(b.totalRate, b.options.Rate*float64(b.target.DriverCount)) * workload.RidersPerTransactionRate))
	}
	// resolveTarget reduces the total rate to this driver's share.
	b.options.Rate, b.historyPaths = cmp.Or(b.totalRate, b.options.Rate), append(b.historyPaths, historyPaths...)
	switch {
	case b.target.DriverCount < 1:
		return fmt.Errorf("--driver-count %d must be positive", b.target.DriverCount)
	case len(historyPaths) > 0 && (b.hasPhase(phaseOpen) || b.hasPhase(phaseRun)):
		return fmt.Errorf("unexpected argument %q: the phases open and run write the file of --history", historyPaths[0])
	case b.hasPhase(phaseOpen) && (len(b.historyPaths) != 1 || b.hasPhase(phaseRun)):
		return errors.New("the open phase writes one --history file, and excludes the run phase")
	case b.target.DriverRegion != "" && !b.hasOnlyPhase(phaseRun) && !b.hasOnlyPhase(phaseVerify):
		return errors.New("--region applies only to --phases run, or to --phases verify")
	case (b.copyResultPath != "") != (b.target.DriverRegion != "" && b.hasOnlyPhase(phaseVerify)):
		return errors.New("--result and --phases verify --region need each other")
	case b.hasPhase(phaseCompare) && len(b.phases) > 1:
		return errors.New("the compare phase excludes all others")
	case b.options.IsTimelineByGateway && b.options.TimelinePath == "":
		return errors.New("--timeline-by-gateway needs --timeline")
	case b.target.DriverRegion == "" && len(b.nodeNames) > 0:
		return errors.New("--node needs --region")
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
	err = errors.Join(err, writeReport(output, report, b.printsJSON))
	if report.Verification != nil && !report.InvariantsHold {
		return fmt.Errorf("violated invariants: %s", strings.Join(report.ListViolated(), ", "))
	}
	return err
}

func (b *benchFlags) fillReport(ctx context.Context, report *workload.Report) (err error) {
	if b.scenario.Name != referenceWorkload {
		return b.runScenario(ctx, report)
	}
	if b.hasPhase(phaseCompare) {
		report.Verification, err = compareCopies(b.historyPaths)
		return err
	}
	if b.hasPhase(phaseLoad) {
		if err := workload.Load(ctx, b.target, b.riderCount); err != nil {
			return fmt.Errorf("load: %w", err)
		}
	}
	histories, err := b.collectHistories(ctx, report)
	if err != nil {
		return err
	}
	if b.hasPhase(phaseReport) {
		if report.Measurements, err = workload.MergeMeasurements(histories...); err != nil {
			return fmt.Errorf("report: %w", err)
		}
	}
	if b.copyResultPath != "" {
		return b.verifyCopy(ctx, histories)
	} else if b.hasPhase(phaseVerify) {
		if report.Verification, err = workload.Verify(ctx, b.target, histories...); err != nil {
			return fmt.Errorf("verify: %w", err)
		}
	}
	return nil
}

// collectHistories runs the open or run phase and saves its history. Without either, it reads the history files.
func (b *benchFlags) collectHistories(ctx context.Context, report *workload.Report) (_ []*workload.History, err error) {
	var history *workload.History
	switch {
	case b.hasPhase(phaseOpen):
		if history, err = workload.ReadOpeningState(ctx, b.target); err != nil {
			return nil, fmt.Errorf("open: %w", err)
		}
	case b.hasPhase(phaseRun):
		if report.Measurements, history, err = b.runRides(ctx); err != nil {
			return nil, fmt.Errorf("run: %w", err)
		}
	default:
		return b.readHistories()
	}
	if len(b.historyPaths) > 0 {
		err = history.WriteFile(b.historyPaths[0])
	}
	return []*workload.History{history}, err
}

func (b *benchFlags) runRides(ctx context.Context) (_ *workload.Measurements, _ *workload.History, err error) {
	var canaries *workload.RiderCanaries
	if b.canariesPath != "" {
		if canaries, err = workload.ReadRiderCanaries(ctx, b.target); err != nil {
			return nil, nil, fmt.Errorf("read the riders' values: %w", err)
		}
	}
	restoreRuntime := b.tuneRuntimeOnStart()
	measurements, history, err := workload.Run(ctx, b.target, b.options)
	restoreRuntime()
	if canaries != nil && err == nil {
		err = canaries.WriteErased(b.canariesPath, history)
	}
	return measurements, history, err
}

func (b *benchFlags) readHistories() ([]*workload.History, error) {
	histories := make([]*workload.History, len(b.historyPaths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range b.historyPaths {
		group.Go(func() (err error) {
			if histories[i], err = workload.ReadHistory(path); err == nil && !b.hasPhase(phaseVerify) {
				// The operations of a long run take gigabytes, and a report needs none of them.
				histories[i].Homes, histories[i].Registers = nil, nil
			}
			return err
		})
	}
	return histories, group.Wait()
}
