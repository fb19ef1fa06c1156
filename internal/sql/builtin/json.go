package builtin

import (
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
		key, err := jsonb.Node{Kind: jsonb.String, Text: member.Key}.Format()
		if err == nil {
			parts[index], err = formatJSON(env, arguments[2*index+1])
		}
		if err != nil {
			return value.Null, err
		}
		parts[index] = key + " : " + parts[index]
	}
	text, err := joinStrings(", ", parts...)
	return value.NewJSON("{" + text + "}"), err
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
