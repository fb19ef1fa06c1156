package e2e

import (
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSessionStateBesideOtherSessions(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query("CREATE TABLE visits (id int); CREATE ROLE clerk LOGIN; GRANT INSERT ON visits TO clerk")

	t.Run("a token before large output covers the commit", func(t *testing.T) {
		const show = "SHOW domicile.session_token"
		const format = "INSERT INTO visits VALUES (1) RETURNING repeat(current_setting('timezone'), %d);" + show + "; SELECT repeat('x', 100000) FROM generate_series(1, %d)"
		session := connect(t, cluster, "eu-a")
		// With 10,880 repetitions, the token's own row fills the output buffer.
		for _, repetitionCount := range []int{1, 10880} {
			results, err := session.PgConn().Exec(t.Context(), fmt.Sprintf(format, repetitionCount, 2)).ReadAll()
			require.NoError(t, err)
			session.requireRows(string(results[1].Rows[0][0]), show)
		}
		session.query("BEGIN; INSERT INTO visits VALUES (1)")
		session.requireCode("54000", fmt.Sprintf(format, 1, 170)+"; COMMIT")
		session.requireRows("2", "SELECT count(*) FROM visits WHERE id = 1")
	})

	t.Run("a refusal of SET ROLE is verified", func(t *testing.T) {
		administrator := connect(t, cluster, "eu-a")
		config := administrator.Config()
		config.User = "clerk"
		connection, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		defer func() { _ = connection.Close(t.Context()) }()
		session := client{t, connection}
		for _, test := range [][3]string{
			{"22023", "CREATE ROLE unrelated", "<nil>"},
			{"22023", "CREATE ROLE auditor", "40001"},
			{"42501", "GRANT unrelated TO auditor", "<nil>"},
			{"42501", "GRANT auditor TO clerk", "40001"},
		} {
			session.query("BEGIN; SAVEPOINT attempt")
			session.requireCode(test[0], "SET ROLE auditor")
			administrator.query(test[1])
			session.requireCode(test[2], "ROLLBACK TO attempt; INSERT INTO visits VALUES (2); COMMIT")
		}
	})

	for name, test := range map[string]struct {
		first, second string
		expectedCodes []string
	}{
		"a cycle of three locks": {"pg_advisory_xact_lock(%d)", "pg_advisory_xact_lock((%d + 1) %% 3)", []string{"40P01", "<nil>", "<nil>"}},
		"two upgrades of a lock": {"pg_advisory_xact_lock_shared(7), %d", "pg_advisory_xact_lock(7), %d", []string{"40P01", "<nil>"}},
		"a chain of three locks": {
			"pg_advisory_xact_lock(%d)", "pg_sleep(%[1]d / 2 * 4), pg_advisory_xact_lock(%[1]d + 1)", []string{"<nil>", "<nil>", "<nil>"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			sessions, codes := make([]client, len(test.expectedCodes)), make([]string, len(test.expectedCodes))
			for index := range sessions {
				sessions[index] = connect(t, cluster, "eu-"+"abc"[index:index+1])
				sessions[index].query("BEGIN; SET LOCAL lock_timeout = '60s'; SELECT " + fmt.Sprintf(test.first, index))
			}
			var group sync.WaitGroup
			for index, session := range sessions {
				group.Go(func() {
					_, err := session.tryQuery("SELECT " + fmt.Sprintf(test.second, index) + "; COMMIT")
					codes[index] = getCode(err)
				})
			}
			group.Wait()
			require.ElementsMatch(t, test.expectedCodes, codes)
		})
	}
}
