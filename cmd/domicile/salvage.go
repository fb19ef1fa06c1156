package main

import (
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/salvage"
)

func newSalvageCommand() *cobra.Command {
	var options salvage.Options
	var configPath string
	command := &cobra.Command{
		Use:   "salvage --config FILE --region REGION --output DIRECTORY DATA_DIRECTORY...",
		Short: "Export the rows in the data directories of stopped nodes, for a load into a new cluster",
		Long: "Export the rows in the data directories of stopped nodes, for a load into a new cluster.\n" +
			"It combines their checkpoints and logs, also damaged ones, and changes none of their files.\n" +
			"It writes scripts for psql, CSV files, and a report of what it has and what it lacks.\n" +
			"Only the personal values of REGION are read and exported, so run it on a machine in that region.",
		Args: requireArguments(1, math.MaxInt),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if configPath == "" || options.Region == "" || options.OutputDirectory == "" {
				return addUsageHint(command, errors.New("--config, --region and --output are required"))
			}
			if options.Cluster, err = config.Load(configPath); err != nil {
				return err
			}
			options.DataDirectories = arguments
			report, err := salvage.Export(command.Context(), options)
			fmt.Fprint(command.OutOrStdout(), report)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the cluster `FILE` (required)")
	flags.StringVar(&options.Region, "region", "", "the `REGION` of this machine (required)")
	flags.StringVar(&options.OutputDirectory, "output", "", "a new or empty `DIRECTORY` for the export (required)")
	flags.StringArrayVar(&options.KeyPaths, "keys", nil, "the `PATH` of another node's personal-keys, or of its data directory; that node may be running (repeatable)")
	flags.BoolVar(&options.IncludesPossiblyErased, "include-possibly-erased", false, "also export the personal values that lost batches may have erased")
	return command
}
