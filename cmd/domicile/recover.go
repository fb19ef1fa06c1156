package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/server/membership"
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
			"The command states what may be lost, and changes nothing without --accept-data-loss.",
		Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.recoverRegions(command, strings.Split(arguments[0], ","))
		},
	}
	command.Flags().String("config", "", "the cluster `FILE` (required)")
	command.Flags().BoolVar(&options.acceptsDataLoss, "accept-data-loss", false, "continue, and lose the commits that no running node has")
	command.Flags().BoolVar(&options.acceptsFork, "accept-fork", false, "continue even if another region has mirrored lost commits that it cannot return, or does not answer")
	return command
}

func (o recoverOptions) recoverRegions(command *cobra.Command, regions []string) error {
	_, client, err := openMembershipClient(command)
	if err != nil {
		return err
	}
	plan, err := client.PlanRecovery(command.Context(), regions)
	var missing *membership.MissingClusterIDError
	if errors.As(err, &missing) {
		return o.adoptClusterID(command, client, missing)
	}
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	if !plan.IsNeeded {
		fmt.Fprintln(output, "No log waits for lost data. Nothing was changed.")
		return nil
	}
	printRecoveryPlan(output, plan)
	if err := o.checkPlan(plan); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	client.OnProgress = newProgressPrinter(command)
	err = client.ApplyRecovery(command.Context(), plan, func(next *membership.RecoveryPlan) error {
		err := o.checkPlan(next)
		if err != nil {
			printRecoveryPlan(output, next)
		}
		return err
	})
	if err == nil {
		fmt.Fprintf(output, "The logs of %s have resumed. Repeat the erasures that were acknowledged after any time above.\n", strings.Join(regions, ", "))
	}
	return err
}

// adoptClusterID never resumes the logs, because no earlier run could state what may be lost.
func (o recoverOptions) adoptClusterID(command *cobra.Command, client *membership.Client, missing *membership.MissingClusterIDError) error {
	if !o.acceptsDataLoss {
		return fmt.Errorf("nothing was changed: %w; pass --accept-data-loss to give them that ID", missing)
	}
	client.OnProgress = newProgressPrinter(command)
	plan, err := client.AdoptClusterID(command.Context(), missing)
	if err != nil {
		return err
	}
	printRecoveryPlan(command.OutOrStdout(), plan)
	return errors.New("the nodes have started, but the logs have not resumed; repeat the command to continue")
}

// checkPlan returns what the operator must do before plan may be applied, or nil.
func (o recoverOptions) checkPlan(plan *membership.RecoveryPlan) error {
	switch {
	case len(plan.Obstacles) > 0:
		return errors.New("take the steps above, and repeat the command")
	case !o.acceptsDataLoss:
		return errors.New("pass --accept-data-loss to continue")
	case len(plan.Forks) > 0 && !o.acceptsFork:
		return errors.New("restore a backup into a new cluster, or pass --accept-fork")
	}
	return nil
}

func printRecoveryPlan(output io.Writer, plan *membership.RecoveryPlan) {
	for _, section := range []struct {
		heading string
		lines   []string
	}{
		{"What may be lost:", plan.Losses},
		{"These nodes do not answer. If one still has its data, start it instead. After a recovery, start them only on empty disks:", plan.AbandonedNodes},
		{"The log may fork. The regions can then return different rows of any home, and one that differs from a majority of them exits. " +
			"A region that has mirrored lost batches can never use that home again:", plan.Forks},
		{"Before a recovery:", plan.Obstacles},
	} {
		if len(section.lines) > 0 {
			fmt.Fprintf(output, "%s\n  %s\n", section.heading, strings.Join(section.lines, "\n  "))
		}
	}
}
