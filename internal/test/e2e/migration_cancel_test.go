package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestCutOffMigrationAnswersACancel(t *testing.T) {
	t.Parallel()
	// maxCancelDelay is far above the documented second, and below the 10 s timeout of an internal transaction.
	const maxCancelDelay = 7 * time.Second
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}, RTT: devcluster.RTTNone}})
	migrator, observer := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
	migrator.query(`CREATE TABLE versions (home region, id int, PRIMARY KEY (home, id));
		CREATE TABLE events (id int PRIMARY KEY, kind int); INSERT INTO events SELECT n, n FROM generate_series(1, 20000) n`)
	observer.query("SET lock_timeout = 1")
	attempt := 0
	waitUntil(t, "a cancel precedes the commit of the rows", func() bool {
		attempt++
		migrator.query(fmt.Sprintf("CREATE TABLE attempt%d (id int)", attempt)) // waits for the end of the previous attempt
		defer delayPublications(t, cluster)()
		failures := make(chan error, 1)
		go func() {
			_, err := migrator.tryQuery(fmt.Sprintf("CREATE INDEX ON events (kind); INSERT INTO versions VALUES ('eu', %d)", attempt))
			failures <- err
		}()
		waitUntil(t, "the migration is staged, or has ended", func() bool {
			_, err := observer.tryQuery("SELECT FROM versions WHERE home = 'eu'")
			return getCode(err) == "55P03" || len(failures) > 0
		})
		require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
		canceledAt := time.Now()
		require.NoError(t, migrator.PgConn().CancelRequest(t.Context()))
		err := <-failures
		require.Less(t, time.Since(canceledAt), maxCancelDelay)
		return getCode(err) == "57014"
	})
	migrator.query("CREATE TABLE later (id int)")
	migrator.requireRows("0", fmt.Sprintf("SELECT count(*) FROM versions WHERE home = 'eu' AND id = %d", attempt))
}
