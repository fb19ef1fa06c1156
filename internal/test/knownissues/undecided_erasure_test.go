package knownissues

func decideErasureAfterRename(c *cluster) string {
	const createGuests = "CREATE TABLE guests (home region, id bigint, name personal.text, PRIMARY KEY (home, id))"
	s := c.openSession("eu")
	s.runSQL(createGuests)
	s.runSQL("CREATE PROCEDURE erase_guest() LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('guests', 'eu', 1); END $$")
	s.runSQL("INSERT INTO guests VALUES ('eu', 2, '" + canary + "') ON CONFLICT DO NOTHING")
	c.createBackup()
	s.runSQL("ALTER TABLE guests RENAME TO former_guests")
	s.runSQL(createGuests)
	s.runSQL("CALL domicile.defer('erase_guest')")
	c.waitUntil("the deferred erasure has run", func() bool { return s.runSQL("SELECT count(*) FROM domicile.erasures") != "0" })
	s.runSQL("ALTER TABLE guests RENAME TO visitors")
	s.runSQL("CALL domicile.erase_reused_key('visitors', 'eu', 1, 'current')")
	c.waitUntil("the decision is purged", func() bool { return s.runSQL("SELECT count(purged_at) FROM domicile.erasures") != "0" })
	if s.runSQL("SELECT count(purged_at) FROM domicile.erasures WHERE subject_table = 'guests'") == "0" {
		return "the deferred erasure stays pending"
	}
	return ""
}
