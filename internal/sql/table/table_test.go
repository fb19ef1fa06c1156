package table_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const itemsSchema = `
	CREATE TABLE items (home region, id bigint, shelf integer, code text, note text NOT NULL, PRIMARY KEY (home, id), UNIQUE (home, code));
	CREATE INDEX by_shelf ON items (home, shelf)`

func newItemsDatabase(t testing.TB) *database {
	d := newDatabase(t, itemsSchema)
	require.NoError(t, d.write(eu, insertRows("items",
		[]any{"eu", 1, 20, "a", "x"}, []any{"eu", 2, 10, nil, "x"}, []any{"eu", 3, nil, nil, "x"}, []any{"eu", 4, 20, "b", "x"},
		[]any{"us", 1, 10, "a", "x"}, []any{"br", 5, 30, "c", "x"})))
	return d
}

func TestScanRanges(t *testing.T) {
	d := newItemsDatabase(t)
	home := value.NewText("eu")
	newBound := func(limit int64, isInclusive bool) table.Bound {
		return table.Bound{Value: value.NewInt(limit), IsSet: true, IsInclusive: isInclusive}
	}
	for name, test := range map[string]struct {
		index    string
		keys     table.Range
		expected string
	}{
		"homes in name order":       {"", table.Range{}, "br5 eu1 eu2 eu3 eu4 us1"},
		"key in every home":         {"", table.Range{Prefix: []value.Value{value.NewInt(1)}}, "eu1 us1"},
		"unknown home":              {"", table.Range{HasHome: true, Home: value.NewText("mars")}, ""},
		"NULL home":                 {"", table.Range{HasHome: true}, ""},
		"inclusive bounds":          {"", table.Range{HasHome: true, Home: home, Lower: newBound(2, true), Upper: newBound(3, true)}, "eu2 eu3"},
		"exclusive bounds":          {"", table.Range{HasHome: true, Home: home, Lower: newBound(1, false), Upper: newBound(4, false)}, "eu2 eu3"},
		"inverted bounds":           {"", table.Range{Lower: newBound(3, true), Upper: newBound(2, true)}, ""},
		"NULL bound":                {"", table.Range{Upper: table.Bound{IsSet: true}}, ""},
		"NULL sorts last":           {"by_shelf", table.Range{HasHome: true, Home: home}, "eu2 eu1 eu4 eu3"},
		"lower bound excludes NULL": {"by_shelf", table.Range{Lower: newBound(10, false)}, "br5 eu1 eu4"},
		"index prefix":              {"by_shelf", table.Range{Prefix: []value.Value{value.NewInt(20)}}, "eu1 eu4"},
		"NULL prefix":               {"by_shelf", table.Range{Prefix: []value.Value{value.Null}}, ""},
		"unique lookup":             {"items_home_code_key", table.Range{Prefix: []value.Value{value.NewText("a")}}, "eu1 us1"},
		"unique index with NULLs":   {"items_home_code_key", table.Range{HasHome: true, Home: home}, "eu1 eu4 eu2 eu3"},
	} {
		for _, flags := range []kv.Flags{0, kv.Reverse} {
			require.NoError(t, d.read(eu, func(x *transaction) error {
				rows, err := x.scanRows("items", test.index, test.keys, flags)
				for i, text := range rows {
					rows[i] = strings.Join(strings.Fields(text)[:2], "")
				}
				if flags == kv.Reverse {
					slices.Reverse(rows)
				}
				require.Equal(t, test.expected, strings.Join(rows, " "), "%s, flags %d", name, flags)
				return err
			}))
		}
	}
}

func listAccessedRelations(x *transaction) (relations []txn.RelationID) {
	for _, access := range x.dryRun.Accesses {
		relations = append(relations, access.Span.Start.GetRelation())
	}
	slices.Sort(relations)
	return slices.Compact(relations)
}

func TestCoveringIndexSkipsTheTable(t *testing.T) {
	d := newItemsDatabase(t)
	items := d.openTable("items")
	index := findIndex(items, "by_shelf")
	require.NoError(t, d.read(eu, func(x *transaction) error {
		values := make([]value.Value, 5)
		err := items.NewReader(index, []int{0, 1, 2}).Scan(x.ctx, &table.Range{}, 0, values, func(table.Stored) (bool, error) { return false, nil })
		require.Equal(t, x.convertValues("br", 5, 30, nil, nil), values)
		require.Equal(t, []txn.RelationID{index.ID}, listAccessedRelations(x))
		require.Len(t, x.dryRun.Accesses, 1, "a stopped scan visits no further home")
		return err
	}))
}

func TestUpdateTouchesOnlyChangedIndexes(t *testing.T) {
	d := newItemsDatabase(t)
	items := d.openTable("items")
	x := d.beginTransaction(eu)
	require.NoError(t, x.runAttempt(changeRows("items", []any{"eu", 1}, map[string]any{"shelf": 11, "code": "a", "note": "y"})))
	require.Equal(t, []txn.RelationID{items.Definition.ID, findIndex(items, "by_shelf").ID}, listAccessedRelations(x))
	require.False(t, items.IsAddable(1) || items.IsAddable(2) || items.IsAddable(4))
}

func TestWriteErrors(t *testing.T) {
	d := newItemsDatabase(t)
	for _, test := range []struct {
		statement func(*transaction) error
		expected  sqlerr.Error
	}{
		{insertRow("items", "eu", 1, nil, nil, "x"), sqlerr.Error{
			Code: "23505", Message: `duplicate key value violates unique constraint "items_pkey"`,
			Detail: "Key (home, id)=(eu, 1) already exists.", Table: "items", Constraint: "items_pkey",
		}},
		{changeRows("items", []any{"eu", 2}, map[string]any{"code": "b"}), sqlerr.Error{
			Code: "23505", Message: `duplicate key value violates unique constraint "items_home_code_key"`,
			Detail: "Key (home, code)=(eu, b) already exists.", Table: "items", Constraint: "items_home_code_key",
		}},
		{insertRow("items", "eu", 9, 1, nil, nil), sqlerr.Error{
			Code: "23502", Message: `null value in column "note" of relation "items" violates not-null constraint`,
			Detail: "Failing row contains (eu, 9, 1, null, null).", Table: "items", Column: "note",
		}},
		{insertRow("items", "mars", 9, 1, nil, "x"), sqlerr.Error{Code: "22023", Message: `region "mars" does not exist`}},
		{insertRow("items", "global", 9, 1, nil, "x"), sqlerr.Error{Code: "22023", Message: `region "global" does not exist`}},
		{changeRows("items", []any{"eu", 2}, map[string]any{"home": "us"}), sqlerr.Error{
			Code: "0A000", Message: `changing the home column "home" of a row is not supported`, UnsupportedFormat: `changing the home column "%s" of a row`,
		}},
	} {
		require.Equal(t, &test.expected, d.write(eu, test.statement))
	}
	requireCode(t, sqlerr.UniqueViolation, d.write(eu, changeRows("items", []any{"eu", 2}, map[string]any{"id": 3})))
	requireCode(t, sqlerr.ProgramLimitExceeded, d.write(eu, insertRow("items", "eu", 9, 1, strings.Repeat("k", 9000), "x")))
}

func TestCheckViolationHidesPersonalValues(t *testing.T) {
	d := newDatabase(t, "CREATE TABLE accounts (id bigint PRIMARY KEY, owner personal.text, balance bigint CHECK (balance >= 0))")
	require.True(t, d.openTable("accounts").IsAddable(2))
	err := d.write(eu, func(x *transaction) error {
		writer := x.openTable("accounts").NewWriter(x.ctx, func(_ int, values, _ []value.Value) (bool, error) { return values[2].GetInt() >= 0, nil })
		_, err := writer.Insert(x.convertValues(1, personalText("Ada"), -1))
		return err
	})
	failure := requireCode(t, sqlerr.CheckViolation, err)
	require.Equal(t, "accounts_balance_check", failure.Constraint)
	require.Equal(t, "Failing row contains (1, <personal>, -1).", failure.Detail)
}

func TestFindConflict(t *testing.T) {
	d := newItemsDatabase(t)
	items := d.openTable("items")
	require.NoError(t, d.write(eu, func(x *transaction) error {
		findID := func(checksPrimaryKey bool, candidate ...any) int64 {
			writer := items.NewWriter(x.ctx, nil)
			stored, err := writer.FindConflict(x.convertValues(candidate...), checksPrimaryKey, items.Definition.Indexes[:1], 0)
			require.NoError(t, err)
			values := make([]value.Value, 5)
			items.NewReader(nil, []int{1}).Decode(x.ctx, stored, values)
			return values[1].GetInt()
		}
		require.EqualValues(t, 2, findID(true, "eu", 2, nil, "b", "x"))
		require.EqualValues(t, 4, findID(false, "eu", 2, nil, "b", "x"))
		require.Zero(t, findID(true, "eu", 9, nil, nil, "x"))
		require.Zero(t, findID(true, "us", 9, nil, "b", "x"))
		return nil
	}))
}

// A function called by an UPDATE may write the row that the UPDATE is about to replace.
func TestWriteOfModifiedRowFails(t *testing.T) {
	d := newItemsDatabase(t)
	items := d.openTable("items")
	x := d.beginTransaction(eu)
	body := func(x *transaction) error {
		values := make([]value.Value, 5)
		stored, err := items.NewReader(nil, items.ListAllColumns()).Get(x.ctx, value.NewText("eu"), x.convertValues(1), kv.ForWrite, values)
		require.NoError(t, err)
		require.NoError(t, changeRows("items", []any{"eu", 1}, map[string]any{"shelf": 99})(x))
		writer := items.NewWriter(x.ctx, nil)
		_, err = writer.Update(stored, values)
		return err
	}
	require.NoError(t, x.runAtGateway(eval.Reconnaissance, body))
	requireCode(t, sqlerr.TriggeredDataChangeViolation, x.replayAndCommit(body))
}

// Columns from ordinal 63 share one bit in the set of changed columns.
func TestIndexesOnHighOrdinals(t *testing.T) {
	var columns string
	items := []any{1}
	for i := 1; i <= 70; i++ {
		columns, items = columns+fmt.Sprintf(", c%d integer", i), append(items, i)
	}
	d := newDatabase(t, "CREATE TABLE wide (id bigint PRIMARY KEY"+columns+", UNIQUE (c65), UNIQUE (c69))")
	require.NoError(t, d.write(eu, runInOrder(insertRows("wide", items), changeRows("wide", []any{1}, map[string]any{"c69": 0}))))
	require.NoError(t, d.verifyIndexes("wide"))
}

func TestForeignKeys(t *testing.T) {
	d := newDatabase(t, `
		CREATE TABLE teams (home region, id bigint, code text, PRIMARY KEY (home, id), UNIQUE (home, code));
		CREATE TABLE members (home region, team_id integer, id bigint, PRIMARY KEY (home, team_id, id),
			FOREIGN KEY (home, team_id) REFERENCES teams ON DELETE CASCADE);
		CREATE TABLE badges (home region, id bigint, team_id bigint, member_id bigint, PRIMARY KEY (home, id),
			FOREIGN KEY (member_id, team_id, home) REFERENCES members (id, team_id, home) ON DELETE CASCADE);
		CREATE INDEX by_member ON badges (home, team_id, member_id);
		CREATE TABLE invoices (id bigint PRIMARY KEY, team_home region, team_code varchar(8),
			FOREIGN KEY (team_home, team_code) REFERENCES teams (home, code))`)
	require.NoError(t, d.write(eu, runInOrder(
		insertRows("teams", []any{"eu", 1, "a"}, []any{"eu", 2, "b"}, []any{"us", 1, "a"}),
		insertRows("members", []any{"eu", 1, 1}, []any{"eu", 1, 2}, []any{"eu", 2, 1}, []any{"us", 1, 1}),
		insertRows("badges", []any{"eu", 1, 1, 2}, []any{"eu", 2, 2, 1}, []any{"eu", 3, 7, nil}),
		insertRows("invoices", []any{1, "us", "a"}, []any{2, nil, "missing"}))))

	require.Equal(t, &sqlerr.Error{
		Code: "23503", Message: `insert or update on table "members" violates foreign key constraint "members_home_team_id_fkey"`,
		Detail: `Key (home, team_id)=(us, 2) is not present in table "teams".`, Table: "members", Constraint: "members_home_team_id_fkey",
	}, d.write(eu, insertRow("members", "us", 2, 1)))
	require.Equal(t, &sqlerr.Error{
		Code: "23503", Message: `update or delete on table "teams" violates foreign key constraint "invoices_team_home_team_code_fkey" on table "invoices"`,
		Detail: `Key (home, code)=(us, a) is still referenced from table "invoices".`, Table: "invoices", Constraint: "invoices_team_home_team_code_fkey",
	}, d.write(eu, deleteRows("teams", "us", 1)))
	for _, statement := range []func(*transaction) error{
		insertRow("invoices", 3, "mars", "a"),
		changeRows("invoices", []any{1}, map[string]any{"team_code": "b"}),
		changeRows("teams", []any{"us", 1}, map[string]any{"code": "z"}),
		changeRows("teams", []any{"eu", 1}, map[string]any{"id": 9}),
	} {
		requireCode(t, sqlerr.ForeignKeyViolation, d.write(eu, statement))
	}

	require.NoError(t, d.write(eu, deleteRows("teams", "eu", 1)))
	require.Equal(t, []string{"eu 2 1", "us 1 1"}, d.listRows("members", ""))
	require.Equal(t, []string{"eu 2 2 1", "eu 3 7 NULL"}, d.listRows("badges", ""))
	require.NoError(t, d.verifyIndexes("badges"))
}

func TestForeignKeysAreCheckedAtTheEndOfTheStatement(t *testing.T) {
	d := newDatabase(t, "CREATE TABLE nodes (id bigint PRIMARY KEY, next bigint REFERENCES nodes)")
	require.NoError(t, d.write(eu, insertRows("nodes", []any{1, 2}, []any{2, 1})))
	requireCode(t, sqlerr.ForeignKeyViolation, d.write(eu, deleteRows("nodes", 1)))
	require.NoError(t, d.write(eu, deleteRows("nodes")))

	d = newDatabase(t, "CREATE TABLE nodes (id bigint PRIMARY KEY, next bigint REFERENCES nodes ON DELETE CASCADE)")
	require.NoError(t, d.write(eu, runInOrder(insertRows("nodes", []any{1, 2}, []any{2, 3}, []any{3, 1}, []any{4, nil}), deleteRows("nodes", 2))))
	require.Equal(t, []string{"4 NULL"}, d.listRows("nodes", ""))
}

// NO ACTION lets another row take over a referenced key within the statement, and RESTRICT does not.
func TestRestrictDiffersFromNoAction(t *testing.T) {
	for action, fails := range map[string]bool{"NO ACTION": false, "RESTRICT": true} {
		d := newDatabase(t, "CREATE TABLE parents (id bigint PRIMARY KEY); CREATE TABLE children (id bigint PRIMARY KEY REFERENCES parents ON DELETE "+action+")")
		require.NoError(t, d.write(eu, runInOrder(insertRow("parents", 1), insertRow("children", 1))))
		err := d.write(eu, func(x *transaction) error {
			parents := x.openTable("parents")
			stored, err := parents.NewReader(nil, nil).Get(x.ctx, value.Null, x.convertValues(1), kv.ForWrite, nil)
			require.NoError(t, err)
			writer := parents.NewWriter(x.ctx, nil)
			_, err = writer.Delete(stored)
			require.NoError(t, err)
			_, err = writer.Insert(x.convertValues(1))
			require.NoError(t, err)
			return writer.Finish()
		})
		require.Equal(t, fails, sqlerr.HasCode(err, sqlerr.ForeignKeyViolation), action)
	}
}

func TestBackfillResumesFromItsCursor(t *testing.T) {
	d := newDatabase(t, "CREATE TABLE items (id bigint PRIMARY KEY, code bigint)")
	var rows [][]any
	for id := range 2*table.BackfillRowCount + 1 {
		rows = append(rows, []any{id, -id})
	}
	require.NoError(t, d.write(eu, insertRows("items", rows...)))
	id := d.createIndex("CREATE UNIQUE INDEX ON items (code)")
	for range 2 {
		callCount, err := d.backfillHome(id, eu)
		require.NoError(t, err)
		require.Equal(t, 3, callCount)
	}
	d.publishIndex(id)
	require.NoError(t, d.verifyIndexes("items"))
}

// Row 1 predates the index. Row 2 takes the entry for the same code, which deleting row 1 must not remove.
func TestBuildingIndexKeepsTheEntryOfADuplicate(t *testing.T) {
	d := newDatabase(t, "CREATE TABLE items (id bigint PRIMARY KEY, code text)")
	require.NoError(t, d.write(eu, insertRow("items", 1, "a")))
	id := d.createIndex("CREATE UNIQUE INDEX by_code ON items (code)")
	require.NoError(t, d.write(eu, insertRow("items", 2, "a")))
	_, err := d.backfillHome(id, eu)
	require.Equal(t, "Key (code)=(a) is duplicated.", requireCode(t, sqlerr.UniqueViolation, err).Detail)
	require.NoError(t, d.write(eu, deleteRows("items", 1)))
	require.Equal(t, []string{"2 a"}, d.listRows("items", "by_code"))
}

func BenchmarkUpdate(b *testing.B) {
	for name, ordinal := range map[string]int{"plain column": 4, "indexed column": 2} {
		b.Run(name, func(b *testing.B) {
			d := newDatabase(b, strings.Replace(itemsSchema, "note text", "note bigint", 1))
			require.NoError(b, d.write(eu, insertRow("items", "eu", 1, 1, "code", 1)))
			items, ctx := d.openTable("items"), d.newContext(eu, eval.Replay, d.store)
			reader, values, key := items.NewReader(nil, items.ListAllColumns()), make([]value.Value, 5), []value.Value{value.NewInt(1)}
			b.ReportAllocs()
			for b.Loop() {
				ctx.Budget = eval.Budget{}
				stored, err := reader.Get(ctx, value.NewText("eu"), key, kv.ForWrite, values)
				if err == nil {
					values[ordinal] = value.NewInt(values[ordinal].GetInt() ^ 1)
					writer := items.NewWriter(ctx, nil)
					_, err = writer.Update(stored, values)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
