package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/tools/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster, and show trips, a redacted read, a cut and an erasure",
		Args:  requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			return demo.Run(command.Context(), executable, command.OutOrStdout())
		},
	}
}
