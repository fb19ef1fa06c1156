package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestWholeTransactionWithASavepointRunsAgainAfterAConflict(t *testing.T) {
	t.Parallel()
	const clientCount, roundCount = 4, 10
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	for extra, mayConflict := range map[string]bool{
		"SAVEPOINT b":                false,
		"RELEASE a":                  false,
		"ROLLBACK TO a":              true,
		"SELECT repeat('x', 100000)": true, // the client receives the earlier results before the commit
	} {
		t.Run(extra, func(t *testing.T) {
			c := connect(t, cluster, "eu")
			c.query("DROP TABLE IF EXISTS counter, entries; CREATE TABLE counter (n int); CREATE TABLE entries (id serial PRIMARY KEY, n int, name personal.text)")
			c.query("INSERT INTO counter VALUES (0)")
			texts := []string{
				"BEGIN", "UPDATE counter SET n = n + 1 RETURNING n", "INSERT INTO entries (n, name) SELECT n, 'some person' FROM counter RETURNING id, name",
				"SAVEPOINT a", "SELECT lastval(), pg_sleep(0.02)", extra, "COMMIT",
			}
			var group sync.WaitGroup
			for clientIndex := range clientCount {
				session := connect(t, cluster, "eu")
				session.query("SET statement_timeout = 0")
				group.Go(func() {
					for round := range roundCount {
						key := fmt.Sprint(len(extra), "-", clientIndex, "-", round)
						_, err := session.tryQuery("SET domicile.idempotency_key = '" + key + "'")
						assert.NoError(t, err)
						results, err := sendWhole(t, session, texts, round%2 == 0)
						if mayConflict && getCode(err) == "40001" || !assert.NoError(t, err) || !assert.Len(t, results, len(texts)) {
							continue
						}
						count, entry, lastValue := results[1].Rows[0][0], results[2].Rows[0], results[4].Rows[0][0]
						stored, err := session.tryQuery(fmt.Sprintf("SELECT n, name, id, lastval() FROM entries WHERE id = %s", entry[0]))
						assert.NoError(t, err)
						assert.Equal(t, fmt.Sprintf("%s|%s|%s|%[3]s", count, entry[1], lastValue), stored)
						assert.Equal(t, "23505", session.tryWithKey(key, "UPDATE counter SET n = -1"))
					}
				})
			}
			group.Wait()
			count := c.query("SELECT n FROM counter")
			c.requireRows(count+"|"+count, "SELECT count(*), count(DISTINCT n) FROM entries")
			require.True(t, mayConflict || count == strconv.Itoa(clientCount*roundCount), count)
		})
	}
}

// sendWhole sends texts as one pipeline, or as one query string.
func sendWhole(t *testing.T, c client, texts []string, isPipeline bool) ([]*pgconn.Result, error) {
	if !isPipeline {
		return c.PgConn().Exec(t.Context(), strings.Join(texts, ";")).ReadAll()
	}
	var batch pgconn.Batch
	for _, text := range texts {
		batch.ExecParams(text, nil, nil, nil, nil)
	}
	return c.PgConn().ExecBatch(t.Context(), &batch).ReadAll()
}
