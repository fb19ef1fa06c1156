package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// Field 0 is the key, field 1 a dropped column, and field 2 a shared column.
func TestOnlyTheRemovalOfADroppedValueIsNotSent(t *testing.T) {
	personal, shared := row.Row{}.AppendInt(1).AppendReference(txn.Reference{Slot: 1}).AppendInt(7), row.Row{}.AppendInt(1).AppendInt(5).AppendInt(7)
	removed, updated := row.Row{}.AppendInt(1).AppendInt(0).AppendInt(7), row.Row{}.AppendInt(1).AppendNull().AppendInt(7)
	r := &relation{Table: &catalog.Table{Columns: []catalog.Column{{Field: 0}, {Field: 2}}}, definitions: &catalog.Catalog{}}
	r.definitions.ClusterVersion = 5
	for name, test := range map[string]struct {
		previous, next row.Row
		isSent         bool
	}{
		"removal":                             {personal, removed, false},
		"removal and bounded add":             {personal, row.Row{}.AppendInt(1).AppendInt(0).AppendInt(8), true},
		"update before the removal":           {personal, updated, true},
		"update after the removal":            {removed, updated, true},
		"update after a shared column's drop": {shared, updated, true},
		"update without a change":             {updated, updated, true},
		"deletion":                            {personal, nil, true},
	} {
		remainder := new(decoder).selectRemainder(r, &changelog.Change{Key: txn.NewKey(0, 1024).AppendInt(1), Previous: test.previous, Row: test.next})
		require.Equal(t, test.isSent, remainder.relation != nil, name)
	}
}
