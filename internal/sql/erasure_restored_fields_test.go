package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
)

func TestRenamedOwnerColumnOfAVersion2TableIsFoundInAnInheritedBackup(t *testing.T) {
	for isRestored, keyName := range map[bool]string{true: "c_not_data_subject", false: "c_data_subject"} {
		d := newTestDatabase(t)
		d.replayAsVersion2("CREATE TABLE riders (id int PRIMARY KEY)")
		withoutCards := d.store.Clone()
		d.replayAsVersion2("CREATE TABLE cards (id int PRIMARY KEY, token personal.text, rider_id int CONSTRAINT " + keyName + " REFERENCES riders)")
		backedUp := d.loadCatalog()
		// The table has the same identity, and its key is declared.
		d.store = withoutCards
		d.replayAsVersion2("CREATE TABLE cards (id int PRIMARY KEY, token personal.text, rider_id int CONSTRAINT c_data_subject REFERENCES riders)")
		if isRestored {
			// The event equals that of a restore of the backup at testNow.
			require.NoError(t, d.loadCatalog().AddDivergence(d.store, testNow+1, testNow+2))
		}
		d.mustExecute("ALTER TABLE cards RENAME rider_id TO user_id")
		d.mustReplayAsVersion3("CALL domicile.erase('riders', 'eu', 1)")
		stored, err := d.store.Get(d.listKeys(erasure.NewPendingSpan(0))[0], 0)
		require.NoError(t, err)
		links, _, _ := legacy.DecodeErasure(stored).DecodeReach().ListLinks(backedUp, testNow, true)
		if assert.Len(t, links, 1, "isRestored=%t", isRestored) {
			assert.Equal(t, backedUp.FindTable("", "cards").Columns[2].Field, links[0].OwnerField)
		}
	}
}
