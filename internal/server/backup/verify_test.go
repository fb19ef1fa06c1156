package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

func TestVerificationCountsAnEmptyValueAsLost(t *testing.T) {
	var j job
	reference, definition := txn.Reference{Slot: 1}, &catalog.Table{Name: "riders", Columns: []catalog.Column{{Name: "phone"}}}
	for _, data := range []string{"", "555-1"} {
		j.countMissingValues(definition, &archive.Row{Row: row.Row{}.AppendReference(reference), Values: personal.Values{}.Append(reference, []byte(data))})
	}
	require.Equal(t, []MissingValues{{Column: "riders.phone", LostCount: 1}}, j.missingValues)
}
