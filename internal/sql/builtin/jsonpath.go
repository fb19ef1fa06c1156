package builtin

import (
	"regexp"
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// These functions take SQL/JSON paths as text, in lax mode and with accessors only.

var (
	jsonPathRootPattern = regexp.MustCompile(`^\s*(?:lax\s+)?\$\s*`)
	// The groups are a key, which may be quoted or *, and a subscript.
	jsonPathAccessorPattern = regexp.MustCompile(`^(?:\.\s*([A-Za-z_[:^ascii:]][\w[:^ascii:]]*|"(?:[^"\\]|\\.)*"|\*)|\[\s*(0|[1-9]\d{0,8}|last|\*)\s*\])\s*`)
)

// maxJSONPathLength bounds the passes over a document.
const maxJSONPathLength = 1024

func listJSONPathQueries() []*Function {
	define := func(name string, result value.Kind, convert func([]jsonb.Node) (value.Value, error)) *Function {
		return defineBinary(name, value.JSONB, value.Text, result, func(env *Environment, document, path value.Value) (value.Value, error) {
			items, err := queryJSONPath(env, document, path.GetText())
			if err != nil {
				return value.Null, err
			}
			return convert(items)
		})
	}
	return []*Function{
		define("jsonb_path_exists @?", value.Bool, func(items []jsonb.Node) (value.Value, error) { return value.NewBool(len(items) > 0), nil }),
		define("jsonb_path_query_array", value.JSONB, func(items []jsonb.Node) (value.Value, error) {
			return value.NewJSONB(jsonb.Node{Kind: jsonb.Array, Children: items})
		}),
		define("jsonb_path_query_first", value.JSONB, func(items []jsonb.Node) (value.Value, error) {
			if len(items) == 0 {
				return value.Null, nil
			}
			return value.NewJSONB(items[0])
		}),
		declare("jsonb_path_exists jsonb_path_query_array jsonb_path_query_first", value.JSONB, value.JSONB, value.Text, anyKind).withRepeatedParameter(),
	}
}

func produceJSONPathItems(env *Environment, arguments []value.Value, emit func(...value.Value) error) error {
	if slices.Contains(arguments, value.Null) {
		return nil
	}
	items, err := queryJSONPath(env, arguments[0], arguments[1].GetText())
	for ; err == nil && len(items) > 0; items = items[1:] {
		var item value.Value
		if item, err = value.NewJSONB(items[0]); err == nil {
			err = emit(item)
		}
	}
	return err
}

func queryJSONPath(env *Environment, document value.Value, path string) ([]jsonb.Node, error) {
	if len(path) > maxJSONPathLength {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "JSON path exceeds %d bytes", maxJSONPathLength)
	}
	items := []jsonb.Node{document.JSONB()}
	for match := jsonPathRootPattern.FindStringSubmatch(path); match != nil; match = jsonPathAccessorPattern.FindStringSubmatch(path) {
		err := env.chargeSteps(len(items) / jsonNodesPerStep)
		if err != nil {
			return nil, err
		}
		if len(match) > 1 && match[1] != "" {
			items, err = selectMembers(selectElements(items, "*"), match[1])
		} else if len(match) > 1 {
			items = selectElements(items, match[2])
		}
		if path = path[len(match[0]):]; path == "" || err != nil {
			return items, err
		}
	}
	return nil, sqlerr.NewUnsupported(`"%s" in a JSON path`, path).WithHint("A path is $ and the accessors .key, .*, [n], [last] and [*].")
}

// selectElements treats an item that is not an array as an array of itself.
func selectElements(items []jsonb.Node, subscript string) (selected []jsonb.Node) {
	index, err := strconv.Atoi(subscript)
	for _, item := range items {
		elements := item.Children
		if item.Kind != jsonb.Array {
			elements = []jsonb.Node{item}
		}
		if subscript == "last" {
			elements = elements[max(len(elements)-1, 0):]
		} else if err == nil {
			elements = elements[min(index, len(elements)):min(index+1, len(elements))]
		}
		selected = append(selected, elements...)
	}
	return selected
}

func selectMembers(items []jsonb.Node, accessor string) (selected []jsonb.Node, err error) {
	key := jsonb.Node{Text: accessor}
	if accessor[0] == '"' {
		key, err = jsonb.Parse(accessor)
	}
	for _, item := range items {
		if member, isFound := item.GetMember(key.Text); accessor == "*" && item.Kind == jsonb.Object {
			selected = append(selected, item.Children...)
		} else if isFound {
			selected = append(selected, member)
		}
	}
	return selected, err
}
