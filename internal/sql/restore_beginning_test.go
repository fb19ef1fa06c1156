package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestRestoreExcludesBackupsAndSlots(t *testing.T) {
	createSlot := NewRowSwap(catalog.BuildSlotRegistrationPrefix(0).AppendString("warehouse"), nil, catalog.SlotRegistration{ID: 1, Name: "warehouse"}.EncodeRegistration())
	createLineage, beginRestore := NewGlobalInsertion(catalog.LineageKey, row.Row{}.AppendString("lineage")), NewRestoreBeginning("id")
	for _, calls := range [][2]InternalCall{{createSlot, beginRestore}, {createLineage, beginRestore}, {beginRestore, createSlot}} {
		for version, isRefused := range map[clusterversion.Version]bool{4: false, 5: true} {
			d := newTestDatabaseAt(t, version)
			require.NotContains(t, d.executeInternal(calls[0]), "ERROR")
			if result := d.executeInternal(calls[1]); isRefused {
				require.Contains(t, result, "55000", calls[1].Text)
			} else {
				require.NotContains(t, result, "55000", calls[1].Text)
			}
		}
	}
}
