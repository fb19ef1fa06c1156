package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/server/membership"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func newUpgradeCommand() *cobra.Command {
	upgrade := &cobra.Command{
		Use:   "upgrade",
		Short: "Show and finalize a rolling upgrade",
		Long: "Show and finalize a rolling upgrade.\n" +
			"Restart the nodes with the new release, one zone at a time. Until 'finalize', they keep the\n" +
			"formats and the results of the earlier release, and can go back to it.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	upgrade.PersistentFlags().String("dir", "", "the `DIRECTORY` of a cluster of 'domicile dev up'")
	upgrade.PersistentFlags().String("config", "", "the cluster's JSON configuration `FILE`")
	upgrade.AddCommand(
		newUpgradeSubcommand("status", "Show the cluster version, and the versions that each member supports", (*membership.Client).GetUpgradeStatus),
		newUpgradeSubcommand("finalize", "Start to use the new release's formats; no node can go back afterwards", (*membership.Client).FinalizeUpgrade),
	)
	return upgrade
}

func newUpgradeSubcommand(verb, summary string, call func(*membership.Client, context.Context) (*membership.UpgradeStatus, error)) *cobra.Command {
	return &cobra.Command{
		Use: verb + " (--dir D | --config FILE)", Short: summary, Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := openUpgradeClient(command)
			if err != nil {
				return err
			}
			status, err := call(client, command.Context())
			if err != nil {
				return err
			}
			return printUpgradeStatus(command.OutOrStdout(), status)
		},
	}
}

func openUpgradeClient(command *cobra.Command) (*membership.Client, error) {
	directory := command.Flag("dir").Value.String()
	if (directory == "") == (command.Flag("config").Value.String() == "") {
		return nil, addUsageHint(command, errors.New("expected exactly one of --dir and --config"))
	} else if directory == "" {
		_, client, err := openMembershipClient(command)
		return client, err
	}
	cluster, err := devcluster.Open(directory, devcluster.Options{})
	if err != nil {
		return nil, err
	}
	return cluster.NewMembershipClient()
}

func printUpgradeStatus(output io.Writer, status *membership.UpgradeStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tWRITES\tSUPPORTS\tRELEASE")
	for _, member := range status.Members {
		if build := member.Build; build != nil {
			fmt.Fprintf(table, "%s\t%d\t%v\t%s\n", member.Name, build.ClusterVersion, build.SupportedVersions, build.Release)
		} else {
			fmt.Fprintf(table, "%s\t-\t-\tno answer\n", member.Name)
		}
	}
	current, highest := status.FindVersions()
	fmt.Fprintf(table, "\nThe cluster version is %d.\n", current)
	if recorded, _ := status.FindProgramVersions(); recorded >= current && recorded > 0 {
		fmt.Fprintln(table, "No member will execute a transaction of an earlier version again.")
	}
	if err := status.CheckSupport(highest); highest > current && err != nil {
		fmt.Fprintf(table, "An upgrade is in progress, and %v.\n", err)
	} else if highest > current {
		fmt.Fprintf(table, "Every member supports version %d. They can go back until you run 'domicile upgrade finalize'.\n", highest)
	}
	return table.Flush()
}
