package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"github.com/domicile-db/domicile/internal/tools/workload"
)

const referenceWorkload = "rides"

func (b *benchFlags) bindScenarioFlags(flags *pflag.FlagSet) {
	flags.StringVar(&b.scenario.Name, "workload", referenceWorkload, referenceWorkload+", "+strings.Join(workload.ListScenarios(), ", "))
	flags.Int64Var(&b.scenario.Size, "size", 0, "wallets, accounts, warehouses, lots or depots in each region (default 50000, 1000, 4, 5000 or 20)")
	flags.Float64Var(&b.scenario.ZipfExponent, "zipf", 0, "exponent of the skew of the wallets of transfers (default 0, which is uniform), or of a ledger's accounts (default 1.1)")
}

// checkScenarioFlags rejects the flags that the selected workload would ignore.
func (b *benchFlags) checkScenarioFlags(flags *pflag.FlagSet) error {
	if b.scenario.Name == referenceWorkload {
		if flags.Changed("size") || flags.Changed("zipf") {
			return errors.New("--size and --zipf do not apply to --workload " + referenceWorkload)
		}
		return nil
	}
	if !flags.Changed("zipf") {
		b.scenario.ZipfExponent = workload.GetDefaultZipfExponent(b.scenario.Name)
	}
	if err := b.scenario.Validate(); err != nil {
		return err
	}
	for _, name := range []string{"riders", "mix", "extra-hot-profile-rate", "erasure-rate", "erased-canaries", "phases", "history", "driver-index", "driver-count", "region"} {
		if flags.Changed(name) {
			return fmt.Errorf("--%s does not apply to --workload %s", name, b.scenario.Name)
		}
	}
	return nil
}

func (b *benchFlags) runScenario(ctx context.Context, report *workload.Report) (err error) {
	restoreRuntime := b.tuneRuntimeOnStart()
	defer restoreRuntime()
	*report, err = workload.RunScenario(ctx, b.target, b.scenario, b.options)
	return err
}
