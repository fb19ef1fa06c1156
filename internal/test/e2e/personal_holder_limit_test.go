package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestCopiedValueThatChangesBeforeThePositionIsMeasured(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 1024}})
	c := connect(t, cluster, "eu")
	c.query(`CREATE TABLE riders (id int PRIMARY KEY, picture personal.text);
		CREATE TABLE trips (rider_id int REFERENCES riders, id int, picture personal.text, PRIMARY KEY (rider_id, id))`)
	c.query("INSERT INTO riders VALUES (1, 'first'); INSERT INTO trips SELECT 1, id FROM generate_series(1, 70) id")
	const copyPicture = "DO $$ BEGIN UPDATE trips SET picture = (SELECT picture FROM riders WHERE id = 1) WHERE rider_id = 1; PERFORM " + barrierCalls + "; END $$"

	_, err := c.queryAcrossWrite(cluster, copyPicture, "UPDATE riders SET picture = 'second' WHERE id = 1")
	require.NoError(t, err)
	c.requireRows("70", "SELECT count(*) FROM trips WHERE picture = 'second'")

	_, err = c.queryAcrossWrite(cluster, copyPicture, "UPDATE riders SET picture = '"+strings.Repeat("x", 1<<20)+"' WHERE id = 1")
	require.ErrorContains(t, err, "54000")
	c.requireRows("70", "SELECT count(*) FROM trips WHERE picture = 'second'")
}
