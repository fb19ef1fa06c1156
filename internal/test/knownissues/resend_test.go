package knownissues

func resendBlockThatReadsDroppedColumn(c *cluster) string {
	const setKey, read = "SET domicile.idempotency_key = 'drop-nickname'", "SELECT nickname FROM profiles"
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE profiles (id int PRIMARY KEY, nickname text)")
	s.runSQL(setKey + "; BEGIN; " + read + "; ALTER TABLE profiles DROP COLUMN nickname; COMMIT")
	return s.probeSQL(setKey + "; BEGIN; " + read)
}

func prepareResendOfDroppedTable(c *cluster) string {
	const setKey, insert = "SET domicile.idempotency_key = 'drop-drafts'", "INSERT INTO drafts VALUES (1)"
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE drafts (id int PRIMARY KEY)")
	s.runSQL(setKey + "; " + insert + "; DROP TABLE drafts")
	s.runSQL(setKey)
	err := retryOperation(func() error {
		_, err := s.Prepare(c.t.Context(), "", insert, nil)
		return err
	})
	if getServerError(err).Code == "23505" {
		return ""
	}
	return describeError(err)
}
