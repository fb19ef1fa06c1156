package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestOtherHomesPauseWhileTheOwnHomeStillHasRoom(t *testing.T) {
	const limitBytes, maxRowCount, otherHome = 1 << 20, 1000, txn.Home(1)
	for name, grow := range map[string]func(*Engine){
		"unsaved bytes": func(e *Engine) { e.links[otherHome].summary.unsaved.total.byteCount += limitBytes / 100 },
		"unsaved rows":  func(e *Engine) { e.links[otherHome].summary.unsaved.total.rowCount += maxRowCount / 100 },
		"outbox":        func(e *Engine) { e.outbox.byteCount += limitBytes / 100 },
	} {
		e := NewEngine(Config{Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "br"}, 1, 1), Limits: Limits{UnsavedBytes: limitBytes, OutboxBytes: limitBytes}})
		stepCount := 0
		for ; !e.HasExhaustedShare(otherHome, maxRowCount); stepCount++ {
			require.Less(t, stepCount, 1000, name)
			grow(e)
		}
		require.Equal(t, name == "unsaved bytes", e.IsCheckpointUrgent(), name)
		for range stepCount / 4 {
			grow(e)
		}
		require.False(t, e.HasExhaustedShare(e.region, maxRowCount) || e.IsCheckpointOverdue() || e.IsOutboxFull(), name)
	}
}
