package builtin

import (
	"cmp"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// listJSONFunctions returns the functions of type json, which keeps its text as it was written.
func listJSONFunctions() []*Function {
	return []*Function{
		declare("json_build_object", value.JSON).withVariadic(buildJSONObject),
		declare("json_build_object", value.JSON, anyKind).withVariadic(buildJSONObject).withRepeatedParameter().withVolatility(Stable),
	}
}

func buildJSONObject(env *Environment, arguments []value.Value) (value.Value, error) {
	// The arguments have the same rules as those of jsonb_build_object.
	members, err := convertToMembers(env, arguments)
	if err != nil {
		return value.Null, err
	}
	parts := make([]string, len(members))
	for index, member := range members {
		if parts[index], err = formatJSONMember(env, member.Key, " : ", arguments[2*index+1]); err != nil {
			return value.Null, err
		}
	}
	return joinJSON("{", ", ", "}", parts)
}

func formatJSONMember(env *Environment, key, separator string, v value.Value) (string, error) {
	quotedKey, err := jsonb.Node{Kind: jsonb.String, Text: key}.Format()
	if err != nil {
		return "", err
	}
	text, err := formatJSON(env, v)
	return quotedKey + separator + text, err
}

func joinJSON(opener, separator, closer string, parts []string) (value.Value, error) {
	text, err := joinStrings(separator, parts...)
	return value.NewJSON(opener + text + closer), err
}

// listJSONBuilders returns the constructors of json that program version 4 has added.
func listJSONBuilders() []*Function {
	convert := func(env *Environment, a value.Value) (value.Value, error) {
		text, err := formatJSON(env, a)
		return value.NewJSON(text), cmp.Or(err, value.CheckSize(int64(len(text))))
	}
	buildJSONArray := func(env *Environment, arguments []value.Value) (_ value.Value, err error) {
		parts := make([]string, len(arguments))
		for index, argument := range arguments {
			if parts[index], err = formatJSON(env, argument); err != nil {
				return value.Null, err
			}
		}
		return joinJSON("[", ", ", "]", parts)
	}
	return []*Function{
		defineUnary("to_json array_to_json", anyKind, value.JSON, convert).withVolatility(Stable),
		defineUnary("row_to_json", value.Record, value.JSON, convert).withVolatility(Stable),
		declare("array_to_json row_to_json", value.JSON, anyKind, value.Bool),
		declare("json_build_array", value.JSON).withVariadic(buildJSONArray),
		declare("json_build_array", value.JSON, anyKind).withVariadic(buildJSONArray).withRepeatedParameter().withVolatility(Stable),
	}
}

func formatJSON(env *Environment, v value.Value) (text string, err error) {
	if v.GetKind() == value.Array || v.GetKind() == value.Int2Vector {
		parts := make([]string, v.GetLength())
		for index := 0; err == nil && index < len(parts); index++ {
			parts[index], err = formatJSON(env, v.GetElement(index))
		}
		return "[" + strings.Join(parts, ",") + "]", err
	}
	if node := convertToNode(env, v); node.Kind != jsonb.Number && v.GetKind() != value.JSON {
		return node.Format()
	}
	return v.FormatText(nil), nil
}
