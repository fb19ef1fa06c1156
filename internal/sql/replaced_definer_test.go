package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoutineThatBecomesADefinerLosesItsPublicGrant(t *testing.T) {
	const replacement = "CREATE OR REPLACE FUNCTION get_level() RETURNS int SECURITY DEFINER LANGUAGE sql AS $$ SELECT 2 $$"
	d := newTestDatabase(t)
	callAs := func(role string) string {
		previous := d.role
		d.role = role
		defer func() { d.role = previous }()
		return d.executeScript("SELECT get_level()")
	}
	d.mustExecute(`CREATE ROLE support LOGIN; CREATE ROLE intern LOGIN;
		CREATE FUNCTION get_level() RETURNS int LANGUAGE sql AS $$ SELECT 1 $$; GRANT EXECUTE ON FUNCTION get_level TO support`)
	original := d.store.Clone()
	d.mustExecute(replacement)
	require.Contains(t, callAs("support"), "> 2")
	require.Contains(t, callAs("intern"), "ERROR 42501")

	d.mustExecute("GRANT EXECUTE ON FUNCTION get_level TO PUBLIC; " + replacement)
	require.Contains(t, callAs("intern"), "> 2")

	d.store = original
	require.Equal(t, "CREATE FUNCTION", d.replayAsVersion2(replacement))
	require.Contains(t, callAs("intern"), "> 2")
}
