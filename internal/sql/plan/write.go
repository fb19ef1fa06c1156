package plan

import (
	"errors"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// writeTarget is the table that an INSERT, UPDATE or DELETE changes.
type writeTarget struct {
	table *table.Table
	// row holds the table's columns as the statement's expressions see them.
	row   *relation
	names nameList
}

func (b *compiler) bindWriteTarget(name *pg_query.RangeVar, privilege catalog.Privileges) *writeTarget {
	definition := b.resolveTable(name)
	b.writes.target = definition
	if definition.Kind == catalog.Global {
		b.summary.WritesGlobal = true
	} else {
		b.summary.WritesHomed = true
	}
	for _, key := range definition.ForeignKeys {
		b.addDependency(b.scope.Catalog.GetTable(key.Parent))
	}
	row := b.newTableRelation(definition.Name, definition)
	b.recordTableUse(row, privilege)
	return &writeTarget{table: table.Open(b.scope.Catalog, definition), row: row, names: nameRelation(row, name.Alias)}
}

// findColumn returns the ordinal of a column in the target list of an INSERT or an UPDATE.
func (t *writeTarget) findColumn(target *pg_query.ResTarget) int {
	definition := t.table.Definition
	ordinal := definition.FindColumn(target.Name)
	if ordinal < 0 {
		abort(sqlerr.UndefinedColumn, `column "%s" of relation "%s" does not exist`, target.Name, definition.Name)
	}
	if len(target.Indirection) > 0 {
		abortUnsupported("assigning to a subscript or a field")
	}
	return ordinal
}

// returningClause is a bound RETURNING clause.
type returningClause struct {
	exprs []*expr
	row   *relation
}

// bindReturning binds nodes, and returns nil if there are none.
func (b *compiler) bindReturning(nodes []*pg_query.Node, into []Column) *returningClause {
	if len(nodes) == 0 {
		return nil
	}
	b.names.level.clause = "RETURNING"
	var targets []namedExpr
	b.bindAfterWrites(func() { targets = b.bindTargetList(nodes) })
	exprs, columns := b.convertResult(targets, into)
	return &returningClause{exprs, b.newRelation("", columns)}
}

// bindAfterWrites calls bind for a clause that is evaluated between the statement's writes. Its
// subqueries must not see them, and its volatile calls alternate with those that compute the rows.
func (b *compiler) bindAfterWrites(bind func()) {
	scannedCount, commonTableUseCount, volatileCount := len(b.scanned), b.commonTableUseCount, b.volatileCount
	bind()
	b.needsSnapshot = b.needsSnapshot || len(b.scanned) > scannedCount || b.commonTableUseCount > commonTableUseCount ||
		b.volatileCount > volatileCount && !b.scope.IsVersion1
}

// writeResult is a generated RETURNING clause.
type writeResult struct {
	// reader decodes a written row into target. It is nil without RETURNING.
	reader     *table.Reader
	target     *relation
	projection projection
	row        *relation
}

// newWritePlan returns a Plan that lacks execute and root.
func (b *compiler) newWritePlan(command string, target *writeTarget, returning *returningClause) (*Plan, *writeResult) {
	p, result := &Plan{Command: command}, &writeResult{}
	if returning != nil {
		p.setResult(returning.row)
		var ordinals []int
		for _, e := range returning.exprs {
			for read := range e.iterateColumns() {
				if read.relation == target.row {
					ordinals = append(ordinals, read.getOrdinal())
				}
			}
		}
		*result = writeResult{target.table.NewReader(nil, ordinals), target.row, b.generateProjection(returning.row, returning.exprs), returning.row}
	}
	return p, result
}

// rowWriter is the state of one execution of a write.
type rowWriter struct {
	table.Writer
	result   *writeResult
	emit     Emit
	rowCount int64
}

// reportRow counts a changed row, and evaluates RETURNING on stored, unless a trigger has skipped the row. It decodes the stored row, in
// which each reference has the row's data subject.
func (w *rowWriter) reportRow(c *eval.Context, stored table.Stored) error {
	if !stored.Exists() {
		return nil
	}
	w.rowCount++
	r := w.result
	if r.reader == nil {
		return nil
	}
	r.reader.Decode(c, stored, r.target.getValues(c))
	if err := r.projection.apply(c); err != nil || w.emit == nil {
		return err
	}
	err := w.emit(r.row.getValues(c))
	if errors.Is(err, ErrStop) {
		w.emit, err = nil, nil
	}
	return err
}

// finish completes the statement unless err is set, and returns the number of changed rows.
func (w *rowWriter) finish(err error) (int64, error) {
	if err == nil {
		err = w.Finish()
	}
	return w.rowCount, err
}
