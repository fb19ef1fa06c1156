package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

func TestRelationThatIsQueuedAgainIsDeletedOnce(t *testing.T) {
	const copied, other = 1, 2
	var store storagetest.Memory
	store.WriteCheckpoint(storage.Checkpoint{Rows: append(buildRows(0, copied, 0, 10), buildRows(0, other, 0, 3)...)})
	whole := txn.NewPrefixSpan(txn.NewKey(0, copied))
	d := droppedRelations{spans: []txn.Span{{Start: txn.NewKey(0, copied).AppendInt(4), End: whole.End}, txn.NewPrefixSpan(txn.NewKey(0, other))}}
	d.addSpans([]txn.Span{whole})
	deletions, _, err := deleteDroppedRows(&store, nil, d.spans)
	require.NoError(t, err)
	require.Len(t, deletions, 13)
}
