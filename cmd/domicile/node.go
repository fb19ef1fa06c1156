package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/node"
)

func newNodeCommand() *cobra.Command {
	var configPath, name string
	var isInsecure bool
	command := &cobra.Command{
		Use:   "node --config FILE --name NAME",
		Short: "Run one node until SIGINT or SIGTERM",
		Args:  requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			if configPath == "" || name == "" {
				return addUsageHint(command, errors.New("--config and --name are required"))
			}
			cluster, err := config.Load(configPath)
			if err != nil {
				return err
			}
			if err := cluster.CheckExposure(name); err != nil && !isInsecure {
				return err
			}
			// After restartProcess, ps would otherwise show the name "exe".
			_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0)
			return node.Run(command.Context(), cluster, name, func() { restartProcess(command.Context()) })
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the cluster's JSON configuration `FILE`")
	command.Flags().StringVar(&name, "name", "", "the `NAME` of this node in the configuration")
	command.Flags().BoolVar(&isInsecure, "insecure", false, "allow addresses beyond loopback without TLS and authentication")
	return command
}

// restartProcess replaces the memory of the process, and keeps its ID and its executable, even if that file has been
// replaced. If ctx has ended, the process exits instead.
func restartProcess(ctx context.Context) {
	if ctx.Err() != nil {
		os.Exit(0)
	}
	fmt.Fprintln(os.Stderr, "domicile: restart the process:", syscall.Exec("/proc/self/exe", os.Args, os.Environ()))
	os.Exit(1)
}
