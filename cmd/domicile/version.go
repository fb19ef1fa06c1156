package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/base/release"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release and the platform",
		Args:  requireArguments(0, 0),
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "domicile", release.GetVersion(), runtime.GOOS+"-"+runtime.GOARCH, runtime.Version())
		},
	}
}
