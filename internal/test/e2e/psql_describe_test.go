package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

var describedSchema = []string{
	`CREATE TABLE riders (home region, id bigint, name personal.text, balance bigint NOT NULL DEFAULT 0 CHECK (balance >= 0),
		PRIMARY KEY (home, id), UNIQUE (home, name))`,
	`CREATE TABLE trips (home region, rider_id bigint, id bigint, state varchar(20) DEFAULT 'new', fare numeric(10, 2), "Stops" text[],
		created timestamptz DEFAULT now(), PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders ON DELETE CASCADE)`,
	`CREATE INDEX trips_by_state ON trips (state, created)`,
	`CREATE TABLE events (id serial, number bigint GENERATED ALWAYS AS IDENTITY, code char(3))`,
	`CREATE TABLE global.fare_rules (product text PRIMARY KEY, base_cents bigint NOT NULL)`,
	`CREATE FUNCTION add_one(x integer) RETURNS integer LANGUAGE sql AS 'SELECT x + 1'`,
	`CREATE FUNCTION list_trips(bigint) RETURNS TABLE (id bigint, label text) LANGUAGE sql AS 'SELECT id, state FROM trips LIMIT $1'`,
	`CREATE PROCEDURE keep_count(a personal.text, INOUT b integer) LANGUAGE plpgsql AS 'BEGIN END'`,
	`CREATE ROLE auditor`,
	`CREATE ROLE alice LOGIN NOINHERIT IN ROLE auditor`,
}

// psql describes a schema as it describes the same schema, with base types, in PostgreSQL. The
// gateway is not the one that created it.
func TestPsqlDescribesSchemaAsInPostgres(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("psql"); err != nil && os.Getenv("CI") == "" {
		t.Skip("psql is not installed")
	}
	postgresURL := pgtest.Start(t).CreateEmptyDatabase()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	run := func(url string, commands ...string) string {
		arguments := []string{"-XqA", "-v", "ON_ERROR_STOP=1", url}
		for _, command := range commands {
			arguments = append(arguments, "-c", command)
		}
		output, err := exec.CommandContext(t.Context(), "psql", arguments...).CombinedOutput()
		require.NoError(t, err, "%v: %s", commands, output)
		return string(output)
	}
	script := strings.NewReplacer("personal.", "", " region", " text").Replace(strings.Join(describedSchema, ";"))
	run(postgresURL, "CREATE SCHEMA global;"+script)
	run(cluster.GetNode("eu-a").SQLURL, describedSchema...)

	// Domicile has other sizes, and one owner.
	sizes, owners := regexp.MustCompile(`\d+ (bytes|kB)`), strings.NewReplacer("postgres", "domicile", "pg_database_owner", "domicile")
	url := cluster.GetNode("eu-b").SQLURL
	for command, expectedText := range map[string]string{
		`\d`: "events_id_seq|sequence", `\d+`: "permanent", `\dt`: "riders|table", `\dt+ global.*`: "fare_rules", `\di`: "trips_pkey", `\di+`: "btree",
		`\d riders`: "Referenced by", `\d+ trips`: "ON DELETE CASCADE", `\d events`: "generated always as identity", `\d global.*`: "fare_rules_pkey",
		`\d trips_by_state`: "created", `\d events_id_seq`: "Owned by", `\ds`: "events_number_seq", `\df`: "TABLE(id bigint, label text)",
		`\df+ add_one`: "SELECT x + 1", `\df add* integer`: "add_one", `\dn`: "global", `\du a*`: "auditor", `\dp riders`: "riders", `\dT`: "(0 rows)",
	} {
		actual := run(url, command)
		assert.Contains(t, actual, expectedText, command)
		assert.Equal(t, sizes.ReplaceAllString(owners.Replace(run(postgresURL, command)), "SIZE"), sizes.ReplaceAllString(actual, "SIZE"), command)
	}
	assert.Contains(t, run(url, `\l`), "domicile|domicile|UTF8|C|C")
	assert.Contains(t, run(url, `\sf keep_count`), "CREATE OR REPLACE PROCEDURE keep_count(a personal.text")
	assert.NotContains(t, run(url, "BEGIN", "DROP TABLE trips", `\dt`, "ROLLBACK"), "trips")
}
