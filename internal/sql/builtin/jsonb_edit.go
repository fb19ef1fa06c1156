package builtin

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// listJSONBEditors returns the functions that remove or insert parts of a jsonb value.
func listJSONBEditors() []*Function {
	const document, path = value.JSONB, value.Array + value.Text
	removeKeys := func(node *jsonb.Node, keys ...value.Value) error {
		isRemoved := map[value.Value]bool{}
		for _, key := range keys {
			isRemoved[key] = true
		}
		node.Children = slices.DeleteFunc(node.Children, func(child jsonb.Node) bool {
			if node.Kind == jsonb.Object {
				return isRemoved[value.NewText(child.Key)]
			}
			return child.Kind == jsonb.String && isRemoved[value.NewText(child.Text)]
		})
		return nil
	}
	return []*Function{
		defineEditor("-", func(root *jsonb.Node, operands []value.Value) error { return removeKeys(root, operands[0]) }, value.Text),
		defineEditor("-", func(root *jsonb.Node, operands []value.Value) error {
			return removeKeys(root, operands[0].ListElements()...)
		}, path),
		defineEditor("-", func(root *jsonb.Node, operands []value.Value) error {
			if root.Kind == jsonb.Object {
				return sqlerr.New(sqlerr.InvalidParameterValue, "cannot delete from object using integer index")
			}
			return removeNode(root, []value.Value{value.NewText(operands[0].FormatText(nil))})
		}, value.Int4),
		defineEditor("#-", func(root *jsonb.Node, operands []value.Value) error {
			return removeNode(root, operands[0].ListElements())
		}, path),
		defineEditor("jsonb_insert", insertNode, path, document), defineEditor("jsonb_insert", insertNode, path, document, value.Bool),
		defineUnary("jsonb_strip_nulls", document, document, func(_ *Environment, a value.Value) (value.Value, error) {
			return value.NewJSONB(stripNullMembers(a.JSONB()))
		}),
	}
}

// defineEditor defines a function of an array or an object and of operands, which returns the edited document.
func defineEditor(name string, edit func(root *jsonb.Node, operands []value.Value) error, operandKinds ...value.Kind) *Function {
	return declare(name, value.JSONB, append([]value.Kind{value.JSONB}, operandKinds...)...).withVariadic(func(_ *Environment, arguments []value.Value) (value.Value, error) {
		root := arguments[0].JSONB()
		if root.IsScalar() {
			return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "cannot apply %s to a scalar", name)
		}
		if err := edit(&root, arguments[1:]); err != nil {
			return value.Null, err
		}
		return value.NewJSONB(root)
	})
}

// findContainer returns the container that the last step of path applies to, or nil, and the index that the step selects. That may
// be out of range.
func findContainer(node *jsonb.Node, path []value.Value) (*jsonb.Node, int, error) {
	for position, step := range path {
		index, err := findChildIndex(node, step, position)
		switch {
		case err != nil || node.IsScalar():
			return nil, 0, err
		case position == len(path)-1:
			return node, index, nil
		case index < 0 || index >= len(node.Children):
			return nil, 0, nil
		}
		node = &node.Children[index]
	}
	return nil, 0, nil
}

func removeNode(root *jsonb.Node, path []value.Value) error {
	container, index, err := findContainer(root, path)
	if container != nil && index >= 0 && index < len(container.Children) {
		container.Children = slices.Delete(container.Children, index, index+1)
	}
	return err
}

// insertNode takes the path, the new value, and optionally whether it follows the selected element.
func insertNode(root *jsonb.Node, operands []value.Value) error {
	path, inserted := operands[0].ListElements(), operands[1].JSONB()
	switch container, index, err := findContainer(root, path); {
	case container == nil:
		return err
	case container.Kind == jsonb.Array:
		if len(operands) == 3 && operands[2].GetBool() {
			index++
		}
		container.Children = slices.Insert(container.Children, min(max(index, 0), len(container.Children)), inserted)
	case index >= 0:
		return sqlerr.New(sqlerr.InvalidParameterValue, "cannot replace existing key").WithHint("Try using the function jsonb_set to replace key value.")
	default:
		inserted.Key = path[len(path)-1].GetText()
		container.Children = jsonb.NewObject(append(container.Children, inserted)).Children
	}
	return nil
}

func stripNullMembers(node jsonb.Node) jsonb.Node {
	node.Children = slices.DeleteFunc(node.Children, func(child jsonb.Node) bool { return node.Kind == jsonb.Object && child.Kind == jsonb.Null })
	for index, child := range node.Children {
		node.Children[index] = stripNullMembers(child)
	}
	return node
}
