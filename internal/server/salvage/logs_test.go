package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
)

// buildChain returns successors of previous, whose hashes are their seal times.
func buildChain(previous *hashedBatch, sealTimes ...txn.Time) (chain []*hashedBatch) {
	for _, sealTime := range sealTimes {
		previous = &hashedBatch{hash: uint64(sealTime), Batch: txn.Batch{
			Sequence: previous.Sequence + 1, PreviousHash: previous.hash, Seal: txn.Seal{Time: sealTime}, Entries: []txn.Entry{{Record: new(txn.Record).Encode()}},
		}}
		chain = append(chain, previous)
	}
	return chain
}

func TestMergedLogFollowsTheNewestLeaderAndKeepsItsGaps(t *testing.T) {
	current := buildChain(&hashedBatch{}, 10, 20, 30, 40, 50, 60, 70)
	deposed := append(current[:2:2], buildChain(current[1], 21, 22, 23)...)
	j := &job{topology: placement.NewUniformTopology([]string{"eu"}, 1, 1)}
	log := j.buildLog(txn.Stream{}, [][]*hashedBatch{deposed, nil, current[6:], current[2:4]}, nil)
	require.Equal(t, append(current[:4:4], current[6]), log.batches)
	require.Len(t, j.report.records, 3)
	require.Equal(t, []gap{{txn.Seal{Time: 40}, txn.Seal{Time: 69}}}, log.listGaps(executor.StreamProgress{}))
	require.Empty(t, log.listGaps(executor.StreamProgress{Sequence: 6}))
}
