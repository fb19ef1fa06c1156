package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestMigrationValidatesRowsThatOnlyItsCommitCopies(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 1024}})
	migration, writer := connect(t, cluster, "eu"), connect(t, cluster, "eu")
	writer.query("CREATE TABLE global.products (id int PRIMARY KEY, cents int)")
	startMigration := func(products string) {
		writer.query("DELETE FROM global.products")
		migration.continueSession(writer)
		// The tag of DO has no row count, so the commit has the results that the client has seen.
		migration.query(`BEGIN; CREATE TABLE fares (id int PRIMARY KEY, cents int);
			DO $$ BEGIN INSERT INTO fares SELECT * FROM global.products; END $$;
			CREATE UNIQUE INDEX ON fares (cents); ALTER TABLE fares ADD CHECK (cents > 0);
			CREATE TABLE migrations (version int PRIMARY KEY); INSERT INTO migrations VALUES (1)`)
		writer.query("INSERT INTO global.products VALUES " + products)
	}
	for _, products := range []string{"(1, 700), (2, 700)", "(1, -1)"} {
		startMigration(products)
		migration.requireCode("40001", "COMMIT")
	}
	startMigration("(1, 700), (2, 800)")
	migration.query("COMMIT")
	migration.requireRows("1", "SELECT id FROM fares WHERE cents = 700")
}
