package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/server/config"
)

func newCertCommand() *cobra.Command {
	var identity security.Identity
	var hosts []string
	initialize := newCertSubcommand("init --dir D", "Create the certificate authority, the administrator's password and the HTTP token",
		security.DefaultAuthorityLifetime, security.Directory.Initialize)

	node := newCertSubcommand("node --dir D --name NAME --region REGION", "Issue the certificate that a node presents to other nodes",
		security.DefaultLifetime, func(directory security.Directory, lifetime time.Duration) error {
			if err := config.ValidateRegionNames([]string{identity.Region}); err != nil {
				return fmt.Errorf("--region: %w", err)
			}
			return directory.IssueNodeCertificate(identity, lifetime)
		})
	node.Flags().StringVar(&identity.Region, "region", "", "the node's `REGION` in the configuration")

	server := newCertSubcommand("server --dir D --name NAME --host HOST[,HOST...]", "Issue the certificate of a node's SQL and HTTP ports",
		security.DefaultLifetime, func(directory security.Directory, lifetime time.Duration) error {
			if len(hosts) == 0 {
				return errors.New("--host is required")
			}
			return directory.IssueServerCertificate(identity.Name, hosts, lifetime)
		})
	server.Flags().StringSliceVar(&hosts, "host", nil, "the DNS names and IP addresses that clients connect to")

	for _, command := range []*cobra.Command{node, server} {
		command.Flags().StringVar(&identity.Name, "name", "", "the node's `NAME` in the configuration")
		command.PreRunE = func(*cobra.Command, []string) error {
			if err := config.ValidateName(identity.Name); err != nil {
				return fmt.Errorf("--name: %w", err)
			}
			return nil
		}
	}
	command := &cobra.Command{
		Use: "cert", Short: "Create the certificates and secrets of a cluster", Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(initialize, node, server)
	return command
}

func newCertSubcommand(use, short string, lifetime time.Duration, run func(security.Directory, time.Duration) error) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use: use, Short: short, Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			if directory == "" {
				return addUsageHint(command, errors.New("--dir is required"))
			}
			return run(security.Directory(directory), lifetime)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "the directory `D` of the certificate authority")
	command.Flags().DurationVar(&lifetime, "lifetime", lifetime, "how long the certificate is valid")
	return command
}
