package plan_test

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
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The names are not sorted, so the order of homes differs from the order of their names.
var regionNames = []string{"eu", "us", "br"}

const (
	homeEU txn.Home = iota
	homeUS
)

// canary marks personal values, which must not appear in a memo, a row or an error.
const canary = "canary"

var literalKinds = map[parser.LiteralType]value.Kind{
	parser.Int4Literal: value.Int4, parser.Int8Literal: value.Int8, parser.NumericLiteral: value.Numeric,
}

// database runs each statement as one transaction on an in-memory store.
type database struct {
	t       testing.TB
	store   *kvtest.Store
	catalog *catalog.Catalog
	// home is the gateway's home.
	home txn.Home
	// keepsLiterals compiles a statement as a routine body holds it, and not as a client's.
	keepsLiterals  bool
	resolveRoutine func(plan.RoutineCall) (*plan.Routine, error)
	serial         uint64
	// accesses is the footprint of the last statement.
	accesses []kvtest.Access
}

// newDatabase runs the DDL and then the other statements of script.
func newDatabase(t testing.TB, script string) *database {
	d := &database{t: t, store: kvtest.NewStore(homeEU), catalog: catalog.NewEmpty()}
	require.NoError(t, d.catalog.RaiseClusterVersion(d.store, clusterversion.Max))
	d.catalog.ClusterVersion = clusterversion.Max
	for text := range strings.SplitSeq(script, ";") {
		statements, err := parser.Parse(text)
		require.NoError(t, err)
		switch {
		case len(statements) == 0:
		case statements[0].Kind == parser.DDL:
			require.NoError(t, d.define(statements[0].Text))
		default:
			require.NoError(t, d.execute(text).err, text)
		}
	}
	return d
}

func (d *database) define(text string) error {
	result, err := ddl.Execute(d.newContext(d.store, eval.Reconnaissance, nil),
		ddl.Request{Text: text, Catalog: d.catalog, Committed: catalog.NewEmpty()})
	if err == nil {
		d.catalog = result.Catalog
	}
	return err
}

func (d *database) getProgramVersion() builtin.ProgramVersion {
	return builtin.ProgramVersion{ClusterVersion: d.catalog.ClusterVersion}
}

func (d *database) newContext(store kv.Store, mode eval.Mode, oracle *eval.Oracle) *eval.Context {
	c := &eval.Context{Store: store, Catalog: d.catalog, Mode: mode, Home: d.home, RegionNames: regionNames, Oracle: oracle}
	c.ProgramVersion = d.getProgramVersion()
	c.SetSeed(d.serial)
	return c
}

// statement is a compiled statement with the plain values of its literals.
type statement struct {
	*plan.Plan
	parameters []value.Type
	arguments  []value.Value
}

func (d *database) compile(text string) (*statement, error) {
	parsed, err := parser.Parse(text)
	if err != nil {
		return nil, err
	}
	scope := &plan.Scope{Catalog: d.catalog, ProgramVersion: d.getProgramVersion(), IsDefinition: d.keepsLiterals, ResolveRoutine: d.resolveRoutine}
	literals := parsed[0].Literals
	if d.keepsLiterals {
		literals = nil
	} else {
		text = parsed[0].Text
	}
	node, err := parser.ParseTree(text)
	if err != nil {
		return nil, err
	}
	for _, literal := range literals {
		scope.Parameters = append(scope.Parameters, value.NewType(literalKinds[literal.Type]))
	}
	s := &statement{parameters: scope.Parameters, arguments: make([]value.Value, len(literals))}
	if s.Plan, err = plan.Compile(scope, node); err != nil {
		return nil, err
	}
	for i, literal := range literals {
		if s.arguments[i], err = value.ParseText(s.parameters[i], literal.Text, nil); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (d *database) mustCompile(text string) *statement {
	s, err := d.compile(text)
	require.NoError(d.t, err, text)
	return s
}

// outcome is what a client sees of a statement.
type outcome struct {
	columns  []string
	rows     []string
	rowCount int64
	err      error
}

// String returns the SQLSTATE of an error, or else the rows.
func (o outcome) String() string {
	if o.err != nil {
		return string(sqlerr.Convert(o.err).Code)
	}
	return strings.Join(o.rows, "; ")
}

func formatColumn(name string, oid uint32, typmod int32) string {
	return fmt.Sprintf("%s:%d:%d", name, oid, typmod)
}

func (d *database) beginStore(home txn.Home) *kvtest.Store {
	store := d.store.Clone()
	store.Begin(home)
	store.IsRecording = true
	return store
}

// execute runs text at the gateway. If it writes, it is also replayed without personal values.
func (d *database) execute(text string) outcome {
	s, err := d.compile(text)
	if err != nil {
		return outcome{err: err}
	}
	d.serial++
	mode, oracle, store := eval.ReadOnly, eval.NewOracle(txn.ID{Origin: 1, Serial: d.serial}), d.beginStore(d.home)
	if s.HasWrites() {
		mode = eval.Reconnaissance
	}
	c := d.newContext(store, mode, oracle)
	for i, argument := range s.arguments {
		if s.parameters[i].IsPersonal {
			argument = oracle.Bind(argument)
		}
		require.NotContains(d.t, argument.String(), canary, "a public argument of %s", text)
		c.Slots = append(c.Slots, argument)
	}
	oracle.DefineBound(store)
	rows, rowCount, err := s.Collect(c)
	if d.accesses = store.Accesses; s.HasWrites() {
		d.replay(s, c, rows, err)
	}
	if err != nil {
		require.NotContains(d.t, strings.ToLower(fmt.Sprintf("%#v", sqlerr.Convert(err))), canary)
		return outcome{err: err}
	}
	d.store = store
	result := outcome{rowCount: rowCount}
	for _, column := range s.Columns {
		result.columns = append(result.columns, formatColumn(column.Name, column.Type.OID(), column.Type.GetTypmod()))
	}
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, v := range row {
			require.Equal(d.t, s.Columns[i].Type.IsPersonal && !v.IsNull(), v.IsReference(), text)
			if v, err = c.Resolve(v); err != nil {
				return outcome{err: err}
			}
			cells[i] = v.String()
		}
		result.rows = append(result.rows, strings.Join(cells, "|"))
	}
	return result
}

// replay requires that a replica reaches the same outcome as the gateway from the memo alone.
func (d *database) replay(s *statement, gateway *eval.Context, expectedRows [][]value.Value, expectedErr error) {
	var memo codec.Writer
	gateway.Oracle.Encode(&memo)
	require.NotContains(d.t, strings.ToLower(string(memo)), canary)
	reader, store := codec.NewReader(memo), d.beginStore(kvtest.NoGateway)
	c := d.newContext(store, eval.Replay, eval.DecodeOracle(&reader))
	require.NoError(d.t, reader.Finish())
	c.Slots = gateway.Slots
	rows, _, err := s.Collect(c)
	if sqlerr.HasCode(expectedErr, sqlerr.InsufficientPrivilege) && err == nil {
		return // the gateway's Store refused a personal value for another home
	}
	require.Equal(d.t, expectedErr, err)
	require.Equal(d.t, expectedRows, rows)
	require.Equal(d.t, gateway.Budget, c.Budget)
	require.True(d.t, store.HasEqualRows(gateway.Store.(*kvtest.Store)))
	for key, stored := range store.All() {
		require.NotContains(d.t, strings.ToLower(string(key)+string(stored)), canary)
	}
}

// checkOutcomes runs pairs of a statement and its expected outcome.String.
func (d *database) checkOutcomes(pairs ...string) {
	d.t.Helper()
	for i := 0; i < len(pairs); i += 2 {
		if actual := d.execute(pairs[i]); actual.String() != pairs[i+1] {
			d.t.Errorf("%s\nexpected %q, actual %q (%v)", pairs[i], pairs[i+1], actual, actual.err)
		}
	}
}
