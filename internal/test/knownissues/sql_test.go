package knownissues

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// formatList formats each number from 1 to count, and joins the results.
func formatList(format, separator string, count int) string {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprintf(format, i+1)
	}
	return strings.Join(items, separator)
}

// repeatInBackground calls operation in a loop until stop is called.
func repeatInBackground(operation func()) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isStopped.Load() {
			operation()
			time.Sleep(20 * time.Millisecond)
		}
	})
	return func() {
		isStopped.Store(true)
		group.Wait()
	}
}

func sendWholeTransactionWithSavepoint(c *cluster) (violation string) {
	const update = "UPDATE counters SET n = n + 1 RETURNING n"
	s, other := c.openSession("eu"), c.openSession("eu")
	s.runSQL("CREATE TABLE counters (id int PRIMARY KEY, n int)")
	s.runSQL("INSERT INTO counters VALUES (1, 0)")
	defer repeatInBackground(func() { _, _ = other.trySQL(update) })()
	pollCondition(10*time.Second, func() bool {
		violation = s.probeSQL("BEGIN; SAVEPOINT a; "+update+"; SELECT pg_sleep(0.2); COMMIT", "40001")
		return violation != ""
	})
	return violation
}

func readResultBeforeSync(c *cluster) string {
	const update = "UPDATE totals SET n = n + 1 RETURNING n"
	s, other := c.openSession("eu"), c.openSession("eu")
	s.runSQL("CREATE TABLE totals (id int PRIMARY KEY, n int)")
	s.runSQL("INSERT INTO totals VALUES (1, 0)")
	return describeError(retryOperation(func() error {
		pipeline := s.StartPipeline(c.t.Context())
		pipeline.SendQueryParams(update, nil, nil, nil, nil)
		pipeline.SendFlushRequest()
		require.NoError(c.t, pipeline.Flush())
		result, err := pipeline.GetResults()
		if err == nil {
			_, err = result.(*pgconn.ResultReader).Close()
		}
		other.runSQL(update)
		require.NoError(c.t, pipeline.Sync())
		return cmp.Or(err, pipeline.Close())
	}, "40001"))
}
