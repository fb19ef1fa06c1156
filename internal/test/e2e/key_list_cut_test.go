package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestKeyListsOfOneHomeWorkWhileAnotherIsCutOff(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	eu := connect(t, cluster, "eu-a")
	eu.query(`CREATE TABLE riders (home region, id bigint, phone personal.text, city text, tier int, points int, PRIMARY KEY (home, id), UNIQUE (home, phone));
		CREATE INDEX ON riders (home, city);
		CREATE INDEX ON riders (home, tier);
		CREATE VIEW city_points AS SELECT home, city, sum(points) FROM riders GROUP BY home, city`)
	eu.query("INSERT INTO riders SELECT home::region, g, NULL, 'Berlin', g, 0 FROM generate_series(1, 100) g, unnest(ARRAY['eu', 'us']) home")
	eu.query("UPDATE riders SET phone = '+49 30 1111' WHERE home = 'eu' AND id = 1")

	require.NoError(t, cluster.Cut(t.Context(), "us", ""))
	for _, condition := range []string{
		"(home, id) IN (('eu', 1), ('eu', 2))",
		"(home = 'eu' AND id = 1) OR (home = 'eu' AND id = 2)",
		"(home, id) IN (SELECT home, id FROM riders WHERE home = 'eu' ORDER BY id LIMIT 2)",
		"EXISTS (SELECT FROM unnest('{eu,eu}'::text[], '{1,2}'::int[]) k (h, i) WHERE h = home AND i = id)",
		"(home = 'eu' AND phone = '+49 30 1111') OR (home = 'eu' AND id = 2)",
		"home = 'eu' AND city = 'Berlin' AND tier <= 2",
	} {
		eu.requireRows("2", "SELECT count(*) FROM riders WHERE "+condition)
		eu.query("UPDATE riders SET points = points + 1 WHERE " + condition)
	}
	// This is the statement of Django's bulk_update.
	eu.query(`UPDATE "riders" SET "points" = (CASE WHEN (("riders"."home", "riders"."id") = ('eu', 3)) THEN 30 WHEN (("riders"."home", "riders"."id") = ('eu', 4)) THEN 40 ELSE NULL END)::integer
		WHERE ("riders"."home", "riders"."id") IN (('eu', 3), ('eu', 4))`)
	eu.requireRows("82", "SELECT sum FROM city_points WHERE home = 'eu' AND city = 'Berlin'")
}
