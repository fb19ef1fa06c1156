package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestRollbackKeepsTheFilledValuesThatWereRead(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	const query = "SELECT * FROM seats ORDER BY id"
	session := connect(t, cluster, "eu-a")
	session.query("CREATE TABLE seats (id int PRIMARY KEY)")
	session.query("INSERT INTO seats VALUES (1), (2)")
	rows := session.query("BEGIN; ALTER TABLE seats ADD n serial, ADD code uuid DEFAULT gen_random_uuid(); SAVEPOINT a; SAVEPOINT b;" + query)
	session.requireRows(rows, "ROLLBACK TO b;"+query)
	session.query("RELEASE b; ALTER TABLE seats ADD m int DEFAULT nextval('seats_n_seq');" + query)
	session.query("ROLLBACK TO a; COMMIT")
	session.requireRows(rows, query)
	session.requireRows("5", "SELECT nextval('seats_n_seq')")
}
