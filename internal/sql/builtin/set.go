package builtin

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// SetFunction is a resolved set-returning function.
type SetFunction struct {
	Parameters  []value.Type
	ColumnNames []string
	ColumnTypes []value.Type
	// Produce passes each row to emit, which does not retain it. Arguments may be NULL.
	Produce func(env *Environment, arguments []value.Value, emit func(...value.Value) error) error
}

// IsSetFunction reports whether ResolveSetFunction knows name.
func IsSetFunction(name string) bool {
	return slices.Contains([]string{"unnest", "generate_subscripts", "_pg_expandarray", "jsonb_array_elements", "jsonb_array_elements_text"}, name)
}

// ResolveSetFunction resolves a set-returning function other than generate_series.
func ResolveSetFunction(name string, arguments []value.Type) (*SetFunction, error) {
	if f := jsonSetFunctions[name]; f != nil {
		if name == "jsonb_path_query" && len(arguments) > len(f.Parameters) {
			return nil, sqlerr.NewUnsupported("%s with variables", name)
		}
		_, err := SelectOverload(name, arguments, [][]value.Type{f.Parameters})
		return f, err
	}
	integer := value.NewType(value.Int4)
	f := &SetFunction{ColumnNames: []string{name}}
	var elements []value.Type
	for _, argument := range arguments {
		if argument.Kind.IsArray() {
			f.Parameters, elements = append(f.Parameters, argument.RemoveModifier()), append(elements, argument.GetElement().RemoveModifier())
		}
	}
	switch name {
	case "unnest":
		f.ColumnNames, f.ColumnTypes, f.Produce = slices.Repeat(f.ColumnNames, len(elements)), elements, produceElements
	case "generate_subscripts":
		f.Parameters, f.ColumnTypes, f.Produce = append(f.Parameters[:min(len(elements), 1)], integer), []value.Type{integer}, produceSubscripts
	case "_pg_expandarray":
		f.Parameters = f.Parameters[:min(len(elements), 1)]
		f.ColumnNames, f.ColumnTypes, f.Produce = []string{"x", "n"}, append(elements, integer), produceNumberedElements
	default:
		return resolveJSONBElements(name, arguments)
	}
	if len(elements) == 0 {
		if slices.Contains(arguments, value.Type{}) {
			return nil, sqlerr.New(sqlerr.AmbiguousFunction, "function %s(unknown) is not unique", name).WithHint(castHint)
		}
		f.Parameters = []value.Type{value.NewType(missingKind)}
	}
	_, err := SelectOverload(name, arguments, [][]value.Type{f.Parameters})
	return f, err
}

// produceElements pads the shorter arrays with NULL.
func produceElements(_ *Environment, arrays []value.Value, emit func(...value.Value) error) error {
	row := make([]value.Value, len(arrays))
	for index := 0; slices.ContainsFunc(arrays, func(array value.Value) bool { return index < array.GetLength() }); index++ {
		for position, array := range arrays {
			if row[position] = value.Null; index < array.GetLength() {
				row[position] = array.GetElement(index)
			}
		}
		if err := emit(row...); err != nil {
			return err
		}
	}
	return nil
}

func produceSubscripts(_ *Environment, arguments []value.Value, emit func(...value.Value) error) (err error) {
	for index := 0; err == nil && arguments[1].GetInt() == 1 && index < arguments[0].GetLength(); index++ {
		err = emit(value.NewInt(int64(index) + int64(arguments[0].GetLowerBound())))
	}
	return err
}

func produceNumberedElements(_ *Environment, arguments []value.Value, emit func(...value.Value) error) (err error) {
	for index := 0; err == nil && index < arguments[0].GetLength(); index++ {
		err = emit(arguments[0].GetElement(index), value.NewInt(int64(index+1)))
	}
	return err
}
