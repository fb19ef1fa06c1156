package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// insertion is a bound INSERT.
type insertion struct {
	target *writeTarget
	// proposed holds the row to insert. ON CONFLICT calls it "excluded".
	proposed *relation
	// rows has an expression for each column of each row of VALUES, or one row over the result of query.
	rows  [][]*expr
	query *query
	// readsTables means that computing the rows may read a table.
	readsTables bool
	checks      *checkSet
	conflict    *conflictClause
	returning   *returningClause
	// xmax receives 0 for an inserted row and 1 for an updated one. It is set with ON CONFLICT.
	xmax *column
}

// conflictClause is a bound ON CONFLICT.
type conflictClause struct {
	checksPrimaryKey bool
	indexes          []*catalog.Index
	computed         []computedArbiter
	// update is nil for DO NOTHING.
	update *rowUpdate
	where  []*expr
}

func (b *compiler) bindInsert(statement *pg_query.InsertStmt, into []Column) func() *Plan {
	b.bindWith(statement.WithClause)
	n := &insertion{target: b.bindWriteTarget(statement.Relation, catalog.Insert)}
	definition := n.target.table.Definition
	n.proposed = b.newTableRelation("excluded", definition)
	b.bindTriggers(n.target, catalog.InsertEvent)

	source := statement.SelectStmt.GetSelectStmt()
	switch {
	case source == nil:
		n.rows = [][]*expr{nil}
	case len(source.ValuesLists) > 0 && source.WithClause == nil && len(source.SortClause) == 0 &&
		!isPresent(source.LimitCount) && !isPresent(source.LimitOffset):
		n.rows = b.bindValuesRows(source.ValuesLists, true)
	default:
		n.query = b.bindQuery(source)
		n.rows = [][]*expr{make([]*expr, n.query.columnCount)}
		for i := range n.rows[0] {
			n.rows[0][i] = n.query.readOutput(i)
		}
	}
	n.readsTables = len(b.scanned) > 0
	b.completeRows(n, n.target.listInsertedOrdinals(statement.Cols, len(n.rows[0])), statement.Override)
	n.checks = b.bindChecks(definition, nil)
	if statement.OnConflictClause != nil {
		b.bindAfterWrites(func() { n.conflict = b.bindConflict(n, statement.OnConflictClause) })
		n.xmax = b.newTemporary(int4Type)
		if !b.scope.IsVersion1 {
			b.names.xmax = n.xmax
		}
	}
	b.names.nameList = n.target.names
	n.returning = b.bindReturning(statement.ReturningList, into)
	return func() *Plan { return b.buildInsert(n) }
}

// listInsertedOrdinals returns the columns that receive the valueCount values of each row.
func (t *writeTarget) listInsertedOrdinals(columns []*pg_query.Node, valueCount int) []int {
	var ordinals []int
	for _, node := range columns {
		ordinal := t.findColumn(node.GetResTarget())
		if slices.Contains(ordinals, ordinal) {
			abort(sqlerr.DuplicateColumn, `column "%s" specified more than once`, node.GetResTarget().Name)
		}
		ordinals = append(ordinals, ordinal)
	}
	if len(columns) == 0 {
		ordinals = t.table.ListAllColumns()[:len(t.table.Definition.GetVisibleColumns())]
	} else if valueCount < len(ordinals) {
		abort(sqlerr.SyntaxError, "INSERT has more target columns than expressions")
	}
	if valueCount > len(ordinals) {
		abort(sqlerr.SyntaxError, "INSERT has more expressions than target columns")
	}
	return ordinals[:valueCount]
}

// completeRows converts the values of each row to the columns at ordinals, and adds the defaults.
func (b *compiler) completeRows(n *insertion, ordinals []int, override pg_query.OverridingKind) {
	definition := n.target.table.Definition
	defaults := make([]*expr, len(definition.Columns))
	for i, given := range n.rows {
		row := make([]*expr, len(definition.Columns))
		for j, e := range given {
			if e != nil && keepsGivenValue(&definition.Columns[ordinals[j]], override) {
				row[ordinals[j]] = b.assignColumn(e, definition, ordinals[j])
			}
		}
		for ordinal := range row {
			if row[ordinal] != nil {
				continue
			}
			if defaults[ordinal] == nil {
				defaults[ordinal] = b.bindDefault(definition, ordinal)
			}
			row[ordinal] = defaults[ordinal]
		}
		n.rows[i] = row
	}
	for ordinal, proposed := range n.proposed.columns {
		proposed.origins = selectColumn(n.rows, ordinal)
	}
}

func (b *compiler) bindConflict(n *insertion, clause *pg_query.OnConflictClause) *conflictClause {
	conflict := chooseArbiters(n.target.table.Definition, clause.Infer, b.chooseComputedArbiters(n.target, clause.Infer))
	if !b.scope.IsVersion1 {
		// Every predicate selects the same indexes among those that are not partial.
		b.withNames(n.target.names, func() { b.bindCondition("WHERE", clause.Infer.GetWhereClause()) })
	}
	b.summary.Merge(Effects{TestsPersonal: slices.ContainsFunc(conflict.indexes, func(index *catalog.Index) bool { return index.IsPersonal })})
	if clause.Action == pg_query.OnConflictAction_ONCONFLICT_NOTHING {
		if clause.Infer != nil && !b.scope.IsBeforeVersion3 {
			b.recordTableUse(n.target.row, catalog.Select)
		}
		return conflict
	}
	if clause.Infer == nil {
		abort(sqlerr.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	}
	b.names.nameList = mergeNames(n.target.names, nameRelation(n.proposed, &pg_query.Alias{Aliasname: "excluded"}))
	b.recordTableUse(n.target.row, catalog.Select|catalog.Update)
	b.bindTriggers(n.target, catalog.UpdateEvent)
	conflict.update = b.bindRowUpdate(n.target, clause.TargetList)
	conflict.where = b.bindCondition("WHERE", clause.WhereClause)
	return conflict
}

// chooseArbiters returns the unique keys that inference selects, or all if it is nil.
func chooseArbiters(definition *catalog.Table, inference *pg_query.InferClause, computed []computedArbiter) *conflictClause {
	var ordinals []int
	for _, node := range inference.GetIndexElems() {
		element := node.GetIndexElem()
		ordinal := definition.FindColumn(element.Name)
		if ordinal < 0 && element.Name != "" {
			abort(sqlerr.UndefinedColumn, `column "%s" does not exist`, element.Name)
		}
		ordinals = append(ordinals, ordinal)
	}
	slices.Sort(ordinals)
	ordinals = slices.Compact(ordinals)
	isSelected := func(name string, isConstraint bool, columns []int) bool {
		return inference == nil || isConstraint && inference.Conname == name || slices.Equal(ordinals, slices.Sorted(slices.Values(columns)))
	}
	conflict := &conflictClause{checksPrimaryKey: (inference == nil || definition.HasPrimaryKey()) && isSelected(definition.PrimaryKeyName, true, definition.PrimaryKey)}
	for _, index := range definition.Indexes {
		if index.IsUnique && !index.IsBuilding && !index.IsComputed() && isSelected(index.Name, index.IsConstraint, index.Columns) {
			conflict.indexes = append(conflict.indexes, index)
		}
	}
	if conflict.computed = computed; conflict.checksPrimaryKey || len(conflict.indexes)+len(computed) > 0 {
		return conflict
	}
	if inference.Conname != "" {
		abort(sqlerr.UndefinedObject, `constraint "%s" for table "%s" does not exist`, inference.Conname, definition.Name)
	}
	abortWith(newMissingArbiterError())
	return nil
}

func (b *compiler) buildInsert(n *insertion) *Plan {
	b.explainInsert(n)
	p, result := b.newWritePlan("INSERT", n.target, n.returning)
	var source *operator
	if n.query != nil {
		source = buildProjection(b.buildQuery(n.query), b.generateProjection(n.proposed, n.rows[0]))
	} else {
		source = b.buildValues(n.proposed, n.rows)
	}
	if n.readsTables && !b.interleavesWrites() && (n.query != nil || len(n.rows) > 1) {
		source = buildBuffer(source, n.proposed.listRegisters())
	}
	stored, proposed, newCheck := n.target.table, n.proposed, b.generateChecks(n.checks)
	p.root = newOperator("Insert on "+stored.Definition.Name, nil, source)
	switch {
	case n.conflict != nil:
		u := b.generateUpsert(n)
		p.execute = func(c *eval.Context, emit Emit) (int64, error) {
			w := &rowWriter{Writer: stored.NewWriter(c, newCheck(c)), result: result, emit: emit}
			written := &keyTable{}
			defer written.release(c)
			return w.finish(source.run(c, func(c *eval.Context) error { return u.upsertRow(c, w, written) }))
		}
	case n.query == nil && len(n.rows) == 1:
		row := b.generateProjection(proposed, n.rows[0])
		p.execute = func(c *eval.Context, emit Emit) (int64, error) {
			if err := row.apply(c); err != nil {
				return 0, err
			}
			w := rowWriter{Writer: stored.NewWriter(c, newCheck(c)), result: result, emit: emit}
			return w.finish(w.insertRow(c, proposed))
		}
	default:
		p.execute = func(c *eval.Context, emit Emit) (int64, error) {
			w := &rowWriter{Writer: stored.NewWriter(c, newCheck(c)), result: result, emit: emit}
			return w.finish(source.run(c, func(c *eval.Context) error { return w.insertRow(c, proposed) }))
		}
	}
	return p
}

func (w *rowWriter) insertRow(c *eval.Context, proposed *relation) error {
	if proceeds, err := w.FireBeforeInsert(proposed.getValues(c)); !proceeds {
		return err
	}
	stored, err := w.Insert(proposed.getValues(c))
	if err != nil {
		return err
	}
	return w.reportRow(c, stored)
}

// upsert is a generated INSERT with ON CONFLICT.
type upsert struct {
	checksPrimaryKey bool
	indexes          []*catalog.Index
	flags            kv.Flags
	proposed         *relation
	xmaxRegister     int
	// listComputedIndexes may be nil.
	listComputedIndexes func(*eval.Context) ([]*catalog.Index, error)

	// The rest is set for DO UPDATE. reader decodes the conflicting row into existing.
	reader            *table.Reader
	existing, updated *relation
	where             filter
	projection        projection
	assignment        table.Assignment
}

func (b *compiler) generateUpsert(n *insertion) *upsert {
	u := &upsert{checksPrimaryKey: n.conflict.checksPrimaryKey, indexes: n.conflict.indexes, proposed: n.proposed, xmaxRegister: n.xmax.register}
	u.listComputedIndexes = b.generateComputedArbiters(n.conflict)
	if update := n.conflict.update; update != nil {
		u.reader, u.flags = n.target.table.NewReader(nil, n.target.table.ListAllColumns()), b.getReadFlags(n.target.row)
		u.existing, u.updated, u.assignment = n.target.row, update.row, n.target.table.NewRowAssignment(update.ordinals)
		u.where, u.projection = b.generateFilter(n.conflict.where), b.generateUpdate(update)
	}
	return u
}

// upsertRow writes the proposed row. written holds the keys that DO UPDATE must not change again.
func (u *upsert) upsertRow(c *eval.Context, w *rowWriter, written *keyTable) error {
	if proceeds, err := w.FireBeforeInsert(u.proposed.getValues(c)); !proceeds {
		return err
	}
	stored, err := w.FindConflict(u.proposed.getValues(c), u.checksPrimaryKey, u.indexes, u.flags)
	if u.listComputedIndexes != nil && err == nil && !stored.Exists() {
		var indexes []*catalog.Index
		if indexes, err = u.listComputedIndexes(c); err == nil {
			stored, err = w.FindComputedConflict(u.proposed.getValues(c), indexes, u.flags)
		}
	}
	c.Row[u.xmaxRegister] = value.NewInt(value.NewBool(stored.Exists()).GetInt())
	switch {
	case err != nil:
	case !stored.Exists():
		stored, err = w.Insert(u.proposed.getValues(c))
	case u.reader == nil:
		return nil
	default:
		stored, err = u.updateRow(c, w, stored, written)
	}
	if err != nil || !stored.Exists() {
		return err
	}
	if u.reader != nil {
		if _, _, err := written.add(c, stored.Key); err != nil {
			return err
		}
	}
	return w.reportRow(c, stored)
}

// updateRow returns no row if the WHERE of DO UPDATE rejects old.
func (u *upsert) updateRow(c *eval.Context, w *rowWriter, old table.Stored, written *keyTable) (table.Stored, error) {
	if _, isWritten := written.indexes[string(old.Key)]; isWritten {
		return table.Stored{}, sqlerr.New(sqlerr.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
			WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
	}
	u.reader.Decode(c, old, u.existing.getValues(c))
	if isAccepted, err := u.where.accepts(c); !isAccepted {
		return table.Stored{}, err
	}
	if err := computeUpdate(c, u.existing, u.updated, u.projection); err != nil {
		return table.Stored{}, err
	}
	return w.UpdateColumns(old, u.updated.getValues(c), u.assignment)
}
