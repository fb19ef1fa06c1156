package builtin

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

func listJSONBFunctions() []*Function {
	const document = value.JSONB
	contains := defineBinary("@>", document, document, value.Bool, func(env *Environment, a, b value.Value) (value.Value, error) {
		isContained, err := a.JSONB().Contains(b.JSONB(), func(unitCount int) error { return env.chargeSteps(unitCount / jsonNodesPerStep) })
		return value.NewBool(isContained), err
	})
	isContained := commute(contains)
	isContained.Name = "<@"
	return slices.Concat(
		listJSONBAccessors(value.Text, func(node jsonb.Node, key value.Value) (jsonb.Node, bool) { return node.GetMember(key.GetText()) }),
		listJSONBAccessors(value.Int4, func(node jsonb.Node, index value.Value) (jsonb.Node, bool) { return node.GetElement(index.GetInt()) }),
		[]*Function{
			contains, isContained,
			// The overloads of json, of ranges and of multiranges.
			declare("-> ->>", value.JSON, value.JSON, value.Text), declare("-> ->>", value.JSON, value.JSON, value.Int4),
			declare("@>", value.Bool, missingKind, anyKind), declare("@>", value.Bool, missingKind, anyKind),
			declare("<@", value.Bool, anyKind, missingKind), declare("<@", value.Bool, anyKind, missingKind),
			declare("-", document, document, value.Text),
			declare("-", document, document, value.Int4),
			defineBinary("?", document, value.Text, value.Bool, func(_ *Environment, a, b value.Value) (value.Value, error) {
				return value.NewBool(a.JSONB().HasKey(b.GetText())), nil
			}),
			defineBinary("||", document, document, document, func(_ *Environment, a, b value.Value) (value.Value, error) {
				return value.NewJSONB(jsonb.Concatenate(a.JSONB(), b.JSONB()))
			}),
			defineUnary("jsonb_typeof", document, value.Text, func(_ *Environment, a value.Value) (value.Value, error) {
				return value.NewText(a.JSONB().Kind.String()), nil
			}),
			defineUnary("jsonb_array_length", document, value.Int4, func(_ *Environment, a value.Value) (value.Value, error) {
				node := a.JSONB()
				if node.Kind != jsonb.Array {
					return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "cannot get array length of a non-array")
				}
				return value.NewInt(int64(len(node.Children))), nil
			}),
			defineUnary("to_jsonb", anyKind, document, func(env *Environment, a value.Value) (value.Value, error) {
				nodes, err := ConvertToJSONNodes(env, []value.Value{a})
				if err != nil {
					return value.Null, err
				}
				return value.NewJSONB(nodes[0])
			}).withVolatility(Stable),
			declare("jsonb_build_object", document).withVariadic(buildObject),
			declare("jsonb_build_object", document, anyKind).withVariadic(buildObject).withRepeatedParameter().withVolatility(Stable),
			declare("jsonb_build_array", document).withVariadic(buildArray),
			declare("jsonb_build_array", document, anyKind).withVariadic(buildArray).withRepeatedParameter().withVolatility(Stable),
		})
}

func listJSONBAccessors(selector value.Kind, getChild func(jsonb.Node, value.Value) (jsonb.Node, bool)) []*Function {
	return []*Function{
		defineBinary("->", value.JSONB, selector, value.JSONB, func(_ *Environment, a, b value.Value) (value.Value, error) {
			if child, isFound := getChild(a.JSONB(), b); isFound {
				return value.NewJSONB(child)
			}
			return value.Null, nil
		}),
		defineBinary("->>", value.JSONB, selector, value.Text, func(_ *Environment, a, b value.Value) (value.Value, error) {
			child, _ := getChild(a.JSONB(), b) // a missing child is JSON null
			return convertNodeToText(child)
		}),
	}
}

func buildArray(env *Environment, arguments []value.Value) (value.Value, error) {
	elements, err := ConvertToJSONNodes(env, arguments)
	if err != nil {
		return value.Null, err
	}
	return value.NewJSONB(jsonb.Node{Kind: jsonb.Array, Children: elements})
}

func buildObject(env *Environment, arguments []value.Value) (value.Value, error) {
	keys, err := listJSONKeys(env, arguments)
	if err != nil {
		return value.Null, err
	}
	// Only the last value of each key is converted, since no other counts against the limits.
	valuesByKey := map[string]value.Value{}
	for index, key := range keys {
		valuesByKey[key] = arguments[2*index+1]
	}
	keys = slices.Sorted(maps.Keys(valuesByKey))
	values := make([]value.Value, len(keys))
	for index, key := range keys {
		values[index] = valuesByKey[key]
	}
	members, err := convertToNodes(env, values, &jsonb.Size{})
	if err != nil {
		return value.Null, err
	}
	for index, key := range keys {
		members[index].Key = key
	}
	return value.NewJSONB(jsonb.NewObject(members))
}
