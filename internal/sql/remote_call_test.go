package sql

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const remoteCallSchema = `
	CREATE TABLE users (home region, id int, name personal.text, city int, joined timestamptz, PRIMARY KEY (home, id), UNIQUE (home, name));
	CREATE INDEX ON users (home, city);
	CREATE TABLE orders (home region, user_id bigint, id int, total numeric, note text, PRIMARY KEY (home, user_id, id));
	CREATE INDEX ON orders (home, user_id, total);
	CREATE TABLE codes (home region, code text, PRIMARY KEY (home, code));
	CREATE TABLE global.rates (city int PRIMARY KEY, rate int);
	CREATE FUNCTION add_one(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n + 1'`

func newRemoteCallDatabase(t *testing.T) *testDatabase {
	d := newTestDatabase(t)
	d.mustExecute(remoteCallSchema)
	d.mustExecute("INSERT INTO global.rates VALUES (7, 70)")
	d.mustExecute(`INSERT INTO users VALUES ('eu', 7, 'canary', 7, '2026-01-01 20:00Z'); INSERT INTO codes VALUES ('eu', 'x');
		INSERT INTO orders VALUES ('eu', 7, 1, 1.50, 'a'), ('eu', 7, 2, 2.25, NULL)`)
	return d
}

// prepareRemoteCall returns text with 7 for each parameter.
func (d *testDatabase) prepareRemoteCall(text string) (*Prepared, []value.Value) {
	statements, err := parser.Parse(text)
	require.NoError(d.t, err)
	prepared, err := d.gateway.Prepare(d.loadCatalog(), statements[0], nil)
	require.NoError(d.t, err, text)
	arguments := make([]value.Value, len(prepared.ParameterTypes))
	for i := range arguments {
		arguments[i] = value.NewInt(7)
	}
	return prepared, arguments
}

// encodeRemoteCall returns nil if prepared is no remote call.
func (d *testDatabase) encodeRemoteCall(prepared *Prepared, arguments []value.Value, call RemoteCall) ([]byte, Location) {
	var encoded codec.Writer
	location, isEncoded := d.gateway.EncodeRemoteCall(&encoded, prepared, arguments, &call)
	if !isEncoded {
		return nil, location
	}
	return encoded, location
}

// encodeDataRows returns the result of a remote call that equals result. It shares no framing with CallRunner.
func encodeDataRows(t *testing.T, result *Result, call RemoteCall) []byte {
	encoded := binary.BigEndian.AppendUint32(nil, uint32(len(result.Rows)))
	for _, row := range result.Rows {
		message := pgproto3.DataRow{Values: make([][]byte, len(row))}
		for index, field := range row {
			switch {
			case field.IsNull():
			case call.ResultFormats.IsBinary(index):
				message.Values[index] = field.AppendBinary([]byte{}, result.Columns[index].Type)
			default:
				message.Values[index] = field.AppendText([]byte{}, call.TimeZone)
			}
		}
		var err error
		encoded, err = message.Encode(encoded)
		require.NoError(t, err)
	}
	return encoded
}

func TestRemoteCallReadsOnlyItsLocationAndGivesTheLocalResult(t *testing.T) {
	d := newRemoteCallDatabase(t)
	zone, err := value.LoadTimeZone("Asia/Tokyo")
	require.NoError(t, err)
	environment := Environment{Now: testNow, Role: d.role, TimeZone: zone}
	for _, text := range []string{
		"SELECT name, city FROM users WHERE home = 'eu' AND id = $1",
		"SELECT joined::date, now() FROM users WHERE home = 'eu' AND id = 7",
		"SELECT id FROM users WHERE home = 'eu' AND city = $1",
		"SELECT FROM orders WHERE home = 'eu' AND user_id = 7",
		"SELECT note FROM orders WHERE home = 'eu' AND user_id = 7 AND total > 1 ORDER BY total DESC LIMIT 5",
		"SELECT sum(total) FROM orders WHERE home = 'us' AND user_id = $1",
		"SELECT code FROM codes WHERE home = 'eu' AND code = 'x'",
		"SELECT u.name, o.total FROM users u JOIN orders o ON o.home = u.home AND o.user_id = u.id WHERE u.home = 'eu' AND u.id = $1",
		"SELECT (SELECT count(*) FROM orders WHERE home = 'eu' AND user_id = 7) FROM users WHERE home = 'eu' AND id = $1",
		"SELECT rate FROM users JOIN global.rates USING (city) WHERE home = 'eu' AND id = $1",
	} {
		prepared, arguments := d.prepareRemoteCall(text)
		remoteCall := RemoteCall{Now: testNow, Role: d.role, TimeZone: zone}
		encoded, location := d.encodeRemoteCall(prepared, arguments, remoteCall)
		require.NotNil(t, encoded, text)

		store := d.cloneStore(d.home)
		actual, err := d.replica.NewCallRunner(store, d.home).RunCall(d.loadCatalog(), encoded, nil)
		require.NoError(t, err, text)
		observed := Location{Home: txn.Global}
		for _, access := range store.Accesses {
			key := access.Span.Start
			if key.GetHome() == txn.Global {
				observed.ReadsGlobal = true
				continue
			}
			require.Equal(t, location.Bucket, key.GetBucket(), text)
			observed.Home, observed.Bucket = key.GetHome(), key.GetBucket()
		}
		observed.ReadsPersonal = strings.Contains(text, "name")
		require.Equal(t, observed, location, text)

		local, localStore := d.gateway.NewTransaction(environment), d.cloneStore(d.home)
		call, err := local.Bind(prepared, arguments)
		require.NoError(t, err)
		expected, err := local.Run(d.loadCatalog(), localStore, call, ReadOnly)
		require.NoError(t, err)
		require.NoError(t, local.Reveal(expected, localStore.Resolve))
		require.Equal(t, encodeDataRows(t, expected, remoteCall), actual, text)
	}
}

func TestStatementsThatAreNoRemoteCalls(t *testing.T) {
	d := newRemoteCallDatabase(t)
	const fromUser = " FROM users WHERE home = 'eu' AND id = $1"
	for _, text := range []string{
		"SELECT 1",
		"SELECT rate FROM global.rates WHERE city = 7",
		"SELECT city FROM users WHERE id = 7",
		"SELECT city FROM users WHERE home = 'eu' AND id > 6",
		"SELECT city FROM users WHERE home = 'eu' AND id IN (7, 8)",
		"SELECT city FROM users WHERE home = 'eu' AND id = NULL",
		"SELECT city FROM users WHERE home = NULL AND id = 7",
		"SELECT city FROM users WHERE home = 'eu' AND id = 'seven'",
		"SELECT city FROM users WHERE home = 'mars' AND id = 7",
		"SELECT id FROM users WHERE home = 'eu' AND name = 'canary'",
		"SELECT joined FROM users WHERE home = 'eu' AND city = 7",
		"SELECT (SELECT city FROM users WHERE home = 'eu' AND id = 8)" + fromUser,
		"SELECT (SELECT city FROM users WHERE home = 'us' AND id = 7)" + fromUser,
		"SELECT (SELECT count(*) FROM orders WHERE home = 'eu' AND user_id = city)" + fromUser,
		"SELECT (SELECT count(*) FROM pg_class)" + fromUser,
		"SELECT (SELECT count(*) FROM domicile.erasures)" + fromUser,
		"SELECT add_one(city)" + fromUser,
		"SELECT random()" + fromUser,
		"SELECT current_setting('TimeZone')" + fromUser,
		"SELECT repeat('x', city)" + fromUser,
		"SELECT name ~ 'a+'" + fromUser,
		"SELECT city" + fromUser + " FOR UPDATE",
		"EXPLAIN SELECT city" + fromUser,
		"DELETE" + fromUser,
	} {
		prepared, arguments := d.prepareRemoteCall(text)
		encoded, _ := d.encodeRemoteCall(prepared, arguments, RemoteCall{})
		require.Nil(t, encoded, text)
	}
}

func TestRemoteCallChecksItsEncodingRoleAndCatalog(t *testing.T) {
	d := newRemoteCallDatabase(t)
	runCall := func(encoded []byte) error {
		_, err := d.replica.NewCallRunner(d.cloneStore(d.home), d.home).RunCall(d.loadCatalog(), encoded, nil)
		return err
	}
	large, _ := d.prepareRemoteCall("SELECT code FROM codes WHERE home = 'eu' AND code = '" + strings.Repeat("x", maxRemoteCallBytes) + "'")
	encoded, _ := d.encodeRemoteCall(large, nil, RemoteCall{})
	require.Nil(t, encoded)

	prepared, arguments := d.prepareRemoteCall("SELECT city FROM users WHERE home = 'eu' AND id = $1")
	encoded, _ = d.encodeRemoteCall(prepared, arguments, RemoteCall{Role: d.role})
	require.NoError(t, runCall(encoded))
	for length := range encoded {
		require.Error(t, runCall(encoded[:length]))
	}
	d.mustExecute("CREATE ROLE guest LOGIN")
	guest := principal.Principal{User: "guest"}.Encode()
	guestCall, _ := d.encodeRemoteCall(prepared, arguments, RemoteCall{Role: guest})
	err := runCall(guestCall)
	require.True(t, sqlerr.HasCode(err, sqlerr.InsufficientPrivilege), "%v", err)
	d.mustExecute("ALTER TABLE users ADD COLUMN age int")
	require.ErrorIs(t, runCall(encoded), kv.ErrStaleGuess)
}
