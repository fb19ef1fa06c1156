package main

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/tools/stagebench"
)

const stageNodeCommandName = "stage-node"

// textReport is the result of a benchmark, which also has a JSON form.
type textReport interface{ WriteText(io.Writer) }

func writeReport(output io.Writer, report textReport, printsJSON bool) error {
	if !printsJSON {
		report.WriteText(output)
		return nil
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(report)
}

// bindStageBenchmark gives command the flags and the body that both stage benchmarks share.
func bindStageBenchmark(command *cobra.Command, options *stagebench.Options, run func(context.Context) (textReport, error)) *cobra.Command {
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of the measured window")
	flags.Int64Var(&options.RiderCount, "riders", 2_000_000, "riders of all regions")
	flags.IntVar(&options.NodesPerZone, "nodes-per-zone", 6, "nodes in each zone of the measured region")
	flags.Int64Var(&options.MemoryMiB, "memory-mib", 8192, "the memory that each node aims to use")
	flags.StringVar(&options.InputDirectory, "input-dir", "", "directory that keeps the generated input for later runs with the same options")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "existing directory for the nodes' temporary files (default: the system's)")
	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "directory that receives each node's CPU profile")
	printsJSON := flags.Bool("json", false, "print the report as one JSON object")
	command.Args = requireArguments(0, 0)
	command.RunE = func(command *cobra.Command, _ []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		options.NodeCommand, options.Progress = []string{executable, "bench", stageNodeCommandName}, command.ErrOrStderr()
		report, err := run(command.Context())
		if err != nil {
			return err
		}
		return writeReport(command.OutOrStdout(), report, *printsJSON)
	}
	return command
}

func newZoneBenchCommand() *cobra.Command {
	var options stagebench.Options
	command := &cobra.Command{Use: "zone", Short: "Measure one zone that applies generated logs of all six homes, on this machine"}
	command.Flags().Float64Var(&options.Rate, "rate", 400_000, "transactions a second of all homes")
	command.Flags().BoolVar(&options.HasAllZones, "all-zones", false, "run all three zones of the region, which then exchange outcomes and reports")
	return bindStageBenchmark(command, &options, func(ctx context.Context) (textReport, error) { return stagebench.RunZone(ctx, options) })
}

func newLogBenchCommand() *cobra.Command {
	var options stagebench.Options
	command := &cobra.Command{Use: "log", Short: "Measure one log with its five mirrors, on this machine"}
	command.Flags().Float64Var(&options.Rate, "rate", 250_000, "records a second")
	roundTrip := command.Flags().Duration("rtt", 300*time.Millisecond, "round trip between any two regions")
	return bindStageBenchmark(command, &options, func(ctx context.Context) (textReport, error) { return stagebench.RunLog(ctx, options, *roundTrip) })
}

func newStageNodeCommand() *cobra.Command {
	return &cobra.Command{Use: stageNodeCommandName, Hidden: true, Args: requireArguments(0, 0), RunE: func(command *cobra.Command, _ []string) error {
		return stagebench.RunNode(command.Context(), command.InOrStdin(), command.OutOrStdout())
	}}
}
