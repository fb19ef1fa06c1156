package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// A cross-border copy is pending from its position until the other region's log arrives. The erasures start at intervals
// shorter than that, so some fall in between. The expected value follows from the order of the two tokens.
func TestErasureOfAChildTableKeepsTheValueOfAnEarlierCopy(t *testing.T) {
	const riderCount, linkDelay = 10, 200 * time.Millisecond
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}}})
	copier, eraser := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	copier.query(`CREATE TABLE riders (home region, id int, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE applications (home region, id int, name personal.text, PRIMARY KEY (home, id), FOREIGN KEY (home, id) REFERENCES riders)`)
	copier.query(fmt.Sprintf(`INSERT INTO riders SELECT 'eu', id FROM generate_series(0, %d) id;
		INSERT INTO applications SELECT home, id, 'Ada' FROM riders WHERE home = 'eu'`, riderCount))
	eraser.continueSession(copier)
	require.NoError(t, cluster.Delay(t.Context(), "br", linkDelay))
	for id := range riderCount {
		copyErrors := make(chan error, 1)
		go func() {
			_, err := copier.queryAvailable(fmt.Sprintf(`INSERT INTO riders VALUES ('br', %d);
				UPDATE riders SET name = (SELECT name FROM applications WHERE home = 'eu' AND id = %[1]d) WHERE home = 'eu' AND id = %[1]d`, id))
			copyErrors <- err
		}()
		time.Sleep(time.Duration(id) * linkDelay / 3)
		eraser.query(fmt.Sprintf("CALL domicile.erase('applications', 'eu', %d)", id))
		require.NoError(t, <-copyErrors)
		require.Zero(t, readMetric(t, cluster.GetNode("eu-a"), "domicile_missing_personal_values_total"))
		expected := "NULL"
		if copier.query("SHOW domicile.session_token") < eraser.query("SHOW domicile.session_token") {
			expected = "Ada"
		}
		copier.requireRows(expected, fmt.Sprintf("SELECT name FROM riders WHERE home = 'eu' AND id = %d", id))
	}
}
