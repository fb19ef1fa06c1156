package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

func TestOnlyAnErasureOfTheDrillBeforeItsUpgradeBecomesAQuestion(t *testing.T) {
	const restoredAt = 50
	require.Nil(t, buildLegacyQuestion(encodeErasureRow(restoredAt, "7"), restoredAt))
	question := buildLegacyQuestion(encodeErasureRow(restoredAt+1, "7"), restoredAt)
	decoded := erasure.DecodeRow(question)
	require.True(t, decoded.AwaitsTakeOver())
	require.Equal(t, holder.Unconfirmed, decoded.Requests[0].Answer)
	require.Equal(t, "7", decoded.Requests[0].KeyText)
	require.Nil(t, buildLegacyQuestion(question, restoredAt))
}
