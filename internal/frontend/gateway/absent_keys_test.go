package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestSpanIsEmptyOnlyIfEveryOwnerProvesIt(t *testing.T) {
	older := &shard.ReadResult{Provenance: workspace.Provenance{Frontier: txn.Seal{Time: 1}}}
	newer := &shard.ReadResult{Provenance: workspace.Provenance{Frontier: txn.Seal{Time: 2}}}
	require.Same(t, older, selectEmptyPage([]*shard.ReadResult{newer, older, newer}))
	for name, page := range map[string]*shard.ReadResult{
		"row":             {Rows: make([]shard.KeyVersion, 1)},
		"unexamined keys": {Resume: txn.NewKey(0, 1)},
		"pending write":   {Provenance: workspace.Provenance{HasPendingWrite: true}},
		"behind":          {Status: shard.ReadBehind},
	} {
		require.Nil(t, selectEmptyPage([]*shard.ReadResult{older, page}), name)
	}
}
