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

func reuseKeyWithRepeatedPersonalValue(c *cluster) string {
	const insert = "SET domicile.idempotency_key = 'add-member'; INSERT INTO keyed_members (name, initial, id) " +
		"VALUES ('Rosalind Franklin', domicile.disclose(left('Rosalind Franklin', 1)), "
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE keyed_members (id int PRIMARY KEY, name personal.text, initial text)")
	s.runSQL(insert + "1)")
	err := retryOperation(func() error {
		_, err := s.trySQL(insert + "2)")
		return err
	})
	if getServerError(err).Code == "22023" {
		return ""
	}
	return describeError(err)
}
