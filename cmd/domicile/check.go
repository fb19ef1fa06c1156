package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/tools/check"
	"github.com/domicile-db/domicile/internal/tools/check/fault"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const checkStartTimeout = 2 * time.Minute

type checkFlags struct {
	options    check.Options
	settings   devcluster.Settings
	directory  string
	isExternal bool
}

func newCheckCommand() *cobra.Command {
	f := checkFlags{settings: devcluster.NewDefaultSettings()}
	f.settings.Capture, f.settings.KeepsEncryption = true, true
	command := &cobra.Command{
		Use:   "check",
		Short: "Run clients on a temporary cluster while nodes fail, and check what they saw",
		Args:  requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			if err := f.resolveOptions(); err != nil {
				return addUsageHint(command, err)
			}
			if f.isExternal {
				f.options.Log = command.OutOrStdout()
				report, err := check.RunExternal(command.Context(), f.directory, f.options)
				return printVerdict(command.OutOrStdout(), report, err)
			}
			return f.runCheck(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&f.options.Seed, "seed", 1, "seed of the fault schedule and of the clients' choices")
	flags.DurationVar(&f.options.Duration, "duration", time.Minute, "planned length of the fault schedule")
	flags.DurationVar(&f.options.MaxFaultDuration, "max-fault-duration", fault.DefaultMaxDuration, "upper bound on the planned length of one fault")
	flags.StringSliceVar(&f.options.Faults, "faults", fault.ListKinds(), "kinds of fault, or none")
	flags.StringSliceVar(&f.settings.Regions, "regions", []string{"eu", "us", "br"}, "region names, at least two")
	flags.IntVar(&f.settings.NodesPerZone, "nodes-per-zone", 1, "nodes in each zone")
	flags.IntVar(&f.settings.VirtualNodesPerZone, "virtual-nodes-per-zone", 0, "virtual nodes in each zone (default: --nodes-per-zone)")
	flags.IntVar(&f.settings.Partitions, "partitions", 1, "log partitions of each home")
	flags.StringVar((*string)(&f.settings.RTT), "rtt", string(devcluster.RTTZalenta), "round trips between zones and regions: zalenta or none")
	flags.DurationVar(&f.settings.PurgeDeadline, "purge-deadline", time.Minute, "time within which erased values leave every file")
	flags.DurationVar(&f.settings.CheckpointInterval, "checkpoint-interval", 2*time.Second, "time between checkpoints")
	flags.Int32Var(&f.settings.RegionRetentionMiB, "region-retention-mib", 1, "how much of each log is kept for a region that is cut off")
	flags.StringVar(&f.directory, "dir", "", "new directory in which to keep the cluster and the history (default: a temporary one, kept only after a failure)")
	flags.BoolVar(&f.isExternal, "external", false, "test the running, empty cluster that cluster.json in --dir describes, and inject no fault")
	for _, name := range []string{"faults", "regions", "nodes-per-zone", "virtual-nodes-per-zone", "partitions", "rtt", "purge-deadline", "checkpoint-interval", "region-retention-mib"} {
		command.MarkFlagsMutuallyExclusive("external", name)
	}
	return command
}

func (f *checkFlags) resolveOptions() error {
	if slices.Equal(f.options.Faults, []string{"none"}) {
		f.options.Faults = nil
	}
	switch {
	case f.isExternal && f.directory == "":
		return errors.New("--external needs --dir")
	case f.options.Duration <= 0:
		return fmt.Errorf("--duration is %v, expected a positive duration", f.options.Duration)
	case f.options.MaxFaultDuration <= fault.MinDuration:
		return fmt.Errorf("--max-fault-duration is %v, expected more than %v", f.options.MaxFaultDuration, fault.MinDuration)
	case len(f.settings.Regions) < 2:
		return fmt.Errorf("--regions has %d regions, expected at least 2", len(f.settings.Regions))
	}
	return errors.Join(fault.ValidateKinds(f.options.Faults), f.settings.Validate())
}

func (f *checkFlags) runCheck(ctx context.Context, output io.Writer) (err error) {
	isTemporary := f.directory == ""
	if isTemporary {
		if f.directory, err = os.MkdirTemp("", "domicile-check-"); err != nil {
			return err
		}
	}
	switch err = f.runOnNewCluster(ctx, output); {
	case isTemporary && (err == nil || ctx.Err() != nil):
		return errors.Join(err, os.RemoveAll(f.directory))
	case err != nil:
		return fmt.Errorf("%w\nthe cluster's files and %s are in %s", err, check.HistoryFileName, f.directory)
	}
	return nil
}

func (f *checkFlags) runOnNewCluster(ctx context.Context, output io.Writer) (err error) {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	basePort, releasePorts, err := devcluster.ReservePorts(f.settings.CountPortsWithAddedNodes(fault.EstimateAddedNodes(f.options.Duration, len(f.options.Faults))))
	if err != nil {
		return err
	}
	defer releasePorts()
	f.settings.BasePort, f.options.Log = basePort, output
	cluster, err := devcluster.Create(f.directory, f.settings, devcluster.Options{
		Executable: executable, Environment: []string{workspace.VerifyWriteSetsVariable + "=1"}, KillOnParentExit: true,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down()) }()
	fmt.Fprintf(output, "seed %d: %d nodes in %s\n", f.options.Seed, f.settings.CountNodes(), strings.Join(f.settings.Regions, ", "))
	startContext, cancel := context.WithTimeout(ctx, checkStartTimeout)
	defer cancel()
	if err := cluster.Up(startContext); err != nil {
		return err
	}
	report, err := check.Run(ctx, cluster, f.options)
	return printVerdict(output, report, err)
}

// printVerdict prints report unless err is set, and fails if a promise was violated.
func printVerdict(output io.Writer, report verify.Report, err error) error {
	if err != nil {
		return err
	}
	fmt.Fprintln(output)
	report.Print(output)
	if violated := report.ListViolated(); len(violated) > 0 {
		return fmt.Errorf("violated promises: %v", violated)
	}
	return nil
}
