package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
)

func TestDefaultLimitsFitTheVersionLogOfOneHome(t *testing.T) {
	limits := Limits{CacheBytes: 100 << 30}.applyDefaults()
	// One checkpoint is being written while the changes of the next accumulate.
	require.Less(t, limits.HistoryBytes+2*limits.UnsavedBytes, 2*versionlog.MaxCapacityBytes)
}
