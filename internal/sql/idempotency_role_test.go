package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestClaimOfAnEarlierReleaseBelongsToAllRoles(t *testing.T) {
	d, claim := newTestDatabase(t), IdempotencyClaim{Key: "trip", Role: "mailer", Now: 10, Expiry: 20}
	logged := claim.NewWrite(false)
	logged.Arguments[0] = value.NewBytea(logged.Arguments[0].GetBytes()[:keyHashLength])
	require.Equal(t, "CALL", d.executeInternal(logged))
	stored, err := d.store.Get(claim.BuildKey(0), 0)
	require.NoError(t, err)
	require.Equal(t, row.Row{}.AppendInt(20).AppendInt(int64(DecodeClaimStartTime(stored))), stored)

	claim.Role = "billing"
	for _, call := range []InternalCall{logged, claim.NewWrite(false)} {
		require.Contains(t, d.executeInternal(call), "has already committed")
	}
}
