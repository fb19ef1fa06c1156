package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// listCommandTags returns the tags of the statements in text that have completed, and the code of its error.
func (c client) listCommandTags(text string) (tags []string, code string) {
	results, err := c.PgConn().Exec(c.t.Context(), text).ReadAll()
	for _, result := range results {
		if result.Err == nil {
			tags = append(tags, result.CommandTag.String())
		}
	}
	return tags, getCode(err)
}

func TestRequestTimeouts(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	connect(t, cluster, "eu").query("CREATE TABLE samples (id int)")

	for _, prefix := range []string{"SELECT 1;", "INSERT INTO samples VALUES (1);", "BEGIN; SAVEPOINT a;"} {
		t.Run("set_config after "+prefix, func(t *testing.T) {
			s := connect(t, cluster, "eu")
			tags, code := s.listCommandTags(prefix + "SELECT set_config('Statement_Timeout', '200', true); SELECT pg_sleep(5)")
			require.Equal(t, "57014", code)
			require.Equal(t, "SELECT 1", tags[len(tags)-1])
			s.requireRows("0", "ROLLBACK; SELECT count(*) FROM samples")
			for _, timeout := range []string{"0", "2min"} {
				s.query("SET statement_timeout = 500")
				s.query(prefix + "SELECT set_config('statement_timeout', '" + timeout + "', true); SELECT pg_sleep(0.6); ROLLBACK")
			}
		})
	}

	t.Run("the error does not wait for the release of an advisory lock, and ROLLBACK does", func(t *testing.T) {
		s, observer := connect(t, cluster, "eu"), connect(t, cluster, "us")
		s.query("BEGIN; SELECT pg_advisory_xact_lock(1)")
		s.query("SET LOCAL statement_timeout = '3s'")
		const linkDelay = 700 * time.Millisecond
		require.NoError(t, cluster.Delay(t.Context(), "eu", linkDelay))
		startedAt := time.Now()
		s.requireCode("57014", "SELECT pg_sleep(10)")
		require.Less(t, time.Since(startedAt), 3*time.Second+2*linkDelay, "the release needs a round trip")
		s.query("ROLLBACK")
		observer.requireRows("t", "SELECT pg_try_advisory_xact_lock(1)")
	})
}
