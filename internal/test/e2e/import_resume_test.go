package e2e

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/csvimport"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// prepareImport validates content and reads the ledger, so that a test can act before the first chunk is sent.
func prepareImport(t *testing.T, cluster *devtest.Cluster, region, table, content string) *csvimport.Import {
	config, err := pgx.ParseConfig(cluster.GetNode(region).SQLURL)
	require.NoError(t, err)
	prepared, err := csvimport.Prepare(t.Context(), strings.NewReader(content),
		csvimport.Options{Connection: config, Table: table, FileName: "rows.csv", JobCount: 1, RetryTimeout: 2 * time.Minute})
	require.NoError(t, err)
	return prepared
}

func TestImportIsExactWhenItsFileOrTableChanges(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	eu, us := connect(t, cluster, "eu"), connect(t, cluster, "us")
	eu.query(`CREATE TABLE payments (id bigint, currency varchar(3));
		CREATE TABLE trips (home region, id int CHECK (id >= 0), PRIMARY KEY (home, id));
		CREATE TABLE contacts (home region, id serial, label text, phone personal.text, fee numeric(5,2), PRIMARY KEY (home, id));
		CREATE TABLE notes (id serial, home region, contact_id int DEFAULT 0, label text, phone personal.text,
			PRIMARY KEY (home, contact_id, id), FOREIGN KEY (home, contact_id) REFERENCES contacts);
		CREATE TABLE fares (home region, id serial, amount int, PRIMARY KEY (home, id));
		CREATE TABLE riders (home region, id int CHECK (id >= 0), phone personal.text, seen_at personal.timestamptz, PRIMARY KEY (home, id))`)
	us.continueSession(eu)
	us.query("INSERT INTO trips VALUES ('us', 1000000)")

	t.Run("a corrected personal value of a committed chunk is reported", func(t *testing.T) {
		c, content := connect(t, cluster, "eu"), formatNumberedLines("home,id,phone,seen_at", "eu,%d,canary,2024-01-31 12:00", 3000)
		i := newImporter(t, cluster, "riders", strings.Replace(content, "eu,2500,", "eu,-1,", 1))
		i.requireOutput("eu", false, "line 2502", "--jobs", "1")
		i.writeFile(strings.Replace(content, "eu,7,canary", "eu,7,canary-corrected", 1))
		i.requireOutput("eu", false, `line 9: column "phone" differs`)
		c.requireRows("3000", "SELECT count(*) FROM riders")

		c.query("CALL domicile.erase('riders', 'eu', 8); DELETE FROM riders WHERE home = 'eu' AND id = 9")
		c.query("UPDATE riders SET phone = 'canary-corrected' WHERE home = 'eu' AND id = 7")
		i.requireOutput("eu", true, "imported 0 rows")
	})

	t.Run("a corrected personal value is reported without the primary key", func(t *testing.T) {
		c, content := connect(t, cluster, "eu"), formatNumberedLines("home,label,phone,fee", "eu,work,canary-%d,1.5", 3000)+"eu,work,,1.5\neu,\"\",\"\",\n"
		c.query("INSERT INTO contacts (home, label, phone) VALUES ('eu', 'other', 'canary-other')")
		i := newImporter(t, cluster, "contacts", content)
		i.requireOutput("eu", true, "imported 3002 rows", "--name", "contacts")
		i.writeFile(strings.Replace(content, "canary-2500,", "canary-8,", 1))
		i.requireOutput("eu", false, "line 2502 differs", "--name", "contacts")

		i.writeFile(content)
		c.query("UPDATE contacts SET phone = NULL WHERE home = 'eu' AND phone = 'canary-1'")
		c.query("UPDATE contacts SET fee = 2 WHERE home = 'eu' AND phone = 'canary-2'")
		i.requireOutput("eu", true, "imported 0 rows", "--name", "contacts")
		c.query("DELETE FROM contacts WHERE home = 'eu' AND (label = 'other' OR fee = 2)")
		i.requireOutput("eu", true, "imported 0 rows", "--name", "contacts")

		c.query("INSERT INTO contacts (home, id) VALUES ('eu', 0)")
		// The last two rows, on the second page of a composite key, swap their values.
		content = formatNumberedLines("home,label,phone", "eu,%d,canary", 3000)
		i = newImporter(t, cluster, "notes", content+"eu,work,canary-1\neu,mobile,canary-2\n")
		i.requireOutput("eu", true, "imported 3002 rows", "--name", "notes")
		i.requireOutput("eu", true, "imported 0 rows", "--name", "notes")
		i.writeFile(content + "eu,work,canary-2\neu,mobile,canary-1\n")
		i.requireOutput("eu", false, "line 3002 differs", "--name", "notes")
	})

	t.Run("a committed chunk whose home is corrected is not sent again", func(t *testing.T) {
		c, content := connect(t, cluster, "eu"), formatNumberedLines("home,amount", "eu,%d", 3000)
		original := strings.Replace(content, "eu,0", "us,0", 1)
		i := newImporter(t, cluster, "fares", original)
		i.requireOutput("eu", true, "imported 3000 rows")
		// The second expression gives the entries of version 1.
		for _, digest := range []string{"digest", "right(digest, 34)"} {
			c.query("UPDATE domicile_imports SET digest = " + digest)
			i.writeFile(content)
			i.requireOutput("eu", false, "line 2: the chunk that starts there differs")
			i.writeFile(original)
			i.requireOutput("eu", true, "imported 0 rows")
		}
	})

	t.Run("a value over its length is found before any row is sent", func(t *testing.T) {
		i := newImporter(t, cluster, "payments", formatNumberedLines("id,currency", "%d,EUR", 3000)+"1,EURO\n")
		i.requireOutput("eu", false, "(SQLSTATE 22001) (no row was sent)")
	})

	t.Run("an invalid label or home is found before any row is sent", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.query("CREATE TYPE state AS ENUM ('open', 'paid'); CREATE TABLE invoices (home region, id int, state state, history state[], PRIMARY KEY (home, id))")
		content := formatNumberedLines("home,id,state,history", `eu,%d,paid,"{open,NULL}"`, 3000)
		for row, expected := range map[string]string{
			"eu,-1,canary,{}":        `column "state" has a value that is not a label of type state`,
			`eu,-1,,"{open,canary}"`: `column "history" has a value that is not a label of type state`,
			"canary,-1,paid,{paid}":  `column "home" has a value that is not a home (eu, us, world)`,
		} {
			newImporter(t, cluster, "invoices", content+row).requireOutput("eu", false, "line 3002: "+expected+" (no row was sent)")
		}
		newImporter(t, cluster, "invoices", content+"world,1,,").requireOutput("eu", true, "imported 3001 rows")
	})

	t.Run("the schema needs quotes", func(t *testing.T) {
		connect(t, cluster, "eu").query(`CREATE SCHEMA "Billing"; CREATE SCHEMA "order"; CREATE TABLE "Billing".fees (id int); CREATE TABLE "order".fees (id int)`)
		for _, table := range []string{`"Billing".fees`, `"order".fees`} {
			i := newImporter(t, cluster, table, "id\n1\n")
			i.requireOutput("eu", true, "imported 1 rows")
			i.requireOutput("eu", true, "imported 0 rows")
		}
	})

	t.Run("the environment does not change the zone of timestamps", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.query("CREATE TABLE arrivals (at timestamptz)")
		i := newImporter(t, cluster, "arrivals", "at\n2024-01-01 10:00\n")
		for name, variable := range map[string]string{"zone": "PGTZ=Asia/Tokyo", "options": "PGOPTIONS=-c TimeZone=Asia/Tokyo"} {
			command := i.newCommand("eu", "--name", name)
			command.Env = append(command.Environ(), variable)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		c.requireRows("2", "SELECT count(*) FROM arrivals WHERE at = '2024-01-01 10:00+00'")
	})

	t.Run("progress that was restored under other OIDs is not ignored", func(t *testing.T) {
		c := connect(t, cluster, "eu")
		c.query("CREATE SCHEMA original; CREATE SCHEMA restored; CREATE TABLE original.tips (amount int); CREATE TABLE restored.tips (amount int)")
		content := formatNumberedLines("amount", "%d", 3000)
		newImporter(t, cluster, "original.tips", content).requireOutput("eu", true, "imported 3000 rows")
		i := newImporter(t, cluster, "restored.tips", "amount\n")
		i.requireOutput("eu", true, "imported 0 rows")
		c.query("INSERT INTO restored.tips SELECT * FROM original.tips; INSERT INTO restored.domicile_imports SELECT * FROM original.domicile_imports")

		i.writeFile(content)
		output, err := i.newCommand("eu").CombinedOutput()
		require.Error(t, err, "%s", output)
		statement := regexp.MustCompile("run (UPDATE .*) and repeat").FindSubmatch(output)
		require.NotNil(t, statement, "%s", output)
		c.query(string(statement[1]))
		i.requireOutput("eu", true, "imported 0 rows")
		c.requireRows("3000", "SELECT count(*) FROM restored.tips")
	})

	t.Run("TRUNCATE stops a running import", func(t *testing.T) {
		c, content := connect(t, cluster, "eu"), formatNumberedLines("id", "%d", 3000)
		running := prepareImport(t, cluster, "eu", "payments", content)
		c.query("TRUNCATE payments")
		require.ErrorContains(t, running.Run(t.Context(), func(int) {}), "was truncated or replaced during the import")
		newImporter(t, cluster, "payments", content).requireOutput("eu", true, "imported 3000 rows")
		c.requireRows("3000", "SELECT count(*) FROM payments")
	})

	t.Run("ADD PRIMARY KEY keeps the progress of an import", func(t *testing.T) {
		c, content := connect(t, cluster, "eu"), formatNumberedLines("amount", "%d", 3000)
		c.query("CREATE TABLE tolls (id serial, amount int)")
		i := newImporter(t, cluster, "tolls", content)
		i.requireOutput("eu", true, "imported 3000 rows")
		c.query("ALTER TABLE tolls ADD PRIMARY KEY (id)")
		i.requireOutput("eu", true, "imported 0 rows")
		c.requireRows("3000", "SELECT count(*) FROM tolls")
		c.requireRows("1", "SELECT count(*) FROM pg_depend WHERE refobjid = 'tolls'::regclass")
		c.query("TRUNCATE tolls")
		i.requireOutput("eu", true, "imported 3000 rows")
	})

	t.Run("two regions resume files with one name", func(t *testing.T) {
		contents, running := map[string]string{}, map[string]*csvimport.Import{}
		for _, region := range []string{"eu", "us"} {
			contents[region] = formatNumberedLines("home,id", region+",%d", 3000)
			running[region] = prepareImport(t, cluster, region, "trips", contents[region]+region+",-1\n")
		}
		for _, each := range running {
			require.ErrorContains(t, each.Run(t.Context(), func(int) {}), "violates check constraint")
		}
		for region, content := range contents {
			newImporter(t, cluster, "trips", content).requireOutput(region, true, "imported 1002 rows")
		}
	})
}
