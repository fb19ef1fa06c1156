package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/server/backup/coordinator"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// clusterFlags selects the cluster of 'domicile backup' and 'domicile restore'.
type clusterFlags struct{ directory, configPath, connection string }

func (f *clusterFlags) register(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVar(&f.directory, "dir", "", "the `DIRECTORY` of a cluster of 'domicile dev up'")
	flags.StringVar(&f.configPath, "config", "", "the cluster's JSON configuration `FILE`")
	flags.StringVar(&f.connection, "connection", "", "with --config: libpq `SETTINGS` for a superuser, such as 'user=domicile sslrootcert=ca.crt'")
}

func (f *clusterFlags) loadCluster(command *cobra.Command) (*coordinator.Cluster, error) {
	cluster := &coordinator.Cluster{Progress: command.ErrOrStderr()}
	if (f.directory == "") == (f.configPath == "") || f.directory != "" && f.connection != "" {
		return nil, addUsageHint(command, errors.New("expected either --dir, or --config and optionally --connection"))
	}
	if f.directory != "" {
		manifest, err := devcluster.ReadManifest(f.directory)
		if err != nil {
			return nil, err
		}
		cluster.Nodes = manifest.ListBackupNodes()
		return cluster, nil
	}
	loaded, err := config.Load(f.configPath)
	if err != nil {
		return nil, err
	}
	sslMode := "disable"
	if loaded.SecurityDirectory != "" {
		sslMode = "verify-full"
	}
	for _, node := range loaded.Nodes {
		// config.Load has validated both addresses.
		host, port, _ := net.SplitHostPort(node.SQLAddress)
		if host == "" || net.ParseIP(host).IsUnspecified() {
			host, _, _ = net.SplitHostPort(node.PeerAddress)
		}
		// A later setting overrides an earlier one.
		settings := fmt.Sprintf("user=domicile dbname=domicile sslmode=%s %s host=%s port=%s", sslMode, f.connection, host, port)
		cluster.Nodes = append(cluster.Nodes, coordinator.Node{Name: node.Name, Region: node.Region, Zone: node.Zone, ConnectionString: settings})
	}
	return cluster, nil
}

// newSubcommand returns a command that calls run with the cluster, and with its argument or "".
func (f *clusterFlags) newSubcommand(use, short string, minCount, maxCount int, run func(*cobra.Command, *coordinator.Cluster, string) error) *cobra.Command {
	return &cobra.Command{
		Use: use + " (--dir D | --config FILE)", Short: short, Args: requireArguments(minCount, maxCount),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := f.loadCluster(command)
			if err != nil {
				return err
			}
			return run(command, cluster, cmp.Or(arguments...))
		},
	}
}

func newBackupCommand() *cobra.Command {
	var flags clusterFlags
	var name string
	var maxRowsPerSecond uint32
	var isForced, isContinuous, ignoresUnreadable bool
	command := flags.newSubcommand("backup [--name NAME]", "Back up a running cluster at one position, each region to its own directory", 0, 0,
		func(command *cobra.Command, cluster *coordinator.Cluster, _ string) error {
			options := coordinator.BackupOptions{MaxRowsPerSecond: int(maxRowsPerSecond), IsContinuous: isContinuous}
			created, err := cluster.CreateBackup(command.Context(), cmp.Or(name, time.Now().UTC().Format("20060102-150405")), options)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "created backup %s: %d rows, %d bytes\n", created.Name, created.RowCount, created.ByteCount)
			}
			return err
		})
	flags.register(command)
	command.Flags().StringVar(&name, "name", "", "the `NAME` of the backup (default: the time in UTC)")
	command.Flags().Uint32Var(&maxRowsPerSecond, "max-rows-per-second", 0, "limit the rate at which each node reads (default: no limit)")
	command.Flags().BoolVar(&isContinuous, "continuous", false, "keep adding committed changes to the backup until it is deleted, for 'restore --until'")
	deletion := flags.newSubcommand("delete NAME", "Delete a backup in every region", 1, 1,
		func(command *cobra.Command, cluster *coordinator.Cluster, name string) error {
			areFilesDeleted, err := cluster.DeleteBackup(command.Context(), name, isForced)
			if err == nil && areFilesDeleted {
				fmt.Fprintf(command.OutOrStdout(), "deleted backup %s\n", name)
			} else if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "unregistered backup %s: its files may remain, and this cluster no longer purges them\n", name)
			}
			return err
		})
	deletion.Flags().BoolVar(&isForced, "force", false, "stop purging the backup even if its files cannot be reached")
	takeOver := flags.newSubcommand("take-over", "Make a restored cluster purge the backups of the cluster that it replaces", 0, 0,
		func(command *cobra.Command, cluster *coordinator.Cluster, _ string) error {
			err := cluster.TakeOver(command.Context(), ignoresUnreadable)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "erasures in this cluster now reach the backups of the earlier one")
			}
			return err
		})
	registerUnreadableFlag(takeOver, &ignoresUnreadable)
	command.AddCommand(deletion, takeOver, flags.newSubcommand("list", "List the backups, oldest first", 0, 0,
		func(command *cobra.Command, cluster *coordinator.Cluster, _ string) error {
			backups, err := cluster.ListBackups(command.Context())
			if err != nil {
				return err
			}
			return printBackups(command.OutOrStdout(), backups)
		}))
	return command
}

func registerUnreadableFlag(command *cobra.Command, isSet *bool) {
	command.Flags().BoolVar(isSet, "ignore-unreadable-backups", false, "proceed although sequences may repeat the keys of a newer backup that cannot be read")
}

func printBackups(output io.Writer, backups []coordinator.Backup) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tCREATED\tROWS\tBYTES\tPURGED BY\tSTATUS")
	for _, found := range backups {
		createdAt, purger := "unknown", "another cluster"
		if !found.CreatedAt.IsZero() {
			createdAt = found.CreatedAt.Format(time.RFC3339)
		}
		if found.IsRegistered {
			purger = "this cluster"
		}
		status := cmp.Or(found.Error, "complete")
		if found.Error == "" && found.End != nil {
			status += ", " + found.DescribeRange()
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%s\t%s\n", found.Name, createdAt, found.RowCount, found.ByteCount, purger, status)
	}
	return table.Flush()
}

func newRestoreCommand() *cobra.Command {
	var flags clusterFlags
	var options coordinator.RestoreOptions
	var until time.Time
	command := flags.newSubcommand("restore NAME", "Load a backup into a new, running cluster with the same regions", 1, 1,
		func(command *cobra.Command, cluster *coordinator.Cluster, name string) error {
			options.ReportTentativeErasure = func(description string) { reportTentativeErasure(command.ErrOrStderr(), description, options) }
			var missingErr error
			options.ReportMissingValues = func(verified coordinator.Backup) { missingErr = reportMissingValues(command.ErrOrStderr(), verified) }
			if command.Flags().Changed("until") {
				options.Until = &until
			}
			restored, err := cluster.Restore(command.Context(), name, options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "restored backup %s: %d rows\n", restored.Name, restored.RowCount)
			if restored.End != nil && options.Until == nil {
				fmt.Fprintf(command.OutOrStdout(), "the cluster has every commit through %s\n", backup.FormatTime(restored.NewestTime))
			}
			if !options.TakesOver {
				fmt.Fprintln(command.ErrOrStderr(), "This cluster takes no backups, and its erasures do not reach the existing ones. If it replaces their cluster, run 'domicile backup take-over'.")
			}
			return missingErr
		})
	flags.register(command)
	command.Flags().TimeVar(&until, "until", time.Time{}, []string{time.RFC3339}, "restore a continuous backup to this RFC 3339 `TIME` (default: the newest that it has)")
	command.Flags().BoolVar(&options.TakesOver, "take-over", false, "this cluster replaces the backup's, so its erasures reach all backups of that one")
	command.Flags().BoolVar(&options.IgnoresTentativeErasures, "ignore-tentative-erasures", false, "also restore the values of deferred erasures whose outcome is unknown")
	registerUnreadableFlag(command, &options.IgnoresUnreadableBackups)
	command.Flags().BoolVar(&options.TakesOver, "purge-newer", false, "")
	_ = command.Flags().MarkDeprecated("purge-newer", "use --take-over") // the flag exists
	return command
}

func reportTentativeErasure(output io.Writer, description string, options coordinator.RestoreOptions) {
	effect := "its values are omitted; if it failed, restore again with --ignore-tentative-erasures"
	if options.IgnoresTentativeErasures {
		effect = "its values are restored; if it committed, erase them again"
	}
	fmt.Fprintf(output, "warning: the outcome of a deferred erasure is unknown (%s): %s\n", description, effect)
}

// reportMissingValues fails if a NOT NULL column lacks a value that was certainly not erased.
func reportMissingValues(output io.Writer, restored coordinator.Backup) (err error) {
	for _, region := range restored.Regions {
		for _, missing := range restored.MissingValues[region] {
			column := missing.Column
			if missing.IsNotNull {
				column += " (NOT NULL)"
			}
			if missing.LostCount > 0 {
				fmt.Fprintf(output, "warning: %d values of %s in %s give XX001 until they are overwritten: the nodes no longer had them when they wrote the backup\n",
					missing.LostCount, column, region)
			}
			if missing.Count == 0 {
				continue
			}
			fmt.Fprintf(output, "warning: %d values of %s in %s are restored as NULL: an earlier release removed them from the backup when they were erased, overwritten or deleted\n",
				missing.Count, column, region)
			if missing.IsNotNull && missing.UnerasedCount > 0 {
				err = errors.Join(err, fmt.Errorf("all rows are restored, but %s lacks %d values in %s whose subject was not erased", column, missing.UnerasedCount, region))
			}
		}
	}
	return err
}
