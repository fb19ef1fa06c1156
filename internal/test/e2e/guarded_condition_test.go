package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestEmptySubqueryWithSideEffectsSkipsForeignCondition(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	eu, us := connect(t, cluster, "eu-a"), connect(t, cluster, "us-a")
	eu.query(`CREATE TABLE people (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE calls (home region, id bigint, PRIMARY KEY (home, id));
		CREATE FUNCTION log_call(p bigint) RETURNS bigint LANGUAGE sql AS $$ INSERT INTO calls VALUES ('us', p) RETURNING id $$`)
	eu.query("INSERT INTO people VALUES ('eu', 1, 'Annabelle')")
	us.continueSession(eu)
	us.query("INSERT INTO people VALUES ('us', 4, 'Christopher')")
	const queryPrefix = "SELECT count(*) FROM (SELECT home, id, log_call(id) FROM people) p WHERE home = 'us' AND id = 77 AND "
	us.requireRows("0", queryPrefix+"EXISTS (SELECT FROM people WHERE home = 'eu' AND name = 'Annabelle')")

	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
	us.requireRows("0", queryPrefix+"EXISTS (SELECT FROM people WHERE home = 'eu' AND id = 1)")
}
