package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestResentBlockChecksItsKeyOnItsSnapshot(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	original, id := connect(t, cluster, "eu-a"), 0
	original.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0))")
	waitUntil(t, "an original commits below the snapshot of its resend", func() bool {
		id++
		payment := fmt.Sprintf("SET domicile.idempotency_key = 'key%d'; UPDATE accounts SET balance = balance - 100 WHERE id = %[1]d", id)
		resender, codes := connect(t, cluster, "eu-a"), make(chan string, 1)
		token, _ := txn.ParseToken(original.query(fmt.Sprintf("INSERT INTO accounts VALUES (%d, 100); SHOW domicile.session_token", id)))
		token.Time = token.Time.Add(900 * time.Millisecond)
		resender.query("SET domicile.session_token = '" + token.String() + "'")
		go func() {
			_, err := resender.tryQuery("BEGIN;" + payment)
			codes <- getCode(err)
		}()
		original.query("SELECT pg_sleep(0.2);" + payment)
		code := <-codes
		require.NotEqual(t, "23514", code)
		return code == "23505"
	})
}

func TestDeferredCallOutlastsAStalledSideEffect(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	session := connect(t, cluster, "eu-a")
	session.query(`CREATE TABLE credits (home region, id int, PRIMARY KEY (home, id)); CREATE SEQUENCE numbers;
		CREATE PROCEDURE add_credit() LANGUAGE plpgsql AS $$ BEGIN PERFORM setval('numbers', 7); INSERT INTO credits VALUES ('eu', nextval('numbers')); END $$`)
	require.NoError(t, cluster.Delay(t.Context(), "us", 6*time.Second))
	session.query("CALL domicile.defer('add_credit')")
	// Three timeouts of 10 s, with the pauses between them, would make the failure final.
	require.Never(t, func() bool {
		rows, _ := session.tryQuery("SELECT state FROM domicile.deferred_calls")
		return rows == "failed"
	}, 50*time.Second, time.Second)
}

func TestLockOfAClosedSessionOutlastsNoLostWrite(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	successor, id := connect(t, cluster, "eu-a"), 0
	successor.query("CREATE TABLE global.fares (id int PRIMARY KEY)")
	// The write must be submitted before its gateway notices the cut. The timeout outlasts its record, but not the lease.
	waitUntil(t, "a holder's write is lost", func() bool {
		id++
		holder, lock := connect(t, cluster, "br-a"), fmt.Sprintf("SELECT pg_advisory_lock(%d)", id)
		holder.query(lock + "; SET statement_timeout = 8500")
		require.NoError(t, cluster.Cut(t.Context(), "br", ""))
		_, err := holder.tryQuery(fmt.Sprintf("INSERT INTO global.fares VALUES (%d)", id))
		require.NoError(t, cluster.Heal(t.Context()))
		require.NoError(t, holder.Close(t.Context()))
		successor.query(lock)
		return getTicket(err) != ""
	})
}
