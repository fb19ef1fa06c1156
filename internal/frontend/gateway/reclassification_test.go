package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/txnstatus"
)

// DDL that repeats an unacknowledged change may leave the catalog unchanged, so only its ticket can require the check.
func TestUnknownOutcomeOfDDLKeepsItsClassificationCheck(t *testing.T) {
	for _, mayReclassify := range []bool{false, true} {
		s := &session{mayReclassify: mayReclassify}
		ticket := findTicket(s.confirmReclassification((&txnstatus.Ticket{IsStaged: true}).NewError("the outcome is unknown")))
		require.Equal(t, mayReclassify, ticket.MayReclassify)
		require.True(t, ticket.IsStaged)
	}
}
