package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/sql/table"
)

func TestReferenceToADroppedColumnResolvesToNull(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	runCase(d, "CREATE TABLE cards (home region, id bigint, token personal.text, holder personal.text, PRIMARY KEY (home, id))")
	runCase(d, "INSERT INTO cards VALUES ('eu', 1, 'canary-token', 'canary-holder')")
	references := d.startTransaction("SELECT domicile.ref(token), domicile.ref(holder) FROM cards", ReadOnly).results[0].Rows[0]
	query := fmt.Sprintf("SELECT domicile.resolve('%s'), domicile.resolve('%s')", references[0].GetText(), references[1].GetText())
	runCase(d, "ALTER TABLE cards DROP COLUMN token")
	require.Contains(t, runCase(d, query), "> canary-token | canary-holder", "cluster version 4 keeps its result")
	require.Contains(t, runCase(d, "\\finalize\n"+query), "> NULL | canary-holder")
}

func TestChangeOfAnOwnerOrAKeyClearsDroppedValues(t *testing.T) {
	d := newTestDatabaseAt(t, 5)
	for _, text := range []string{
		`CREATE TABLE riders (home region, id bigint, PRIMARY KEY (home, id));
		CREATE TABLE cards (home region, id bigint, rider_id bigint, PRIMARY KEY (home, id), CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders);
		CREATE TABLE uses (home region, card_id bigint, id bigint, address personal.text, PRIMARY KEY (home, card_id, id), FOREIGN KEY (home, card_id) REFERENCES cards);
		CREATE TABLE coupons (home region, code text, note personal.text, PRIMARY KEY (home, code))`,
		`INSERT INTO riders VALUES ('eu', 1), ('eu', 2); INSERT INTO cards VALUES ('eu', 1, 1), ('eu', 2, 1);
		INSERT INTO uses VALUES ('eu', 1, 1, 'canary-moved'), ('eu', 2, 1, 'canary-unmoved'); INSERT INTO coupons VALUES ('eu', 'a', 'canary-note')`,
		"ALTER TABLE uses DROP COLUMN address; ALTER TABLE coupons DROP COLUMN note",
	} {
		require.NotContains(t, runCase(d, text), "ERROR")
	}
	require.Equal(t, 3, d.countRowsWithReferences())
	before := d.store.Clone()
	require.NotContains(t, runCase(d, "UPDATE cards SET rider_id = 2 WHERE id = 1; UPDATE coupons SET code = 'b'"), "ERROR")
	require.Equal(t, 1, d.countRowsWithReferences())
	require.Equal(t, 1, d.countValueRemovals(before))
	require.NotContains(t, runCase(d, "UPDATE uses SET id = id"), "ERROR")
	require.Zero(t, d.countRowsWithReferences())
	require.Zero(t, d.countValueRemovals(before), "a change feed must send the update")
}

func (d *testDatabase) countRowsWithReferences() (count int) {
	for _, stored := range d.store.All() {
		if stored.HasReference() {
			count++
		}
	}
	return count
}

func (d *testDatabase) countValueRemovals(before *kvtest.Store) (count int) {
	for key, stored := range d.store.All() {
		previous, err := before.Get(key, 0)
		if require.NoError(d.t, err); table.IsValueRemoval(previous, stored) {
			count++
		}
	}
	return count
}
