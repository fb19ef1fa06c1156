package knownissues

func resendBlockThatReadsDroppedColumn(c *cluster) string {
	const setKey, read = "SET domicile.idempotency_key = 'drop-nickname'", "SELECT nickname FROM profiles"
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE profiles (id int PRIMARY KEY, nickname text)")
	s.runSQL(setKey + "; BEGIN; " + read + "; ALTER TABLE profiles DROP COLUMN nickname; COMMIT")
	return s.probeSQL(setKey + "; BEGIN; " + read)
}
