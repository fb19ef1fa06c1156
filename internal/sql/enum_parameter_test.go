package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func newEnumDatabase(t *testing.T, version clusterversion.Version) *testDatabase {
	d := newTestDatabaseAt(t, version)
	d.mustExecute(`CREATE TYPE state AS ENUM ('requested', 'paid'); CREATE TYPE other AS ENUM ('paid', 'requested');
		CREATE TABLE payments (state state PRIMARY KEY, history state[], amount int)`)
	d.mustExecute("INSERT INTO payments VALUES ('requested')")
	return d
}

func (d *testDatabase) prepareWithOIDs(text string, parameterOIDs ...uint32) *Prepared {
	statements, err := parser.Parse(text)
	require.NoError(d.t, err)
	prepared, err := d.gateway.Prepare(d.loadCatalog(), statements[0], parameterOIDs)
	require.NoError(d.t, err)
	return prepared
}

func TestEnumParameterComparesByLabelOrderFromVersion5(t *testing.T) {
	for version, expected := range map[clusterversion.Version]string{4: "UPDATE 0", 5: "UPDATE 1"} {
		d := newEnumDatabase(t, version)
		require.Equal(t, expected, d.executeScript("UPDATE payments SET amount = 1 WHERE state = $1 AND $1 < 'paid'", "requested"))
	}
}

func TestReplayKnowsTheDeclaredEnumType(t *testing.T) {
	d := newEnumDatabase(t, 5)
	oid := d.prepareWithOIDs("SELECT $1::state").ParameterTypes[0].OID()
	run := d.runStatements("", Reconnaissance)
	call, err := run.Bind(d.prepareWithOIDs("UPDATE payments SET amount = 1 WHERE $1 < $2", oid, oid), []value.Value{value.NewText("requested"), value.NewText("paid")})
	require.NoError(t, err)
	run.calls = []*Call{call}
	run.runCall(d.loadCatalog(), call, Reconnaissance)
	_, results, err := d.replayRun(run)
	require.NoError(t, err)
	require.Equal(t, "UPDATE 1", results[0].Tag)
}

func TestEnumParametersKeepTheirDescribedTypes(t *testing.T) {
	const text = "UPDATE payments SET history = $1, amount = $2 WHERE state = $3"
	for _, version := range []clusterversion.Version{4, 5} {
		d := newEnumDatabase(t, version)
		described := d.prepareWithOIDs(text)
		previous := described
		for _, change := range []func(){
			func() { d.mustExecute("ALTER TABLE payments ALTER amount TYPE bigint") },
			func() { d.raiseClusterVersion(5) },
			func() { d.mustExecute("ALTER TYPE state ADD VALUE 'refunded'") },
		} {
			change()
			kept, isKept := d.gateway.KeepParameterTypes(d.prepareWithOIDs(text), previous, nil)
			require.True(t, isKept)
			require.Equal(t, described.ParameterTypes, kept.ParameterTypes)
			previous = kept
		}
		d.mustExecute("ALTER TABLE payments DROP history, ADD history int")
		_, isKept := d.gateway.KeepParameterTypes(d.prepareWithOIDs(text), previous, nil)
		require.False(t, isKept)
	}
}

func TestForeignKeyBetweenTwoEnumsIsRefusedUnlessLogged(t *testing.T) {
	const definition = "CREATE TABLE refunds (state other REFERENCES payments)"
	for version, expectsCommit := range map[clusterversion.Version]bool{4: true, 5: false} {
		d := newEnumDatabase(t, version)
		run := d.startTransaction(definition, Reconnaissance)
		require.ErrorContains(t, run.err, "cannot be implemented")
		_, isCommit, err := d.replica.Replay(d.loadCatalog(), d.cloneStore(d.home), run.EncodeProgram(run.calls), false)
		require.NoError(t, err)
		require.Equal(t, expectsCommit, isCommit)
	}
}

func TestReturnQueryRefusesAnotherEnumFromVersion5(t *testing.T) {
	for version, expected := range map[clusterversion.Version]string{4: "> requested", 5: "ERROR 42804"} {
		d := newEnumDatabase(t, version)
		d.mustExecute("CREATE FUNCTION list_states() RETURNS SETOF other LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT state FROM payments; END $$")
		require.Contains(t, d.sequenceScript("SELECT list_states()"), expected)
	}
}

func TestDeferredRoutineTakesEnumsFromVersion5(t *testing.T) {
	d := newEnumDatabase(t, 4)
	d.mustExecute("CREATE PROCEDURE pay(s state, h state[]) LANGUAGE sql AS 'INSERT INTO payments VALUES (s, h)'")
	const deferral = "CALL domicile.defer('pay', 'paid'::state, '{requested,NULL}')"
	require.Contains(t, d.executeScript(deferral), "ERROR 0A000")
	d.raiseClusterVersion(5)
	d.mustExecute(deferral)
	require.Contains(t, d.executeScript("CALL domicile.defer('pay', 'missing', '{}')"), "ERROR 22P02")
	require.Contains(t, d.executeScript("CALL domicile.defer('pay', 'paid', '{missing}')"), "ERROR 22P02")
}
