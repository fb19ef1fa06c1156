package sql

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestUpsertKeepsReferenceDespiteTriggers(t *testing.T) {
	const upsert = "INSERT INTO people VALUES ('eu', %d, $1) ON CONFLICT (home, id) DO UPDATE SET name = excluded.name"
	for _, events := range []string{"BEFORE UPDATE", "BEFORE INSERT OR UPDATE", "AFTER INSERT"} {
		d := newTestDatabaseAt(t, 4)
		d.mustExecute(`CREATE TABLE people (home region, id int, name personal.text, updated_at timestamptz, PRIMARY KEY (home, id));
			CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
			CREATE TRIGGER set_time ` + events + " ON people FOR EACH ROW EXECUTE FUNCTION set_time()")
		d.mustExecute("INSERT INTO people VALUES ('eu', 1, 'canary-1'), ('eu', 2, 'canary-2')")
		reference := regexp.MustCompile(`ref:eu:\S+`).FindString(d.mustExecute("SELECT domicile.ref(name) FROM people"))
		d.home = 1
		assert.Contains(t, d.executeScript(fmt.Sprintf(upsert, 1), reference), "ERROR 42501: a reference", events)
		d.raiseClusterVersion(5)
		assert.Equal(t, "INSERT 0 1", d.executeScript(fmt.Sprintf(upsert, 1), reference), events)
		for _, otherID := range []int{2, 3} {
			assert.Contains(t, d.executeScript(fmt.Sprintf(upsert, otherID), reference), "ERROR 42501: a reference", events)
		}
		d.home = 0
		d.mustExecute(`CREATE FUNCTION normalize_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.name := upper(NEW.name); RETURN NEW; END $$;
			CREATE TRIGGER normalize_name BEFORE INSERT ON people FOR EACH ROW EXECUTE FUNCTION normalize_name()`)
		assert.Contains(t, d.executeScript(fmt.Sprintf(upsert, 3), reference), "ERROR 42501: a reference", events)
		assert.Equal(t, "name:text\n> canary-1\n> canary-2\nSELECT 2", d.mustExecute("SELECT name FROM people"), events)
	}
}

func TestUpsertKeepsReferenceInAColumnThatNoTriggerReads(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE people (home region, id int, name personal.text, email personal.text, PRIMARY KEY (home, id));
		CREATE FUNCTION normalize_email() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.email := lower(NEW.email); RETURN NEW; END $$;
		CREATE TRIGGER normalize_email BEFORE INSERT ON people FOR EACH ROW EXECUTE FUNCTION normalize_email()`)
	d.mustExecute("INSERT INTO people VALUES ('eu', 1, 'canary-1', 'canary-2')")
	reference := regexp.MustCompile(`ref:eu:\S+`).FindString(d.mustExecute("SELECT domicile.ref(name) FROM people"))
	const upsert = "INSERT INTO people VALUES (%s) ON CONFLICT (home, id) DO UPDATE SET name = excluded.name, email = excluded.email"
	assert.Equal(t, "INSERT 0 1", d.executeScript(fmt.Sprintf(upsert, "'eu', 1, $1, 'CANARY-3'"), reference))
	for _, values := range []string{"'eu', 2, $1, NULL", "'eu', 1, NULL, $1"} {
		assert.Contains(t, d.executeScript(fmt.Sprintf(upsert, values), reference), "ERROR 42501: a reference", values)
	}
	assert.Contains(t, d.mustExecute("SELECT name, email FROM people"), "> canary-1 | canary-3\nSELECT 1")
}

func TestReferenceIsNeverStoredAsAValue(t *testing.T) {
	for home, region := range testRegions[:2] {
		t.Run(region, func(t *testing.T) {
			d := newTestDatabase(t)
			d.mustExecute(`CREATE TABLE people (home region, id int, name personal.text, phone personal.text, photo personal.bytea,
					details personal.jsonb, note text, PRIMARY KEY (home, id), UNIQUE (home, name));
				CREATE PROCEDURE rename_person(p_id int, p_name personal.text) LANGUAGE plpgsql AS $$
					BEGIN UPDATE people SET name = p_name WHERE home = 'eu' AND id = p_id; END $$`)
			d.mustExecute("INSERT INTO people VALUES ('eu', 1, 'canary-1', 'canary-phone'), ('eu', 2, 'canary-2', NULL)")
			const selectReferences = "SELECT domicile.ref(name) FROM people"
			references := d.mustExecute(selectReferences)
			reference := regexp.MustCompile(`ref:eu:\S+`).FindString(references)
			d.home = txn.Home(home)
			requireOutcome := func(expected, text string) {
				t.Helper()
				assert.Regexp(t, expected, d.executeScript(text, reference), text)
				assert.Regexp(t, expected, d.executeScript(strings.ReplaceAll(text, "$1", "'"+reference+"'")), text)
				require.Equal(t, references, d.mustExecute(selectReferences), text)
			}
			for _, text := range []string{
				"UPDATE people SET name = $1, note = 'saved' WHERE home = 'eu' AND id = ID",
				"UPDATE people SET name = coalesce($1, name) WHERE id = ID",
				"UPDATE people SET name = btrim($1::varchar) WHERE id = ID",
				"UPDATE people SET name = v.name FROM (VALUES (ID, $1)) v (id, name) WHERE people.id = v.id",
				"INSERT INTO people VALUES ('eu', ID, $1) ON CONFLICT (home, id) DO UPDATE SET name = excluded.name",
				"CALL rename_person(ID, $1)",
			} {
				requireOutcome(`^(UPDATE 1|INSERT 0 1|CALL)$`, strings.ReplaceAll(text, "ID", "1"))
				requireOutcome("^ERROR 42501: a reference", strings.ReplaceAll(text, "ID", "2"))
			}
			for _, text := range []string{
				"INSERT INTO people VALUES ('eu', 3, $1)",
				"INSERT INTO people VALUES ('us', 3, $1)",
				"UPDATE people SET name = left($1, 20) WHERE id = 1",
				"UPDATE people SET phone = $1 WHERE id = 1",
				"UPDATE people SET phone = $1 WHERE id = 2",
				"UPDATE people SET phone = domicile.ref(name) WHERE id = 1",
				"UPDATE people SET photo = $1 WHERE id = 1",
				"UPDATE people SET details = to_jsonb($1::text) WHERE id = 1",
			} {
				requireOutcome("^ERROR 42501: a reference", text)
			}

			d.home = 0
			d.mustExecute("UPDATE people SET name = 'ref:order:17', note = $1 WHERE id = 1", reference)
			require.Contains(t, d.executeScript("UPDATE people SET name = $1 WHERE id = 1", reference), "ERROR 42501")
			require.Contains(t, d.mustExecute("SELECT name FROM people"), "> ref:order:17")
		})
	}
}
