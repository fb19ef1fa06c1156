package knownissues

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
)

// The sweep replaces 240 MB of rows, which exceeds the 128 MiB for the versions of open snapshots.
func backUpDuringLargeErasure(c *cluster) string {
	const rowCount, batchSize = 24000, 500
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL(`CREATE TABLE trips (home region, rider_id bigint, id int, address personal.text, route text,
		PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders)`)
	for id := 0; id < rowCount; id += batchSize {
		s.runSQL(fmt.Sprintf("INSERT INTO trips SELECT 'eu', 1, g, 'address', repeat('x', 10000) FROM generate_series(%d, %d) g ON CONFLICT DO NOTHING", id+1, id+batchSize))
	}
	var updater sync.WaitGroup
	defer updater.Wait()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	updateSession := c.openSession("eu")
	updater.Go(func() {
		for clock.SleepUnlessDone(ctx, 20*time.Millisecond) {
			_, _ = updateSession.trySQL("UPDATE riders SET name = 'newer' WHERE home = 'eu' AND id = 2") // a failed update only makes the bug less likely
		}
	})
	s.runSQL("CALL domicile.erase('riders', 'eu', 1)")
	output, err := c.tryCommand("backup", "--dir", c.GetDirectory())
	if err != nil && strings.Contains(output+err.Error(), "versions for open snapshots") {
		return "the backup failed without a fault"
	}
	return ""
}

func eraseAfterCopyAndSwap(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	c.createBackup()
	s.runSQL("CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	s.runSQL("INSERT INTO users VALUES ('eu', 1, '" + canary + "-01')")
	s.runSQL("DROP TABLE riders; ALTER TABLE users RENAME TO riders")
	return s.probeSQL("CALL domicile.erase('riders', 'eu', 1)")
}
