package knownissues

import "strings"

func resendBlockThatReadsDroppedColumn(c *cluster) string {
	const setKey, read = "SET domicile.idempotency_key = 'drop-nickname'", "SELECT nickname FROM profiles"
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE profiles (id int PRIMARY KEY, nickname text)")
	s.runSQL(setKey + "; BEGIN; " + read + "; ALTER TABLE profiles DROP COLUMN nickname; COMMIT")
	return s.probeSQL(setKey + "; BEGIN; " + read)
}

func callRoutineInFailedReadWithClaimedKey(c *cluster) string {
	const setKey = "SET domicile.idempotency_key = 'create-get-double'"
	s := c.openSession("eu")
	s.runSQL(setKey + "; CREATE FUNCTION get_double(n int) RETURNS int LANGUAGE sql AS 'SELECT 2 * n'")
	violation := s.probeSQL(setKey + "; SELECT get_double(missing)")
	if strings.HasPrefix(violation, "42703") {
		return ""
	}
	return violation
}
