package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

// The first inserts race to create the secret of the index, so the buckets of their retries differ from those of their guesses.
func TestFirstInsertsIntoAPersonalIndexTeachNoTail(t *testing.T) {
	const sessionCount = 40
	s, err := newSimulation(Options{Seed: 1, RegionCount: 2, NodesPerZone: 1, PartitionCount: 1, HasDefaultLimits: true})
	require.NoError(t, err)
	defer s.stopSessions()
	r, client := &ledgerRun{simulation: s, t: t}, s.nodes[0]
	s.network.heal()
	s.startAllNodes()
	r.runUntil(r.isRecovered)
	r.executeRequest(0, sqlRequest{createsSchema: true, calls: r.buildCalls(
		"CREATE TABLE members (home region, id bigint, phone personal.text, PRIMARY KEY (home, id), UNIQUE (home, phone))")})
	r.awaitExecution()
	for round := range 2 {
		var inserts []*sqlTransaction
		for id := round * sessionCount; id < (round+1)*sessionCount; id++ {
			// RETURNING makes the record a replayed one, so that the log has its footprint.
			calls := r.buildCalls(fmt.Sprintf("INSERT INTO members VALUES ('eu', %d, 'phone number %c%c') RETURNING phone", id, 'a'+id/26, 'a'+id%26))
			inserts = append(inserts, &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: gateway.ReadFresh, timeout: statementTimeout}})
			client.startSQLTransaction(inserts[len(inserts)-1])
		}
		r.runUntil(func() bool {
			return !slices.ContainsFunc(inserts, func(insert *sqlTransaction) bool { return !insert.isFinished })
		})
		for _, insert := range inserts {
			require.NoError(t, insert.err)
		}
	}
	r.awaitExecution()
	records := r.observer.listRecords()
	require.Greater(t, len(records), 2*sessionCount, "no insert has lost the race")
	for _, logged := range records {
		require.False(t, slices.ContainsFunc(logged.record.Footprint.Spans, func(access txn.SpanAccess) bool { return access.IsTail }))
	}
}
