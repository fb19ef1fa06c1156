package sim

import (
	"testing"
	"time"

	"github.com/domicile-db/domicile/internal/test/knownissues"
)

func TestKnownIssueF500(t *testing.T) {
	t.Parallel()
	for _, options := range []ledgerOptions{
		{name: "ledger-declines", nodesPerZone: 1, paymentsPerSecond: 1200, duration: 2 * time.Second, seed: 1},
		{name: "ledger-declines", nodesPerZone: 2, paymentsPerSecond: 1200, duration: 2 * time.Second, seed: 1},
		// At this rate, ledger misses the targets with only some seeds.
		{name: "ledger", nodesPerZone: 1, paymentsPerSecond: 1200, duration: 2 * time.Second, seed: 3},
	} {
		t.Run(options.String(), func(t *testing.T) {
			t.Parallel()
			knownissues.RequireViolation(t, "F500", runLedger(t, options).formatViolation(), `^[\d.]+% stale attempts, 0 timeouts, 0 reservations$`)
		})
	}
}
