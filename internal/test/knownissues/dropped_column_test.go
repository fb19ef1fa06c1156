package knownissues

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"
)

// The delay makes the pass over 200,000 rows as long as that over a far larger table.
func eraseDuringPassOverUnlinkedTable(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL(`CREATE TABLE notes (home region, rider_id bigint, id bigint, body personal.text, PRIMARY KEY (home, rider_id, id),
		CONSTRAINT rider FOREIGN KEY (home, rider_id) REFERENCES riders)`)
	for batch := range 10 {
		s.runSQL(fmt.Sprintf("INSERT INTO notes SELECT 'eu', 1, %d + i FROM generate_series(1, 20000) i", 20000*batch))
	}
	for _, zone := range []string{"eu-a", "eu-b"} {
		require.NoError(c.t, c.Delay(c.t.Context(), zone, 60*time.Millisecond))
	}
	s.runSQL("ALTER TABLE notes DROP COLUMN body; ALTER TABLE notes DROP CONSTRAINT rider", "CALL domicile.erase('riders', 'eu', 2)")
	if pollCondition(2*purgeDeadline, func() bool { return s.runSQL("SELECT count(purged_at) FROM domicile.erasures") == "1" }) {
		return ""
	}
	return "the purge waits for " + s.runSQL("SELECT pending_nodes FROM domicile.erasures")
}
