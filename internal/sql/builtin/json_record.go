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
	fields := v.GetFields()
	text, err := joinJSON("{", ",", "}", len(fields), func(index int) (string, error) {
		field, err := shape[index].Shape.convertRecords(env, fields[index])
		if err != nil {
			return "", err
		}
		return formatJSONMember(env, shape[index].Name, ":", field)
	})
	return newBuiltJSON(env, text, err)
}

func convertRecordArguments(env *Environment, shapes []RecordShape, arguments []value.Value) (converted []value.Value, err error) {
	converted = make([]value.Value, len(shapes))
	var earlierSize int64
	for index := 0; index < len(shapes) && err == nil; index++ {
		// The encoding of an array is less than 4 times as long as its JSON text.
		if err = value.CheckSize(earlierSize / 4); err == nil {
			converted[index], err = shapes[index].convertRecords(env, arguments[index])
		}
		if shapes[index] != nil {
			earlierSize += int64(len(converted[index].GetText()))
		}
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
