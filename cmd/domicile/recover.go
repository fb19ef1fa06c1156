package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/server/recovery"
)

type recoverOptions struct{ acceptsDataLoss, acceptsFork bool }

func newRecoverCommand() *cobra.Command {
	var options recoverOptions
	command := &cobra.Command{
		Use:   "recover --config FILE REGION[,REGION...]",
		Short: "Continue a region whose logs wait for data that cannot return",
		Long: "Continue a region whose logs wait for data that cannot return.\n" +
			"Each log continues from the longest copy on the running nodes, without the region's other nodes.\n" +
			"It first takes back the later commits that another region has mirrored, without their personal values.\n" +
			"A region without a usable checkpoint copies the rows of another, and keeps its own personal values.\n" +
			"Every region must answer, and one command must name all that have lost two zones.\n" +
			"The command states what may be lost, and changes nothing without --accept-data-loss.\n" +
			"It exits 0 once all running nodes are ready and the regions agree.",
		Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.recoverRegions(command, strings.Split(arguments[0], ","))
		},
	}
	command.Flags().String("config", "", "the cluster `FILE` (required)")
	command.Flags().BoolVar(&options.acceptsDataLoss, "accept-data-loss", false, "continue, and lose the commits that no running node has")
	command.Flags().BoolVar(&options.acceptsFork, "accept-fork", false,
		"continue even if the listed transactions may remain partly applied, alike in all regions")
	return command
}

func (o recoverOptions) recoverRegions(command *cobra.Command, regions []string) error {
	_, client, err := openMembershipClient(command)
	if err != nil {
		return err
	}
	client.OnProgress = newProgressPrinter(command)
	output, run := command.OutOrStdout(), client.NewRecoveryCommand()
	run.Regions, run.AcceptsDataLoss, run.AcceptsFork = regions, o.acceptsDataLoss, o.acceptsFork
	run.PrintPlan = func(plan *recovery.Plan) { printRecoveryPlan(output, plan) }
	isChanged, err := run.Run(command.Context())
	if err == nil && isChanged {
		fmt.Fprintf(output, "The logs of %s have resumed, and the regions agree. Repeat the erasures that were acknowledged after any time above.\n", strings.Join(regions, ", "))
	} else if err == nil {
		fmt.Fprintln(output, "No log waits for lost data, and the regions agree. Nothing was changed.")
	}
	return err
}

func printRecoveryPlan(output io.Writer, plan *recovery.Plan) {
	var wholeTransactions, partialTransactions []string
	for _, transaction := range plan.InDoubt {
		if len(transaction.PartialHomes) > 0 {
			partialTransactions = append(partialTransactions, transaction.String())
		} else {
			wholeTransactions = append(wholeTransactions, transaction.String())
		}
	}
	for _, section := range []struct {
		heading string
		lines   []string
	}{
		{"What may be lost:", plan.Losses},
		{"These transactions are in doubt. Each is aborted or runs again as a whole, so its result may change:", wholeTransactions},
		{"These transactions may remain partly applied, alike in all regions. After a recovery, check their rows and the later commits that read them:", partialTransactions},
		{"These nodes do not answer. If one still has its data, start it instead. After a recovery, start them only on empty disks:", plan.AbandonedNodes},
		{"Before a recovery:", plan.Obstacles},
	} {
		if len(section.lines) > 0 {
			fmt.Fprintf(output, "%s\n  %s\n", section.heading, strings.Join(section.lines, "\n  "))
		}
	}
}
