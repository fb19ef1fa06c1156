package plpgsql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// target is a variable or a record field that a statement assigns.
type target struct {
	plan.Variable
	isNotNull bool
	// record is set if the target is a field.
	record *plan.Variable
}

func (t *target) getColumn() plan.Column { return plan.Column{Name: t.Name, Type: t.Type} }

func (t *target) assignValue(c *eval.Context, v value.Value) error {
	if t.isNotNull && v.IsNull() {
		return sqlerr.New(sqlerr.NullValueNotAllowed, `null value cannot be assigned to variable "%s" declared NOT NULL`, t.Name)
	}
	c.Slots[t.Slot] = v
	if t.record != nil && t.record.IsNullable {
		c.Slots[t.record.Slot] = value.NewBool(true)
	}
	return nil
}

// findAssignable returns the variable that name starts with, and whether name is the whole variable.
// It fails the compilation, and returns nil, if that is not a variable that may be assigned.
func (b *bodyCompiler) findAssignable(name qualifiedName) (*variable, bool) {
	found, rest := b.findVariable(name)
	switch {
	case found == nil || len(rest) > 1 || len(rest) == 1 && found.Type.Kind != value.Record:
		b.fail(sqlerr.New(sqlerr.SyntaxError, `"%s" is not a known variable`, name))
	case found.isConstant:
		b.fail(sqlerr.New(errorInAssignment, `variable "%s" is declared CONSTANT`, found.Name))
	default:
		b.routine.trigger.recordAssignment(found.Variable, rest)
		return found, len(rest) == 0
	}
	return nil, false
}

func (b *bodyCompiler) resolveTarget(name qualifiedName) (target, error) {
	found, isWhole := b.findAssignable(name)
	if found == nil {
		return target{}, b.err
	}
	if isWhole {
		return target{Variable: found.Variable, isNotNull: found.isNotNull}, nil
	}
	field, err := b.resolveField(b.findVariable(name))
	if err != nil {
		return target{}, err
	}
	return target{Variable: *field, record: &found.Variable}, nil
}

func (b *bodyCompiler) compileAssignment(syntax *assignmentSyntax) statement {
	destination, err := b.resolveTarget(syntax.target)
	if err != nil {
		return b.deferStatement(err)
	}
	return b.compileStore(destination, syntax.source)
}

func (b *bodyCompiler) compileStore(destination target, source *pg_query.Node) statement {
	if destination.Type.Kind == value.Record {
		return b.fail(sqlerr.NewUnsupported("assignment of an expression to a whole record"))
	}
	return newStore(destination, b.finishExpression(plan.CompileAssignment(b.scope, source, destination.getColumn())))
}

// compileCopy returns the statement that assigns source to the variable name.
func (b *bodyCompiler) compileCopy(name qualifiedName, source plan.Variable) statement {
	destination, err := b.resolveTarget(name)
	if err != nil {
		return b.deferStatement(err)
	}
	if destination.Type.Kind == value.Record {
		return b.fail(sqlerr.New(sqlerr.SyntaxError, `"%s" is not a scalar variable`, name))
	}
	return newStore(destination, b.finishExpression(plan.CompileCoercion(source, destination.getColumn())))
}

func newStore(destination target, source eval.Expr) statement {
	return func(c *eval.Context) (flow, error) {
		v, err := source(c)
		if err != nil {
			return flowNext, err
		}
		return flowNext, destination.assignValue(c, v)
	}
}

// rowTarget is the destination of INTO or FOR.
type rowTarget struct {
	fields []target
	// source is the query whose conversions are left to assignRow, or nil.
	source *plan.Plan
	// shape is set if the fields are those of a dynamic or nullable record, whose own slot is shapeSlot.
	shape     value.Value
	shapeSlot int
}

// assignRow assigns row to t, and may overwrite row. As in PostgreSQL, missing columns are NULL and extra ones are
// ignored. A failed conversion leaves a record unchanged, and of a list of variables the later ones.
func (t *rowTarget) assignRow(c *eval.Context, row []value.Value) (conversionErr error) {
	fields := t.fields
	for i := 0; t.source != nil && i < min(len(row), len(fields)); i++ {
		if row[i], conversionErr = t.source.ConvertColumn(c, row, i); conversionErr != nil {
			fields = fields[:i]
		}
	}
	if conversionErr != nil && (!t.shape.IsNull() || eval.FindRecoverableError(conversionErr) == nil) {
		return conversionErr
	}
	if !t.shape.IsNull() {
		c.Slots[t.shapeSlot] = t.shape
	}
	for i := range fields {
		v := value.Null
		if i < len(row) {
			v = row[i]
		}
		if err := fields[i].assignValue(c, v); err != nil {
			return err
		}
	}
	return conversionErr
}

func newRowTarget(fields []plan.Variable) *rowTarget {
	destination := &rowTarget{}
	for _, field := range fields {
		destination.fields = append(destination.fields, target{Variable: field})
	}
	return destination
}

// compileQueryInto compiles a query whose rows are assigned to the variables names.
func (b *bodyCompiler) compileQueryInto(node *pg_query.Node, names []qualifiedName) (*query, *rowTarget, error) {
	b.scope.DefersConversions = !b.linker.IsBeforeVersion3
	compiled, destination, err := b.compileQueryAndTarget(node, names)
	b.scope.DefersConversions = false
	if err == nil {
		destination.source = compiled.Plan
	}
	return compiled, destination, err
}

func (b *bodyCompiler) compileQueryAndTarget(node *pg_query.Node, names []qualifiedName) (*query, *rowTarget, error) {
	record, isWhole := b.findAssignable(names[0])
	if len(names) > 1 || !isWhole || record.Type.Kind != value.Record {
		return b.compileQueryIntoScalars(node, names)
	}
	if !record.isDynamic {
		destination := newRowTarget(record.Fields)
		if record.IsNullable {
			destination.shape, destination.shapeSlot = value.NewBool(true), record.Slot
		}
		compiled, err := b.compileQuery(node, destination.fields)
		return compiled, destination, err
	}
	compiled, err := b.compileQuery(node, nil)
	if err != nil {
		record.shapeNumber = 0
		return nil, nil, err
	}
	b.reshapeRecord(record, compiled.Columns)
	destination := newRowTarget(record.Fields)
	destination.shape, destination.shapeSlot = value.NewInt(int64(record.shapeNumber)), record.Slot
	return compiled, destination, nil
}

func (b *bodyCompiler) compileQueryIntoScalars(node *pg_query.Node, names []qualifiedName) (*query, *rowTarget, error) {
	destination := &rowTarget{}
	for _, name := range names {
		field, err := b.resolveTarget(name)
		if err != nil {
			return nil, nil, err
		}
		if field.Type.Kind == value.Record {
			return nil, nil, sqlerr.New(sqlerr.SyntaxError, "record variable cannot be part of multiple-item INTO list")
		}
		destination.fields = append(destination.fields, field)
	}
	compiled, err := b.compileQuery(node, destination.fields)
	return compiled, destination, err
}
