package ddl_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const gatewayHome txn.Home = 1

type database struct {
	t       *testing.T
	store   *kvtest.Store
	catalog *catalog.Catalog
	// notices belongs to the last transaction.
	notices []string
}

func newDatabase(t *testing.T, script string) *database {
	d := &database{t: t, store: kvtest.NewStore(gatewayHome), catalog: catalog.NewEmpty()}
	require.NoError(t, d.catalog.RaiseClusterVersion(d.store, clusterversion.Max))
	d.catalog.ClusterVersion = clusterversion.Max
	require.NoError(t, d.executeScript(script))
	return d
}

func (d *database) newContext() *eval.Context {
	c := &eval.Context{Store: d.store, Catalog: d.catalog, Mode: eval.Replay, Home: gatewayHome, RegionNames: []string{"eu", "us", "br"}}
	c.ClusterVersion = d.catalog.ClusterVersion
	return c
}

// validateRoutine refuses the body "invalid".
func validateRoutine(c *catalog.Catalog, routine *catalog.Routine) error {
	if routine.Body == "invalid" || c.FindRoutine(routine.Schema, routine.Name) != routine {
		return sqlerr.New(sqlerr.RaiseException, "invalid body")
	}
	return nil
}

// executeScript runs script as one transaction, and requires that its result can be loaded again.
func (d *database) executeScript(script string) error {
	statements, err := parser.Parse(script)
	require.NoError(d.t, err, script)
	ctx, snapshot, current := d.newContext(), d.store.Clone(), d.catalog
	d.notices = nil
	for _, statement := range statements {
		result, err := ddl.Execute(ctx, ddl.Request{Text: statement.Text, Catalog: current, Committed: d.catalog, ValidateRoutine: validateRoutine})
		if err != nil {
			d.store.Restore(snapshot)
			return err
		}
		current = result.Catalog
	}
	for _, notice := range ctx.Notices {
		d.notices = append(d.notices, notice.Message)
	}
	d.catalog = current
	loaded, err := catalog.Load(d.store)
	require.NoError(d.t, err)
	require.Equal(d.t, current.ListTables(), loaded.ListTables())
	require.Equal(d.t, current.ListRoutines(), loaded.ListRoutines())
	return nil
}

func (d *database) findTable(name string) *catalog.Table { return d.catalog.FindTable("", name) }

func TestReferenceWorkloadLoads(t *testing.T) {
	script, err := os.ReadFile("../../tools/workload/rides.sql")
	require.NoError(t, err)
	d := newDatabase(t, string(script))
	require.Equal(t, []string{
		`the data subject of table "riders" is "riders" (home, id)`,
		`the data subject of table "drivers" is "drivers" (home, id)`,
		`the data subject of table "trips" is "riders" (home, id)`,
		`the data subject of table "card_charges" is "riders" (home, id)`,
	}, d.notices)
	require.Empty(t, d.catalog.ListPendingTables())
	require.Equal(t, catalog.Global, d.catalog.FindTable("global", "fare_rules").Kind)
	require.True(t, d.findTable("riders").Indexes[0].IsPersonal)
	require.Equal(t, value.Type{Kind: value.Float8, IsPersonal: true}, d.catalog.FindRoutine("", "request_trip").Parameters[8].Type)
	require.True(t, d.store.HasEqualRows(newDatabase(t, string(script)).store), "DDL is deterministic")
}

func TestTableDefinition(t *testing.T) {
	d := newDatabase(t, `
		CREATE TABLE t_pkey (id integer PRIMARY KEY);
		CREATE TABLE t (
			a integer DEFAULT -(1 + 2) * 3 NOT NULL CHECK (a IN (1, 2)) CHECK (a <> 5) REFERENCES t_pkey,
			b varchar(4) CONSTRAINT ignored DEFAULT 'x,)' || coalesce('y', 'z') UNIQUE,
			c bigint DEFAULT 7,
			PRIMARY KEY (a), UNIQUE (a), UNIQUE (b), CHECK ((a > 0) OR (c > 0)), CONSTRAINT positive CHECK (c > 0));
		CREATE INDEX ON t (b, c DESC);
		CREATE INDEX ON t (b, c)`)
	definition := d.findTable("t")
	require.Equal(t, catalog.HomedInRegion, definition.Kind)
	require.Equal(t, gatewayHome, definition.Home)
	var defaults, indexNames []string
	for _, column := range definition.Columns {
		defaults = append(defaults, column.Default)
	}
	for _, index := range definition.Indexes {
		indexNames = append(indexNames, index.Name)
	}
	require.Equal(t, []string{"-(1 + 2) * 3", "'x,)' || coalesce('y', 'z')", "7"}, defaults)
	require.Equal(t, []string{"t_b_key", "t_b_c_idx", "t_b_c_idx1"}, indexNames)
	require.Equal(t, "t_pkey1", definition.PrimaryKeyName)
	require.Equal(t, "t_a_fkey", definition.ForeignKeys[0].Name)
	require.Equal(t, []catalog.Check{
		{Name: "positive", Expression: "c > 0", ClusterVersion: clusterversion.Max}, {Name: "t_a_check", Expression: "a IN (1, 2)", ClusterVersion: clusterversion.Max},
		{Name: "t_a_check1", Expression: "a <> 5", ClusterVersion: clusterversion.Max}, {Name: "t_check", Expression: "(a > 0) OR (c > 0)", ClusterVersion: clusterversion.Max},
	}, definition.Checks)
}

func TestGeneratedNamesAreTruncated(t *testing.T) {
	name, column := strings.Repeat("t", 60), strings.Repeat("é", 30)
	d := newDatabase(t, fmt.Sprintf("CREATE TABLE %s (id bigint PRIMARY KEY, %s bigint UNIQUE)", name, column))
	require.Equal(t, name[:58]+"_pkey", d.findTable(name).PrimaryKeyName)
	require.Equal(t, name[:29]+"_"+column[:28]+"_key", d.findTable(name).Indexes[0].Name)
}

const baseSchema = `
	CREATE TABLE riders (home region, id bigint, code bigint, name personal.text, PRIMARY KEY (home, id), UNIQUE (home, code));
	CREATE TABLE drivers (home region, id bigint, PRIMARY KEY (home, id));
	CREATE TABLE trips (home region, rider_id bigint, id bigint, PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders);
	CREATE TABLE global.rules (id bigint PRIMARY KEY, weight bigint);
	CREATE FUNCTION f(a bigint) RETURNS bigint LANGUAGE plpgsql AS 'body'`

func TestRefusals(t *testing.T) {
	d := newDatabase(t, baseSchema)
	const keyed, body = "CREATE TABLE t (home region, id bigint, PRIMARY KEY (home, id), ", " LANGUAGE plpgsql AS 'body'"
	for _, test := range [][3]string{
		{"CREATE TABLE t (id personal.text PRIMARY KEY)", "42501", "primary key"},
		{"CREATE INDEX ON riders (home, name)", "42501", "non-unique index"},
		{"CREATE TABLE global.t (id bigint PRIMARY KEY, name personal.text)", "42501", "global table"},
		{keyed + "a personal.int8, FOREIGN KEY (home, a) REFERENCES riders)", "42501", "foreign key"},
		{keyed + "a personal.text DEFAULT 'secret')", "42501", ""},
		{keyed + "a personal.text CHECK (a <> 'secret'))", "42501", ""},
		{keyed + "a personal.text CHECK (a IS NOT NULL))", "0A000", "CHECK constraint on the personal column"},
		{"CREATE UNIQUE INDEX ON riders (code, home)", "0A000", "must start with the home column"},
		{keyed + "a bigint REFERENCES global.rules)", "0A000", "to a global table"},
		{"CREATE TABLE global.t (home region, id bigint PRIMARY KEY, FOREIGN KEY (home, id) REFERENCES riders)", "0A000", "from a global table"},
		{"CREATE TABLE t (home region, a bigint, b bigint, c personal.text, PRIMARY KEY (home, a, b))", "42P16", "no data subject"},
		{"CREATE TABLE t (a bigint, b bigint, c personal.text, PRIMARY KEY (a, b))", "42P16", "no data subject"},
		{keyed + "a personal.text, FOREIGN KEY (home, id) REFERENCES riders, FOREIGN KEY (home, id) REFERENCES drivers)", "42P16", "more than one"},
		{keyed + "a personal.text, FOREIGN KEY (home, id) REFERENCES riders (home, code))", "0A000", "partition column"},
		{"CREATE TABLE t (id bigint, home region, PRIMARY KEY (id, home))", "42P16", "must be first"},
		{"CREATE TABLE t (id personal.text)", "42P16", "no data subject"},
		{keyed + "a bigint PRIMARY KEY)", "42P16", "multiple primary keys"},
		{keyed + "id text)", "42701", "more than once"},
		{keyed + "UNIQUE (home, missing))", "42703", "missing"},
		{keyed + "CHECK (missing > 0))", "42703", "missing"},
		{keyed + "a bigint DEFAULT true)", "42804", ""},
		{keyed + "a bigint NULL NOT NULL)", "42601", "conflicting"},
		{keyed + "a missing)", "42704", "missing"},
		{keyed + "CONSTRAINT c CHECK (true), CONSTRAINT c CHECK (true))", "42710", "already exists"},
		{keyed + "CONSTRAINT riders UNIQUE (home))", "42P07", "already exists"},
		{keyed + "FOREIGN KEY (id) REFERENCES riders (code))", "42830", "no unique constraint"},
		{keyed + "FOREIGN KEY (id) REFERENCES riders)", "42830", "disagree"},
		{keyed + "FOREIGN KEY (id, home) REFERENCES riders)", "42804", "cannot be implemented"},
		{keyed + "FOREIGN KEY (home, id) REFERENCES riders ON DELETE SET DEFAULT)", "0A000", "SET DEFAULT"},
		{keyed + "FOREIGN KEY (home, id) REFERENCES riders ON UPDATE SET DEFAULT)", "0A000", "SET DEFAULT"},
		{keyed + "UNIQUE (id) DEFERRABLE)", "0A000", "deferrable"},
		{keyed + "a bigint REFERENCES missing)", "42P01", "missing"},
		{keyed + "a serial DEFAULT 1)", "42601", "multiple default"},
		{keyed + "a text GENERATED ALWAYS AS IDENTITY)", "22023", "identity"},
		{keyed + "LIKE riders)", "0A000", "LIKE"},
		{"CREATE TABLE t (id jsonb PRIMARY KEY)", "0A000", "jsonb"},
		{"CREATE TEMP TABLE t (id bigint PRIMARY KEY)", "0A000", "temporary"},
		{"CREATE TABLE other.t (id bigint PRIMARY KEY)", "3F000", "other"},
		{"CREATE TABLE riders_pkey (id bigint PRIMARY KEY)", "42P07", "already exists"},

		{"CREATE INDEX ON riders USING hash (code)", "0A000", "hash"},
		{"DROP TABLE riders", "2BP01", "other objects depend"},
		{"DROP TABLE missing", "42P01", "does not exist"},
		{"DROP TABLE riders_pkey", "42809", "not a table"},
		{"DROP INDEX riders_home_code_key", "2BP01", "requires it"},
		{"DROP INDEX missing", "42704", "does not exist"},
		{"CREATE FUNCTION f(a bigint) RETURNS bigint" + body, "42723", "already exists"},
		{"CREATE OR REPLACE FUNCTION f(a text) RETURNS bigint" + body, "0A000", "overloading"},
		{"CREATE OR REPLACE FUNCTION f(a bigint) RETURNS text" + body, "42P13", "return type"},
		{"CREATE OR REPLACE FUNCTION f(b bigint) RETURNS bigint" + body, "42P13", "name of input parameter"},
		{"CREATE OR REPLACE PROCEDURE f(a bigint)" + body, "42809", "routine kind"},
		{"CREATE FUNCTION g(OUT a bigint) RETURNS text" + body, "42P13", "must be bigint"},
		{"CREATE FUNCTION g()" + body, "42P13", "must be specified"},
		{"CREATE FUNCTION g(a bigint DEFAULT 1) RETURNS void" + body, "0A000", "default"},
		{"CREATE FUNCTION g() RETURNS SETOF riders" + body, "0A000", "row type"},
		{"CREATE FUNCTION g() RETURNS void LANGUAGE c AS 'body'", "0A000", `language "c"`},
		{"CREATE FUNCTION g() RETURNS void LANGUAGE plpgsql AS 'invalid'", "P0001", "invalid body"},
		{"CREATE PROCEDURE domicile.erase()" + body, "42501", "schema domicile"},
		{"DROP FUNCTION f(text)", "42883", "f(text)"},
		{"DROP PROCEDURE f", "42809", "not a procedure"},
		{"ALTER TABLE riders SET UNLOGGED", "0A000", "ALTER TABLE action"},
		{"create or replace rule r as on delete to riders do nothing", "0A000", "CREATE OR REPLACE RULE is"},
		{"DROP DOMAIN d", "0A000", "DROP DOMAIN is"},
	} {
		t.Run(test[0], func(t *testing.T) {
			err := d.executeScript(test[0])
			require.ErrorContains(t, err, test[2])
			require.EqualValues(t, test[1], sqlerr.Convert(err).Code, err.Error())
		})
	}
}

func TestConditionalStatementsChangeNothing(t *testing.T) {
	d := newDatabase(t, baseSchema)
	version := d.catalog.Version
	require.NoError(t, d.executeScript(`CREATE TABLE IF NOT EXISTS riders (id bigint); CREATE INDEX IF NOT EXISTS trips ON riders (code);
		DROP TABLE IF EXISTS a; DROP INDEX IF EXISTS b; DROP FUNCTION IF EXISTS f(text)`))
	require.Equal(t, version, d.catalog.Version)
	require.Len(t, d.notices, 5)
}

func TestDataSubjectIsTransitive(t *testing.T) {
	d := newDatabase(t, baseSchema)
	require.NoError(t, d.executeScript(`CREATE TABLE stops (home region, rider_id bigint, trip_id bigint, address personal.text NOT NULL,
		PRIMARY KEY (home, rider_id, trip_id), FOREIGN KEY (home, rider_id, trip_id) REFERENCES trips)`))
	require.Equal(t, d.findTable("riders").ID, d.findTable("stops").Subject)
	require.Contains(t, d.notices[1], "domicile.erase still sets it to NULL")

	ridersID := d.findTable("riders").ID
	require.NoError(t, d.executeScript("DROP TABLE riders CASCADE"))
	require.Equal(t, []string{"drop cascades to constraint trips_home_rider_id_fkey on table trips", `the data subject of table "stops" is "trips" (home, rider_id)`}, d.notices)
	require.Empty(t, d.findTable("trips").ForeignKeys)
	require.True(t, d.catalog.IsDropped(ridersID))
	require.NoError(t, d.executeScript("DROP TABLE trips, stops"))
}

func TestIndexOnExistingTableIsPending(t *testing.T) {
	d := newDatabase(t, baseSchema)
	require.NoError(t, d.executeScript("CREATE UNIQUE INDEX a ON trips (home, id)"))
	require.Equal(t, []*catalog.Table{d.findTable("trips")}, d.catalog.ListPendingTables())
	require.False(t, d.findTable("trips").Publish().HasPendingWork())
	require.ErrorContains(t, d.executeScript("ALTER TABLE riders ADD FOREIGN KEY (home, code) REFERENCES trips (home, id)"), "in the transaction that adds the key")

	const child = "CREATE TABLE notes (id bigint PRIMARY KEY, home region, FOREIGN KEY (home, id) REFERENCES trips (home, id))"
	require.NoError(t, d.executeScript(child))
	require.ErrorContains(t, d.executeScript("DROP INDEX a"), "other objects depend")
	require.NoError(t, d.executeScript("DROP INDEX a CASCADE"))
	require.Empty(t, d.findTable("notes").ForeignKeys)
	require.Empty(t, d.findTable("trips").Indexes)
}

func TestGlobalIndexIsBuiltAtOnce(t *testing.T) {
	d := newDatabase(t, baseSchema)
	const rowCount = table.BackfillRowCount + 1
	writer := table.Open(d.catalog, d.catalog.FindTable("global", "rules")).NewWriter(d.newContext(), nil)
	for id := range int64(rowCount) {
		_, err := writer.Insert([]value.Value{value.NewInt(id), value.NewInt(id % table.BackfillRowCount)})
		require.NoError(t, err)
	}
	countRows := func() (count int) {
		for key := range d.store.All() {
			if key.GetRelation() != catalog.RelationID {
				count++
			}
		}
		return count
	}
	require.ErrorContains(t, d.executeScript("CREATE UNIQUE INDEX ON global.rules (weight)"), "could not create unique index")
	require.NoError(t, d.executeScript("CREATE INDEX ON global.rules (weight)"))
	require.Empty(t, d.catalog.ListPendingTables())
	require.False(t, d.catalog.FindTable("global", "rules").Indexes[0].IsBuilding)
	require.Equal(t, 2*rowCount, countRows())
	require.NoError(t, d.executeScript("DROP TABLE global.rules"))
	require.Zero(t, countRows())
}

func TestRoutineSignatures(t *testing.T) {
	d := newDatabase(t, `
		CREATE FUNCTION rows(a varchar(3)) RETURNS TABLE (b personal.text, c bigint) STRICT STABLE LANGUAGE plpgsql AS $$ one $$;
		CREATE FUNCTION scalar(INOUT a bigint) LANGUAGE sql AS 'one';
		CREATE OR REPLACE FUNCTION scalar(INOUT a bigint) LANGUAGE sql AS 'two';
		CREATE PROCEDURE run(a bigint, OUT b text) LANGUAGE plpgsql AS 'one'`)
	rows := d.catalog.FindRoutine("", "rows")
	require.Equal(t, []catalog.Parameter{
		{Name: "a", Mode: catalog.In, Type: value.NewType(value.Varchar)},
		{Name: "b", Mode: catalog.TableColumn, Type: value.Type{Kind: value.Text, IsPersonal: true}},
		{Name: "c", Mode: catalog.TableColumn, Type: value.NewType(value.Int8)},
	}, rows.Parameters)
	require.True(t, rows.ReturnsSet && rows.IsStrict && rows.ReturnType.Kind == value.Record)
	require.Equal(t, " one ", rows.Body)
	require.Equal(t, "two", d.catalog.FindRoutine("", "scalar").Body)
	require.Equal(t, value.Int8, d.catalog.FindRoutine("", "scalar").ReturnType.Kind)
	require.NoError(t, d.executeScript("DROP FUNCTION rows(varchar), scalar; DROP PROCEDURE run(bigint, text)"))
	require.Empty(t, d.catalog.ListRoutines())
}
