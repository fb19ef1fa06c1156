package e2e

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestDuplicateErrorIsGivenExactlyToResends(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	connect(t, cluster, "eu").query("CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0))")

	t.Run("a write that is prepared before its key is set", func(t *testing.T) {
		const setClaimedKey, setNewKey = "SET domicile.idempotency_key = 'claimed'", "SET domicile.idempotency_key = 'new'"
		const insert = "INSERT INTO accounts (id, dropped) VALUES (3, 0)"
		c := connect(t, cluster, "eu")
		_, err := c.Prepare(t.Context(), setNewKey, setNewKey)
		require.NoError(t, err)
		c.query("ALTER TABLE accounts ADD dropped int")
		c.query(setClaimedKey + "; " + insert + "; ALTER TABLE accounts DROP dropped")

		c.query(setClaimedKey)
		var batch pgx.Batch
		batch.Queue(setNewKey)
		batch.Queue(insert)
		require.Equal(t, "42703", getCode(c.SendBatch(t.Context(), &batch).Close()))

		c.query(setClaimedKey)
		require.Equal(t, "23505", getCode(c.PgConn().ExecParams(t.Context(), insert, nil, nil, nil, nil).Read().Err))
	})

	for name, lock := range map[string]string{"row": "PERFORM FROM accounts WHERE id = 1 FOR UPDATE", "advisory": "PERFORM pg_advisory_xact_lock(1)"} {
		t.Run("a resend that waits for the "+name+" lock of its original", func(t *testing.T) {
			original, resend, observer := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b"), connect(t, cluster, "eu-c")
			original.query("CREATE OR REPLACE PROCEDURE pay() LANGUAGE plpgsql AS $$ BEGIN " + lock + "; UPDATE accounts SET balance = balance - 100 WHERE id = 1; END $$")
			original.query("INSERT INTO accounts VALUES (1, 100) ON CONFLICT (id) DO UPDATE SET balance = 100")
			for _, c := range []client{original, resend} {
				c.query("SET domicile.idempotency_key = '" + name + "'")
				c.query("BEGIN")
			}
			original.query("CALL pay()")
			code := make(chan string)
			go func() {
				_, err := resend.tryQuery("CALL pay()")
				code <- getCode(err)
			}()
			waitUntil(t, "the resend waits", func() bool {
				return observer.query("SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'CALL pay%' AND query_start < now() - interval '500 ms'") == "1"
			})
			original.query("COMMIT")
			require.Equal(t, "23505", <-code)
			resend.query("ROLLBACK")
		})
	}
}
