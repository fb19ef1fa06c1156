package table

import (
	"slices"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// rowExpression is a stored expression of a table. It is compiled at its first use, since the compiler depends on this package.
type rowExpression struct {
	text, timeZone string
	result         value.Type
	compiled       atomic.Pointer[eval.Expr]
}

func (e *rowExpression) evaluate(ctx *eval.Context, t *Table, values []value.Value) (value.Value, error) {
	if e.compiled.Load() == nil {
		compiled, err := ctx.CompileRowExpression(ctx, t.Definition, e.text, e.timeZone, e.result)
		if err != nil {
			return value.Null, err
		}
		e.compiled.Store(&compiled)
	}
	return ctx.EvaluateOnRow(*e.compiled.Load(), values)
}

func (x *index) addExpressions() {
	for _, key := range x.Keys {
		x.expressions = append(x.expressions, rowExpression{text: key.Expression, timeZone: x.TimeZone, result: key.Type})
	}
	x.expressions = append(x.expressions, rowExpression{text: x.Predicate, timeZone: x.TimeZone, result: value.NewType(value.Bool)})
	x.entrySet |= newColumnSet(x.ReadColumns...)
}

// extendRow returns a typed row with the values of the expressions of x at their keyOrdinals, and whether it satisfies the predicate.
func (x *index) extendRow(ctx *eval.Context, values []value.Value) (extended []value.Value, isSelected bool, err error) {
	if x.expressions == nil {
		return values, true, nil
	}
	// An entry must not depend on the session, whose time zone also selects the style of an interval's text.
	// It must not depend on a later upgrade either, or on the clock, which a cast of the text 'now' reads.
	zone, now, version := ctx.TimeZone, ctx.Now, ctx.ProgramVersion
	ctx.TimeZone, ctx.Now, ctx.ProgramVersion = nil, 0, version.WithClusterVersion(catalog.ResolveDefinitionVersion(x.ClusterVersion))
	defer func() { ctx.TimeZone, ctx.Now, ctx.ProgramVersion = zone, now, version }()
	extended, isSelected = append(slices.Clip(values), make([]value.Value, len(x.Keys))...), true
	if x.Predicate != "" {
		var result value.Value
		result, err = x.expressions[len(x.Keys)].evaluate(ctx, x.table, values)
		isSelected = result.GetBool()
	}
	for position, key := range x.Keys {
		if key.Expression != "" && isSelected && err == nil {
			extended[len(values)+position], err = x.expressions[position].evaluate(ctx, x.table, values)
		}
	}
	return extended, isSelected, err
}

// extendTable returns, for error messages, a table that has each expression of x as a column.
func (x *index) extendTable() *Table {
	definition := x.table.Definition.Clone()
	for _, key := range x.Keys {
		definition.Columns = append(definition.Columns, catalog.Column{Name: key.Expression})
	}
	return &Table{Definition: definition}
}

// FindComputedConflict continues a FindConflict without a result, in the unique indexes that are computed.
func (w *Writer) FindComputedConflict(values []value.Value, indexes []*catalog.Index, flags kv.Flags) (Stored, error) {
	key, err := w.table.buildRowKey(w.ctx, values)
	for ; err == nil && len(indexes) > 0; indexes = indexes[1:] {
		x := w.table.findIndex(indexes[0].ID)
		var proposed entry
		var existing row.Row
		if proposed, err = x.buildEntry(w.ctx, key.GetHome(), values); proposed.isExclusive {
			existing, err = getRow(w.ctx, proposed.key, 0)
		}
		if existing == nil || err != nil {
			continue
		}
		found, err := x.keyReader.followEntry(w.ctx, proposed.key, existing, flags|kv.ForWrite, w.table.newRow())
		if err != nil || !found.Exists() || x.HasUniqueEntries() || w.ctx.ClusterVersion < 5 {
			return found, err
		}
		// If x has all columns of the primary key, a row outside its predicate has the same entry.
		if _, isSelected, err := x.extendRow(w.ctx, w.table.decodeAll(w.ctx, found)); isSelected || err != nil {
			return found, err
		}
	}
	return Stored{}, err
}
