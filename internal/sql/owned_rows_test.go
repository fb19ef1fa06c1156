package sql

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// newCardDatabase returns a database with one rider, card and note. The card has paddingCount columns before its others.
func newCardDatabase(t *testing.T, paddingCount int) *testDatabase {
	var padding strings.Builder
	for index := range paddingCount {
		fmt.Fprintf(&padding, "c%d int, ", index)
	}
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE riders (id int PRIMARY KEY, name personal.text);
		CREATE TABLE cards (id int PRIMARY KEY, ` + padding.String() + `rider_id int CONSTRAINT cards_data_subject REFERENCES riders, uses int, token personal.text);
		CREATE TABLE notes (card_id int REFERENCES cards, id int, body personal.text, PRIMARY KEY (card_id, id))`)
	d.mustExecute(`INSERT INTO riders VALUES (1, 'canary-name'), (2, NULL);
		INSERT INTO cards (id, rider_id, token) VALUES (10, 1, 'canary-token'), (20, 1, 'canary-other'); INSERT INTO notes VALUES (10, 1, 'canary-body')`)
	return d
}

func TestErasureOfAChildTableReadsTheRowsThatMayReceiveItsValues(t *testing.T) {
	d := newCardDatabase(t, 0)
	d.mustExecute("CREATE TABLE labels (card_id int PRIMARY KEY REFERENCES cards, label personal.text)")
	run := d.startTransaction("CALL domicile.erase('notes', 'eu', 10)", Reconnaissance)
	require.NoError(t, run.err)
	for name, isExpected := range map[string]bool{"cards": true, "labels": true, "riders": false} {
		definition, err := d.loadCatalog().ResolveTable("", name)
		require.NoError(t, err)
		assert.Equal(t, isExpected, slices.ContainsFunc(run.store.Accesses, func(access kvtest.Access) bool {
			return access.Span.End != nil && access.Span.Contains(txn.NewKey(0, definition.ID).AppendInt(10))
		}), name)
	}
}

func TestColumnsPastOrdinal63DoNotLookLikeAChangeOfOwner(t *testing.T) {
	d := newCardDatabase(t, 70)
	for _, text := range []string{"UPDATE cards SET uses = 1", "CALL domicile.erase('riders', 'eu', 1)"} {
		assert.Contains(t, d.executeScript("UPDATE cards SET rider_id = 2, token = NULL"), "42501")
		assert.Contains(t, d.replayAsVersion2(text), "42501")
		d.mustExecute(text)
	}
	assert.Contains(t, d.mustExecute("SELECT count(token), count(body), sum(uses) FROM cards, notes"), "> 0 | 0 | 2")
}

func TestErasureIsExemptFromTheWriteLimit(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE drivers (id int PRIMARY KEY);
		CREATE TABLE trips (driver_id int REFERENCES drivers, id int, receipt text, pickup personal.text, PRIMARY KEY (driver_id, id))`)
	d.mustExecute("INSERT INTO drivers VALUES (1)")
	for _, bounds := range []string{"1, 35", "36, 70"} {
		d.mustExecute("INSERT INTO trips SELECT 1, g, repeat('x', 1000000), 'canary' FROM generate_series(" + bounds + ") g")
	}
	const erase = "CALL domicile.erase('drivers', 'eu', 1)"
	assert.Contains(t, d.replayAsVersion2(erase), "54000")
	assert.Contains(t, d.executeScript(erase+"; UPDATE trips SET pickup = NULL"), "54000")
	d.mustExecute(erase)
	assert.Contains(t, d.mustExecute("SELECT count(*), count(pickup) FROM trips"), "> 70 | 0")
}

func TestChangeOfThePartitionColumnLoadsTheValues(t *testing.T) {
	d := newCardDatabase(t, 0)
	d.mustExecute("UPDATE cards SET id = 21 WHERE id = 20")
	d.mustExecute("UPDATE notes SET card_id = 21")
	d.mustExecute("INSERT INTO notes VALUES (21, 1) ON CONFLICT (card_id, id) DO UPDATE SET card_id = 10")
	assert.Contains(t, d.mustExecute("SELECT token, card_id, body FROM cards, notes WHERE cards.id = 21"), "> canary-other | 10 | canary-body")
}

func TestDetachmentCanBeRolledBack(t *testing.T) {
	d := newCardDatabase(t, 0)
	d.mustExecute(`CREATE PROCEDURE remove_card(card_id int) LANGUAGE plpgsql AS $$ BEGIN
			DELETE FROM cards WHERE id = card_id;
		EXCEPTION WHEN foreign_key_violation THEN
			UPDATE cards SET uses = -1 WHERE id = card_id;
		END $$`)
	assert.Contains(t, d.replayAsVersion2("CALL remove_card(10)"), "0A000")
	d.mustExecute("CALL remove_card(10)")

	d.isInternal = true
	const rollBack = "CALL domicile.set_savepoint(); %s; CALL domicile.roll_back_to_savepoint(0); UPDATE cards SET token = upper(token)"
	d.mustExecute(fmt.Sprintf(rollBack, "DELETE FROM cards WHERE id = 20"))
	d.mustExecute(fmt.Sprintf(rollBack, "UPDATE cards SET rider_id = 2, token = NULL WHERE id = 20"))
	assert.Contains(t, d.executeScript(fmt.Sprintf(rollBack, "CALL domicile.erase('riders', 'eu', 1)")), "0A000")
	assert.Contains(t, d.mustExecute("SELECT * FROM cards"), "> 10 | 1 | -1 | CANARY-TOKEN\n> 20 | 1 | NULL | CANARY-OTHER")
}
