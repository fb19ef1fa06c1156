package builtin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestTransactionsWithOneSeedDrawDifferentUUIDs(t *testing.T) {
	drawUUID := func(version ProgramVersion, now txn.Time) string {
		environment := Environment{Now: now, ProgramVersion: version}
		environment.SetSeed(1)
		uuid, err := generateUUID(&environment)
		require.NoError(t, err)
		return uuid.String()
	}
	require.NotEqual(t, drawUUID(ProgramVersion{}, 1), drawUUID(ProgramVersion{}, 2))
	require.Equal(t, drawUUID(ProgramVersion2, 1), drawUUID(ProgramVersion2, 2))
}
