package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreDoesNotScanSubjectsErasedBeforeItsImport(t *testing.T) {
	t.Parallel()
	const erasedCount, tableCount, metric = 200, 30, "domicile_read_messages_total"
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.writer.query("CREATE TABLE riders (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	for i := range tableCount {
		earlier.writer.query(fmt.Sprintf(`CREATE TABLE trips_%d (home region, rider_id bigint, id bigint, address personal.text,
			PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders)`, i))
	}
	var rows, calls []string
	for id := range erasedCount {
		rows, calls = append(rows, fmt.Sprintf("('eu', %d, 'name')", id)), append(calls, fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", id))
	}
	earlier.writer.query("INSERT INTO riders VALUES " + strings.Join(rows, ","))
	earlier.runCommand("backup", "--name", "nightly")
	earlier.writer.query(strings.Join(calls, ";"))
	earlier.destroy()

	settings.NodesPerZone = 2
	c := startBackupCluster(t, settings)
	for _, arguments := range [][]string{{"restore", "nightly"}, {"backup", "take-over"}} {
		initialCount := sumMetric(t, c.Cluster, metric)
		c.runCommand(arguments...)
		readCount := int(sumMetric(t, c.Cluster, metric) - initialCount)
		t.Logf("%v sent %d read messages", arguments, readCount)
		// Erasing the restored values takes about 1 read per subject. A scan adds about tableCount / 2.
		require.Less(t, readCount, erasedCount*tableCount/4)
	}
	c.writer.requireRows(fmt.Sprintf("%d|0", erasedCount), "SELECT count(*), count(name) FROM riders WHERE home = 'eu'")
}
