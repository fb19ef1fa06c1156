// Package jsonb implements PostgreSQL's jsonb as a tree, and its normalized text.
package jsonb

import (
	"cmp"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// Kind is the JSON type of a Node. Kinds have the order of jsonb comparison.
type Kind uint8

// Kinds.
const (
	Null Kind = iota
	String
	Number
	Boolean
	Array
	Object
)

// String returns the result of jsonb_typeof.
func (k Kind) String() string {
	return [...]string{"null", "string", "number", "boolean", "array", "object"}[k]
}

// Node is a JSON value. The zero Node is JSON null.
type Node struct {
	Kind Kind
	// Key is the name of a member of an object.
	Key string
	// Text is the content of a string, a number in numeric's text format, "true" or "false".
	Text string
	// Children are the elements of an array, or the members of an object as NewObject orders them.
	Children []Node
}

// NewObject orders members in place by key length and then key, and keeps the last of equal keys.
func NewObject(members []Node) Node {
	slices.Reverse(members)
	slices.SortStableFunc(members, func(a, b Node) int { return compareToKey(a, b.Key) })
	return Node{Kind: Object, Children: slices.CompactFunc(members, func(a, b Node) bool { return a.Key == b.Key })}
}

func compareToKey(member Node, key string) int {
	return cmp.Or(cmp.Compare(len(member.Key), len(key)), strings.Compare(member.Key, key))
}

// IsScalar reports whether n is neither an array nor an object.
func (n Node) IsScalar() bool { return n.Kind < Array }

// GetMember returns the member of an object that has key.
func (n Node) GetMember(key string) (Node, bool) {
	if n.Kind == Object {
		if index, isFound := slices.BinarySearchFunc(n.Children, key, compareToKey); isFound {
			return n.Children[index], true
		}
	}
	return Node{}, false
}

// getElements returns the elements of an array. As in PostgreSQL, any other value is an array of itself.
func (n Node) getElements() []Node {
	if n.Kind == Array {
		return n.Children
	}
	return []Node{n}
}

// GetElement returns the element at index, which counts from the end if it is negative.
func (n Node) GetElement(index int64) (Node, bool) {
	elements := n.getElements()
	if index < 0 {
		index += int64(len(elements))
	}
	if n.Kind == Object || index < 0 || index >= int64(len(elements)) {
		return Node{}, false
	}
	return elements[index], true
}

// HasKey implements the ? operator: key names a member of an object, or is a string in an array.
func (n Node) HasKey(key string) bool {
	_, isMember := n.GetMember(key)
	return isMember || slices.ContainsFunc(n.getElements(), func(element Node) bool {
		return element.Kind == String && element.Text == key
	})
}

// CollectKeys returns the set of the keys for which HasKey holds.
func (n Node) CollectKeys() map[string]bool {
	keys := map[string]bool{}
	if n.Kind == Object {
		for _, member := range n.Children {
			keys[member.Key] = true
		}
	}
	for _, element := range n.getElements() {
		if element.Kind == String {
			keys[element.Text] = true
		}
	}
	return keys
}

// Concatenate implements the || operator.
func Concatenate(a, b Node) Node {
	if a.Kind == Object && b.Kind == Object {
		return NewObject(slices.Concat(a.Children, b.Children))
	}
	return Node{Kind: Array, Children: slices.Concat(a.getElements(), b.getElements())}
}

// Compare orders two documents. As in PostgreSQL, an empty top-level array is below every scalar.
func Compare(a, b Node) int {
	switch {
	case a.Kind == Array && len(a.Children) == 0 && b.IsScalar():
		return -1
	case b.Kind == Array && len(b.Children) == 0 && a.IsScalar():
		return 1
	}
	return compareNodes(a, b)
}

func compareNodes(a, b Node) int {
	if order := cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(len(a.Children), len(b.Children))); order != 0 {
		return order
	}
	switch a.Kind {
	case Number:
		return compareNumbers(a.Text, b.Text)
	case Array:
		return slices.CompareFunc(a.Children, b.Children, compareNodes)
	case Object:
		return slices.CompareFunc(a.Children, b.Children, func(x, y Node) int {
			if x.Key != y.Key {
				return strings.Compare(x.Key, y.Key)
			}
			return compareNodes(x, y)
		})
	}
	return strings.Compare(a.Text, b.Text)
}

// compareNumbers orders the texts of two Numbers. It does not parse them, which takes milliseconds for a long one.
func compareNumbers(a, b string) int {
	a, isNegativeA := strings.CutPrefix(a, "-")
	b, isNegativeB := strings.CutPrefix(b, "-")
	switch {
	case isNegativeA && isNegativeB:
		a, b = b, a
	case isNegativeA:
		return -1
	case isNegativeB:
		return 1
	}
	integerA, fractionA, _ := strings.Cut(a, ".")
	integerB, fractionB, _ := strings.Cut(b, ".")
	if order := cmp.Or(cmp.Compare(len(integerA), len(integerB)), strings.Compare(integerA, integerB)); order != 0 {
		return order
	}
	return strings.Compare(strings.TrimRight(fractionA, "0"), strings.TrimRight(fractionB, "0"))
}

// ToDecimal returns the value of a Number.
func (n Node) ToDecimal() decimal.Decimal {
	number, err := decimal.Parse(n.Text)
	if err != nil {
		panic("jsonb: Node is not a normalized number")
	}
	return number
}
