package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
)

func TestOwnerColumnOfAVersion2TableIsFoundByNameInAnInheritedBackup(t *testing.T) {
	d := newTestDatabase(t)
	d.replayAsVersion2("CREATE TABLE riders (id int PRIMARY KEY)")
	restored := d.store.Clone()
	d.replayAsVersion2("CREATE TABLE cards (id int PRIMARY KEY, token personal.text, level int, rider_id int)")
	newer := d.loadCatalog()
	// The table has the same identity, and other columns, as if both clusters had added them.
	d.store = restored
	d.replayAsVersion2("CREATE TABLE cards (id int PRIMARY KEY, token personal.text, rider_id int CONSTRAINT c_data_subject REFERENCES riders)")
	d.mustReplayAsVersion3("CALL domicile.erase('riders', 'eu', 1)")
	stored, err := d.store.Get(d.listKeys(erasure.NewPendingSpan(0))[0], 0)
	require.NoError(t, err)
	for isInherited, ordinal := range map[bool]int{false: 2, true: 3} {
		links, _, _ := legacy.DecodeErasure(stored).DecodeReach().ListLinks(newer, testNow, isInherited)
		require.Len(t, links, 1)
		require.Equal(t, newer.FindTable("", "cards").Columns[ordinal].Field, links[0].OwnerField)
	}
}
