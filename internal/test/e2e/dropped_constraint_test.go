package e2e

import (
	"fmt"
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestPendingWorkInAnotherHomeReachesItsSession(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}, RTT: devcluster.RTTNone, MemoryMiB: 1024}})
	eu, br := connect(t, cluster, "eu"), connect(t, cluster, "br")
	br.query(`CREATE TABLE riders (home region, id int, phone personal.text, email personal.text, PRIMARY KEY (home, id)); CREATE TABLE visits (n int)`)
	br.query("INSERT INTO riders VALUES ('br', 1, 'same', 'first'), ('br', 2, 'same', 'second'); INSERT INTO visits VALUES (1), (1)")
	eu.continueSession(br)
	eu.requireCode("55000", "SELECT lastval()")

	eu.requireCode("23505", "CREATE UNIQUE INDEX rule ON riders (home, phone); DROP INDEX rule")
	eu.query("CREATE UNIQUE INDEX rule ON riders (home, email); DROP INDEX rule")
	// These constraints need the rewritten rows.
	eu.requireCode("23514", "ALTER TABLE riders ADD n serial CONSTRAINT rule CHECK (n < 2); ALTER TABLE riders DROP CONSTRAINT rule")
	eu.requireCode("23505", "ALTER TABLE visits ADD rank float8 DEFAULT floor(random()) UNIQUE; ALTER TABLE visits DROP rank")
	eu.requireCode("23502", "ALTER TABLE visits ADD rank float8 NOT NULL DEFAULT nullif(floor(random()), 0); TRUNCATE visits")
	eu.requireCode("23505", "ALTER TABLE visits ADD PRIMARY KEY (n); DROP TABLE visits")

	eu.query("ALTER TABLE riders ADD n serial")
	eu.requireRows("t|t", "SELECT lastval() = max(n), currval('riders_n_seq') = max(n) FROM riders")
	for i, read := range []string{"", "SELECT * FROM visits;"} {
		eu.query(fmt.Sprintf("BEGIN; ALTER TABLE visits ADD serial_%d serial; DISCARD SEQUENCES; %s COMMIT", i, read))
		eu.requireCode("55000", "SELECT lastval()")
	}
	eu.query("BEGIN; ALTER TABLE visits ADD drawn serial; DISCARD SEQUENCES")
	eu.requireRows(eu.query("SELECT nextval('visits_drawn_seq')"), "COMMIT; SELECT lastval()")
	br.continueSession(eu)
	br.query("UPDATE riders SET email = 'first' WHERE home = 'br' AND id = 2")
	br.requireRows("2", "SELECT count(*) FROM riders WHERE home = 'br' AND email = 'first' AND phone = 'same'")
}
