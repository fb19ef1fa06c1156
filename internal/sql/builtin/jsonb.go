package builtin

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

func listJSONBFunctions() []*Function {
	const document = value.JSONB
	contains := defineBinary("@>", document, document, value.Bool, func(_ *Environment, a, b value.Value) (value.Value, error) {
		return value.NewBool(a.JSONB().Contains(b.JSONB())), nil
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
	members, err := convertToMembers(env, arguments)
	if err != nil {
		return value.Null, err
	}
	return value.NewJSONB(jsonb.NewObject(members))
}

// convertToMembers converts alternating keys and values.
func convertToMembers(env *Environment, arguments []value.Value) ([]jsonb.Node, error) {
	if len(arguments)%2 != 0 {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "argument list must have even number of elements")
	}
	nodes, err := ConvertToJSONNodes(env, arguments)
	if err != nil {
		return nil, err
	}
	var members []jsonb.Node
	for index := 0; index < len(nodes); index += 2 {
		key, member := arguments[index], nodes[index+1]
		if key.IsNull() || key.GetKind() == value.JSONB || key.GetKind() == value.JSON || key.GetKind() == value.Array {
			return nil, sqlerr.New(sqlerr.InvalidParameterValue, "argument %d: key must not be null, an array or jsonb", index+1)
		}
		if member.Key = nodes[index].Text; key.GetKind().IsFloat() {
			member.Key = key.FormatText(nil)
		}
		members = append(members, member)
	}
	return members, nil
}

func isRecord(v value.Value) bool { return v.GetKind() == value.Record }

// ConvertToJSONNodes converts each of values as to_jsonb does.
func ConvertToJSONNodes(env *Environment, values []value.Value) ([]jsonb.Node, error) {
	nodes := make([]jsonb.Node, len(values))
	var size int64
	for index, v := range values {
		if isRecord(v) || v.GetKind() == value.Array && slices.ContainsFunc(v.ListElements(), isRecord) {
			return nil, sqlerr.NewUnsupported("conversion of a record to jsonb")
		}
		size += int64(len(v.GetText()))
		if err := value.CheckSize(size); err != nil {
			return nil, err
		}
		nodes[index] = convertToNode(env, v)
	}
	return nodes, nil
}

func convertToNode(env *Environment, v value.Value) jsonb.Node {
	switch kind := v.GetKind(); {
	case v.IsNull():
		return jsonb.Node{}
	case kind == value.JSONB || kind == value.JSON:
		return v.JSONB()
	case kind == value.Array || kind == value.Int2Vector:
		array := jsonb.Node{Kind: jsonb.Array}
		for _, element := range v.ListElements() {
			array.Children = append(array.Children, convertToNode(env, element))
		}
		return array
	case kind == value.Bool:
		return jsonb.Node{Kind: jsonb.Boolean, Text: castToText(env, v)}
	case kind == value.Timestamp:
		return jsonb.Node{Kind: jsonb.String, Text: string(v.GetTimestamp().AppendText(nil, datetime.StyleJSON, nil, false))}
	case kind == value.Timestamptz:
		return jsonb.Node{Kind: jsonb.String, Text: string(v.GetTimestamp().AppendText(nil, datetime.StyleJSON, env.TimeZone, true))}
	case kind == value.Interval:
		return jsonb.Node{Kind: jsonb.String, Text: v.FormatText(env.getTimeZone())}
	case kind.IsNumber():
		if number, err := decimal.Parse(v.FormatText(nil)); err == nil && number.GetForm() == decimal.Finite {
			return jsonb.Node{Kind: jsonb.Number, Text: number.String()}
		}
	}
	return jsonb.Node{Kind: jsonb.String, Text: v.FormatText(nil)}
}
