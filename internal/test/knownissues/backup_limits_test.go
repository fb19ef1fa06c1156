package knownissues

import (
	"fmt"
	"time"
)

func eraseInTableWithRenamedTablesName(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	c.createBackup()
	s.runSQL("ALTER TABLE riders RENAME TO staff; ALTER TABLE staff RENAME CONSTRAINT riders_pkey TO staff_pkey; " + createRiders)
	s.runSQL("INSERT INTO riders VALUES ('eu', 100, 'another person')")
	return s.probeSQL("CALL domicile.erase('riders', 'eu', 100)")
}

// statement_timeout is 1.5 times the time that the same loop took without a backup, so that the case needs fewer subjects.
func deleteSubjectsInLoopWithBackup(c *cluster) string {
	const subjectCount = 100000
	s := c.openSession("eu")
	insertRiders(s)
	insertion := fmt.Sprintf("INSERT INTO riders SELECT 'eu', 100 + g FROM generate_series(1, %d) g", subjectCount)
	deletion := fmt.Sprintf("DO $$ BEGIN FOR i IN 1..%d LOOP DELETE FROM riders WHERE home = 'eu' AND id = 100 + i; END LOOP; END $$", subjectCount)
	s.runSQL(insertion)
	startedAt := time.Now()
	s.runSQL(deletion)
	timeout := time.Since(startedAt) * 3 / 2
	s.runSQL(insertion)
	c.createBackup()
	s.runSQL(fmt.Sprintf("SET statement_timeout = %d", timeout.Milliseconds()))
	return s.probeSQL(deletion, "57014")
}
