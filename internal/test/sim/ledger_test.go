package sim

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/workload"
)

var (
	ledgerRate     = flag.Int("ledger-rate", 0, "make TestLedgerMeetsTargets run every workload and zone size at this many payments a second")
	ledgerDuration = flag.Duration("ledger-duration", 2*time.Second, "the simulated duration of the load with -ledger-rate")
	ledgerSeed     = flag.Uint64("ledger-seed", 1, "the seed of TestLedgerMeetsTargets")
)

func listLedgerOptions() (runs []ledgerOptions) {
	if *ledgerRate <= 0 {
		// F500 excludes higher rates and ledger-declines.
		return []ledgerOptions{
			{"ledger", 1, 300, 4 * time.Second, *ledgerSeed},
			{"ledger", 2, 300, 4 * time.Second, *ledgerSeed},
			{"ledger-counter", 2, 300, 4 * time.Second, *ledgerSeed},
			{"ledger-fee", 1, 100, 6 * time.Second, *ledgerSeed},
			{"ledger-max", 1, 300, 4 * time.Second, *ledgerSeed},
			{"ledger-resends", 2, 300, 4 * time.Second, *ledgerSeed},
			{"ledger-upsert", 1, 300, 4 * time.Second, *ledgerSeed},
		}
	}
	for _, name := range workload.ListScenarios() {
		for nodesPerZone := 1; nodesPerZone <= 2 && strings.HasPrefix(name, "ledger"); nodesPerZone++ {
			runs = append(runs, ledgerOptions{name, nodesPerZone, *ledgerRate, *ledgerDuration, *ledgerSeed})
		}
	}
	return runs
}

func TestLedgerMeetsTargets(t *testing.T) {
	t.Parallel()
	for _, options := range listLedgerOptions() {
		t.Run(options.String(), func(t *testing.T) {
			t.Parallel()
			require.Empty(t, runLedger(t, options).formatViolation())
		})
	}
}
