package changefeed

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
)

func TestOnePageServesTheRereadsOfItsTransactions(t *testing.T) {
	const transactionCount, firstID, secondID = 100, txn.FirstUserRelationID, txn.FirstUserRelationID + 1
	buckets := placement.GetAllBuckets()
	store := changelog.NewStore(changelog.Config{Directory: t.TempDir(), MaxBytes: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
	store.AddConsumer(func(txn.Home) (txn.Seal, bool) { return txn.Seal{}, true })
	t.Cleanup(store.Start())
	recorder := changelog.NewRecorder(0, txn.Seal{}, buckets, store.Resume(nil).Output)
	buildChange := func(time txn.Time, id txn.RelationID) *changelog.Change {
		return &changelog.Change{Position: txn.Position{Time: time + 1, TieBreak: 1}, Key: txn.NewKey(0, id).AppendInt(int64(time)), Row: row.Row{}.AppendString("entry")}
	}
	for time := range txn.Time(transactionCount) {
		recorder.RecordChange(buildChange(time, firstID))
		recorder.RecordChange(buildChange(time, secondID))
	}
	recorder.Advance(txn.Seal{Time: transactionCount})
	recorder.Flush()
	recorder.MarkCheckpoint()
	require.NoError(t, store.Sync([]byte("state")))

	probeCount := 0
	listNodes := func() []txn.NodeID {
		probeCount++
		return []txn.NodeID{1}
	}
	d := &decoder{stream: &Stream{service: &Service{Changes: changelog.NewClient(1, store, listNodes, nil)}}}
	for time := range txn.Time(transactionCount) {
		id := firstID
		if time >= transactionCount/2 {
			id = secondID
		}
		expected := buildChange(time, id)
		var actual []*changelog.Change
		d.position = expected.Position
		require.NoError(t, d.rereadTransaction(t.Context(), []txn.RelationID{id}, buckets, func(change *changelog.Change) { actual = append(actual, change) }))
		require.Equal(t, []*changelog.Change{expected}, actual)
	}
	require.Equal(t, 2, probeCount, "each set of relations needs one read")
}
