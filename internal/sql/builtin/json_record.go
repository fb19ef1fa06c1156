package builtin

import (
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// RecordShape names the fields of a record, or of the records in an array. A value does not hold them.
type RecordShape []RecordField

// RecordField is an element of a RecordShape. Shape is nil unless the field has records itself.
type RecordField struct {
	Name  string
	Shape RecordShape
}

// ConvertsToJSON reports whether the function or aggregate name converts arguments of any type to JSON.
func ConvertsToJSON(name string) bool {
	return strings.Contains(name, "to_json") || strings.HasPrefix(name, "json") && (strings.Contains(name, "_build_") || strings.HasSuffix(name, "_agg"))
}

// convertRecords replaces the records in v by json objects.
func (shape RecordShape) convertRecords(env *Environment, v value.Value) (value.Value, error) {
	switch {
	case shape == nil || v.IsNull():
		return v, nil
	case v.GetKind() == value.Array:
		return v.MapElements(func(element value.Value) (value.Value, error) { return shape.convertRecords(env, element) })
	}
	members := make([]string, len(shape))
	for index, field := range v.GetFields() {
		field, err := shape[index].Shape.convertRecords(env, field)
		if err == nil {
			members[index], err = formatJSONMember(env, shape[index].Name, ":", field)
		}
		if err != nil {
			return value.Null, err
		}
	}
	return joinJSON("{", ",", "}", members)
}

func convertRecordArguments(env *Environment, shapes []RecordShape, arguments []value.Value) (converted []value.Value, err error) {
	converted = make([]value.Value, len(shapes))
	for index := 0; index < len(shapes) && err == nil; index++ {
		converted[index], err = shapes[index].convertRecords(env, arguments[index])
	}
	return converted, err
}

// WithRecordShapes returns f, which ConvertsToJSON, for arguments that have the parallel shapes.
func (f *Function) WithRecordShapes(shapes []RecordShape) *Function {
	shaped := *f
	shaped.Unary, shaped.Binary = nil, nil
	return shaped.withVariadic(func(env *Environment, arguments []value.Value) (value.Value, error) {
		converted, err := convertRecordArguments(env, shapes, arguments)
		if err != nil {
			return value.Null, err
		}
		return f.Call(env, converted)
	})
}
