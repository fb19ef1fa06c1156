package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// An erasure just below the backup's position hands the export values that the row at that position no longer refers
// to. No purge would find them, since a row without a reference does not count as erased.
func TestExportDropsTheValuesOfARowWithoutReferences(t *testing.T) {
	added := archive.Row{
		Key: txn.NewKey(0, 100).AppendInt(1), Row: row.Row{}.AppendNull(),
		Values: personal.Values{}.Append(txn.Reference{Slot: 1}, []byte("canary")),
	}
	require.NoError(t, (&export{Agent: &Agent{}}).addValuesLocked(nil, &added))
	require.Empty(t, added.Values)
}
