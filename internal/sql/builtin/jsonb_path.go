package builtin

import (
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// listJSONBPathFunctions returns the functions of jsonb that take an array of keys.
func listJSONBPathFunctions() []*Function {
	const document, path = value.JSONB, value.Array + value.Text
	defineAccessor := func(name string, result value.Kind, convert func(jsonb.Node) (value.Value, error)) *Function {
		return defineBinary(name, document, path, result, func(_ *Environment, a, b value.Value) (value.Value, error) {
			node := a.JSONB()
			for _, step := range b.ListElements() {
				var isFound bool
				if node, isFound = followStep(node, step); !isFound {
					return value.Null, nil
				}
			}
			return convert(node)
		})
	}
	defineKeyTest := func(name string, isAny bool) *Function {
		return defineBinary(name, document, path, value.Bool, func(_ *Environment, a, b value.Value) (value.Value, error) {
			keys := a.JSONB().CollectKeys()
			isDecisive := func(key value.Value) bool { return !key.IsNull() && keys[key.GetText()] == isAny }
			return value.NewBool(slices.ContainsFunc(b.ListElements(), isDecisive) == isAny), nil
		})
	}
	return []*Function{
		defineAccessor("#>", document, value.NewJSONB), defineAccessor("#>>", value.Text, convertNodeToText),
		defineKeyTest("?|", true), defineKeyTest("?&", false),
		declare("jsonb_set", document, document, path, document).withVariadic(setJSONBPath),
		declare("jsonb_set", document, document, path, document, value.Bool).withVariadic(setJSONBPath),
	}
}

func followStep(node jsonb.Node, step value.Value) (jsonb.Node, bool) {
	if step.IsNull() {
		return jsonb.Node{}, false
	}
	if index, err := strconv.ParseInt(step.GetText(), 10, 32); err == nil && node.Kind == jsonb.Array {
		return node.GetElement(index)
	}
	return node.GetMember(step.GetText())
}

func setJSONBPath(_ *Environment, arguments []value.Value) (value.Value, error) {
	root := arguments[0].JSONB()
	if root.IsScalar() {
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "cannot set path in scalar")
	}
	if err := replaceNode(&root, arguments[1].ListElements(), arguments[2].JSONB(), len(arguments) == 3 || arguments[3].GetBool()); err != nil {
		return value.Null, err
	}
	return value.NewJSONB(root)
}

// replaceNode sets the descendant of node at path. If createsMissing is set, only the last step may be missing.
func replaceNode(node *jsonb.Node, path []value.Value, replacement jsonb.Node, createsMissing bool) error {
	for position, step := range path {
		index, err := findChildIndex(node, step, position)
		if err != nil {
			return err
		}
		exists, isLast := index >= 0 && index < len(node.Children), position == len(path)-1
		switch {
		case exists && isLast:
			replacement.Key = node.Children[index].Key
			node.Children[index] = replacement
		case exists:
			node = &node.Children[index]
		case !isLast || !createsMissing || node.IsScalar():
			return nil
		case node.Kind == jsonb.Array:
			node.Children = slices.Insert(node.Children, min(max(index, 0), len(node.Children)), replacement)
		default:
			replacement.Key = step.GetText()
			node.Children = jsonb.NewObject(append(node.Children, replacement)).Children
		}
	}
	return nil
}

// findChildIndex returns the index in node.Children that step, the element of a path at position, selects. It may be out of range.
func findChildIndex(node *jsonb.Node, step value.Value, position int) (int, error) {
	if step.IsNull() {
		return 0, sqlerr.New(sqlerr.NullValueNotAllowed, "path element at position %d is null", position+1)
	}
	if node.Kind != jsonb.Array {
		return slices.IndexFunc(node.Children, func(member jsonb.Node) bool { return member.Key == step.GetText() }), nil
	}
	number, err := strconv.ParseInt(step.GetText(), 10, 32)
	if err != nil {
		return 0, sqlerr.New(sqlerr.InvalidTextRepresentation, "path element at position %d is not an integer", position+1)
	}
	if number < 0 {
		return int(number) + len(node.Children), nil
	}
	return int(number), nil
}
