package e2e

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestKeyOfAnAbortedGlobalWriteIsReusable(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	session, writer := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	session.query("CREATE TABLE global.rates (id int PRIMARY KEY); CREATE TABLE payments (id serial)")
	writer.query("SET statement_timeout = 150")
	require.NoError(t, cluster.Delay(t.Context(), "us", 200*time.Millisecond))
	const insert = "INSERT INTO payments DEFAULT VALUES"
	id := 0
	for _, requests := range [][]string{{insert}, {"BEGIN", insert, "COMMIT"}} {
		var setKey string
		// The first insert is still in flight when the second is submitted.
		waitUntil(t, "a global write aborts after its 40003", func() bool {
			id++
			setKey = fmt.Sprintf("SET domicile.idempotency_key = 'key%d';", id)
			insertRate := fmt.Sprintf("INSERT INTO global.rates VALUES (%d)", id)
			_, _ = writer.tryQuery(insertRate)
			_, err := writer.tryQuery(setKey + insertRate)
			return getTicket(err) != "" && session.awaitFinalStatus(getTicket(err)) == "aborted"
		})
		waitUntil(t, "a homed write can use the key", func() bool {
			_, err := session.tryQuery(setKey)
			for _, request := range requests {
				_, requestError := session.tryQuery(request)
				err = cmp.Or(err, requestError)
			}
			return err == nil
		})
		session.requireCode("23505", setKey+insert)
	}
	session.requireRows("2|t", "SELECT count(*), max(id) = lastval() FROM payments")
}
