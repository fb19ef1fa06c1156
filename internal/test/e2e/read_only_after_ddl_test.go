package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestReadOnlyTransactionReadsATableThatItHasIndexed(t *testing.T) {
	t.Parallel()
	s := connect(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}}), "eu-a")
	s.query("CREATE TABLE items (id int PRIMARY KEY, label text)")
	s.query("INSERT INTO items VALUES (1, 'a')")
	s.query("CREATE INDEX ON items (label); BEGIN READ ONLY")
	s.requireRows("1", "SELECT id FROM items WHERE label = 'a'")
	s.query("SAVEPOINT before_write")
	s.requireCode("25006", "DELETE FROM items")
	s.query("ROLLBACK TO before_write")
	s.query("COMMIT")
	s.requireRows("2", "SELECT count(*) FROM pg_indexes WHERE tablename = 'items'")
}
