package knownissues

import (
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func copyRowThatVersion3Validated(c *cluster) string {
	restartWith := func(executable string) {
		require.NoError(c.t, c.Down())
		require.NoError(c.t, c.WithExecutable(executable).Up(c.t.Context()))
	}
	c.applyToNodes(c.Wipe, "eu")
	restartWith(devtest.BuildReleaseExecutable(c.t, "74db538"))
	c.openSession("eu").runSQL("CREATE TABLE users (id int PRIMARY KEY, email text CHECK (email = lower(email)))", "INSERT INTO users VALUES (1, lower('JOÃO'))")
	restartWith(devtest.BuildReleaseExecutable(c.t, "a83b7af"))
	restartWith(devtest.BuildExecutable(c.t))
	c.runCommand("upgrade", "finalize")
	return c.openSession("eu").probeSQL("INSERT INTO users SELECT 2, email FROM users", "23514")
}

func updateLaterColumnUnderExpandedRowCondition(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE toll_gates (id int PRIMARY KEY)", "INSERT INTO toll_gates VALUES (1)",
		"CREATE FUNCTION refuse_gate_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'the trigger has fired'; END $$",
		"CREATE TRIGGER refuse_change BEFORE UPDATE ON toll_gates FOR EACH ROW WHEN (ROW(OLD.*) IS DISTINCT FROM ROW(NEW.*)) EXECUTE FUNCTION refuse_gate_change()",
		"ALTER TABLE toll_gates ADD lane_count int")
	return s.probeSQL("UPDATE toll_gates SET lane_count = 2", "P0001")
}
