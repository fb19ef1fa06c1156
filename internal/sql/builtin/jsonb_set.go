package builtin

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// resolveJSONBElements resolves jsonb_array_elements and jsonb_array_elements_text.
func resolveJSONBElements(name string, arguments []value.Type) (*SetFunction, error) {
	parameters, result, convert := newTypes([]value.Kind{value.JSONB}), value.JSONB, value.NewJSONB
	if name == "jsonb_array_elements_text" {
		result, convert = value.Text, convertNodeToText
	}
	produce := func(_ *Environment, arguments []value.Value, emit func(...value.Value) error) error {
		if arguments[0].IsNull() {
			return nil
		}
		array := arguments[0].JSONB()
		if array.Kind != jsonb.Array {
			return sqlerr.New(sqlerr.InvalidParameterValue, "cannot extract elements from a non-array")
		}
		for _, child := range array.Children {
			element, err := convert(child)
			if err == nil {
				err = emit(element)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	_, err := SelectOverload(name, arguments, [][]value.Type{parameters})
	return &SetFunction{parameters, []string{"value"}, []value.Type{value.NewType(result)}, produce}, err
}

func convertNodeToText(node jsonb.Node) (value.Value, error) {
	switch {
	case node.Kind == jsonb.Null:
		return value.Null, nil
	case node.IsScalar():
		return value.NewText(node.Text), nil
	}
	return wrapText(node.Format())
}
