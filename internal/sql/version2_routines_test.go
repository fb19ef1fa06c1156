package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestVersion2KeepsItsAssignments(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	d.mustExecute("CREATE TABLE words (id int PRIMARY KEY, word text)")
	d.mustExecute("INSERT INTO words VALUES (1, '1'), (2, 'two')")
	for _, c := range []struct{ body, version2, current string }{
		{"SELECT word INTO n FROM words WHERE id = 2; EXCEPTION WHEN others THEN RAISE '%', FOUND", ": f", ": t"},
		{"FOR n IN SELECT word FROM words LOOP RAISE 'row %', n; END LOOP", "22P02", "row 1"},
		{"RAISE '%', r::text", "(,)", "<NULL>"},
	} {
		text := "DO $$ DECLARE n int; r words; BEGIN " + c.body + "; END $$"
		assert.Contains(t, d.replayAsVersion2(text), c.version2, c.body)
		assert.Contains(t, d.sequenceScript(text), c.current, c.body)
	}
}

func TestReturnQueryConvertsOnlyInARoutineOfVersion2(t *testing.T) {
	const create = "CREATE OR REPLACE FUNCTION list_counts() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT count(*); END'"
	d := newTestDatabaseAt(t, 4)
	d.replayAsVersion2(create)
	assert.Contains(t, d.executeScript("SELECT * FROM list_counts()"), "> 1")
	d.mustExecute(create)
	assert.Contains(t, d.executeScript("SELECT * FROM list_counts()"), "42804")
}

func TestIntoConvertsPersonalValues(t *testing.T) {
	d := newCardsDatabase(t)
	d.mustExecute(`CREATE FUNCTION convert_card() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE a personal.text; b personal.float8; n personal.int8; BEGIN
		SELECT age, id INTO a, b FROM p;
		PERFORM WHERE false;
		BEGIN SELECT card INTO n FROM p; EXCEPTION WHEN invalid_text_representation THEN
			IF FOUND THEN UPDATE p SET card = a, lat = b; END IF;
		END;
		RETURN FOUND; END $$`)
	assert.Contains(t, d.sequenceScript("SELECT convert_card()"), "> t")
	assert.Contains(t, d.mustExecute("SELECT card, lat FROM p"), "> 30 | 1")
}

func TestVersion2KeepsTheQuotesOfADefault(t *testing.T) {
	const query = "SELECT column_default FROM information_schema.columns WHERE table_name = 'flags'"
	d := newTestDatabaseAt(t, 4)
	d.mustExecute("CREATE TABLE flags (is_set boolean DEFAULT 't')")
	assert.Contains(t, d.replayAsVersion2(query), "> 't'")
	assert.Contains(t, d.sequenceScript(query), "> true")
}

func TestVersion2KeepsTheOrderOfConditions(t *testing.T) {
	const query = "SELECT n FROM inverses WHERE insert_inverse(n) AND n > 0"
	d := newTestDatabaseAt(t, 4)
	d.mustExecute(`CREATE TABLE inverses (n int);
		CREATE FUNCTION insert_inverse(n int) RETURNS bool LANGUAGE sql AS 'INSERT INTO inverses VALUES (1 / n) RETURNING true'`)
	d.mustExecute("INSERT INTO inverses VALUES (0), (1)")
	assert.Contains(t, d.replayAsVersion2(query), "22012")
	assert.Contains(t, d.sequenceScript(query), "> 1")
}
