package plpgsql

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// errorInAssignment is the SQLSTATE of an assignment to a constant.
const errorInAssignment sqlerr.Code = "22005"

// variable is a declared variable.
//
// A variable of type record is dynamic: each INTO or FOR that assigns it gives it a shape, with a
// slot for each field, and its own Slot holds the number of the shape that it has at run time. A
// reference compiles against the shape of the closest earlier assignment in the source, and a
// shapeGuard checks at run time that the record has this shape.
type variable struct {
	plan.Variable
	isConstant, isNotNull bool
	isDynamic             bool
	shapes                [][]plan.Variable
	// shapeNumber is the 1-based index of Fields in shapes, or 0 if the shape is not known.
	shapeNumber int
}

// namespace holds the names that one block or loop declares.
type namespace struct {
	parent    *namespace
	label     string
	variables map[string]*variable
	isLoop    bool
	// exit is the flow that leaves the construct; exit+1 continues a loop.
	exit flow
}

func (b *bodyCompiler) pushNamespace(label string, isLoop bool) *namespace {
	b.lastJump += 2
	b.names = &namespace{parent: b.names, label: label, variables: map[string]*variable{}, isLoop: isLoop, exit: b.lastJump}
	return b.names
}

func (b *bodyCompiler) popNamespace() { b.names = b.names.parent }

func (b *bodyCompiler) allocateVariable(name string, t value.Type) plan.Variable {
	return plan.Variable{Name: name, Slot: b.routine.allocateSlot(), Type: t}
}

func (b *bodyCompiler) declareScalar(name string, t value.Type) *variable {
	declared := &variable{Variable: b.allocateVariable(name, t)}
	b.names.variables[name] = declared
	return declared
}

// findVariable returns the innermost variable that name starts with, and the rest of name.
func (b *bodyCompiler) findVariable(name qualifiedName) (*variable, qualifiedName) {
	for names := b.names; names != nil; names = names.parent {
		if found := names.variables[name[0]]; found != nil && (len(name) == 1 || found.Type.Kind == value.Record) {
			return found, name[1:]
		}
		if len(name) > 1 && names.label == name[0] && names.variables[name[1]] != nil {
			return names.variables[name[1]], name[2:]
		}
	}
	return nil, nil
}

// resolveVariable implements plan.Scope.ResolveVariable.
func (b *bodyCompiler) resolveVariable(name []string) (*plan.Variable, error) {
	found, rest := b.findVariable(name)
	if found != nil && !b.scope.IsNullTest {
		b.routine.trigger.recordRead(found, rest)
	}
	resolved, err := b.resolveField(found, rest)
	return b.markRowFields(found, resolved), err
}

// resolveField returns found, or its field if rest names one. found may be nil.
func (b *bodyCompiler) resolveField(found *variable, rest qualifiedName) (*plan.Variable, error) {
	if found == nil || len(rest) > 1 || len(rest) == 1 && found.Type.Kind != value.Record {
		return nil, nil
	}
	if found.isDynamic {
		mayBeUnassigned := b.scope.IsNullTest && len(rest) == 0
		if found.shapeNumber == 0 && !mayBeUnassigned {
			return nil, newUnassignedRecordError(found.Name)
		}
		if guard := (shapeGuard{found.Name, found.Slot, int64(found.shapeNumber), mayBeUnassigned}); !slices.Contains(b.guards, guard) {
			b.guards = append(b.guards, guard)
		}
	}
	if len(rest) == 0 {
		return new(found.Variable), nil
	}
	for _, field := range found.Fields {
		if field.Name == rest[0] {
			return &field, nil
		}
	}
	return nil, sqlerr.New(sqlerr.UndefinedColumn, `record "%s" has no field "%s"`, found.Name, rest[0])
}

func newUnassignedRecordError(name string) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `record "%s" is not assigned yet`, name)
}

// shapeGuard is the condition that the dynamic record in slot has the given shape.
type shapeGuard struct {
	name        string
	slot        int
	shapeNumber int64
	// mayBeUnassigned also accepts a record without a shape, all of whose fields are NULL.
	mayBeUnassigned bool
}

type shapeGuards []shapeGuard

// takeGuards returns the guards of the references that were resolved since the last call.
func (b *bodyCompiler) takeGuards() shapeGuards {
	guards := b.guards
	b.guards = nil
	return guards
}

func (guards shapeGuards) checkShapes(c *eval.Context) error {
	for i := range guards {
		guard := &guards[i]
		if shape := c.Slots[guard.slot]; shape.IsNull() && !guard.mayBeUnassigned {
			return newUnassignedRecordError(guard.name)
		} else if !shape.IsNull() && shape.GetInt() != guard.shapeNumber {
			return sqlerr.NewUnsupported(`using record "%s" where its fields depend on the path taken`, guard.name)
		}
	}
	return nil
}

// reshapeRecord gives record, a dynamic one, the fields of columns.
func (b *bodyCompiler) reshapeRecord(record *variable, columns []plan.Column) {
	index := slices.IndexFunc(record.shapes, func(fields []plan.Variable) bool {
		return slices.EqualFunc(fields, columns, func(field plan.Variable, column plan.Column) bool {
			return field.Name == column.Name && field.Type == column.Type
		})
	})
	if index < 0 {
		fields := make([]plan.Variable, len(columns))
		for i, column := range columns {
			fields[i] = b.allocateVariable(column.Name, column.Type)
		}
		index, record.shapes = len(record.shapes), append(record.shapes, fields)
	}
	record.Fields, record.shapeNumber = record.shapes[index], index+1
}

// compileDeclaration declares a variable, and returns the statement that initializes it, or nil.
func (b *bodyCompiler) compileDeclaration(syntax declarationSyntax) statement {
	if b.names.variables[syntax.name] != nil {
		return b.fail(sqlerr.New(sqlerr.SyntaxError, `duplicate declaration of "%s"`, syntax.name))
	}
	if syntax.aliasOf != nil {
		aliased, rest := b.findVariable(syntax.aliasOf)
		if aliased == nil || len(rest) > 0 {
			return b.fail(sqlerr.New(sqlerr.UndefinedObject, `variable "%s" does not exist`, syntax.aliasOf))
		}
		b.names.variables[syntax.name] = aliased
		return nil
	}
	declared, err := b.buildVariable(syntax)
	if err != nil {
		return b.fail(err)
	}
	declared.isConstant, declared.isNotNull = syntax.isConstant, syntax.isNotNull
	// The initial value cannot refer to the variable itself.
	defer func() { b.names.variables[syntax.name] = declared }()
	if syntax.initial != nil {
		return b.compileStore(target{Variable: declared.Variable, isNotNull: syntax.isNotNull}, syntax.initial)
	}
	if syntax.isNotNull {
		return b.fail(sqlerr.New(sqlerr.NullValueNotAllowed, `variable "%s" must have a default value, since it's declared NOT NULL`, syntax.name))
	}
	if !b.isInLoop() {
		return nil // a new frame is all NULL
	}
	fields, slot := declared.Fields, declared.Slot
	return func(c *eval.Context) (flow, error) {
		c.Slots[slot] = value.Null
		clearFields(c, fields)
		for _, shape := range declared.shapes {
			clearFields(c, shape)
		}
		return flowNext, nil
	}
}

func clearFields(c *eval.Context, fields []plan.Variable) {
	for _, field := range fields {
		c.Slots[field.Slot] = value.Null
	}
}

func (b *bodyCompiler) isInLoop() bool {
	names := b.names
	for names != nil && !names.isLoop {
		names = names.parent
	}
	return names != nil
}

func (b *bodyCompiler) buildVariable(syntax declarationSyntax) (*variable, error) {
	var t value.Type
	var err error
	rowTypeOf := syntax.rowTypeOf
	switch {
	case syntax.typeOf != nil:
		t, err = b.resolveTypeOf(syntax.typeOf)
	case syntax.typeName != nil:
		// The name of a table is also the name of its row type.
		if t, err = b.linker.NewScope().ResolveType(syntax.typeName, false); sqlerr.HasCode(err, sqlerr.UndefinedObject) {
			if _, tableErr := b.resolveTable(convertName(syntax.typeName.Names)); tableErr == nil {
				rowTypeOf = convertName(syntax.typeName.Names)
			}
		}
	}
	if rowTypeOf != nil {
		return b.buildRowVariable(syntax.name, rowTypeOf)
	}
	if err == nil && (t.Kind == value.Unknown || t.Kind == value.Void) {
		err = sqlerr.NewUnsupported("a variable of type %s", t)
	}
	return &variable{Variable: b.allocateVariable(syntax.name, t), isDynamic: t.Kind == value.Record}, err
}

func (b *bodyCompiler) buildRowVariable(name string, tableName qualifiedName) (*variable, error) {
	table, err := b.resolveTable(tableName)
	if err != nil {
		return nil, err
	}
	return b.allocateRow(name, table), nil
}

func (b *bodyCompiler) allocateRow(name string, table *catalog.Table) *variable {
	declared := &variable{Variable: b.allocateVariable(name, value.NewType(value.Record))}
	declared.IsNullable = !b.linker.IsBeforeVersion3 || b.routine.trigger != nil
	for _, column := range table.GetVisibleColumns() {
		declared.Fields = append(declared.Fields, b.allocateVariable(column.Name, column.Type))
	}
	return declared
}

// resolveTypeOf resolves name%TYPE.
func (b *bodyCompiler) resolveTypeOf(name qualifiedName) (value.Type, error) {
	if found, rest := b.findVariable(name); found != nil && len(rest) == 0 {
		if found.Type.Kind == value.Record {
			return value.Type{}, sqlerr.NewUnsupported("%%TYPE of a record")
		}
		return found.Type, nil
	}
	if len(name) == 1 {
		return value.Type{}, sqlerr.New(sqlerr.UndefinedObject, `variable "%s" does not exist`, name)
	}
	table, err := b.resolveTable(name[:len(name)-1])
	if err != nil {
		return value.Type{}, err
	}
	ordinal := table.FindColumn(name[len(name)-1])
	if ordinal < 0 {
		return value.Type{}, sqlerr.New(sqlerr.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name[len(name)-1], table.Name)
	}
	return table.Columns[ordinal].Type, nil
}

func (b *bodyCompiler) resolveTable(name qualifiedName) (*catalog.Table, error) {
	table, err := b.linker.catalog.ResolveTable(name.splitSchema())
	if err == nil {
		b.linker.AddTables(table)
	}
	return table, err
}

func (name qualifiedName) String() string { return strings.Join(name, ".") }

// splitSchema returns the qualifier of name, or "", and its last part.
func (name qualifiedName) splitSchema() (string, string) {
	return name[:len(name)-1].String(), name[len(name)-1]
}
