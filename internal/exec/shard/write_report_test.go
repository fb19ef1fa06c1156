package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestWriteReportsCoverOnlyTransactionsWhoseWritesTheyList(t *testing.T) {
	z := newZone(t, 2, shard.Limits{})
	history := purge.NewWriteHistory(1, z.config.Topology, 1<<20)
	z.config.ReportWrites = func(report []byte) { require.NoError(t, history.Receive(message.Message{From: 1, Public: report})) }
	z.startNode(0)
	z.runTicks(2)
	reference := txn.Reference{Owner: txn.ID{Origin: 1, Serial: 1}}
	var storedAt txn.Position
	isProvenDead := func() bool {
		z.runTicks(5)
		dead := purge.ReferenceSet{reference: true}
		marked := history.MarkReferences(1, z.lastSeal, dead)
		return dead[reference] && marked.Through.Covers(storedAt) && !marked.Above.Covers(storedAt)
	}
	insertion := z.buildRemoteScan(1)
	insertion.Row = row.Row(nil).AppendReference(reference)

	z.isLost = func(message.Message) bool { return true }
	z.submit(txn.NoInputLimit, insertion)
	storedAt = z.lastSeal.GetLastPosition()
	require.False(t, isProvenDead(), "the insertion awaits its inputs")
	z.isLost = nil
	require.False(t, isProvenDead(), "the row has the value")
	z.submit(txn.NoInputLimit, tally{Targets: insertion.Targets})
	require.True(t, isProvenDead())

	z.submit(txn.NoInputLimit, insertion)
	storedAt = z.lastSeal.GetLastPosition()
	z.writeCheckpoints()
	z.startNode(0)
	require.False(t, isProvenDead(), "the insertion preceded the restart")
}
