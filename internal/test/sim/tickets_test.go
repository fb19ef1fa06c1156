package sim_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/test/sim"
)

func TestTransactionStatusMatchesSerialExecution(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed += 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := sim.DeriveOptions(seed)
			options.HasClientTimeouts = true
			summary, err := sim.Run(options)
			require.NoError(t, err)
			require.Positive(t, summary.TicketCounts[txnstatus.Committed])
			require.Positive(t, summary.TicketCounts[txnstatus.Aborted])
		})
	}
}
