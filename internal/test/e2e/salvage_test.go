package e2e

import (
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// salvageExport is the result of one run of 'domicile salvage'.
type salvageExport struct {
	t                 *testing.T
	directory, report string
}

// listDataDirectories returns those of the nodes whose names have one of prefixes.
func listDataDirectories(cluster *devtest.Cluster, prefixes ...string) (directories []string) {
	for _, prefix := range prefixes {
		for _, node := range cluster.ReadManifest().Nodes {
			if strings.HasPrefix(node.Name, prefix) {
				directories = append(directories, node.DataDirectory)
			}
		}
	}
	return directories
}

// describeFiles returns the hash and the modification time of everything below directories.
func describeFiles(t *testing.T, directories []string) map[string]string {
	descriptions := map[string]string{}
	for _, directory := range directories {
		require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
			content, _ := os.ReadFile(path) // a directory has none
			if err == nil {
				descriptions[path] = fmt.Sprint(sha256.Sum256(content), info.ModTime())
			}
			return err
		}))
	}
	return descriptions
}

func runSalvage(t *testing.T, cluster *devtest.Cluster, region string, dataDirectories []string, flags ...string) salvageExport {
	t.Helper()
	e, before := salvageExport{t: t, directory: t.TempDir()}, describeFiles(t, dataDirectories)
	var err error
	e.report, err = runOperatorCommand(t, cluster, append(append([]string{"salvage", "--region", region, "--output", e.directory}, flags...), dataDirectories...)...)
	require.NoError(t, err, e.report)
	t.Log(e.report)
	require.Equal(t, before, describeFiles(t, dataDirectories), "salvage has changed a data directory")
	return e
}

// readFiles returns the concatenated files that match pattern.
func (e salvageExport) readFiles(pattern string) (text string) {
	paths, err := filepath.Glob(filepath.Join(e.directory, pattern))
	require.NoError(e.t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(e.t, err)
		text += string(content)
	}
	return text
}

// readRows returns the first file of a table without empty strings, in the form of client.query.
func (e salvageExport) readRows(home, table string) string {
	records, err := csv.NewReader(strings.NewReader(e.readFiles(home + "/public." + table + ".1.csv"))).ReadAll()
	require.NoError(e.t, err)
	var rows []string
	for _, fields := range records[min(1, len(records)):] {
		for i := range fields {
			if fields[i] == "" {
				fields[i] = "NULL"
			}
		}
		rows = append(rows, strings.Join(fields, "|"))
	}
	return strings.Join(rows, ";")
}

// buildCommand returns the psql that runs a file of the export at a gateway of region.
func (e salvageExport) buildCommand(target *devtest.Cluster, region, path string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(newProgressContext(e.t), "psql", append([]string{"-Xq", "-f", path, "-d", target.GetNode(region).SQLURL}, arguments...)...)
	command.Dir = e.directory
	return command
}

// runScript returns what the command of buildCommand has printed.
func (e salvageExport) runScript(target *devtest.Cluster, region, path string, arguments ...string) string {
	e.t.Helper()
	output, err := e.buildCommand(target, region, path, arguments...).CombinedOutput()
	require.NoError(e.t, err, "%s\n%s", output, e.readFiles(path))
	return string(output)
}

// formatNumberedList joins format of each number from 1 to count with commas.
func formatNumberedList(format string, count int) string {
	elements := make([]string, count)
	for i := range elements {
		elements[i] = fmt.Sprintf(format, i+1)
	}
	return strings.Join(elements, ", ")
}

var salvageSchema = []string{
	`CREATE TABLE riders (home region, id bigserial, name personal.text NOT NULL, phone personal.text, born personal.date, profile personal.jsonb,
		balance bigint NOT NULL DEFAULT 10 CHECK (balance >= 0), PRIMARY KEY (home, id), UNIQUE (home, phone));
	CREATE TABLE trips (home region, rider_id bigint, id int, latitude personal.float8 NOT NULL, PRIMARY KEY (home, rider_id, id),
		FOREIGN KEY (home, rider_id) REFERENCES riders ON DELETE CASCADE);
	CREATE TABLE cards (home region, id bigint, rider_id bigint, added_by bigint, token personal.bytea, PRIMARY KEY (home, id),
		CONSTRAINT cards_added_by FOREIGN KEY (home, added_by) REFERENCES riders, CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders);
	CREATE SEQUENCE countdown AS int INCREMENT -2 START 1000 MINVALUE -100000 MAXVALUE 1000;
	CREATE TABLE "Odd 'name'/x" (id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY, "select" text, amount numeric(8,2), tags text[], ratio real, code char(3),
		duration interval, rank int DEFAULT nextval('countdown'), dropped int);
	CREATE INDEX by_amount ON "Odd 'name'/x" (amount, code DESC) INCLUDE (tags);
	CREATE TABLE global.rates (name text PRIMARY KEY, percent int);
	CREATE FUNCTION is_odd(n int) RETURNS boolean LANGUAGE sql AS 'SELECT true';
	CREATE FUNCTION is_even(n int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN n = 0 OR is_odd(n - 1); END $$;
	CREATE OR REPLACE FUNCTION is_odd(n int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN n <> 0 AND is_even(n - 1); END $$;
	CREATE FUNCTION list_ids(low bigint) RETURNS TABLE (rider bigint) STABLE LANGUAGE sql AS 'SELECT id FROM riders WHERE id > low';
	CREATE FUNCTION split(n int, OUT half int, OUT rest int) SECURITY DEFINER SET search_path = "$user", public LANGUAGE sql AS 'SELECT n / 2, n % 2';
	CREATE PROCEDURE rename_rider(p_id bigint, p_name personal.text) LANGUAGE plpgsql AS $$ BEGIN UPDATE riders SET name = p_name WHERE home = 'eu' AND id = p_id; END $$;
	CREATE ROLE support IN ROLE domicile_read_personal; CREATE USER alice NOINHERIT PASSWORD 'secret' IN ROLE support;
	GRANT SELECT, UPDATE ON riders TO support; GRANT SELECT ON global.rates TO PUBLIC; REVOKE EXECUTE ON FUNCTION list_ids FROM PUBLIC; GRANT EXECUTE ON FUNCTION split TO alice`,
	`INSERT INTO riders (home, name, phone, born, profile) VALUES ` + formatNumberedList(`('eu', 'canary-eu-%[1]d', 'phone-eu-%[1]d', '1990-02-03', '{"a": [1, "b"]}')`, 40),
	`INSERT INTO riders (home, id, name) VALUES ('eu', 50, 'canary-erased')`,
	`CREATE TABLE logins (id int PRIMARY KEY, email personal.text, alias text); CREATE TABLE units ()`,
	`INSERT INTO units DEFAULT VALUES`,
	`CREATE EXTENSION pgcrypto; CREATE SCHEMA "../Shop"; CREATE TYPE "../Shop".state AS ENUM ('open', 'it''s paid');
	CREATE TABLE "../Shop".orders (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, state "../Shop".state DEFAULT 'open', history "../Shop".state[], due time, peer inet, code int,
		parent int CONSTRAINT parent_order REFERENCES "../Shop".orders ON UPDATE CASCADE ON DELETE SET NULL (parent) DEFERRABLE INITIALLY DEFERRED);
	CREATE UNIQUE INDEX open_order ON "../Shop".orders (parent DESC, (id % 2) NULLS FIRST) WHERE state = 'open';
	CREATE FUNCTION get_state() RETURNS "../Shop".state STABLE LANGUAGE sql AS $$ SELECT 'open'::"../Shop".state $$;
	CREATE VIEW order_ids AS SELECT 1 AS id; CREATE VIEW open_orders (number) AS SELECT id FROM "../Shop".orders WHERE state = get_state();
	CREATE OR REPLACE VIEW order_ids (id) AS TABLE open_orders;
	COMMENT ON SCHEMA "../Shop" IS 'schema'; COMMENT ON VIEW order_ids IS 'view'; COMMENT ON COLUMN riders.name IS 'it''s'; COMMENT ON INDEX "../Shop".open_order IS 'index';
	COMMENT ON CONSTRAINT parent_order ON "../Shop".orders IS 'key'; COMMENT ON TABLE riders IS 'table'; COMMENT ON TYPE "../Shop".state IS 'type'`,
	`INSERT INTO "../Shop".orders VALUES (1, 'open', '{open}', '10:30', '10.0.0.1/8', 7, 3), (3, 'it''s paid', NULL, NULL, NULL, NULL, 3)`,
	`ALTER TABLE "../Shop".orders ALTER code TYPE text USING code || 'a'`,
	`INSERT INTO logins VALUES (1, 'ada@example.com'), (2, E'bo''b\n@example.com'), (3, 'eve@example.com')`,
	`UPDATE logins SET alias = 'ada@example.com' WHERE id < 3`,
	`INSERT INTO trips SELECT 'eu', n, 1, 0.1::float8 FROM generate_series(1, 9) n; INSERT INTO cards VALUES ('eu', 1, 50, 2, 'canary-erased'), ('eu', 2, 2, 3, '\x00ff')`,
	`INSERT INTO "Odd 'name'/x" ("select", amount, tags, ratio, code, duration) VALUES ('', 1.5, '{"a,b",NULL}', 0.1, 'a', '1 mon -2 s'),
		(NULL, NULL, NULL, 'NaN', NULL, NULL), (E'"é",\r\n\\N', 0, '{}', '-Infinity', '', '0'), (E'a\n\\.\nb', NULL, NULL, NULL, NULL, NULL)`,
	`ALTER TABLE "Odd 'name'/x" DROP COLUMN dropped, ADD COLUMN added int DEFAULT 7`,
	`CREATE FUNCTION double_percent() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.percent := 2 * NEW.percent; RETURN NEW; END $$;
	CREATE TRIGGER doubling BEFORE INSERT OR UPDATE OF percent ON global.rates FOR EACH ROW WHEN (NEW.percent > 0) EXECUTE FUNCTION double_percent('it''s');
	CREATE TRIGGER "Unused" AFTER DELETE ON global.rates FOR EACH ROW EXECUTE FUNCTION double_percent(); ALTER TABLE global.rates DISABLE TRIGGER "Unused";
	COMMENT ON TRIGGER doubling ON global.rates IS 'trigger'; COMMENT ON FUNCTION double_percent IS 'function'`,
	// Neither routine can be created again with its original text.
	`CREATE TYPE car AS ENUM ('small', 'large'); CREATE TABLE obsolete (id int);
	CREATE FUNCTION get_label(size car) RETURNS text IMMUTABLE STRICT COST 0.5 LANGUAGE sql AS $$ SELECT '\' || size::text $$;
	CREATE PROCEDURE fill_obsolete() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO obsolete VALUES (1); END $$`,
	`CREATE TABLE cities (id int PRIMARY KEY); CREATE TABLE zones (skipped_id int REFERENCES cities, enforced_id int); ALTER TABLE zones DISABLE TRIGGER ALL`,
	`ALTER TABLE zones ADD FOREIGN KEY (enforced_id) REFERENCES cities`,
	`ALTER TYPE car RENAME TO car_size; DROP TABLE obsolete`,
	`CREATE PUBLICATION everything FOR ALL TABLES; CREATE PUBLICATION "No Tables"; CREATE USER connector REPLICATION;
	CREATE PUBLICATION half FOR TABLE riders, "../Shop".orders WITH (publish = 'insert, delete', slice = '2/2', copy_data)`,
}

// No checkpoint has these.
var salvageLogTail = []string{
	`CALL domicile.erase('riders', 'eu', 50)`,
	`CALL rename_rider(1, 'canary-eu-renamed')`,
	`UPDATE trips SET id = 2 WHERE home = 'eu' AND rider_id = 3`,
	`DELETE FROM riders WHERE home = 'eu' AND id = 4`,
	`UPDATE riders SET balance = balance + 1`,
	`SET TIME ZONE 'Asia/Tokyo'`,
	`CREATE TABLE events (at timestamptz DEFAULT '2024-01-01 09:00' CHECK (at >= '2024-01-01 09:00'))`,
	`RESET TIME ZONE`,
	`INSERT INTO events VALUES (DEFAULT), (NULL); INSERT INTO cards VALUES ('world', 1)`,
	`INSERT INTO global.rates VALUES ('vat', 19)`,
}

var salvageQueries = []string{
	`SELECT * FROM riders WHERE home = '%[1]s'`, `SELECT * FROM trips WHERE home = '%[1]s'`, `SELECT * FROM cards WHERE home IN ('%[1]s', 'world')`,
	`SELECT *, '%s' FROM "Odd 'name'/x"`, `SELECT *, '%s' FROM events ORDER BY at`, `SELECT *, '%s' FROM global.rates`, `SELECT id, '%s' FROM notes`,
	`SELECT *, '%[1]s' FROM logins WHERE '%[1]s' = 'eu'`, `SELECT count(*), '%s' FROM units`,
	`SELECT *, '%s' FROM "../Shop".orders LEFT JOIN order_ids USING (id) ORDER BY state`, `SELECT viewname, definition, '%s' FROM pg_views WHERE schemaname = 'public' ORDER BY 1`,
	`SELECT description, '%s' FROM pg_description UNION SELECT extname, '' FROM pg_extension ORDER BY 1`,
	`SELECT is_even(6), is_odd(6), split(7), (SELECT count(*) FROM list_ids(5)), '%s'`,
	`SELECT table_name, column_name, data_type, column_default, is_identity, is_nullable = 'NO' AND column_name <> 'name', '%s' FROM information_schema.columns
		WHERE table_schema IN ('public', 'global') ORDER BY table_name, ordinal_position`,
	`SELECT conname, pg_get_constraintdef(oid), '%s' FROM pg_constraint ORDER BY conname`, `SELECT indexdef, '%s' FROM pg_indexes ORDER BY 1`,
	`SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, tablename, '%s' FROM pg_publication LEFT JOIN pg_publication_tables USING (pubname) ORDER BY 1, 7`,
	`SELECT get_label('large'), '%s'`,
	`SELECT proname, prokind, pg_get_function_arguments(p.oid), pg_get_function_result(p.oid), prolang, provolatile, proisstrict, prosecdef, prosrc, proconfig, proacl, '%s'
		FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE nspname = 'public' ORDER BY proname`,
	`SELECT pg_get_triggerdef(oid), tgenabled, '%s' FROM pg_trigger ORDER BY tgname`,
	`SELECT relname, relkind, relacl, '%s' FROM pg_class ORDER BY relname`, `SELECT *, '%s' FROM information_schema.sequences ORDER BY sequence_name`,
	`SELECT rolname, rolreplication, rolinherit, rolcanlogin, (SELECT count(*) FROM pg_auth_members WHERE member = r.oid), '%s' FROM pg_roles r ORDER BY 1`,
}

// One zone of each region survives. Each region exports its own home, with a key file of the other.
func TestSalvageRoundTrip(t *testing.T) {
	t.Parallel()
	regions := []string{"eu", "us"}
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: regions, NodesPerZone: 2, CheckpointInterval: time.Hour, PurgeDeadline: time.Hour}})
	for _, statement := range salvageSchema {
		connect(t, cluster, "eu").query(statement)
	}
	connect(t, cluster, "us").query("CREATE TABLE notes (id int PRIMARY KEY, body personal.text)")
	connect(t, cluster, "us").query("INSERT INTO notes VALUES (1, 'canary-us-note'); INSERT INTO riders (home, name) VALUES ('us', 'canary-us-rider')")
	output, err := runOperatorCommand(t, cluster, "salvage", "--region", "eu", "--output", t.TempDir(), cluster.GetNode("eu").DataDirectory)
	require.Error(t, err)
	require.Contains(t, output, "a node is running on")
	for _, region := range regions {
		applyFault(t, cluster.Stop, region) // a drain writes a checkpoint
	}
	require.NoError(t, cluster.Up(t.Context()))

	writer, expected := connect(t, cluster, "eu"), map[string]string{}
	for _, statement := range salvageLogTail {
		writer.query(statement)
	}
	for _, region := range regions {
		reader := connect(t, cluster, region+"-c")
		reader.continueSession(writer)
		for _, query := range salvageQueries {
			expected[fmt.Sprintf(query, region)] = reader.query(fmt.Sprintf(query, region))
		}
	}
	killAllNodes(t, cluster)

	keyless := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-c"))
	require.Contains(t, keyless.report, "No key file has key")
	require.Contains(t, keyless.readFiles("rows.csv"), `"eu","public.riders","2","name","no readable file has the value"`)
	require.NotContains(t, keyless.readFiles("*/*.csv"), "ref:")

	eu := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-c", "us-c"))
	us := runSalvage(t, cluster, "us", listDataDirectories(cluster, "us-c"),
		"--keys", cluster.GetNode("eu-c-1").DataDirectory, "--keys", filepath.Join(cluster.GetNode("eu-c-2").DataDirectory, "personal-keys"))
	require.NotContains(t, eu.readFiles("*.*")+eu.readFiles("*/*"), "canary-us")
	require.NotContains(t, us.readFiles("*.*")+us.readFiles("*/*"), "canary-e")
	require.NotContains(t, eu.readFiles("*/*"), "canary-erased")
	require.NotContains(t, eu.report, "loses NOT NULL")
	require.NotContains(t, eu.report+us.report, "may be missing")

	target := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: regions}})
	eu.runScript(target, "eu", "schema.sql", "-f", "global/load.sql", "-f", "world/load.sql", "-f", "eu/load.sql")
	abroad, err := us.buildCommand(target, "eu", "us/load.sql", "--echo-queries").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(abroad), "run this script at a gateway of region us")
	require.NotContains(t, string(abroad), "COPY")
	us.runScript(target, "us", "us/load.sql")
	imported, err := filepath.Glob(filepath.Join(eu.directory, "eu", "*.import.1.csv"))
	require.NoError(t, err)
	importOutput, err := exec.CommandContext(t.Context(), devtest.BuildExecutable(t), "import", "--url", target.GetNode("eu").SQLURL, "--table", `"Odd 'name'/x"`, imported[0]).CombinedOutput()
	require.NoError(t, err, "%s", importOutput)
	require.NotContains(t, eu.runScript(target, "eu", "post-data.sql"), "ERROR")
	session := connect(t, target, "eu")
	session.query("DROP TABLE domicile_imports")
	for _, region := range regions {
		reader := connect(t, target, region)
		reader.continueSession(session)
		for _, query := range salvageQueries {
			reader.requireRows(expected[fmt.Sprintf(query, region)], fmt.Sprintf(query, region))
		}
	}
	connect(t, target, "us").requireRows("canary-us-note", "SELECT body FROM notes")
	session.requireRows("t", "SELECT nextval('riders_id_seq') > (SELECT max(id) FROM riders)")
	session.requireRows("t|t", `INSERT INTO "Odd 'name'/x" DEFAULT VALUES RETURNING id > 8, rank < 994`)
	session.requireRows("2024-01-01 00:00:00+00", "INSERT INTO events DEFAULT VALUES RETURNING at")
	_, err = session.tryQuery("CALL fill_obsolete()")
	require.Equal(t, "42P01", getCode(err))
	require.Contains(t, eu.readFiles("post-data.sql"), "slice = '2/2', copy_data = true")
	require.Contains(t, eu.readFiles("post-data.sql"), "IMMUTABLE COST 0.5 STRICT")
	session.query("INSERT INTO zones VALUES (1, NULL)")
	session.requireRows("NO", "SELECT is_nullable FROM information_schema.columns WHERE table_name = 'riders' AND column_name = 'name'")
	session.requireCode("23503", "INSERT INTO zones VALUES (NULL, 1)")
	session.query("CALL domicile.erase('riders', 'eu', 2)")
	session.requireRows("0", "SELECT count(token) FROM cards")
}

func TestSalvageReadsTheDataDirectoriesOfEachRelease(t *testing.T) {
	t.Parallel()
	for commit, r := range releases {
		// The start writes the cluster file. An archive may add nodes to it, so no cluster serves two.
		cluster := devtest.Start(t, devtest.Options{Settings: upgradeSettings})
		changeAllDisks(t, cluster, func(directory string) { require.NoError(t, os.RemoveAll(directory)) })
		runTar(t, "-xJf", r.archive, "-C", cluster.GetDirectory())
		var state releasedState
		require.NoError(t, json.Unmarshal([]byte(readText(t, filepath.Join(cluster.GetDirectory(), releasedStateFile))), &state))
		export := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu"))
		listingLines := regexp.MustCompile(`.*rows\.csv.*`).FindAllString(export.report, -1)
		require.Equal(t, r.orphanReport, strings.Join(strings.Fields(strings.Join(listingLines, " ")), " "), commit)
		require.Equal(t, r.ranks, export.readRows("eu", "ranks"), commit)
		people := export.readRows("eu", "people")
		require.Contains(t, people, "canary-new-phone", commit)
		require.Contains(t, state.Results[slices.Index(upgradeQueries, "SELECT * FROM people ORDER BY home, id")], people, commit)
	}
}
