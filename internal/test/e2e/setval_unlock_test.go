package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestUnlockAfterSetvalPrecedesAWait(t *testing.T) {
	t.Parallel()
	const (
		reserveRange = "SELECT pg_advisory_lock(5); SELECT setval('ranges', nextval('ranges') + 99); SELECT pg_advisory_unlock(5);"
		recordRange  = "INSERT INTO range_ends VALUES (currval('ranges'));"
		sleep        = "SELECT pg_sleep(0.01);"
		readRows     = "SELECT count(*) FROM range_ends;"
	)
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	openSession := func(t *testing.T) client {
		session := connect(t, cluster, "eu-a")
		session.query("DROP TABLE IF EXISTS range_ends; DROP SEQUENCE IF EXISTS ranges")
		session.query("CREATE SEQUENCE ranges; CREATE TABLE range_ends (id int PRIMARY KEY)")
		return session
	}

	for _, test := range []struct{ name, text, expectedEnds, expectedDraw string }{
		{"a retry does not repeat the published call", reserveRange + sleep + readRows + recordRange, "100;200", "201"},
		// The discarded attempt has drawn one value.
		{"an attempt that has read rows starts again", readRows + reserveRange + recordRange, "101;201", "202"},
		{"that attempt keeps its published call", reserveRange + sleep + recordRange + reserveRange + recordRange, "100;201;301", "302"},
	} {
		t.Run(test.name, func(t *testing.T) {
			session := openSession(t)
			_, err := session.queryAcrossWrite(cluster, test.text+barrierStatement, reserveRange+recordRange)
			require.NoError(t, err)
			session.requireRows(test.expectedEnds, "SELECT id FROM range_ends ORDER BY id")
			session.requireRows(test.expectedDraw, "SELECT nextval('ranges')")
		})
	}

	t.Run("the wait ends at lock_timeout", func(t *testing.T) {
		session := openSession(t)
		connect(t, cluster, "eu-a").query("SELECT pg_advisory_lock(6)")
		session.query("SET lock_timeout = 200")
		session.requireCode("55P03", readRows+reserveRange+"SELECT pg_advisory_lock(6)")
		session.requireRows("101|102", "SELECT currval('ranges'), nextval('ranges')")
	})
}
