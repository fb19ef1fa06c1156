package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func testDeferredEnumArguments(t *testing.T, cluster *devtest.Cluster) {
	eu := connect(t, cluster, "eu")
	eu.query(`CREATE TYPE job_state AS ENUM ('queued', 'done'); CREATE TABLE job_states (home region PRIMARY KEY, state job_state, history job_state[]);
		CREATE PROCEDURE store_state(s job_state, h job_state[]) LANGUAGE sql AS $$ INSERT INTO job_states VALUES ('eu', s, h) $$`)
	eu.query("CALL domicile.defer('store_state', 'done', ARRAY['queued'::job_state])")
	waitUntil(t, "the deferred call has run", func() bool { return eu.query("TABLE job_states") == "eu|done|{queued}" })
}
