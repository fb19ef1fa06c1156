package knownissues

func takeOverAfterDeferredDerivation(c *cluster) string {
	s := c.openSession("eu")
	insertRiders(s)
	s.runSQL(`CREATE TABLE letters (home region, rider_id bigint, id bigint, greeting personal.text,
			PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders);
		CREATE PROCEDURE write_letter() LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_advisory_xact_lock(1);
			INSERT INTO letters SELECT home, id, 1, upper(name) FROM riders WHERE home = 'eu' AND id = 1;
		END $$`)
	// The lock keeps the call pending in the backup.
	s.runSQL("SELECT pg_advisory_lock(1)")
	s.runSQL("CALL domicile.defer('write_letter')")
	name := c.createBackup()
	settings := *oneRegion
	settings.BackupDirectory = c.getBackupPath()
	successor := startCluster(c.t, &settings)
	successor.runCommand("restore", name, "--dir", successor.GetDirectory())
	reader := successor.openSession("eu")
	successor.waitUntil("the restored call has run", func() bool { return reader.runSQL("SELECT count(greeting) FROM letters WHERE home = 'eu'") == "1" })
	purgeFirstRider(s)
	c.applyToNodes(c.Kill, "eu")
	successor.runCommand("backup", "take-over", "--dir", successor.GetDirectory())
	if reader.runSQL("SELECT count(greeting) FROM letters WHERE home = 'eu'") != "0" {
		return "the successor serves a value derived from an erased one"
	}
	return ""
}
