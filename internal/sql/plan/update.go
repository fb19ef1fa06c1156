package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// rowUpdate is a bound SET clause.
type rowUpdate struct {
	// row receives the new row.
	row *relation
	// ordinals and exprs are parallel.
	ordinals []int
	exprs    []*expr
}

// modification is a bound UPDATE or DELETE.
type modification struct {
	command string
	target  *writeTarget
	// from begins with the item that reads the target.
	from  []*fromItem
	where []*expr
	// update is nil for DELETE.
	update     *rowUpdate
	assignment table.Assignment
	checks     *checkSet
	returning  *returningClause
}

func (b *compiler) bindModification(command string, with *pg_query.WithClause, name *pg_query.RangeVar, from []*pg_query.Node, where *pg_query.Node) *modification {
	b.bindWith(with)
	privilege, event := catalog.Update, catalog.UpdateEvent
	if command == "DELETE" {
		privilege, event = catalog.Delete, catalog.DeleteEvent
	}
	m := &modification{command: command, target: b.bindWriteTarget(name, privilege), checks: &checkSet{}}
	b.bindTriggers(m.target, event)
	item := &fromItem{relation: m.target.row, table: m.target.table, stored: b.newStoredRelation()}
	item.stored.markAllUsed()
	b.scanned = append(b.scanned, m.target.table.Definition)
	b.names.nameList = m.target.names
	m.from = append([]*fromItem{item}, b.bindFrom(from)...)
	m.where = b.bindCondition("WHERE", where)
	return m
}

// newStoredRelation returns the registers for tableScan.saveStored.
func (b *compiler) newStoredRelation() *relation {
	bytea := value.NewType(value.Bytea)
	return b.newRelation("", []Column{{"key", bytea}, {"row", bytea}})
}

func (r *relation) markAllUsed() {
	for _, register := range r.columns {
		register.isUsed = true
	}
}

func (b *compiler) bindDelete(statement *pg_query.DeleteStmt, into []Column) func() *Plan {
	m := b.bindModification("DELETE", statement.WithClause, statement.Relation, statement.UsingClause, statement.WhereClause)
	m.returning = b.bindReturning(statement.ReturningList, into)
	return func() *Plan { return b.buildModification(m) }
}

func (b *compiler) bindUpdate(statement *pg_query.UpdateStmt, into []Column) func() *Plan {
	m := b.bindModification("UPDATE", statement.WithClause, statement.Relation, statement.FromClause, statement.WhereClause)
	m.returning = b.bindReturning(statement.ReturningList, into)
	m.update = b.bindRowUpdate(m.target, statement.TargetList)
	definition := m.target.table.Definition
	if home := definition.GetHomeColumn(); slices.Contains(m.update.ordinals, home) {
		abortUnsupported(`updating the home column "%s"`, definition.Columns[home].Name)
	}
	m.checks = b.bindChecks(definition, m.target.listCheckedOrdinals(m.update.ordinals))
	var required []int
	m.assignment, required = m.target.table.NewAssignment(m.update.ordinals)
	if m.checks.row != nil {
		required = append(required, m.checks.row.listUsedOrdinals()...)
	}
	for _, ordinal := range required {
		m.target.row.columns[ordinal].isUsed = true
	}
	return func() *Plan { return b.buildModification(m) }
}

func (b *compiler) bindRowUpdate(target *writeTarget, nodes []*pg_query.Node) *rowUpdate {
	definition := target.table.Definition
	update := &rowUpdate{row: b.newTableRelation(definition.Name, definition)}
	var fields []*expr
	for _, node := range nodes {
		ordinal := target.findColumn(node.GetResTarget())
		if slices.Contains(update.ordinals, ordinal) {
			abort(sqlerr.SyntaxError, `multiple assignments to same column "%s"`, node.GetResTarget().Name)
		}
		var e *expr
		switch source := node.GetResTarget().Val; {
		case source.GetMultiAssignRef() != nil:
			reference := source.GetMultiAssignRef()
			if reference.Colno == 1 {
				fields = b.bindAssignedRow(reference)
			}
			e = fields[reference.Colno-1]
		case source.GetSetToDefault() == nil:
			e = b.bindInClause("UPDATE", source)
		}
		if e == nil || !keepsGivenValue(&definition.Columns[ordinal], pg_query.OverridingKind_OVERRIDING_NOT_SET) {
			e = b.bindDefault(definition, ordinal)
		} else {
			e = b.assignColumn(e, definition, ordinal)
		}
		update.ordinals, update.exprs = append(update.ordinals, ordinal), append(update.exprs, e)
	}
	b.keepPersonalValues(target, update)
	return update
}

// bindAssignedRow binds the source of SET (a, b) = source. DEFAULT gives a nil element.
func (b *compiler) bindAssignedRow(reference *pg_query.MultiAssignRef) []*expr {
	var fields []*expr
	if row := reference.Source.GetRowExpr(); row != nil {
		fields = b.bindValuesRow(row.Args, true)
	} else if link := reference.Source.GetSubLink(); link.GetSubLinkType() == pg_query.SubLinkType_EXPR_SUBLINK {
		fields = b.bindRowSubquery(link.Subselect)
	} else {
		abort(sqlerr.FeatureNotSupported, "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")
	}
	if len(fields) != int(reference.Ncolumns) {
		abort(sqlerr.SyntaxError, "number of columns does not match number of values")
	}
	return fields
}

// bindRowSubquery returns the columns of a subquery of at most one row. They must be evaluated in
// order: the first runs the query, and the others read the registers that it leaves.
func (b *compiler) bindRowSubquery(node *pg_query.Node) []*expr {
	q := b.bindSubquery(node)
	fields := make([]*expr, q.columnCount)
	isFound := b.newTemporary(boolType)
	for i, output := range q.readOutputs() {
		field := b.resolveUnknown(output.expr)
		fields[i] = newNode(expr{op: opCase, typ: field.typ, args: []*expr{isFound.newRead(), field, newConstant(value.Null, field.typ)}})
	}
	if len(fields) > 0 {
		run := b.newSubqueryNode(&subquery{kind: scalarSubquery, query: q, result: newConstant(value.NewBool(true), boolType), keepsRow: !b.scope.IsBeforeVersion3}, boolType, nil)
		fields[0] = newNode(expr{op: opLet, typ: fields[0].typ, column: isFound, args: []*expr{run, fields[0]}})
	}
	return fields
}

// movesPersonalValues reports whether an update of ordinals needs the personal values of the old row, to
// move an entry of a personal index or to copy them to another partition.
func (b *compiler) movesPersonalValues(definition *catalog.Table, ordinals []int) bool {
	isAssigned := func(ordinal int) bool { return slices.Contains(ordinals, ordinal) }
	movesEntry := slices.ContainsFunc(definition.Indexes, func(index *catalog.Index) bool {
		return index.IsPersonal && slices.ContainsFunc(slices.Concat(index.Columns, definition.PrimaryKey), isAssigned)
	})
	keyColumns := definition.GetKeyColumns()
	return movesEntry || len(keyColumns) > 0 && isAssigned(keyColumns[0]) && !b.scope.IsBeforeVersion3
}

// keepPersonalValues makes the personal values of the old row available if the update needs them.
func (b *compiler) keepPersonalValues(target *writeTarget, update *rowUpdate) {
	if b.movesPersonalValues(target.table.Definition, update.ordinals) {
		for _, register := range target.row.columns {
			register.valueUseCount++
			register.indexUseCount++
		}
	}
}

func (b *compiler) generateUpdate(update *rowUpdate) projection {
	p := make(projection, len(update.exprs))
	for i, e := range update.exprs {
		p[i] = assignment{update.row.base + update.ordinals[i], b.generate(e)}
	}
	return p
}

// computeUpdate sets updated to the row in old with the assignments of p.
func computeUpdate(c *eval.Context, old, updated *relation, p projection) error {
	copy(updated.getValues(c), old.getValues(c))
	return p.apply(c)
}

// modifier is a generated UPDATE or DELETE.
type modifier struct {
	table    *table.Table
	newCheck func(*eval.Context) table.Check
	result   *writeResult
	// updated is nil for DELETE.
	old, updated *relation
	projection   projection
	assignment   table.Assignment
}

func (b *compiler) buildModification(m *modification) *Plan {
	b.explainModification(m)
	p, result := b.newWritePlan(m.command, m.target, m.returning)
	f := &modifier{table: m.target.table, newCheck: b.generateChecks(m.checks), result: result, old: m.target.row, assignment: m.assignment}
	label := "Delete on "
	if m.update != nil {
		label, f.updated, f.projection = "Update on ", m.update.row, b.generateUpdate(m.update)
	}
	label += f.table.Definition.Name

	planner := &joinPlanner{compiler: b, pending: listRelations(m.from...)}
	if path := planner.chooseAccessPath(m.from[0], m.where); len(m.from) == 1 && path.isPoint() {
		scan := b.generateScan(path)
		p.execute = func(c *eval.Context, emit Emit) (int64, error) { return f.modifyPoint(c, scan, emit) }
		if add := b.generateBoundedAdd(m, path, scan, p.execute); add != nil {
			p.execute, label = add.execute, label+" as a bounded add"
		}
		p.root = newOperator(label, nil, newOperator(scan.label, nil))
		return p
	}
	source, stored := b.buildModifiedRows(m, f), m.from[0].stored
	p.root = newOperator(label, nil, source)
	p.execute = func(c *eval.Context, emit Emit) (int64, error) {
		w := &rowWriter{Writer: f.table.NewWriter(c, f.newCheck(c)), result: result, emit: emit}
		return w.finish(source.run(c, func(c *eval.Context) error { return f.writeRow(c, w, restoreStored(c, stored)) }))
	}
	return p
}

// buildModifiedRows produces the target rows and their new versions, for a consumer that writes.
func (b *compiler) buildModifiedRows(m *modification, f *modifier) *operator {
	source, _ := b.buildFrom(m.from, m.where, nil)
	stored := m.from[0].stored
	if len(m.from) > 1 {
		// A row that joins several times changes once.
		source = buildDistinct(source, b.generateAll([]*expr{stored.columns[0].newRead()}))
	}
	registers := stored.listRegisters()
	if m.returning != nil {
		registers = append(registers, listUsedRegisters(listRelations(m.from[1:]...)...)...)
	}
	if f.updated != nil {
		source = buildRowStep("", source, func(c *eval.Context) (bool, error) { return true, computeUpdate(c, f.old, f.updated, f.projection) })
		registers = append(registers, f.updated.listRegisters()...)
	}
	if b.interleavesWrites() {
		return source
	}
	return buildBuffer(source, registers)
}

func (f *modifier) modifyPoint(c *eval.Context, scan *tableScan, emit Emit) (int64, error) {
	old, err := scan.getRow(c)
	if err == nil && old.Exists() && f.updated != nil {
		err = computeUpdate(c, f.old, f.updated, f.projection)
	}
	if err != nil || !old.Exists() {
		return 0, err
	}
	w := rowWriter{Writer: f.table.NewWriter(c, f.newCheck(c)), result: f.result, emit: emit}
	return w.finish(f.writeRow(c, &w, old))
}

// writeRow deletes old, or replaces it by the row in f.updated.
func (f *modifier) writeRow(c *eval.Context, w *rowWriter, old table.Stored) (err error) {
	var reported table.Stored
	if f.updated == nil {
		reported, err = w.Delete(old)
	} else {
		reported, err = w.UpdateColumns(old, f.updated.getValues(c), f.assignment)
	}
	if err != nil {
		return err
	}
	return w.reportRow(c, reported)
}
