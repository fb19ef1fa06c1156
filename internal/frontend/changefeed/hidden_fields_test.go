package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// Field 0 is the key, field 1 a personal column that may have been dropped, and field 2 a shared column.
func TestWriteOfOnlyHiddenFieldsIsNotSent(t *testing.T) {
	withValue, cleared := row.Row{}.AppendInt(1).AppendReference(txn.Reference{Slot: 1}).AppendInt(7), row.Row{}.AppendInt(1).AppendNull().AppendInt(7)
	dropped := &catalog.Table{Columns: []catalog.Column{{Field: 0}, {Field: 2}}}
	complete := &catalog.Table{Columns: []catalog.Column{{Field: 0}, {Field: 1}, {Field: 2}}}
	extended := &catalog.Table{Columns: []catalog.Column{{Field: 0}, {Field: 2}, {Field: 3}}}
	for name, test := range map[string]struct {
		table, unstaged    *catalog.Table
		previous, next     row.Row
		isVersion4, isSent bool
	}{
		"removal":                      {table: dropped, previous: withValue, next: cleared},
		"removal in a locked table":    {table: extended, unstaged: dropped, previous: withValue, next: cleared},
		"backfill of a personal index": {table: dropped, previous: cleared, next: row.Row{}.AppendInt(1).AppendNull().AppendInt(7).AppendInt(9)},
		"removal at version 4":         {table: dropped, previous: withValue, next: cleared, isVersion4: true, isSent: true},
		"update and removal":           {table: dropped, previous: withValue, next: row.Row{}.AppendInt(1).AppendNull().AppendInt(8), isSent: true},
		"update without a change":      {table: dropped, previous: cleared, next: cleared, isSent: true},
		"erasure":                      {table: complete, previous: withValue, next: cleared, isSent: true},
		"conversion to NULL":           {table: extended, unstaged: complete, previous: withValue, next: cleared, isSent: true},
		"deletion":                     {table: dropped, previous: withValue, isSent: true},
	} {
		r := &relation{Table: test.table, unstaged: test.unstaged, definitions: &catalog.Catalog{}}
		if r.definitions.ClusterVersion = 5; test.isVersion4 {
			r.definitions.ClusterVersion = 4
		}
		remainder := new(decoder).selectRemainder(r, &changelog.Change{Key: txn.NewKey(0, 1024).AppendInt(1), Previous: test.previous, Row: test.next})
		require.Equal(t, test.isSent, remainder.relation != nil, name)
	}
}
