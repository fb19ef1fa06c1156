package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestDDLInDoubtTimesOutInACut(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	observer := connect(t, cluster, "eu-a")
	observer.query("CREATE TABLE marks (home region, id int, PRIMARY KEY (home, id)); CREATE PROCEDURE fail_call() LANGUAGE sql AS $$ SELECT 1 / 0 $$")
	const countCalls = "SELECT count(*) FROM domicile.deferred_calls"
	var ticket, table string
	attemptCount := 0
	// A staged change is cut off between the commit of its rows and its publication, and a global record after its submission.
	for _, isStaged := range []bool{false, true} {
		waitUntil(t, "the DDL is in doubt", func() bool {
			attemptCount++
			table = fmt.Sprint("members", attemptCount)
			require.NoError(t, cluster.Heal(t.Context()))
			waitUntil(t, "DDL commits", func() bool {
				_, err := observer.tryQuery("CREATE TABLE IF NOT EXISTS before_" + table + " (id int)")
				return err == nil
			})
			migrator, text, callCount := connect(t, cluster, "eu-a"), "CREATE TABLE "+table+" (id int)", observer.query(countCalls)
			migrator.query("SET statement_timeout = '2s'")
			if isStaged {
				text += "; CALL domicile.defer('fail_call')"
				require.NoError(t, cluster.Delay(t.Context(), "eu", 100*time.Millisecond))
			} else {
				require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
			}
			failures := make(chan error, 1)
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				_, err := migrator.PgConn().Exec(ctx, text).ReadAll()
				failures <- err
			}()
			waitUntil(t, "the rows have committed", func() bool { return !isStaged || observer.query(countCalls) != callCount || len(failures) > 0 })
			require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
			err := <-failures
			if err != nil {
				require.Contains(t, []string{"40003", "55R01"}, getCode(err), "%s: %v", text, err)
			}
			ticket = getTicket(err)
			return ticket != ""
		})
	}
	require.NoError(t, cluster.Heal(t.Context()))
	require.Equal(t, "committed", observer.awaitFinalStatus(ticket))
	observer.requireRows("0", "SELECT count(*) FROM "+table)
}
