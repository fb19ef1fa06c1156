package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func (c client) getTokenPosition() txn.Position {
	c.t.Helper()
	position, isValid := txn.ParseToken(c.query("SHOW domicile.session_token"))
	require.True(c.t, isValid)
	return position
}

func TestStatusAfterThePublicationOfAMigration(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}, RTT: devcluster.RTTNone}})
	migrator, observer := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
	migrator.query("CREATE PROCEDURE fail_call() LANGUAGE sql AS $$ SELECT 1 / 0 $$")
	const countCalls = "SELECT count(*) FROM domicile.deferred_calls"
	var ticket, table string
	attempt := 0
	// The cancel must follow the commit of the rows, and the cut must precede the publication.
	waitUntil(t, "a cancel precedes a publication", func() bool {
		require.NoError(t, cluster.Heal(t.Context()))
		attempt++
		table = fmt.Sprint("members", attempt)
		migrator.query("CREATE TABLE " + table + " (home region, id int, phone text, PRIMARY KEY (home, id))")
		callCount := observer.query(countCalls)
		require.NoError(t, cluster.Delay(t.Context(), "us", 200*time.Millisecond))
		require.NoError(t, cluster.Delay(t.Context(), "br", 200*time.Millisecond))
		failures := make(chan error, 1)
		go func() {
			_, err := migrator.queryAvailable("ALTER TABLE " + table + " DROP phone, ADD mobile personal.text; CALL domicile.defer('fail_call')")
			failures <- err
		}()
		waitUntil(t, "the rows have committed", func() bool { return observer.query(countCalls) != callCount || len(failures) > 0 })
		require.NoError(t, cluster.Cut(t.Context(), "br", ""))
		isPublished := observer.query("SELECT count(*) FROM information_schema.columns WHERE table_name = '"+table+"' AND column_name = 'mobile'") == "1"
		require.NoError(t, migrator.PgConn().CancelRequest(t.Context()))
		err := <-failures
		ticket = getTicket(err)
		return !isPublished && ticket != "" && strings.Contains(err.Error(), "not published yet")
	})
	reader := connect(t, cluster, "eu-a")
	waitUntil(t, "the migration is published", func() bool {
		_, err := reader.tryQuery("SELECT mobile FROM " + table + " WHERE home = 'eu'")
		return err == nil
	})
	// On a slow machine br may have received the publication before the cut.
	if status := observer.query(buildStatusQuery(ticket)); status != "pending" {
		_, err := connect(t, cluster, "br-a").tryQuery("SELECT mobile FROM " + table + " WHERE home = 'br'")
		assert.NoError(t, err, "the status is %s", status)
	}

	require.NoError(t, cluster.Heal(t.Context()))
	poller := connect(t, cluster, "eu-a")
	require.Equal(t, "committed", poller.awaitFinalStatus(ticket))
	require.False(t, poller.getTokenPosition().Less(reader.getTokenPosition()), "the token omits the publication")
}
