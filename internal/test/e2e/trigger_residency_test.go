package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// unmarkedDumpSettings are those of a dump of cluster version 4.
const unmarkedDumpSettings = "SET check_function_bodies = off; SET row_security = off; SET search_path = public;"

func TestTriggersAndRepeatedWordsKeepPersonalValuesAtHome(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, Capture: true, CheckpointInterval: time.Second}})
	var token string
	requireOutput := func(region, expected, script string) {
		t.Helper()
		var output string
		output, token = runPsql(t, cluster, region, token, "SET client_min_messages = warning;\n"+script)
		require.Regexp(t, expected, output, script)
	}
	requireOutput("eu", "^$", `
		CREATE TABLE riders (home region, id int, name personal.text, city text, state text, PRIMARY KEY (home, id));
		CREATE TABLE history (home region, rider_id int, id int, old_value personal.text, PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders);
		CREATE TABLE cards (home region, id int, rider_id int, token personal.text, PRIMARY KEY (home, id), CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders);
		CREATE FUNCTION erase_rider() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('riders', NEW.home, NEW.id); RETURN NULL; END $$;
		CREATE FUNCTION copy_name() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history VALUES (OLD.home, OLD.id, 0, OLD.name); RETURN NULL; END $$;
		CREATE FUNCTION copy_token() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO history VALUES (OLD.home, OLD.rider_id, OLD.id, OLD.token); RETURN NULL; END $$;
		CREATE TRIGGER erase_closed AFTER UPDATE ON riders FOR EACH ROW WHEN (NEW.state = 'closed') EXECUTE FUNCTION erase_rider();
		CREATE TRIGGER history AFTER UPDATE ON riders FOR EACH ROW EXECUTE FUNCTION copy_name();
		CREATE TRIGGER history AFTER DELETE ON cards FOR EACH ROW EXECUTE FUNCTION copy_token();`)

	const defineFunction = "CREATE FUNCTION set_default() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.COLUMN := 'LITERAL'; RETURN NEW; END $$;"
	requireOutput("eu", "42501", strings.NewReplacer("COLUMN", "name", "LITERAL", "refusedcanary").Replace(defineFunction))
	requireOutput("eu", "^$", strings.NewReplacer("COLUMN", "city", "LITERAL", "shared-literal").Replace(defineFunction))
	requireOutput("eu", "42501", "SET check_function_bodies = off;"+strings.NewReplacer("set_default", "unchecked", "COLUMN", "name", "LITERAL", "refusedcanary").Replace(defineFunction))
	// The check skips the bodies of a dump, and leaves the later effects of its transaction intact.
	requireOutput("eu", "^$", unmarkedDumpSettings+strings.NewReplacer("set_default", "dumped", "COLUMN", "name").Replace(defineFunction))
	requireOutput("eu", "^kept\nkept$", `CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1' \; SELECT set_config('application_name', 'kept', false); SHOW application_name;`)
	requireOutput("eu", "42883", "CALL domicile.defer('misspelled_routine', 1, 'refusedcanary');")
	requireOutput("eu", "^1\n.*42883$", `SELECT 1 \; CALL domicile.defer('get_one', 'refusedcanary');`)

	requireOutput("eu", "42501", "INSERT INTO riders VALUES ('eu', 1, 'Refusedcanary', 'Refusedcanary');")
	requireOutput("eu", "^$", `
		INSERT INTO riders VALUES ('eu', 1, 'Erasedcanary', 'Rome');
		INSERT INTO riders VALUES ('eu', 2, 'Florence', 'Florence');
		INSERT INTO cards VALUES ('eu', 11, 1, 'erasedcanary-11'), ('eu', 21, 2, 'keptcanary-21'), ('eu', 22, 2, 'keptcanary-22');`)

	requireOutput("eu", "^$", "DELETE FROM cards WHERE home = 'eu' AND id IN (11, 21);")
	requireOutput("us", "^$", "DELETE FROM cards WHERE home = 'eu' AND id = 22;")
	const closeAccount = "UPDATE riders SET state = 'closed' WHERE home = 'eu' AND id = 1;"
	requireOutput("eu", "42501", closeAccount)
	requireOutput("us", "42501", closeAccount)
	requireOutput("us", "^$", "ALTER TRIGGER history ON riders RENAME TO audit;"+closeAccount)
	requireOutput("eu", `^0\|\n11\|\n21\|keptcanary-21\n22\|keptcanary-22$`, "SELECT id, old_value FROM history WHERE home = 'eu' ORDER BY id;")

	eu := connect(t, cluster, "eu")
	require.Eventually(t, func() bool {
		return eu.query("SELECT bool_and(purged_at IS NOT NULL) FROM domicile.erasures") == "t"
	}, 3*time.Minute, 100*time.Millisecond)
	requireOutput("us", "^Florence$", "SELECT city FROM riders WHERE home = 'eu' AND id = 2;")
	waitForCheckpoints(t, cluster, 2)
	require.NoError(t, cluster.Down())

	for _, node := range cluster.ReadManifest().Nodes {
		require.NotEmpty(t, listFilesWith(t, node.DataDirectory, "shared-literal"), node.Name)
		for _, canary := range []string{"efusedcanary", "rasedcanary"} {
			require.Empty(t, listFilesWith(t, node.DataDirectory, canary), node.Name)
		}
		require.Equal(t, node.Region == "eu", len(listFilesWith(t, node.DataDirectory, "keptcanary-22")) > 0, node.Name)
	}
	for _, control := range []string{"shared-literal", "Florence"} {
		require.NotEmpty(t, listFilesWith(t, cluster.CaptureDirectory(), control))
	}
	require.Empty(t, listFilesWith(t, cluster.CaptureDirectory(), "canary"))
}

func TestWordInTheLastRowOfALoadIsACoincidence(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	c := connect(t, cluster, "eu")
	c.query("CREATE TABLE riders (home region, id int, name personal.text, city text, PRIMARY KEY (home, id))")
	_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader("eu,1,Ada,Rome\neu,2,Florence,Paris\neu,3,Grace,Florence\n"), "COPY riders FROM STDIN CSV")
	require.NoError(t, err)
	const insert = "INSERT INTO riders VALUES ('eu', 4, 'Sofia', 'Sofia')"
	c.requireCode("42501", insert)
	c.query("SET check_function_bodies = off; SET row_security = off")
	c.requireCode("42501", insert)
	c.query(unmarkedDumpSettings)
	c.query(insert)
}
