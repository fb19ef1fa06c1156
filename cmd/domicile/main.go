// Command domicile runs a Domicile node, a local cluster, the demo, the benchmark or the fault test.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts an orderly shutdown, and a later one ends the process. The delay absorbs
	// the duplicate from tools such as timeout(1), which signal both the process and its group.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stopSignals) })
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "domicile:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "domicile",
		Short:         "A distributed SQL database that keeps personal values in their home jurisdiction",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(addUsageHint)
	root.AddCommand(newDemoCommand(), newNodeCommand(), newMemberCommand(), newStatusCommand(), newVersionCommand(), newCertCommand(), newDevCommand(), newBenchCommand(), newCheckCommand(), newAuditCommand(), newImportCommand())
	root.AddCommand(newBackupCommand(), newRestoreCommand(), newRecoverCommand(), newSalvageCommand(), newUpgradeCommand())
	return root
}

func addUsageHint(command *cobra.Command, err error) error {
	return fmt.Errorf("%w\nusage: %s (see --help)", err, command.UseLine())
}

// requireArguments accepts from minCount to maxCount positional arguments.
func requireArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) < minCount:
			return addUsageHint(command, fmt.Errorf("found %d arguments, expected at least %d", len(arguments), minCount))
		case len(arguments) > maxCount:
			return addUsageHint(command, fmt.Errorf("unexpected argument %q", arguments[maxCount]))
		}
		return nil
	}
}
