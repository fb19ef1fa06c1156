package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestKeyUpdateIntoTheCopiedPartIsAnInsertion(t *testing.T) {
	for _, test := range []struct {
		uncopiedFrom  txn.Key
		expectedCount int
	}{{nil, 0}, {txn.NewKey(0, txn.FirstUserRelationID).AppendInt(5), 1}} {
		d := &decoder{point: catalog.RestartPoint{UncopiedFrom: test.uncopiedFrom}}
		insertion := &changelog.Change{Key: txn.NewKey(0, txn.FirstUserRelationID).AppendInt(1), Row: row.Row(nil).AppendInt(1)}
		d.addChange(t.Context(), rowChange{Change: insertion, relation: &relation{operations: []string{catalog.InsertOperation}}, isKeyUpdate: true})
		require.Len(t, d.buffered, test.expectedCount)
	}
}
