package sql

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const comparisonRefusal = "ERROR 42501: permission denied to compare a personal value with shared data in a transaction that writes"

// newZonesDatabase has the roles app and discloser, which differ only in domicile_disclose.
func newZonesDatabase(t *testing.T) *testDatabase {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE riders (home region, id bigint, zip personal.text, phone personal.text, age personal.int8,
			profile personal.jsonb, note text, total bigint, PRIMARY KEY (home, id), UNIQUE (home, phone));
		CREATE TABLE global.zones (zip text PRIMARY KEY, number bigint);
		INSERT INTO global.zones VALUES ('10115', 30), ('20095', 31), ('1', 1), ('0', 0);
		CREATE FUNCTION conceal_zone() RETURNS personal.text LANGUAGE sql AS 'SELECT max(zip) FROM global.zones';
		CREATE FUNCTION are_equal(a personal.text, b personal.text) RETURNS boolean LANGUAGE plpgsql AS
			'BEGIN IF a = b THEN RETURN true; END IF; RETURN false; END';
		CREATE USER app IN ROLE domicile_read_personal; CREATE USER discloser IN ROLE app, domicile_disclose;
		GRANT ALL ON ALL TABLES IN SCHEMA public, global TO app`)
	d.mustExecute(`INSERT INTO riders VALUES ('eu', 1, '10115', '20095', 30, '{"10115": 1}', 'note', 30)`)
	return d
}

// executeAs runs script as role, and discards its writes.
func (d *testDatabase) executeAs(role, script string, arguments ...string) string {
	session := *d
	session.role = role
	return session.executeScript(script, arguments...)
}

var sharedComparisons = []string{
	"UPDATE riders r SET note = (SELECT z.zip FROM global.zones z WHERE z.zip = r.zip)",
	"UPDATE riders r SET note = z.zip FROM global.zones z WHERE r.zip LIKE z.zip",
	"UPDATE riders r SET note = (SELECT max(CASE z.zip WHEN r.zip THEN z.zip END) FROM global.zones z)",
	"UPDATE riders r SET note = (SELECT max(z.zip) FILTER (WHERE z.zip <= r.zip) FROM global.zones z)",
	"UPDATE riders SET note = (SELECT z.zip FROM global.zones z WHERE z.zip IN (SELECT zip FROM riders))",
	"UPDATE riders r SET note = (SELECT string_agg(d.zip, NULL) FROM global.zones i, global.zones d WHERE starts_with(substr(r.zip, i.number::int), d.zip))",
	"UPDATE riders r SET total = (SELECT max(n) FROM (SELECT row_number() OVER () n FROM global.zones) d WHERE n < r.age)",
	"UPDATE riders r SET note = (SELECT z.zip FROM global.zones z WHERE nullif(z.zip, r.zip) IS NULL)",
	"UPDATE riders r SET note = (SELECT z.zip FROM global.zones z WHERE r.profile -> z.zip IS NOT NULL)",
	"UPDATE riders r SET note = (SELECT max(z.zip) FROM global.zones z WHERE substring(r.zip FROM z.zip) IS NOT NULL)",
	"UPDATE riders r SET note = (SELECT zip FROM (SELECT z.zip, z.zip::personal.text AS copy FROM global.zones z) c WHERE copy = r.zip)",
	"UPDATE riders r SET note = (SELECT z.zip FROM global.zones z WHERE are_equal(z.zip, r.zip))",
	"UPDATE riders o SET note = (SELECT z.zip FROM global.zones z WHERE EXISTS (SELECT FROM riders WHERE home = o.home AND phone = z.zip))",
	"UPDATE riders SET note = NULL WHERE age = total",
	"UPDATE riders SET note = NULL WHERE zip = conceal_zone()",
	`INSERT INTO riders (home, id, phone, note) SELECT home, number + total, z.zip, z.zip FROM global.zones z, riders
		ON CONFLICT (home, phone) DO UPDATE SET note = excluded.note`,
	"UPDATE riders SET phone = note; UPDATE riders SET total = NULL WHERE phone = zip",
}

var sharedComparisonBodies = []string{
	`FOR z IN SELECT * FROM global.zones LOOP SELECT zip INTO v FROM global.zones WHERE number = z.number;
		UPDATE riders SET note = z.zip WHERE zip = v; END LOOP`,
	`FOR z IN SELECT * FROM global.zones LOOP BEGIN PERFORM age / (age - number) FROM riders, global.zones WHERE number = z.number;
		EXCEPTION WHEN others THEN UPDATE riders SET total = z.number; END; END LOOP`,
	`FOR z IN SELECT * FROM global.zones LOOP BEGIN
		INSERT INTO riders (home, id, phone) SELECT 'eu', number + 2, zip FROM global.zones WHERE number = z.number;
		EXCEPTION WHEN others THEN UPDATE riders SET note = z.zip; END; END LOOP`,
}

func TestComparisonWithSharedDataIsADisclosure(t *testing.T) {
	d := newZonesDatabase(t)
	check := func(script, description string) {
		assert.Contains(t, d.executeAs("app", script), comparisonRefusal, description)
		assert.NotContains(t, d.executeAs("discloser", script), "ERROR", description)
	}
	for _, script := range sharedComparisons {
		check(script, script)
	}
	const query, write = "SELECT id FROM riders WHERE age = total", "UPDATE riders SET note = NULL"
	check(query+";"+write, "a comparison before a write")
	check(write+";"+query, "a comparison after a write")
	for _, body := range append(sharedComparisonBodies, sharedComparisons...) {
		d.mustExecute(fmt.Sprintf("CREATE OR REPLACE PROCEDURE p() LANGUAGE plpgsql AS $$ %s $$", wrapBody(body)))
		check("CALL p()", body)
		assert.Contains(t, d.mustExecute("SELECT discloses FROM domicile.disclosures WHERE routine = 'p'"), "> t", body)
	}
}

func wrapBody(statements string) string {
	if statements[:3] != "FOR" {
		return "BEGIN " + statements + "; END"
	}
	return "DECLARE z record; v personal.text; BEGIN " + statements + "; END"
}

func TestBranchesAndReadsNeedNoDisclosePrivilege(t *testing.T) {
	d := newZonesDatabase(t)
	d.mustExecute("CREATE PROCEDURE set_zone() SECURITY DEFINER LANGUAGE sql AS $$" + sharedComparisons[0] + "$$; GRANT EXECUTE ON PROCEDURE set_zone TO app")
	for _, script := range []string{
		"SELECT z.zip FROM riders r JOIN global.zones z USING (zip)",
		"CALL set_zone()",
		"UPDATE riders SET note = 'found' WHERE home = 'eu' AND phone = '20095'",
		"UPDATE riders SET note = CASE WHEN age >= 18 OR total > 0 THEN 'adult' END WHERE zip IS NULL OR substring(zip FOR 1) IN ('1', '2')",
		"UPDATE riders SET total = 0 WHERE zip IN (SELECT phone FROM riders) OR are_equal(zip, phone)",
		"UPDATE riders SET zip = (profile ->> 'key') || note, age = age + total, phone = note WHERE age > 1",
	} {
		assert.NotContains(t, d.executeAs("app", script), "ERROR", script)
	}
}

func TestRevokeStopsAComparisonThatIsOrderedAfterIt(t *testing.T) {
	d := newZonesDatabase(t)
	session := *d
	session.role, session.serial = "discloser", 100
	run := session.startTransaction(sharedComparisons[0], Reconnaissance)
	require.NoError(t, run.err)
	d.mustExecute("REVOKE domicile_disclose FROM discloser")
	_, _, err := d.replayRun(run)
	require.True(t, sqlerr.HasCode(err, sqlerr.InsufficientPrivilege), err)

	program := run.EncodeProgram(run.calls)
	_, stepCountLength := binary.Uvarint(program[1:])
	version1Program := append([]byte{1}, program[1+stepCountLength:]...)
	_, isCommitted, err := d.replica.Replay(d.loadCatalog(), d.cloneStore(d.home), version1Program, false)
	require.NoError(t, err)
	require.True(t, isCommitted)
}
