package plan

import (
	"slices"
	"strconv"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// An array holds plain values only. One that is built from a personal value is a personal value as a
// whole, like the result of any other function.

// inArrayName is the expr.name of `x = ANY (array)`.
const inArrayName = "= ANY array"

var int4Type = value.NewType(value.Int4)

// bindArray binds ARRAY[...]. target is the type that it is cast to, or Unknown.
func (b *compiler) bindArray(node *pg_query.A_ArrayExpr, target value.Type) *expr {
	elements := make([]*expr, len(node.Elements))
	for i, element := range node.Elements {
		elements[i] = b.bindExpr(element)
		if elements[i].typ.Kind.IsArray() {
			abortWith(value.NewDimensionError())
		}
	}
	var elementType value.Type
	switch {
	case target.Kind.IsArray():
		elementType = target.GetElement()
		for i, element := range elements {
			elements[i] = b.coerce(element, elementType, builtin.Explicit)
		}
	case len(elements) == 0:
		abortWith(sqlerr.New(sqlerr.IndeterminateDatatype, "cannot determine type of empty array").
			WithHint("Explicitly cast to the desired type, for example ARRAY[]::integer[]."))
	default:
		elements, elementType = b.unify("ARRAY", elements)
	}
	build := func(_ *builtin.Environment, values []value.Value) (value.Value, error) {
		return value.NewArray(values)
	}
	return b.newCall("ARRAY", &builtin.Function{Result: abortOnError(value.NewArrayType(elementType)), Variadic: build}, elements...)
}

// bindArraySubquery binds ARRAY(subquery).
func (b *compiler) bindArraySubquery(q *query, element *expr) *expr {
	if element.isPersonal() {
		abortWith(sqlerr.NewUnsupported("ARRAY (subquery) of personal values").WithHint("Use array_agg."))
	}
	return b.newSubqueryNode(&subquery{kind: arraySubquery, query: q, result: element}, abortOnError(value.NewArrayType(element.typ)), nil)
}

func generateArray(source *operator, evaluate eval.Expr) eval.Expr {
	return func(c *eval.Context) (value.Value, error) {
		var builder value.ArrayBuilder
		var memory reservation
		defer memory.release(c)
		err := source.run(c, func(c *eval.Context) error {
			element, err := evaluate(c)
			if err == nil {
				err = memory.reserve(c, element.GetSize())
			}
			if err != nil {
				return err
			}
			return builder.Append(element)
		})
		return builder.Build(1), err
	}
}

// bindArrayComparison binds `tested name ANY (array)` or `tested name ALL (array)`.
func (b *compiler) bindArrayComparison(name string, isAny bool, tested, array *expr) *expr {
	var elementType value.Type
	if array.typ.Kind.IsArray() {
		elementType = array.typ.GetElement()
	} else if array.typ.Kind != value.Unknown {
		abort(sqlerr.WrongObjectType, "op ANY/ALL (array) requires array on right side")
	}
	comparison := b.applyCollation(abortOnError(builtin.ResolveOperator(name, tested.typ.GetBase(), elementType)), tested, array)
	if comparison.Result.Kind != value.Bool {
		abort(sqlerr.WrongObjectType, "op ANY/ALL (array) requires operator to yield boolean")
	}
	compare := getBinary(comparison)
	compareAll := func(env *builtin.Environment, tested, array value.Value) (value.Value, error) {
		if array.IsNull() {
			return value.Null, nil
		}
		return compareQuantified(env, compare, isAny, tested, array.GetLength(), array.GetElement)
	}
	args := b.coerceArguments([]*expr{tested, array}, []value.Type{comparison.Parameters[0], abortOnError(value.NewArrayType(comparison.Parameters[1]))})
	return b.newCall(name+formatQuantifier(isAny)+" array", &builtin.Function{Result: boolType, Volatility: comparison.Volatility, HasCollationC: comparison.HasCollationC, Binary: compareAll}, args...)
}

func formatQuantifier(isAny bool) string {
	if isAny {
		return " ANY"
	}
	return " ALL"
}

// compareQuantified compares tested with each of count elements, for ANY or else for ALL.
func compareQuantified(
	env *builtin.Environment, compare builtin.BinaryFunc, isAny bool, tested value.Value, count int, getElement func(int) value.Value,
) (value.Value, error) {
	result := value.NewBool(!isAny)
	for index := range count {
		if element := getElement(index); element.IsNull() || tested.IsNull() {
			result = value.Null
		} else if err := env.ChargeComparison(tested, element); err != nil {
			return value.Null, err
		} else if outcome, err := compare(env, tested, element); err != nil || outcome.GetBool() == isAny {
			return outcome, err
		}
	}
	return result, nil
}

// extractArrayConstraint is extractConstraint for `column = ANY (array)`.
func extractArrayConstraint(conjunct *expr, r *relation, unavailable []*relation) *constraint {
	tested, array := conjunct.args[0], conjunct.args[1]
	if tested.op != opColumn || tested.column.relation != r || conjunct.isPersonal() || array.readsAny(unavailable) ||
		!haveSameEncoding(tested.typ.Kind, array.typ.Kind.GetElement()) {
		return nil
	}
	return &constraint{conjunct: conjunct, ordinal: tested.column.getOrdinal(), comparison: "=", operands: []*expr{array}, isArray: true}
}

// bindIndirection binds subscripts, slices and field selections.
func (b *compiler) bindIndirection(node *pg_query.A_Indirection) *expr {
	e := b.bindExpr(node.Arg)
	for i, step := range node.Indirection {
		switch {
		case step.GetString_() != nil:
			e = b.selectField(e, step.GetString_().Sval)
		case step.GetAIndices() == nil:
			abortUnsupported("(expression).*")
		case e.typ.Kind == value.JSONB:
			e = b.bindJSONBSubscript(e, step.GetAIndices())
		case i > 0 && node.Indirection[i-1].GetAIndices() != nil:
			abortWith(value.NewDimensionError())
		default:
			e = b.bindSubscript(e, step.GetAIndices())
		}
	}
	return e
}

func (b *compiler) bindSubscript(array *expr, indices *pg_query.A_Indices) *expr {
	isName := array.typ.Kind == value.Name && !indices.IsSlice && !b.scope.IsBeforeVersion4
	if !array.typ.Kind.IsArray() && !isName {
		abort(sqlerr.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", array.typ.Kind)
	}
	bindIndex := func(node *pg_query.Node, missing int64) *expr {
		if !isPresent(node) {
			return newConstant(value.NewInt(missing), int8Type)
		}
		return b.coerceForClause(b.bindExpr(node), int4Type, "an array subscript")
	}
	const unbounded = 1 << 40
	if isName {
		return b.newCall("[]", &builtin.Function{Result: value.NewType(value.InternalChar), IsStrict: true, Binary: getNameByte}, array, bindIndex(indices.Uidx, 0))
	}
	if !indices.IsSlice {
		return b.newCall("[]", &builtin.Function{Result: array.typ.GetElement(), IsStrict: true, Binary: getElement}, array, bindIndex(indices.Uidx, 0))
	}
	function := &builtin.Function{Result: abortOnError(value.NewArrayType(array.typ.GetElement())), IsStrict: true, Variadic: getSlice}
	return b.newCall("[:]", function, array, bindIndex(indices.Lidx, -unbounded), bindIndex(indices.Uidx, unbounded))
}

// getNameByte subscripts a name, which PostgreSQL stores as an array of 64 "char" from index 0.
func getNameByte(_ *builtin.Environment, name, subscript value.Value) (value.Value, error) {
	const nameLength = 64
	text, index := name.GetText(), subscript.GetInt()
	if index < 0 || index >= nameLength {
		return value.Null, nil
	}
	return value.ParseText(value.NewType(value.InternalChar), text[min(int(index), len(text)):], nil)
}

func getElement(_ *builtin.Environment, array, subscript value.Value) (value.Value, error) {
	if index := subscript.GetInt() - int64(array.GetLowerBound()); index >= 0 && index < int64(array.GetLength()) {
		return detachResult(array.GetElement(int(index)), array.GetSize()), nil
	}
	return value.Null, nil
}

func getSlice(_ *builtin.Environment, arguments []value.Value) (value.Value, error) {
	elements, lowerBound := arguments[0].ListElements(), int64(arguments[0].GetLowerBound())
	end := min(max(arguments[2].GetInt()-lowerBound+1, 0), int64(len(elements)))
	return value.NewArray(elements[min(max(arguments[1].GetInt()-lowerBound, 0), end):end])
}

// selectField finds the field in the constructor of record, since a type does not list fields.
func (b *compiler) selectField(record *expr, name string) *expr {
	if record.typ.Kind != value.Record {
		abort(sqlerr.WrongObjectType, "column notation .%s applied to type %s, which is not a composite type", name, record.typ.Kind)
	}
	constructor := record
	for constructor.op == opColumn && constructor.typ.Kind == value.Record && len(constructor.column.origins) == 1 {
		constructor = constructor.column.origins[0]
	}
	if constructor.op == opCase && constructor.name == nullableRecordName {
		constructor = constructor.args[1]
	}
	if !constructor.isCall(recordName) {
		abortUnsupported("selecting a field of this record")
	}
	index := slices.Index(constructor.fieldNames, name)
	for i := range constructor.args {
		if constructor.fieldNames == nil && name == "f"+strconv.Itoa(i+1) {
			index = i
		}
	}
	if index < 0 {
		abort(sqlerr.UndefinedColumn, `could not identify column "%s" in record data type`, name)
	}
	getField := func(_ *builtin.Environment, v value.Value) (value.Value, error) { return v.GetFields()[index], nil }
	return b.newCall("."+strconv.Itoa(index), &builtin.Function{Result: constructor.args[index].typ.GetBase(), IsStrict: true, Unary: getField}, record)
}

// newNamedRecord returns the record of columns, whose fields can be selected by name.
func (b *compiler) newNamedRecord(columns []namedExpr) *expr {
	record := *b.newRecord(b.expandNames(columns))
	for _, named := range columns {
		record.fieldNames = append(record.fieldNames, named.name)
	}
	return &record
}

// findNotNullField returns the index of the first field of record that is a shared NOT NULL column of a table, or -1.
func findNotNullField(record *expr) int {
	return slices.IndexFunc(record.args, func(field *expr) bool {
		return field.op == opColumn && !field.isPersonal() && field.column.relation.definition != nil &&
			field.column.relation.definition.Columns[field.column.getOrdinal()].IsNotNull
	})
}

// newWholeRow returns the record of entry, which is NULL where an outer join has found no row of it.
func (b *compiler) newWholeRow(entry *rangeEntry) *expr {
	record := b.newNamedRecord(entry.listRowFields())
	if !entry.isNullable {
		return record
	}
	witness := findNotNullField(record)
	if witness < 0 || entry.isJoin {
		abortUnsupported(`a whole-row reference to "%s", which is outer-joined and is not a table with a NOT NULL column,`, entry.name)
	}
	function := *recordFunction
	function.Variadic = func(environment *builtin.Environment, fields []value.Value) (value.Value, error) {
		if fields[witness].IsNull() {
			return value.Null, nil
		}
		return recordFunction.Variadic(environment, fields)
	}
	record.function = &function
	return record
}
