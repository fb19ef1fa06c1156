package e2e

import "github.com/domicile-db/domicile/internal/tools/devcluster/devtest"

// barrierCalls suspends the first attempt of a query of queryAcrossWrite at lock -1. Lock -2 shows that it has arrived. Each probe
// of awaitBarrierArrival holds that lock briefly, so the query polls for it: a wait would be a second suspension, which
// can release locks, publish a setval or restart the attempt with new draws.
const (
	barrierCalls     = "(SELECT '' FROM generate_series(1, 10000) WHERE pg_try_advisory_xact_lock(-2) LIMIT 1), pg_advisory_xact_lock(-1)"
	barrierStatement = "SELECT " + barrierCalls
)

// awaitBarrierArrival returns once another session has reached barrierCalls.
func (c client) awaitBarrierArrival() {
	c.t.Helper()
	waitUntil(c.t, "the query has reached its barrier", func() bool { return c.query("SELECT pg_try_advisory_xact_lock(-2)") == "f" })
}

// queryAcrossWrite is tryQuery for a text that evaluates barrierCalls. Another session commits write while text waits there.
func (c client) queryAcrossWrite(cluster *devtest.Cluster, text, write string) (rows string, err error) {
	c.t.Helper()
	competitor := connect(c.t, cluster, "eu-a-1")
	competitor.query("SELECT pg_advisory_lock(-1)")
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		rows, err = c.queryAvailable(text)
	}()
	competitor.awaitBarrierArrival()
	competitor.query(write)
	competitor.query("SELECT pg_advisory_unlock(-1)")
	<-finished
	return rows, err
}
