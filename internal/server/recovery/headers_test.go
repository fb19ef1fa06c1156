package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// Monitoring has the HTTP token, and must learn nothing about rows.
func TestHeaderPageDependsOnNoKeyOrProgram(t *testing.T) {
	buildPage := func(id int64, program string) (page HeaderPage) {
		record := txn.Record{Header: newCrossBorderHeader(1, 0, 1), Program: []byte(program)}
		record.Footprint.Keys = []txn.KeyAccess{{Key: txn.NewKey(0, txn.FirstUserRelationID).AppendInt(id), Mode: txn.Write}}
		record.Buckets = record.Footprint.CollectBuckets()
		batch := txn.Batch{Entries: []txn.Entry{{Record: record.Encode()}}}
		require.NoError(t, page.addBatch(&HeaderRequest{}, feed.EncodeBatch(&batch, nil).Public))
		require.Len(t, page.Headers, 1)
		return page
	}
	require.Equal(t, buildPage(1, "first"), buildPage(2, "second"))
}
