package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestErasureAbortsNoUnrelatedInsert(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 1024}})
	c, other := connect(t, cluster, "eu"), connect(t, cluster, "eu")
	c.query("CREATE TABLE logins (id int PRIMARY KEY, email personal.text UNIQUE); INSERT INTO logins VALUES (1, 'erased@example.test')")
	c.query("BEGIN; SELECT count(*) FROM logins WHERE id = 2")
	other.query("CALL domicile.erase('logins', 'eu', 1)")
	c.query("INSERT INTO logins VALUES (2, 'other@example.test')")
	c.query("COMMIT")
}
