package main

import (
	"errors"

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
			return node.Run(command.Context(), cluster, name)
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the cluster's JSON configuration `FILE`")
	command.Flags().StringVar(&name, "name", "", "the `NAME` of this node in the configuration")
	command.Flags().BoolVar(&isInsecure, "insecure", false, "allow addresses beyond loopback without TLS and authentication")
	return command
}
