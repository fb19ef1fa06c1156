package plan

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// listRecordShapes returns the shape of each of args, or nil unless the function name converts a record among them to JSON.
func (b *compiler) listRecordShapes(name string, args []*expr) (shapes []builtin.RecordShape) {
	if b.scope.IsBeforeVersion4 || !builtin.ConvertsToJSON(name) || !slices.ContainsFunc(args, hasRecords) {
		return nil
	}
	remainingNodeCount := maxExpressionSize
	for _, arg := range args {
		shapes = append(shapes, deriveRecordShape(arg, &remainingNodeCount))
	}
	return shapes
}

func hasRecords(e *expr) bool { return e.typ.Kind&^value.Array == value.Record && !e.isNullConstant() }

// deriveRecordShape follows e to its row constructors, which must have one shape.
func deriveRecordShape(e *expr, remainingNodeCount *int) (shape builtin.RecordShape) {
	if *remainingNodeCount--; !hasRecords(e) {
		return nil
	}
	sources := e.args
	switch {
	case *remainingNodeCount < 0 || e.op == opRoutine || e.op == opFunction && strings.HasPrefix(e.name, "."):
		sources = nil
	case e.isCall(recordName):
		shape = make(builtin.RecordShape, len(e.args))
		for i, field := range e.args {
			if shape[i] = (builtin.RecordField{Name: "f" + strconv.Itoa(i+1), Shape: deriveRecordShape(field, remainingNodeCount)}); e.fieldNames != nil {
				shape[i].Name = e.fieldNames[i]
			}
		}
		return shape
	case e.op == opColumn:
		sources = e.column.origins
	case e.op == opSubquery:
		sources = []*expr{e.subquery.result}
	}
	for _, source := range sources {
		next := deriveRecordShape(source, remainingNodeCount)
		if shape == nil {
			shape = next
		} else if next != nil && !reflect.DeepEqual(shape, next) {
			abortUnsupported("conversion of records with different fields to JSON")
		}
	}
	if shape == nil {
		abortUnsupported("conversion of this record to JSON")
	}
	return shape
}

// formatShapedName makes the name of a call differ from that of one with other shapes.
func formatShapedName(name string, shapes []builtin.RecordShape) string {
	return fmt.Sprintf("%s%+q", name, shapes)
}

// newBuiltinCall is newCall for a call of a function by its name. It converts args.
func (b *compiler) newBuiltinCall(name string, function *builtin.Function, args []*expr) *expr {
	if name == "statement_timestamp" {
		b.summary.ReadsStatementTime, b.locality.isUnknown = true, true
	}
	if shapes := b.listRecordShapes(name, args); shapes != nil {
		name, function = formatShapedName(name, shapes), function.WithRecordShapes(shapes)
	}
	return b.newCall(name, function, b.coerceArguments(args, function.Parameters)...)
}

// bindJSONBSubscript binds document[subscript], which is a step of a path.
func (b *compiler) bindJSONBSubscript(document *expr, indices *pg_query.A_Indices) *expr {
	if indices.IsSlice {
		abort(sqlerr.DatatypeMismatch, "jsonb subscript does not support slices")
	}
	subscript := b.resolveUnknown(b.bindExpr(indices.Uidx))
	if kind := subscript.typ.Kind; !kind.IsText() && kind != value.Int2 && kind != value.Int4 {
		abort(sqlerr.DatatypeMismatch, "subscript type %s is not supported", kind)
	}
	const name = "jsonb_extract_path"
	args := []*expr{document, b.coerce(subscript, textType, builtin.Explicit)}
	return b.newCall(name, abortOnError(builtin.ResolveFunction(name, listTypes(args))), args...)
}
