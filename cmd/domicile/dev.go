package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func newDevCommand() *cobra.Command {
	dev := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on loopback, and inject faults",
		Long: "Run a cluster on loopback, one process for each node, and inject faults.\n" +
			"A and B are a region (eu), a zone (eu-a) or a node (eu-a-1).",
		// Without Args and RunE, cobra would answer a misspelled verb with help and exit status 0.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	dev.PersistentFlags().String("dir", "", "the directory `D` of the cluster's settings, data and logs (required)")
	proxy := newClusterCommand("proxy --dir D", "Run the link proxy", 0, 0, runProxy)
	proxy.Hidden = true
	dev.AddCommand(
		newUpCommand(), proxy,
		newClusterCommand("down --dir D", "Stop the cluster and keep its data", 0, 0, runDown),
		newClusterCommand("status --dir D", "Show the nodes and the active faults", 0, 0, runStatus),
		newClusterCommand("cut --dir D A [B]", "Cut A from everything else, or from B", 1, 2, runCut),
		newClusterCommand("delay --dir D A DURATION", "Add one-way delay to A's links", 2, 2, runDelay),
		newClusterCommand("lossy --dir D A PERCENT", "Lose PERCENT of the packets on A's links", 2, 2, runLossy),
		newClusterCommand("slow --dir D A [PERCENT]", "Stop A's nodes for PERCENT ms of every 100 (default 80)", 1, 2, runSlow),
		newClusterCommand("slow-disk --dir D A DURATION", "Add DURATION to each sync of A's nodes", 2, 2, runSlowDisk),
		newClusterCommand("heal --dir D", "Undo cut, delay, lossy, slow and slow-disk", 0, 0, runHeal),
		newProcessCommand("stop", "Send SIGTERM to A's nodes, and wait until they have drained", "stopped", (*devcluster.Cluster).Stop),
		newProcessCommand("kill", "Send SIGKILL to A's nodes", "killed", (*devcluster.Cluster).Kill),
		newProcessCommand("power-off", "Kill A's nodes and delete their marks, as a reboot does", "powered off", (*devcluster.Cluster).PowerOff),
		newProcessCommand("pause", "Send SIGSTOP to A's nodes", "paused", (*devcluster.Cluster).Pause),
		newProcessCommand("resume", "Send SIGCONT to A's nodes", "resumed", (*devcluster.Cluster).Resume),
		newProcessCommand("wipe", "Kill A's nodes and delete their data", "wiped", (*devcluster.Cluster).Wipe),
		newProcessCommand("start", "Launch A's stopped nodes, without waiting for a quorum", "started", (*devcluster.Cluster).Start),
		newRestartCommand(),
	)
	dev.AddCommand(newDevMemberCommands()...)
	return dev
}

// getClusterLocation returns the value of --dir, and the options with which to launch this binary.
func getClusterLocation(command *cobra.Command) (string, devcluster.Options, error) {
	directory := command.Flag("dir").Value.String()
	if directory == "" {
		return "", devcluster.Options{}, addUsageHint(command, errors.New("--dir is required"))
	}
	executable, err := os.Executable()
	return directory, devcluster.Options{Executable: executable, OnProgress: newProgressPrinter(command)}, err
}

type clusterAction func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error

// newClusterCommand returns a verb that acts on the existing cluster in --dir.
func newClusterCommand(usage, summary string, minArgumentCount, maxArgumentCount int, action clusterAction) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: requireArguments(minArgumentCount, maxArgumentCount), DisableFlagsInUseLine: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, options, err := getClusterLocation(command)
			if err != nil {
				return err
			}
			cluster, err := devcluster.Open(directory, options)
			if err != nil {
				return err
			}
			return action(command, cluster, arguments)
		},
	}
}

// newProcessCommand returns a verb that acts on the processes of one selector, and prints their names.
func newProcessCommand(verb, summary, participle string, action func(*devcluster.Cluster, string) ([]string, error)) *cobra.Command {
	return newClusterCommand(verb+" --dir D A", summary, 1, 1,
		func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
			names, err := action(cluster, arguments[0])
			if len(names) > 0 {
				fmt.Fprintln(command.OutOrStdout(), participle, strings.Join(names, " "))
			} else if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "no node of %s to %s\n", arguments[0], verb)
			}
			return err
		})
}

func newRestartCommand() *cobra.Command {
	return newClusterCommand("restart --dir D [A]", "Restart all nodes, or A's, one at a time, with this executable", 0, 1,
		func(command *cobra.Command, cluster *devcluster.Cluster, selectors []string) error {
			if len(selectors) == 0 {
				selectors = cluster.GetSettings().Regions
			}
			for _, selector := range selectors {
				if err := cluster.Restart(command.Context(), selector); err != nil {
					return err
				}
			}
			return nil
		})
}

func runProxy(command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
	return cluster.RunProxy(command.Context(), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
}

func runDown(_ *cobra.Command, cluster *devcluster.Cluster, _ []string) error { return cluster.Down() }

func runCut(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
	otherSide := ""
	if len(arguments) == 2 {
		otherSide = arguments[1]
	}
	return cluster.Cut(command.Context(), arguments[0], otherSide)
}

func runDelay(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
	delay, err := parseDurationArgument(arguments[1])
	if err != nil {
		return err
	}
	return cluster.Delay(command.Context(), arguments[0], delay)
}

func runSlowDisk(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
	delay, err := parseDurationArgument(arguments[1])
	if err != nil {
		return err
	}
	return cluster.DelaySyncs(command.Context(), arguments[0], delay)
}

func runSlow(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) (err error) {
	pausePercent := float64(devcluster.DefaultPausePercent)
	if len(arguments) == 2 {
		if pausePercent, err = parsePercentArgument(arguments[1]); err != nil {
			return err
		}
	}
	return cluster.Throttle(command.Context(), arguments[0], pausePercent)
}

func runLossy(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
	lossPercent, err := parsePercentArgument(arguments[1])
	if err != nil {
		return err
	}
	return cluster.LosePackets(command.Context(), arguments[0], lossPercent)
}

func parseDurationArgument(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("invalid DURATION %q: expected a number with a unit, such as 800ms", text)
	}
	return duration, nil
}

func parsePercentArgument(text string) (float64, error) {
	percent, err := strconv.ParseFloat(strings.TrimSuffix(text, "%"), 64)
	if err == nil && percent > 0 && percent <= 100 {
		return percent, nil
	}
	return 0, fmt.Errorf("invalid PERCENT %q: expected a number above 0 and at most 100", text)
}

func runHeal(command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
	return cluster.Heal(command.Context())
}

func runStatus(command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
	status, err := cluster.GetStatus(command.Context())
	if err != nil {
		return err
	}
	return printStatus(command.OutOrStdout(), status)
}

func printStatus(output io.Writer, status *devcluster.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tPID\tSQL\tHTTP")
	var notes []string
	for _, node := range status.Nodes {
		state, pid := string(node.State), "-"
		if node.IsReady {
			state = "ready"
		} else if node.IsSpare {
			state = "spare"
		} else if node.State == devcluster.StateRunning {
			notes = append(notes, node.Name+": "+node.Reason)
		}
		if node.PID != 0 {
			pid = strconv.Itoa(node.PID)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", node.Name, state, pid, node.SQLURL, node.HTTPURL)
	}
	fmt.Fprintln(table, "link proxy:", status.Proxy)
	for _, fault := range status.Faults {
		fmt.Fprintln(table, "active fault:", fault)
	}
	for _, note := range notes {
		fmt.Fprintln(table, note)
	}
	return table.Flush()
}
