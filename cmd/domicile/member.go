package main

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/membership"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const (
	spareUsage         = "give the node no virtual node until another one of its zone leaves or dies"
	diskDestroyedUsage = "declare that the files of the node, which is down, no longer exist, so that erasures do not wait for it"
)

func newMemberCommand() *cobra.Command {
	member := &cobra.Command{
		Use:   "member",
		Short: "Add, replace, remove and list the nodes of a running cluster",
		Long: "Add, replace, remove and list the nodes of a running cluster.\n" +
			"A new node must be in the cluster file, with an id, and running. Each verb waits until the\n" +
			"data has moved, and can be interrupted and repeated.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	member.PersistentFlags().String("config", "", "the cluster `FILE` (required)")
	var change membership.Change
	add := newChangeCommand("add --config FILE NEW", "Give NEW its share of its zone's rows", &change, false, true)
	add.Flags().BoolVar(&change.IsSpare, "spare", false, spareUsage)
	replace := newChangeCommand("replace --config FILE OLD NEW", "Move OLD's rows and logs to NEW, and remove OLD", &change, true, true)
	remove := newChangeCommand("remove --config FILE OLD", "Move OLD's rows and logs to the rest of its zone, and remove it", &change, true, false)
	for _, command := range []*cobra.Command{replace, remove} {
		command.Flags().BoolVar(&change.IsDiskDestroyed, "disk-destroyed", false, diskDestroyedUsage)
		command.Flags().BoolVar(&change.KeepsAsSpare, "keep", false, "keep OLD as a spare, to which 'add' can move virtual nodes again")
	}
	member.AddCommand(add, replace, remove, &cobra.Command{
		Use: "list --config FILE", Short: "Show each node with its virtual nodes and buckets", Args: requireArguments(0, 0), RunE: runMemberList,
	})
	return member
}

func openMembershipClient(command *cobra.Command) (*config.Cluster, *membership.Client, error) {
	path := command.Flag("config").Value.String()
	if path == "" {
		return nil, nil, addUsageHint(command, errors.New("--config is required"))
	}
	cluster, err := config.Load(path)
	if err != nil {
		return nil, nil, err
	}
	client, err := membership.NewClient(cluster)
	return cluster, client, err
}

func newProgressPrinter(command *cobra.Command) func(string) {
	return func(progress string) { fmt.Fprintln(command.ErrOrStderr(), progress) }
}

// newChangeCommand returns a verb whose arguments are the leaving node, the joining one, or both.
func newChangeCommand(usage, summary string, change *membership.Change, hasLeave, hasJoin bool) *cobra.Command {
	argumentCount := 1
	if hasLeave && hasJoin {
		argumentCount = 2
	}
	return &cobra.Command{
		Use: usage, Short: summary, Args: requireArguments(argumentCount, argumentCount),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, client, err := openMembershipClient(command)
			if err != nil {
				return err
			}
			if hasLeave {
				change.Leave = arguments[0]
			}
			if hasJoin {
				joining, err := membership.NewMember(cluster, arguments[argumentCount-1])
				if err != nil {
					return err
				}
				change.Join = &joining
			}
			client.OnProgress = newProgressPrinter(command)
			status, err := client.ApplyChange(command.Context(), *change)
			if err != nil {
				return err
			}
			return printMembers(command.OutOrStdout(), status)
		},
	}
}

func runMemberList(command *cobra.Command, _ []string) error {
	cluster, client, err := openMembershipClient(command)
	if err != nil {
		return err
	}
	var statuses []*membership.Status
	var failures []error
	for _, region := range cluster.Regions {
		if status, err := client.GetStatus(command.Context(), region); err != nil {
			failures = append(failures, err)
		} else {
			statuses = append(statuses, status)
		}
	}
	return errors.Join(append(failures, printMembers(command.OutOrStdout(), statuses...))...)
}

func printMembers(output io.Writer, statuses ...*membership.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tID\tZONE\tVIRTUAL NODES\tBUCKETS\tSTATE")
	for _, status := range statuses {
		for _, member := range status.Members {
			var ids []string
			for _, hosted := range member.VirtualNodes {
				ids = append(ids, strconv.Itoa(int(hosted.VirtualNode)))
			}
			if ids == nil {
				ids = []string{"-"}
			}
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%d\t%s\n", member.Name, member.ID, member.Zone, strings.Join(ids, ","), member.BucketCount, member.DescribeState())
		}
	}
	for _, status := range statuses {
		if status.Move != "" {
			fmt.Fprintf(table, "Region %s is %s.\n", status.Region, status.Move)
		}
	}
	return table.Flush()
}

// newDevMemberCommands returns the verbs of 'domicile dev' that change the nodes.
func newDevMemberCommands() []*cobra.Command {
	var isSpare bool
	add := newClusterCommand("add --dir D ZONE", "Start a new node in ZONE, and give it its share of the rows", 1, 1,
		func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
			name, err := cluster.AddNode(command.Context(), arguments[0], isSpare)
			if err != nil && name != "" {
				return fmt.Errorf("%w (to continue, pass %s in place of the zone)", err, name)
			}
			return printDevMembers(command, cluster, name, err)
		})
	add.Flags().BoolVar(&isSpare, "spare", false, spareUsage)
	return []*cobra.Command{
		add,
		newClusterCommand("replace --dir D NODE", "Replace NODE with a new node that has an empty disk", 1, 1,
			func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
				_, err := cluster.ReplaceNode(command.Context(), arguments[0])
				return printDevMembers(command, cluster, arguments[0], err)
			}),
		newClusterCommand("remove --dir D NODE", "Move NODE's rows and logs to the rest of its zone, and stop it", 1, 1,
			func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
				return printDevMembers(command, cluster, arguments[0], cluster.RemoveNode(command.Context(), arguments[0]))
			}),
	}
}

// printDevMembers prints the region of the node with the given name, unless changeErr is set.
func printDevMembers(command *cobra.Command, cluster *devcluster.Cluster, name string, changeErr error) error {
	if changeErr != nil {
		return changeErr
	}
	client, err := cluster.NewMembershipClient()
	if err != nil {
		return err
	}
	region, _, _ := strings.Cut(name, "-")
	status, err := client.GetStatus(command.Context(), region)
	if err != nil {
		return err
	}
	return printMembers(command.OutOrStdout(), status)
}
