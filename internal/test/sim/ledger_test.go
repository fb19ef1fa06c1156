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
	ledgerSeed     = flag.Uint64("ledger-seed", 1, "the seed with -ledger-rate")
)

func listLedgerOptions() (runs []ledgerOptions) {
	if *ledgerRate <= 0 {
		return []ledgerOptions{
			{"ledger", 1, 1200, 2 * time.Second, 3},
			{"ledger", 2, 1200, 2 * time.Second, 3},
			{"ledger-counter", 2, 1200, 2 * time.Second, 3},
			{"ledger-declines", 1, 1200, 2 * time.Second, 1},
			{"ledger-declines", 2, 1200, 2 * time.Second, 1},
			{"ledger-fee", 1, 2400, 2 * time.Second, 1},
			{"ledger-max", 2, 1200, 2 * time.Second, 3},
			{"ledger-resends", 1, 2400, 2 * time.Second, 3},
			{"ledger-upsert", 1, 1200, 2 * time.Second, 3},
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
