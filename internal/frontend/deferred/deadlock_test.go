package deferred

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

func TestDeadlockVictimIsRetried(t *testing.T) {
	require.True(t, isTransient(sqlerr.New("40P01", "deadlock detected")))
}
