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
	keys, err := listJSONKeys(env, arguments)
	if err != nil {
		return value.Null, err
	}
	text, err := joinJSON("{", ", ", "}", len(keys), func(index int) (string, error) {
		return formatJSONMember(env, keys[index], " : ", arguments[2*index+1])
	})
	return newBuiltJSON(env, text, err)
}

// maxShallowJSONSize is too small for a text that exceeds the limits of a document.
const maxShallowJSONSize = 1000

// newBuiltJSON returns text, which a builder has formatted with formatErr. From cluster version 5, it has the limits of an input.
func newBuiltJSON(env *Environment, text string, formatErr error) (value.Value, error) {
	if formatErr != nil || len(text) <= maxShallowJSONSize || env == nil || env.ClusterVersion < 5 {
		return value.NewJSON(text), formatErr
	}
	return value.ParseText(value.NewType(value.JSON), text, nil)
}

func formatJSONMember(env *Environment, key, separator string, v value.Value) (string, error) {
	quotedKey, err := jsonb.Node{Kind: jsonb.String, Text: key}.Format()
	if err != nil {
		return "", err
	}
	text, err := formatJSON(env, v)
	return quotedKey + separator + text, err
}

// joinJSON joins partCount results of formatPart. It fails as soon as they exceed the size of a value.
func joinJSON(opener, separator, closer string, partCount int, formatPart func(index int) (string, error)) (string, error) {
	parts, size := make([]string, partCount), -int64(len(separator))
	for index := range parts {
		part, err := formatPart(index)
		parts[index], size = part, size+int64(len(separator)+len(part))
		if err := cmp.Or(err, value.CheckSize(size)); err != nil {
			return "", err
		}
	}
	return opener + strings.Join(parts, separator) + closer, nil
}

// listJSONBuilders returns the constructors of json that program version 4 has added.
func listJSONBuilders() []*Function {
	convert := func(env *Environment, a value.Value) (value.Value, error) {
		text, err := formatJSON(env, a)
		return newBuiltJSON(env, text, cmp.Or(err, value.CheckSize(int64(len(text)))))
	}
	buildJSONArray := func(env *Environment, arguments []value.Value) (value.Value, error) {
		text, err := joinJSON("[", ", ", "]", len(arguments), func(index int) (string, error) { return formatJSON(env, arguments[index]) })
		return newBuiltJSON(env, text, err)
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
		return joinJSON("[", ",", "]", v.GetLength(), func(index int) (string, error) { return formatJSON(env, v.GetElement(index)) })
	}
	if node := convertScalarToNode(env, v); node.Kind != jsonb.Number && v.GetKind() != value.JSON {
		return node.Format()
	}
	return v.FormatText(nil), nil
}
