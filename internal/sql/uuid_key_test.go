package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// random() reveals the seed, and now() the start time. Both are equal in all transactions of this test.
func TestUUIDDoesNotFollowFromSeedAndStartTime(t *testing.T) {
	drawUUIDs := func(version clusterversion.Version, key builtin.UUIDKey) string {
		d := newTestDatabaseAt(t, version)
		d.mustExecute("CREATE TABLE resets (id int PRIMARY KEY, token uuid UNIQUE DEFAULT gen_random_uuid())")
		run := &dryRun{store: d.cloneStore(d.home), Transaction: d.gateway.NewTransaction(Environment{Now: testNow, Seed: 1, UUIDKey: key, Role: d.role})}
		statements, err := parser.Parse("INSERT INTO resets (id) VALUES (1), (2) RETURNING token")
		require.NoError(t, err)
		call, err := d.bindStatement(run.Transaction, d.loadCatalog(), statements[0], nil)
		require.NoError(t, err)
		run.calls = append(run.calls, call)
		run.runCall(d.loadCatalog(), call, Reconnaissance)
		require.NoError(t, run.err)
		require.Less(t, EstimateStepCount(run.EncodeProgram(run.calls)), 1<<10, "the key's flag is no part of the step exponent")
		expected := formatOutcome(run, run.results, nil)
		_, replayed, err := d.replayRun(run)
		require.Equal(t, expected, formatOutcome(run, replayed, err))
		return expected
	}
	require.NotEqual(t, drawUUIDs(5, builtin.UUIDKey{15: 1}), drawUUIDs(5, builtin.UUIDKey{15: 2}))
	require.Equal(t, drawUUIDs(4, builtin.UUIDKey{15: 1}), drawUUIDs(4, builtin.UUIDKey{15: 2}))
}
