package sql

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

func TestStatementsWithFlatReads(t *testing.T) {
	d := newRemoteCallDatabase(t)
	const fromOrders = " FROM orders WHERE home = 'eu' AND user_id = $1"
	for text, isFlat := range map[string]bool{
		"SELECT * FROM users WHERE home = 'eu' AND id = $1":                                                   true,
		"SELECT 1 AS one FROM users u WHERE u.id = 7 AND u.home = 'eu' ORDER BY u.id LIMIT $1":                true,
		"SELECT id FROM users WHERE home = 'eu' AND city = $1 LIMIT 10":                                       true,
		"SELECT name, rate FROM users JOIN global.rates r ON r.city = $1 WHERE home = 'eu' AND id = $1":       true,
		"SELECT name, rate FROM users u JOIN global.rates r ON r.city = u.city WHERE home = 'eu' AND id = $1": true,
		"SELECT note" + fromOrders + " AND id > 1 AND id <= $1 ORDER BY id DESC LIMIT 10":                     true,
		"SELECT note" + fromOrders + " AND id BETWEEN 1 AND 5":                                                true,
		"SELECT note" + fromOrders + " AND note = 'a'":                                                        false,
		"SELECT note" + fromOrders + " AND $1 > 7":                                                            false,
		"SELECT note" + fromOrders + " AND id > 1.5":                                                          false,
		"SELECT note" + fromOrders + " AND id IN (1, 2)":                                                      false,
		"SELECT note" + fromOrders + " AND total = 1":                                                         false,
		"SELECT note" + fromOrders + " ORDER BY note":                                                         false,
		"SELECT note" + fromOrders + " OFFSET 1":                                                              false,
		"SELECT DISTINCT note" + fromOrders:                                                                   false,
		"SELECT id + 1" + fromOrders:                                                                          false,
		"SELECT max(id)" + fromOrders:                                                                         false,
	} {
		prepared, _ := d.prepareRemoteCall(text)
		require.True(t, prepared.MayBeRemoteCall(), text)
		require.Equal(t, isFlat, prepared.compiled.locality.Flat != nil, text)
	}
}

// columnSamples has a column type, and then values of it.
var columnSamples = [][]string{
	{"int", "0", "-7", "2147483647"}, {"smallint", "1", "2"}, {"bool", "t", "f"}, {"text", "", "a", "é\\"}, {"varchar(5)", "v"}, {"char(3)", "c"},
	{"numeric(6,2)", "1.5", "NaN"}, {"float8", "0.1", "-Infinity", "1e300"}, {"real", "0.1"}, {"bytea", `\x00ff`}, {"date", "2026-02-03"},
	{"timestamptz", "2026-07-01 23:30Z", "infinity"}, {"interval", "1 day 02:03"}, {"uuid", "00000000-0000-4000-8000-00000000000a"},
	{"jsonb", `{"a": [1]}`}, {"int[]", "{1,NULL}"}, {"mood", "calm"}, {"inet", "10.0.0.1"},
	{"personal.text", "canary", ""}, {"personal.float8", "52.52"}, {"personal.int8", "4242"}, {"personal.numeric", "42.50"},
	{"personal.timestamptz", "2001-02-03 04:05Z"}, {"personal.bytea", `\xc0ffee`},
}

// readGenerator draws schema changes, rows and reads of the tables parents, children and global.labels.
type readGenerator struct {
	*testDatabase
	random *rand.Rand
	// columns has by table the columns that were added, each as its name and an element of columnSamples.
	columns      map[string][][]string
	columnNumber int
	arguments    []string
}

func (g *readGenerator) pickText(choices ...string) string {
	return choices[g.random.IntN(len(choices))]
}

func (g *readGenerator) changeSchema() {
	tableName := g.pickText("parents", "children")
	if columns := g.columns[tableName]; len(columns) > 3 && g.random.IntN(3) == 0 {
		g.mustExecute(fmt.Sprintf("ALTER TABLE %s DROP COLUMN %s", tableName, columns[0][0]))
		g.columns[tableName] = columns[1:]
		return
	}
	g.columnNumber++
	name, sample, suffix := fmt.Sprint("c", g.columnNumber), columnSamples[g.random.IntN(len(columnSamples))], ""
	if !strings.HasPrefix(sample[0], "personal") && g.random.IntN(2) == 0 {
		suffix = fmt.Sprintf(" DEFAULT '%s'", sample[1])
	}
	g.mustExecute(fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s %s%s", tableName, name, sample[0], suffix))
	g.columns[tableName] = append(g.columns[tableName], append([]string{name}, sample...))
}

func (g *readGenerator) insertRows() {
	g.home = txn.Home(g.random.IntN(2))
	parentKey := fmt.Sprintf("'%s', %d, %s", testRegions[g.home], g.random.IntN(4), g.pickText("0", "1", "2", "NULL"))
	for _, insert := range [][3]string{{"parents", "", ""}, {"children", ", line", fmt.Sprint(", ", g.random.IntN(6))}} {
		names, values := "home, id, kind"+insert[1], parentKey+insert[2]
		for _, column := range g.columns[insert[0]] {
			names, values = names+", "+column[0], values+", "+g.pickText("NULL", "'"+g.pickText(column[2:]...)+"'", "'"+column[2]+"'")
		}
		g.mustExecute(fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s) ON CONFLICT DO NOTHING", insert[0], names, values))
	}
}

// drawOperand returns one of choices as a literal or as a parameter, or rarely a NULL.
func (g *readGenerator) drawOperand(choices ...string) string {
	literal := g.pickText(choices...)
	if g.random.IntN(25) == 0 {
		literal = "NULL"
	}
	if g.random.IntN(2) == 0 {
		return literal
	}
	g.arguments = append(g.arguments, strings.Trim(literal, "'"))
	return fmt.Sprint("$", len(g.arguments))
}

func (g *readGenerator) drawRead() string {
	g.arguments = nil
	drawNumber := func() string { return g.drawOperand("0", "1", "2", "3") }
	tableName := g.pickText("parents", "children", "children")
	from, outputs, orders := tableName+" t", []string{"t.home", "t.id", "t.kind", "7", "'x'"}, []string{"t.id", "t.kind"}
	where := "t.home = " + g.drawOperand("'eu'", "'eu'", "'us'") + " AND t." + g.pickText("id", "id", "id", "kind") + " = " + drawNumber()
	if tableName == "children" {
		outputs, orders = append(outputs, "t.line"), append(orders, "t.line", "t.line", "t.line")
	}
	for range g.random.IntN(3) {
		where += " AND " + g.pickText(orders...) + g.pickText(" = ", " < ", " <= ", " > ", " >= ") + drawNumber()
	}
	if g.random.IntN(10) == 0 {
		where += " AND 1 < " + drawNumber()
	}
	if g.random.IntN(3) > 0 {
		outputs = append(outputs, "t.*")
		for _, column := range g.columns[tableName] {
			outputs = append(outputs, "t."+column[0])
		}
	}
	switch join := g.pickText(" JOIN ", " JOIN ", " LEFT JOIN "); g.random.IntN(9) {
	case 0:
		from, outputs = from+join+"global.labels l ON l.kind = "+drawNumber(), append(outputs, "l.label", "l.*")
	case 1:
		from, outputs = from+join+"global.labels l ON l.kind = t.kind"+g.pickText("", "", " AND l.kind > t.id"), append(outputs, "l.label", "l.*")
	case 2:
		from, outputs, orders = from+join+"children c ON c.home = t.home AND c.id = t.id", append(outputs, "c.line", "c.*"), append(orders, "c.line", "c.line")
	}
	text := "SELECT " + g.pickText(outputs...)
	for range g.random.IntN(4) {
		text += ", " + g.pickText(outputs...)
	}
	text += " FROM " + from + " WHERE " + where
	if g.random.IntN(2) == 0 {
		text += " ORDER BY " + g.pickText(orders...) + g.pickText("", " DESC", " DESC", " NULLS FIRST")
	}
	if g.random.IntN(2) == 0 {
		text += " LIMIT " + g.drawOperand("1", "1", "2", "2", "10", "0", "-1")
	}
	return text
}

// compareRead runs one read as a remote call and in a Transaction. It returns the number of rows that a FlatRead has produced.
func (g *readGenerator) compareRead(t *testing.T) (flatRowCount int) {
	text, gatewayHome := g.drawRead(), txn.Home(g.random.IntN(2))
	prepared, err := g.prepareText(text)
	require.NoError(t, err, text)
	zone, err := value.LoadTimeZone(g.pickText("UTC", "Asia/Tokyo", "-3.5", datetime.AddISOIntervals("Europe/Berlin")))
	require.NoError(t, err)
	call := RemoteCall{Now: testNow, Role: g.pickText(g.role, g.role, "guest"), TimeZone: zone}
	for range []int{0, 1, len(prepared.Columns)}[g.random.IntN(3)] {
		call.ResultFormats = append(call.ResultFormats, int16(g.random.IntN(2)))
	}
	arguments := make([]value.Value, len(g.arguments))
	for index, argument := range g.arguments {
		if argument != "NULL" {
			arguments[index], err = value.ParseText(prepared.ParameterTypes[index], argument, zone)
			require.NoError(t, err, text)
		}
	}
	encoded, _ := g.encodeRemoteCall(prepared, arguments, call)
	if encoded == nil {
		return 0
	}
	actual, remoteError := g.replica.NewCallRunner(g.cloneStore(gatewayHome), gatewayHome).RunCall(g.loadCatalog(), encoded, nil)

	transaction, store := g.gateway.NewTransaction(Environment{Now: testNow, Role: call.Role, TimeZone: zone, Home: gatewayHome}), g.cloneStore(gatewayHome)
	bound, err := transaction.Bind(prepared, arguments)
	require.NoError(t, err, text)
	expected, err := transaction.Run(g.loadCatalog(), store, bound, ReadOnly)
	if err == nil {
		err = transaction.Reveal(expected, store.Resolve)
	}
	require.Equal(t, err == nil, remoteError == nil, "%s %q: %v, and remotely %v", text, g.arguments, err, remoteError)
	if err != nil {
		return 0
	}
	require.Equal(t, encodeDataRows(t, expected, call), actual, "%s %q", text, g.arguments)
	if prepared.compiled.locality.Flat == nil {
		return 0
	}
	return len(expected.Rows)
}

func TestRemoteCallsEqualTransactions(t *testing.T) {
	flatRowCount := 0
	for seed := range uint64(4) {
		g := &readGenerator{testDatabase: newTestDatabase(t), random: rand.New(rand.NewPCG(seed, 0)), columns: map[string][][]string{}}
		g.mustExecute(`CREATE TYPE mood AS ENUM ('calm'); CREATE ROLE guest LOGIN;
			CREATE TABLE parents (home region, id bigint, kind int, name personal.text, PRIMARY KEY (home, id));
			CREATE TABLE children (home region, id bigint, line int, kind int, PRIMARY KEY (home, id, line), FOREIGN KEY (home, id) REFERENCES parents);
			CREATE INDEX ON children (home, kind, line); CREATE UNIQUE INDEX ON parents (home, kind, id);
			CREATE TABLE global.labels (kind int PRIMARY KEY, label text); GRANT SELECT ON children TO guest`)
		g.mustExecute("INSERT INTO global.labels VALUES (0, 'zero'), (1, NULL), (3, 'three')")
		for range 12 {
			g.changeSchema()
			for range 4 {
				g.insertRows()
			}
			for range 60 {
				flatRowCount += g.compareRead(t)
			}
		}
	}
	require.Greater(t, flatRowCount, 250)
}

// recordedStore repeats the rows of its first Scan and the values that it has resolved, without allocating.
type recordedStore struct {
	kv.Store
	rows   []table.Stored
	values map[txn.Reference][]byte
}

func (s *recordedStore) Resolve(reference txn.Reference) ([]byte, bool) {
	if s.values[reference] == nil {
		s.values[reference], _ = s.Store.Resolve(reference)
	}
	return s.values[reference], s.values[reference] != nil
}

func (s *recordedStore) Scan(span txn.Span, flags kv.Flags, visit func(txn.Key, row.Row) (bool, error)) (err error) {
	if s.rows == nil {
		err = s.Store.Scan(span, flags, func(key txn.Key, stored row.Row) (bool, error) {
			s.rows = append(s.rows, table.Stored{Key: key, Row: stored})
			return true, nil
		})
	}
	for index, proceed := 0, true; index < len(s.rows) && proceed && err == nil; index++ {
		proceed, err = visit(s.rows[index].Key, s.rows[index].Row)
	}
	return err
}

// prepareVisitScan returns a function that runs a remote call for ten rows with personal values, and returns its result.
func prepareVisitScan(t testing.TB, isFlat bool) func() []byte {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE users (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE visits (home region, id bigint, line int, address personal.text, latitude personal.float8, at timestamptz,
			PRIMARY KEY (home, id, line), FOREIGN KEY (home, id) REFERENCES users)`)
	d.mustExecute("INSERT INTO users VALUES ('eu', 7); INSERT INTO visits SELECT 'eu', 7, n, 'canary', 52.52, now() FROM generate_series(1, 12) n")
	prepared, arguments := d.prepareRemoteCall("SELECT * FROM visits WHERE home = 'eu' AND id = $1 ORDER BY line DESC LIMIT 10")
	encoded, _ := d.encodeRemoteCall(prepared, arguments, RemoteCall{Role: catalog.AdminRole})
	runner, c := d.replica.NewCallRunner(&recordedStore{Store: d.cloneStore(d.home), values: map[txn.Reference][]byte{}}, d.home), d.loadCatalog()
	if !isFlat {
		compiled, err := d.replica.findFingerprinted(c, prepared.source.descriptor)
		require.NoError(t, err)
		compiled.locality.Flat = nil
	}
	var result []byte
	return func() []byte {
		result, _ = runner.RunCall(c, encoded, result[:0])
		return result
	}
}

func TestFlatScanWithPersonalValuesDoesNotAllocate(t *testing.T) {
	runScan := prepareVisitScan(t, true)
	require.Zero(t, testing.AllocsPerRun(100, func() { runScan() }))
	require.Equal(t, 10, strings.Count(string(runScan()), canary))
}

func BenchmarkRemoteScan(b *testing.B) {
	for _, isFlat := range []bool{false, true} {
		b.Run(fmt.Sprintf("flat=%t", isFlat), func(b *testing.B) {
			runScan := prepareVisitScan(b, isFlat)
			b.ReportAllocs()
			for b.Loop() {
				runScan()
			}
		})
	}
}
