package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestErasuresAndStatusRequestsTakeTheDetourAroundACutLink(t *testing.T) {
	t.Parallel()
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu", "us", "br"}, BackupDirectory: t.TempDir()})
	c.writer.query("CREATE TABLE riders (home region, id bigint, name personal.text, state text, PRIMARY KEY (home, id))")
	c.writer.query("INSERT INTO riders VALUES ('eu', 1, 'name'), ('us', 1, NULL)")
	c.runCommand("backup")
	us := connect(t, c.Cluster, "us-a")
	us.continueSession(c.writer)

	// Only us keeps the outcome of this write, whose commit takes longer than its timeout.
	var ticket string
	require.NoError(t, c.Delay(t.Context(), "us", 100*time.Millisecond))
	us.query("SET statement_timeout = '100ms'")
	waitUntil(t, "a write gets 40003", func() bool {
		_, err := us.tryQuery("UPDATE riders SET state = 'busy' WHERE home IN ('eu', 'us') AND id = 1")
		if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverError.Code == "40003" {
			ticket = serverError.Detail
		}
		return ticket != ""
	})
	require.NoError(t, c.Heal(t.Context()))
	require.NoError(t, c.Cut(t.Context(), "eu", "us"))

	for _, request := range []struct{ name, zone, text string }{
		{"erasure", "us-a", "CALL domicile.erase('riders', 'eu', 1)"},
		{"status", "eu-a", "SELECT domicile.transaction_status('" + ticket + "')"},
	} {
		t.Run(request.name, func(t *testing.T) {
			t.Parallel()
			session := connect(t, c.Cluster, request.zone)
			waitUntil(t, request.text+" succeeds", func() bool {
				result, err := session.tryQuery(request.text)
				return err == nil && result != "pending"
			})
		})
	}
}

// In two of the three cuts, a follower of the region's log has no direct link to its leader.
func TestPurgeIsConfirmedAcrossACutLinkBetweenZones(t *testing.T) {
	t.Parallel()
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.writer.query("CREATE TABLE riders (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	for id, zone := range euZones {
		require.NoError(t, c.Heal(t.Context()))
		session := connect(t, c.Cluster, zone)
		session.query(fmt.Sprintf("INSERT INTO riders VALUES ('eu', %d, 'name')", id))
		require.NoError(t, c.Cut(t.Context(), euZones[(id+1)%3], euZones[(id+2)%3]))
		session.query(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", id))
		waitUntil(t, "every erasure is purged", func() bool {
			return session.query("SELECT count(purged_at) FROM domicile.erasures") == fmt.Sprint(id+1)
		})
	}
}
