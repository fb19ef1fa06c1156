package table_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The order of the homes differs from the order of their names.
var regionNames = []string{"eu", "us", "br"}

const (
	eu txn.Home = iota
	us
	br
)

// database runs each write as the cluster does: a reconnaissance at a gateway, and then a replay
// that has the memo and no personal value.
type database struct {
	t                testing.TB
	store            *kvtest.Store
	catalog          *catalog.Catalog
	transactionCount uint64
}

// newDatabase runs statements, separated by semicolons, in one transaction at a gateway of eu.
func newDatabase(t testing.TB, statements string) *database {
	d := &database{t: t, store: kvtest.NewStore(eu), catalog: catalog.NewEmpty()}
	require.NoError(t, d.catalog.RaiseClusterVersion(d.store, clusterversion.Max))
	d.catalog.ClusterVersion = clusterversion.Max
	d.executeDDL(statements)
	return d
}

func (d *database) newContext(home txn.Home, mode eval.Mode, store kv.Store) *eval.Context {
	c := &eval.Context{Catalog: d.catalog, Store: store, Mode: mode, Home: home, RegionNames: regionNames}
	c.ClusterVersion = d.catalog.ClusterVersion
	return c
}

func (d *database) executeDDL(statements string) (result *ddl.Result) {
	committed := d.catalog
	for text := range strings.SplitSeq(statements, ";") {
		var err error
		result, err = ddl.Execute(d.newContext(eu, eval.Replay, d.store), ddl.Request{Text: text, Catalog: d.catalog, Committed: committed})
		require.NoError(d.t, err)
		d.catalog = result.Catalog
	}
	return result
}

func (d *database) openTable(name string) *table.Table {
	return table.Open(d.catalog, d.catalog.FindTable("", name))
}

func findIndex(t *table.Table, name string) *catalog.Index {
	for _, index := range t.Definition.Indexes {
		if index.Name == name {
			return index
		}
	}
	return nil
}

// personalText marks a string that the client sends as a personal value.
type personalText string

// transaction is a gateway's state across the attempts of one transaction.
type transaction struct {
	*database
	home   txn.Home
	oracle *eval.Oracle
	bound  map[personalText]value.Value
	ctx    *eval.Context
	dryRun *kvtest.Store
}

func (d *database) beginTransaction(home txn.Home) *transaction {
	d.transactionCount++
	return &transaction{database: d, home: home, oracle: eval.NewOracle(txn.ID{Serial: d.transactionCount}), bound: map[personalText]value.Value{}}
}

func (x *transaction) convertValues(items ...any) []value.Value {
	values := make([]value.Value, len(items))
	for i, item := range items {
		switch item := item.(type) {
		case int:
			values[i] = value.NewInt(int64(item))
		case string:
			values[i] = value.NewText(item)
		case value.Value:
			values[i] = item
		case personalText:
			if x.bound[item].IsNull() {
				x.bound[item] = x.oracle.Bind(value.NewText(string(item)))
				x.oracle.DefineBound(x.ctx.Store)
			}
			values[i] = x.bound[item]
		}
	}
	return values
}

func (x *transaction) runAtGateway(mode eval.Mode, body func(*transaction) error) error {
	x.dryRun = x.store.Clone()
	x.dryRun.Begin(x.home)
	x.dryRun.IsRecording = true
	x.ctx = x.newContext(x.home, mode, x.dryRun)
	x.ctx.Oracle = x.oracle
	x.oracle.Restart()
	x.oracle.DefineBound(x.dryRun)
	return body(x)
}

func (x *transaction) encodeMemo() []byte {
	var memo codec.Writer
	x.oracle.Encode(&memo)
	return memo
}

// replayAndCommit replays body on the current data, and commits it if it succeeds.
func (x *transaction) replayAndCommit(body func(*transaction) error) error {
	store := x.store.Clone()
	store.Begin(kvtest.NoGateway)
	store.CopyValues(x.dryRun)
	x.ctx = x.newContext(x.home, eval.Replay, store)
	reader := codec.NewReader(x.encodeMemo())
	x.ctx.Oracle = eval.DecodeOracle(&reader)
	if err := body(x); err != nil {
		return err
	}
	store.Begin(kvtest.NoGateway)
	x.store = store
	return nil
}

// runAttempt runs body twice with no transaction in between, and requires the same outcome.
func (x *transaction) runAttempt(body func(*transaction) error) error {
	expected := x.runAtGateway(eval.Reconnaissance, body)
	if sqlerr.HasCode(expected, sqlerr.InsufficientPrivilege) {
		return expected
	}
	err := x.replayAndCommit(body)
	require.Equal(x.t, expected, err)
	require.True(x.t, err != nil || x.store.HasEqualRows(x.dryRun), "the replay wrote other rows than the reconnaissance")
	return err
}

func (d *database) write(home txn.Home, body func(*transaction) error) error {
	return d.beginTransaction(home).runAttempt(body)
}

func (d *database) read(home txn.Home, body func(*transaction) error) error {
	return d.beginTransaction(home).runAtGateway(eval.ReadOnly, body)
}

// insertRows returns a statement that inserts rows.
func insertRows(name string, rows ...[]any) func(*transaction) error {
	return func(x *transaction) error {
		writer := x.openTable(name).NewWriter(x.ctx, nil)
		for _, items := range rows {
			if _, err := writer.Insert(x.convertValues(items...)); err != nil {
				return err
			}
		}
		return writer.Finish()
	}
}

func insertRow(name string, items ...any) func(*transaction) error { return insertRows(name, items) }

// changeRows returns a statement that changes the rows whose primary key starts with key. It sets the
// columns in assignments, or deletes the rows if that is nil.
func changeRows(name string, key []any, assignments map[string]any) func(*transaction) error {
	return func(x *transaction) error {
		t := x.openTable(name)
		keys := table.Range{Prefix: x.convertValues(key...)}
		if t.Definition.Kind == catalog.HomedByColumn {
			keys = table.Range{HasHome: true, Home: keys.Prefix[0], Prefix: keys.Prefix[1:]}
		}
		reader, values := t.NewReader(nil, t.ListAllColumns()), make([]value.Value, len(t.Definition.Columns))
		var rows []table.Stored
		err := reader.Scan(x.ctx, &keys, kv.ForWrite|kv.WithPersonal, values, func(stored table.Stored) (bool, error) {
			rows = append(rows, stored)
			return true, nil
		})
		require.NoError(x.t, err)
		writer := t.NewWriter(x.ctx, nil)
		for _, stored := range rows {
			reader.Decode(x.ctx, stored, values)
			for ordinal, column := range t.Definition.Columns {
				if item, isAssigned := assignments[column.Name]; isAssigned {
					values[ordinal] = x.convertValues(item)[0]
				}
			}
			if assignments == nil {
				_, err = writer.Delete(stored)
			} else {
				_, err = writer.Update(stored, values)
			}
			if err != nil {
				return err
			}
		}
		return writer.Finish()
	}
}

func deleteRows(name string, key ...any) func(*transaction) error { return changeRows(name, key, nil) }

func eraseSubject(name, home string, id any) func(*transaction) error {
	return func(x *transaction) error {
		return table.Erase(x.ctx, x.catalog, x.catalog.FindTable("", name), value.NewText(home), x.convertValues(id)[0], nil)
	}
}

// runInOrder returns a transaction of several statements.
func runInOrder(statements ...func(*transaction) error) func(*transaction) error {
	return func(x *transaction) error {
		for _, statement := range statements {
			if err := statement(x); err != nil {
				return err
			}
		}
		return nil
	}
}

// scanRows returns each row as text. A reference that cannot be resolved is "ref".
func (x *transaction) scanRows(name, indexName string, keys table.Range, flags kv.Flags) ([]string, error) {
	t := x.openTable(name)
	values := make([]value.Value, len(t.Definition.Columns))
	var rows []string
	err := t.NewReader(findIndex(t, indexName), t.ListAllColumns()).Scan(x.ctx, &keys, flags, values, func(table.Stored) (bool, error) {
		texts := make([]string, len(values))
		for i, v := range values {
			if texts[i] = "ref"; !v.IsReference() {
				texts[i] = v.String()
			} else if x.ctx.Mode == eval.ReadOnly {
				if plain, err := x.ctx.Resolve(v); err == nil {
					texts[i] = plain.String()
				}
			}
		}
		rows = append(rows, strings.Join(texts, " "))
		return true, nil
	})
	return rows, err
}

// listRows returns all rows through an index, or the primary key if indexName is "", as eu sees them.
func (d *database) listRows(name, indexName string) (rows []string) {
	require.NoError(d.t, d.read(eu, func(x *transaction) (err error) {
		rows, err = x.scanRows(name, indexName, table.Range{}, kv.WithPersonal)
		return err
	}))
	return rows
}

// readColumn returns a column of the eu row with the given ID, as stored.
func (d *database) readColumn(name string, id int, column string) (result value.Value) {
	t := d.openTable(name)
	values := make([]value.Value, len(t.Definition.Columns))
	require.NoError(d.t, d.read(eu, func(x *transaction) error {
		_, err := t.NewReader(nil, t.ListAllColumns()).Get(x.ctx, value.NewText("eu"), x.convertValues(id), 0, values)
		return err
	}))
	return values[t.Definition.FindColumn(column)]
}

func (d *database) backfillHome(id txn.RelationID, home txn.Home) (callCount int, err error) {
	for cursor := []byte(nil); err == nil && (callCount == 0 || cursor != nil); callCount++ {
		after := cursor
		err = d.write(home, func(x *transaction) (err error) {
			cursor, err = d.runBackfillStep(x.ctx, id, home, after)
			return err
		})
	}
	return callCount, err
}

// createIndex runs statements, which leave one index building, and returns its ID.
func (d *database) createIndex(statements string) txn.RelationID {
	indexes := d.executeDDL(statements).Catalog.ListPendingTables()[0].Indexes
	return indexes[len(indexes)-1].ID
}

func (d *database) runBackfillStep(ctx *eval.Context, id txn.RelationID, home txn.Home, after []byte) ([]byte, error) {
	owner, _ := d.catalog.GetIndex(id)
	ctx.Catalog = d.catalog
	return ddl.CompleteStep(ctx, owner, nil, home, after)
}

func (d *database) publishIndex(id txn.RelationID) {
	owner, _ := d.catalog.GetIndex(id)
	change := d.catalog.NewChange()
	change.PutTable(owner.Publish())
	var err error
	d.catalog, err = change.Save(d.newContext(eu, eval.Replay, d.store).Store)
	require.NoError(d.t, err)
}

func requireCode(t testing.TB, expected sqlerr.Code, err error) sqlerr.Error {
	t.Helper()
	require.Error(t, err)
	require.Equal(t, expected, sqlerr.Convert(err).Code, fmt.Sprint(err))
	return *sqlerr.Convert(err)
}
