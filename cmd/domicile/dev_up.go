package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func newUpCommand() *cobra.Command {
	settings := devcluster.NewDefaultSettings()
	var isDetached bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "up --dir D",
		Short: "Start a new cluster, or restart the one in D with its saved settings",
		Args:  requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			if timeout <= 0 {
				return fmt.Errorf("--timeout is %s, expected a positive duration", timeout)
			}
			cluster, err := openOrCreateCluster(command, settings)
			if err != nil {
				return err
			}
			return runUp(command, cluster, timeout, isDetached)
		},
	}
	bindSettingsFlags(command, &settings)
	command.Flags().BoolVar(&isDetached, "detach", false, "return once every gateway serves, and leave the cluster running")
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long to wait until every gateway serves")
	return command
}

// bindSettingsFlags defines a flag for each setting, whose default is the setting's current value.
func bindSettingsFlags(command *cobra.Command, s *devcluster.Settings) {
	flags := command.Flags()
	flags.StringSliceVar(&s.Regions, "regions", s.Regions, "comma-separated region names")
	flags.IntVar(&s.NodesPerZone, "nodes-per-zone", s.NodesPerZone, "nodes in each of a region's three zones")
	flags.IntVar(&s.VirtualNodesPerZone, "virtual-nodes-per-zone", s.VirtualNodesPerZone, "the initial virtual nodes in each zone (default: --nodes-per-zone)")
	flags.DurationVar(&s.RebuildAfter, "rebuild-after", s.RebuildAfter, "how long a node may be dead before its zone takes over its data (default: the node's)")
	flags.IntVar(&s.BasePort, "base-port", s.BasePort, "the first of at most 1,000 ports to use")
	flags.StringVar((*string)(&s.RTT), "rtt", string(s.RTT), "round trips between nodes: zalenta or none")
	flags.BoolVar(&s.Capture, "capture", s.Capture, "append all bytes between regions to D/capture/<from>-<to>.bin, and write node files uncompressed and unencrypted")
	flags.BoolVar(&s.Secure, "secure", s.Secure, "use TLS and authentication on every port, with new certificates and secrets in D/security")
	flags.IntVar(&s.Partitions, "partitions", s.Partitions, "log partitions of each home")
	flags.DurationVar(&s.LogRetention, "log-retention", s.LogRetention, "how long logs keep batches for a node that is down (default: the node's)")
	flags.DurationVar(&s.PurgeDeadline, "purge-deadline", s.PurgeDeadline, "time within which erased values leave every file (default: the node's)")
	flags.StringVar(&s.BackupDirectory, "backup-dir", s.BackupDirectory, "absolute path under which each region gets its backup directory (default: D/backups)")
	flags.IntVar(&s.MemoryMiB, "memory-mib", s.MemoryMiB, "the memory that each node aims to use (default: its part of half the machine's)")
	flags.Int32Var(&s.RegionRetentionMiB, "region-retention-mib", s.RegionRetentionMiB, "how much of each log is kept for a region that is cut off (default: the node's)")
	flags.DurationVar(&s.CheckpointInterval, "checkpoint-interval", s.CheckpointInterval, "time between checkpoints (default: the node's)")
}

func openOrCreateCluster(command *cobra.Command, requested devcluster.Settings) (*devcluster.Cluster, error) {
	directory, options, err := getClusterLocation(command)
	if err != nil {
		return nil, err
	}
	cluster, err := devcluster.Open(directory, options)
	if errors.Is(err, devcluster.ErrNoCluster) {
		return devcluster.Create(directory, requested, options)
	}
	if err != nil {
		return nil, err
	}
	return cluster, checkFlagsMatch(command, cluster)
}

// checkFlagsMatch fails if a flag that the user passed contradicts the cluster's saved settings.
func checkFlagsMatch(command *cobra.Command, cluster *devcluster.Cluster) error {
	settings, saved := cluster.GetSettings(), &cobra.Command{}
	bindSettingsFlags(saved, &settings)
	var errs []error
	saved.Flags().VisitAll(func(savedFlag *pflag.Flag) {
		if flag := command.Flag(savedFlag.Name); flag.Changed && flag.Value.String() != savedFlag.Value.String() {
			errs = append(errs, fmt.Errorf("--%s is %s, but the cluster in %s was created with %s: omit the flag, or use another --dir",
				flag.Name, flag.Value, cluster.GetDirectory(), savedFlag.Value))
		}
	})
	return errors.Join(errs...)
}

func runUp(command *cobra.Command, cluster *devcluster.Cluster, timeout time.Duration, isDetached bool) error {
	ctx := command.Context()
	upContext, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("--timeout %s has passed", timeout))
	defer cancel()
	if err := cluster.Up(upContext); err != nil {
		return err
	}
	err := runStatus(command, cluster, nil)
	if isDetached {
		return err
	}
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), "The cluster is running. Press Ctrl-C to stop it; its data stays in", cluster.GetDirectory())
		err = cluster.WaitUntilDown(ctx)
	}
	return errors.Join(err, cluster.Down())
}
