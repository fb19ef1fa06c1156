package sql

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

const requestTripQuery = "SELECT request_trip('eu', 1, 1, 'eu', 1, 1, 'standard', 5, 48.1, 11.5, 'canary-dropoff')"

func newRidesDatabase(t testing.TB) *testDatabase {
	d := newTestDatabase(t)
	d.mustExecute(workload.RidesSQL + "INSERT INTO global.fare_rules VALUES ('standard', 300, 100)")
	d.mustExecute(`INSERT INTO cities VALUES ('eu', 1, 100); INSERT INTO city_ledgers VALUES ('eu', 1, 0, 0);
		INSERT INTO accounts VALUES ('eu', 1, 10000), ('eu', 2, 0);
		INSERT INTO riders VALUES ('eu', 1, 'canary-name', 'canary-phone', 'canary-card', 1, NULL);
		INSERT INTO drivers VALUES ('eu', 1, 'canary-driver', 1, 2, 1, 1, true, 0)`)
	return d
}

func (d *testDatabase) prepareText(text string, parameterOIDs ...uint32) (*Prepared, error) {
	statements, err := parser.Parse(text)
	require.NoError(d.t, err)
	return d.gateway.Prepare(d.loadCatalog(), statements[0], parameterOIDs)
}

func TestCanaryCheckFindsSharedValue(t *testing.T) {
	run := newRidesDatabase(t).startTransaction("UPDATE trips SET state = 'Canary'", Reconnaissance)
	require.Error(t, checkCanary("program", run.EncodeProgram(run.calls)))
}

func TestPreparedFlags(t *testing.T) {
	d := newRidesDatabase(t)
	// The effects of get_second become known only after it has been compiled, inside get_first.
	d.mustExecute(`CREATE FUNCTION get_second() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN get_first(); END';
		CREATE FUNCTION get_first() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM get_second(); DELETE FROM cities; RETURN 1; END'`)
	for text, expected := range map[string]string{
		"SELECT id FROM riders WHERE name IS NULL":      "rows",
		"SELECT name FROM riders":                       "rows uses returns",
		"SELECT id FROM riders WHERE name = $1":         "rows uses",
		"SELECT start_trip('eu', 1, 1)":                 "rows homed",
		"SELECT get_second()":                           "rows homed",
		"SELECT get_first()":                            "rows homed",
		"DELETE FROM global.fare_rules":                 "global",
		"DROP TABLE missing":                            "global",
		"EXPLAIN DELETE FROM cities":                    "rows",
		"CALL domicile.erase('riders', 'eu', 1)":        "homed erases",
		"DO 'BEGIN DELETE FROM global.fare_rules; END'": "global",
	} {
		p, err := d.prepareText(text)
		require.NoError(t, err, text)
		var flags []string
		for i, isSet := range []bool{p.ReturnsRows, p.WritesHomed, p.WritesGlobal, p.UsesPersonal, p.ReturnsPersonal, p.Erases} {
			if isSet {
				flags = append(flags, []string{"rows", "homed", "global", "uses", "returns", "erases"}[i])
			}
		}
		assert.Equal(t, expected, strings.Join(flags, " "), text)
	}
}

func TestParameterTypes(t *testing.T) {
	d := newRidesDatabase(t)
	const int4OID, boolOID, pointOID = 23, 16, 600
	p, err := d.prepareText("SELECT name, 7 FROM riders WHERE id = $1 AND account_id = $2 AND phone = $3", int4OID, 0, 0, boolOID)
	require.NoError(t, err)
	require.Equal(t, []value.Type{{Kind: value.Int4}, {Kind: value.Int8}, {Kind: value.Text, IsPersonal: true}, {Kind: value.Bool}}, p.ParameterTypes)
	require.Equal(t, Column{Name: "name", Type: value.NewType(value.Text), TableOID: d.loadCatalog().FindTable("", "riders").OID, Number: 3}, p.Columns[0])

	_, err = d.gateway.NewTransaction(Environment{}).Bind(p, nil)
	require.True(t, sqlerr.HasCode(err, sqlerr.UndefinedParameter), err)
	_, err = d.prepareText("SELECT $1", pointOID)
	require.True(t, sqlerr.HasCode(err, sqlerr.FeatureNotSupported), err)
}

func TestCatalogChangeOutdatesOnlyDependents(t *testing.T) {
	for change, isOutdating := range map[string]bool{
		"CREATE TABLE other (id int PRIMARY KEY)":          false,
		"ALTER TABLE accounts ALTER balance SET DEFAULT 0": true,
		"DROP TABLE accounts":                              true,
		"DROP FUNCTION transfer":                           true,
		"CREATE OR REPLACE FUNCTION transfer(p_from_home region, p_from_id bigint, p_to_home region, p_to_id bigint, p_cents bigint) " +
			"RETURNS boolean LANGUAGE sql AS 'SELECT true'": true,
	} {
		for _, isCached := range []bool{false, true} {
			d := newRidesDatabase(t)
			const query = "SELECT transfer('eu', 1, 'eu', 2, 5)"
			if isCached {
				d.mustExecute(query)
			}
			run := d.startTransaction(query, Reconnaissance)
			d.mustExecute(change)
			require.Equal(t, !isOutdating, run.calls[0].Prepared.IsCurrent(d.loadCatalog()), change)
			_, _, err := d.replayRun(run)
			require.Equal(t, isOutdating, errors.Is(err, kv.ErrStaleGuess), change)
			require.True(t, isOutdating || err == nil, change)
		}
	}
}

// A rider is busy during the reconnaissance and free during the replay, and a transfer's source runs
// dry only during the reconnaissance. Only probing covers what the replay then touches.
func TestProbesCoverSkippedStatements(t *testing.T) {
	for _, c := range []struct{ before, query, after string }{
		{"UPDATE riders SET active_trip = 9", requestTripQuery, "UPDATE riders SET active_trip = NULL"},
		{"UPDATE accounts SET balance = 0", "SELECT transfer('eu', 1, 'eu', 2, 5)", "UPDATE accounts SET balance = 9"},
		{requestTripQuery + "; SELECT start_trip('eu', 1, 1)", "SELECT complete_trip('eu', 1, 1)", "UPDATE accounts SET balance = 0"},
	} {
		for _, mode := range []RunMode{Reconnaissance, ReconnaissanceAllBranches} {
			d := newRidesDatabase(t)
			d.mustExecute(c.before)
			run := d.startTransaction(c.query, mode)
			d.mustExecute(c.after)
			store, _, err := d.replayRun(run)
			require.NoError(t, err)
			err = checkFootprint(run.store.Accesses, store.Accesses)
			require.Equal(t, mode == ReconnaissanceAllBranches, err == nil, "%s: %v", c.query, err)
		}
	}
}

func TestProbingIsLinear(t *testing.T) {
	const branchCount = 30
	d := newRidesDatabase(t)
	d.mustExecute("CREATE FUNCTION recurse(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN " +
		strings.Repeat("IF n > 0 THEN PERFORM 1 FROM cities; PERFORM recurse(n); RETURN; END IF; ", branchCount) + "END $$")
	run := d.startTransaction("SELECT recurse(0)", ReconnaissanceAllBranches)
	require.NoError(t, run.err)
	require.Len(t, run.store.Accesses, branchCount*(len(testRegions)+1), "one scan of each region and of home world")
}

func TestChangedPersonalInputIsRetried(t *testing.T) {
	d := newRidesDatabase(t)
	run := d.startTransaction("UPDATE riders SET name = name || '!' RETURNING name", Reconnaissance)
	d.mustExecute("UPDATE riders SET name = 'canary-changed'")
	_, _, err := d.replayRun(run)
	require.ErrorIs(t, err, kv.ErrStaleGuess)

	run.Restart()
	run.store = d.cloneStore(d.home)
	_, err = run.Run(d.loadCatalog(), run.store, run.calls[0], Reconnaissance)
	require.NoError(t, err)
	_, results, err := d.replayRun(run)
	require.Equal(t, "name:text\n> canary-changed!\nUPDATE 1", formatOutcome(run, results, err))
}

func TestInteractiveTransaction(t *testing.T) {
	const script = `SELECT name, random(), balance > 0 FROM riders, accounts WHERE accounts.id = 1;
		INSERT INTO cities VALUES ('eu', 2, 100); UPDATE drivers SET cell_id = 2 WHERE available`
	for concurrentWrite, isConflict := range map[string]bool{
		"UPDATE accounts SET balance = balance + 1": false,
		"UPDATE accounts SET balance = 0":           true,
		"UPDATE riders SET name = 'canary-other'":   true,
		"UPDATE drivers SET available = false":      true,
		"INSERT INTO cities VALUES ('eu', 2, 1)":    true,
	} {
		d := newRidesDatabase(t)
		run := d.startTransaction(script, Reconnaissance)
		require.NoError(t, run.err)
		for i, call := range run.calls {
			run.ExpectResult(call, run.results[i])
		}
		d.mustExecute(concurrentWrite)
		_, _, err := d.replayRun(run)
		require.Equal(t, isConflict, sqlerr.HasCode(err, sqlerr.SerializationFailure), concurrentWrite)
		require.True(t, isConflict || err == nil, concurrentWrite)
	}
}

func TestReplayRefusesResultThatGatewayCannotReveal(t *testing.T) {
	d := newRidesDatabase(t)
	d.mustExecute("UPDATE drivers SET available = false")
	d.home = 1
	run := d.startTransaction("UPDATE drivers SET cell_id = 2 WHERE available RETURNING lat", Reconnaissance)
	require.NoError(t, run.err)
	d.mustExecute("UPDATE drivers SET available = true")
	_, _, err := d.replayRun(run)
	require.True(t, sqlerr.HasCode(err, sqlerr.InsufficientPrivilege), err)
}

func TestRevealOfErasedValue(t *testing.T) {
	run := newRidesDatabase(t).startTransaction("SELECT name FROM riders", ReadOnly)
	err := run.Reveal(run.results[0], func(txn.Reference) ([]byte, bool) { return nil, false })
	require.True(t, sqlerr.HasCode(err, sqlerr.SerializationFailure), err)
}

func TestEnvironmentTravelsInProgram(t *testing.T) {
	d := newTestDatabase(t)
	run := d.startTransaction("SELECT now()::text, current_user", Reconnaissance)
	var err error
	run.calls[0].zone, err = value.LoadTimeZone("Asia/Tokyo")
	require.NoError(t, err)
	_, results, err := d.replayRun(run)
	require.Contains(t, formatOutcome(run, results, err), "> 2026-01-01 09:00:00+09 | tester")
}

func TestRepeatedStatementIsEncodedOnce(t *testing.T) {
	d := newRidesDatabase(t)
	run := d.startTransaction(strings.Repeat("UPDATE accounts SET balance = balance + 1 WHERE id = 2; SELECT 1;", 3), Reconnaissance)
	require.Equal(t, 1, bytes.Count(run.EncodeProgram(run.calls), []byte("UPDATE accounts")))
	_, _, err := d.replayRun(run)
	require.NoError(t, err)
	require.Contains(t, d.mustExecute("SELECT balance FROM accounts WHERE id = 2"), "> 3\n")
}

func TestLongValuesList(t *testing.T) {
	const rowCount = 10_000
	rows := make([]string, rowCount)
	for i := range rows {
		rows[i] = fmt.Sprintf("('eu', %d, 'canary-%d', 1)", i+2, i)
	}
	d := newRidesDatabase(t)
	run := d.startTransaction("INSERT INTO riders (home, id, name, account_id) VALUES "+strings.Join(rows, ","), Reconnaissance)
	_, results, err := d.replayRun(run)
	require.Equal(t, fmt.Sprint("INSERT 0 ", rowCount), formatOutcome(run, results, err))
}

func TestTruncatedInputIsRefused(t *testing.T) {
	d := newRidesDatabase(t)
	run := d.startTransaction(requestTripQuery+"; UPDATE riders SET name = upper(name) RETURNING id", Reconnaissance)
	program, c := run.EncodeProgram(run.calls), d.loadCatalog()
	for length := range len(program) {
		encoded, commit, err := d.replica.Replay(c, d.cloneStore(kvtest.NoGateway), program[:length], true)
		require.NoError(t, err)
		require.False(t, commit)
		_, err = run.DecodeResults(run.calls, encoded)
		require.True(t, sqlerr.HasCode(err, sqlerr.DataCorrupted), "length %d: %v", length, err)
	}
	encoded, commit, _ := d.replica.Replay(c, d.cloneStore(kvtest.NoGateway), program, true)
	require.True(t, commit)
	for length := range len(encoded) {
		_, err := run.DecodeResults(run.calls, encoded[:length])
		require.True(t, sqlerr.HasCode(err, sqlerr.DataCorrupted), "length %d: %v", length, err)
	}
}

// faultyStore calls fail on every Get.
type faultyStore struct {
	kv.Store
	fail func() error
}

func (s faultyStore) Get(txn.Key, kv.Flags) (row.Row, error) { return nil, s.fail() }

func TestStoreFailures(t *testing.T) {
	d := newRidesDatabase(t)
	run := d.startTransaction(requestTripQuery, Reconnaissance)
	program, c, signal := run.EncodeProgram(run.calls), d.loadCatalog(), errors.New("scheduling signal")
	_, _, err := d.replica.Replay(c, faultyStore{d.store, func() error { return signal }}, program, true)
	require.Same(t, signal, err)

	encoded, commit, err := d.replica.Replay(c, faultyStore{d.store, func() error { panic(canary) }}, program, true)
	require.NoError(t, err)
	require.False(t, commit)
	require.NoError(t, checkCanary("results", encoded))
	_, err = run.DecodeResults(run.calls, encoded)
	require.True(t, sqlerr.HasCode(err, sqlerr.InternalError), err)

	_, _, err = d.replayRun(run)
	require.NoError(t, err, "a pooled execution kept state from a panic")
}

func TestInterruptEndsEndlessRead(t *testing.T) {
	d := newTestDatabase(t)
	// The last two take few steps, but one such call can take a second.
	for _, text := range []string{"DO 'BEGIN LOOP END LOOP; END'", "SELECT 'a' ~ 'b'", "SELECT exp(1.5)"} {
		p, err := d.prepareText(text)
		require.NoError(t, err)
		transaction := d.gateway.NewTransaction(Environment{Interrupt: func() error { return sqlerr.New(sqlerr.QueryCanceled, "canceled") }})
		call, err := transaction.Bind(p, nil)
		require.NoError(t, err)
		_, err = transaction.Run(d.loadCatalog(), d.store, call, ReadOnly)
		require.True(t, sqlerr.HasCode(err, sqlerr.QueryCanceled), err)
	}
}

func TestConcurrentReplaysAgree(t *testing.T) {
	d := newRidesDatabase(t)
	run := d.startTransaction(requestTripQuery+"; SELECT start_trip('eu', 1, 1); SELECT complete_trip('eu', 1, 1)", Reconnaissance)
	program, c := run.EncodeProgram(run.calls), d.loadCatalog()
	var group sync.WaitGroup
	stores := make([]*kvtest.Store, 32)
	for i := range stores {
		stores[i] = d.cloneStore(kvtest.NoGateway)
	}
	for _, store := range stores {
		group.Go(func() {
			_, commit, err := d.replica.Replay(c, store, program, true)
			assert.True(t, commit, err)
		})
	}
	group.Wait()
	for _, store := range stores {
		require.True(t, store.HasEqualRows(run.store))
	}
}

func TestHasDependencies(t *testing.T) {
	d := newRidesDatabase(t)
	d.mustExecute("CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'")
	for text, expected := range map[string]bool{
		"SELECT abs(1), now()": false, "SELECT 1 FROM cities": true, "SELECT get_one()": true,
		"SELECT date(now())": true, "DO 'BEGIN DELETE FROM missing; END'": true,
	} {
		p, err := d.prepareText(text)
		require.NoError(t, err, text)
		assert.Equal(t, expected, p.HasDependencies(), text)
	}
}

// date(x) is a cast until a routine has that name. Replicas must agree whatever their caches hold.
func TestNewRoutineOutdatesCastOfSameName(t *testing.T) {
	for _, isCached := range []bool{false, true} {
		d := newRidesDatabase(t)
		const query = "UPDATE trips SET state = date(now())::text"
		if isCached {
			d.mustExecute(query)
		}
		run := d.startTransaction(query, Reconnaissance)
		d.mustExecute("CREATE FUNCTION date(timestamptz) RETURNS int LANGUAGE sql AS 'SELECT 1'")
		_, _, err := d.replayRun(run)
		require.ErrorIs(t, err, kv.ErrStaleGuess, "isCached=%t", isCached)
	}
}

func TestRaisedErrorIsNoSignal(t *testing.T) {
	d := newRidesDatabase(t)
	run := d.startTransaction("DO $$ BEGIN DELETE FROM trips; RAISE SQLSTATE '40001'; END $$", Reconnaissance)
	_, _, replayErr := d.replayRun(run)
	for _, err := range []error{run.err, replayErr} {
		require.Equal(t, sqlerr.SerializationFailure, sqlerr.Convert(err).Code)
		require.True(t, sqlerr.Convert(err).IsRaised)
		require.False(t, sqlerr.HasCode(err, sqlerr.SerializationFailure))
	}
}
