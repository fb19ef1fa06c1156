package builtin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// polymorphicFunctions holds the functions and operators whose types include anyArrayKind. They apply
// only if an argument is an array, or no other function has their name.
var polymorphicFunctions = indexFunctions(listArrayFunctions())

func listArrayFunctions() []*Function {
	const array, element, integer, text = anyArrayKind, anyElementKind, value.Int4, value.Text
	concatenate := defineBinary("|| array_cat", array, array, array, concatenateArrays).acceptNull()
	functions := []*Function{
		concatenate,
		defineBinary("|| array_append", array, element, array, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return value.NewBoundedArray(append(a.ListElements(), b), getLowerBound(a))
		}).acceptNull(),
		defineBinary("|| array_prepend", element, array, array, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return value.NewBoundedArray(slices.Insert(b.ListElements(), 0, a), getLowerBound(b))
		}).acceptNull(),
		defineBinary("@>", array, array, value.Bool, func(env *Environment, a, b value.Value) (value.Value, error) {
			count, err := countContained(env, b, a)
			return value.NewBool(count == b.GetLength()), err
		}),
		defineBinary("<@", array, array, value.Bool, func(env *Environment, a, b value.Value) (value.Value, error) {
			count, err := countContained(env, a, b)
			return value.NewBool(count == a.GetLength()), err
		}),
		defineBinary("&&", array, array, value.Bool, func(env *Environment, a, b value.Value) (value.Value, error) {
			count, err := countContained(env, a, b)
			return value.NewBool(count > 0), err
		}),
		defineUnary("cardinality", array, integer, func(_ *Environment, a value.Value) (value.Value, error) {
			return value.NewInt(int64(a.GetLength())), nil
		}),
		defineUnary("array_ndims", array, integer, func(_ *Environment, a value.Value) (value.Value, error) {
			if a.GetLength() == 0 {
				return value.Null, nil
			}
			return value.NewInt(1), nil
		}),
		defineBound("array_length", func(a value.Value) int { return a.GetLength() }),
		defineBound("array_lower", func(a value.Value) int { return int(a.GetLowerBound()) }),
		defineBound("array_upper", func(a value.Value) int { return int(a.GetLowerBound()) + a.GetLength() - 1 }),
		defineBinary("array_position", array, element, integer, func(env *Environment, a, b value.Value) (value.Value, error) {
			order := chargedOrder{env: env}
			if index := slices.IndexFunc(a.ListElements(), order.newEqualityTest(b)); index >= 0 {
				return value.NewInt(int64(index) + int64(a.GetLowerBound())), order.err
			}
			return value.Null, nil
		}).acceptNull(),
		defineBinary("array_remove", array, element, array, func(env *Environment, a, b value.Value) (value.Value, error) {
			if a.IsNull() {
				return a, nil
			}
			order := chargedOrder{env: env}
			remaining, err := value.NewBoundedArray(slices.DeleteFunc(a.ListElements(), order.newEqualityTest(b)), a.GetLowerBound())
			return remaining, cmp.Or(order.err, err)
		}).acceptNull(),
		declare("array_to_string", text, array, text).withVolatility(Stable).withVariadic(joinElements),
		declare("array_to_string", text, array, text, text).withVolatility(Stable).withVariadic(joinElements).acceptNull(),
	}
	for _, entry := range comparisonTable {
		functions = append(functions, defineBinary(entry.names, array, array, value.Bool, newComparison(entry.results)))
	}
	return functions
}

func (f *Function) acceptNull() *Function {
	f.IsStrict = false
	return f
}

func (o *chargedOrder) newEqualityTest(expected value.Value) func(value.Value) bool {
	return func(v value.Value) bool { return o.compare(v, expected) == 0 }
}

// getLowerBound returns 1 for NULL.
func getLowerBound(array value.Value) int32 {
	if array.IsNull() {
		return 1
	}
	return array.GetLowerBound()
}

func defineBound(name string, measure func(value.Value) int) *Function {
	return defineBinary(name, anyArrayKind, value.Int4, value.Int4, func(_ *Environment, array, dimension value.Value) (value.Value, error) {
		if array.GetLength() == 0 || dimension.GetInt() != 1 {
			return value.Null, nil
		}
		return value.NewInt(int64(measure(array))), nil
	})
}

func concatenateArrays(_ *Environment, a, b value.Value) (value.Value, error) {
	switch {
	case b.IsNull():
		return a, nil
	case a.GetLength() == 0:
		return b, nil
	}
	return value.NewBoundedArray(append(a.ListElements(), b.ListElements()...), a.GetLowerBound())
}

// countContained counts the elements of a that equal an element of b. NULL equals nothing. It sorts only the shorter
// array, since the other may be a long list that each row is tested against.
func countContained(env *Environment, a, b value.Value) (count int, _ error) {
	order, isSortingA := chargedOrder{env: env}, a.GetLength() < b.GetLength()
	if !isSortingA {
		a, b = b, a
	}
	sorted := order.sortValues(a.ListElements())
	// matchCounts holds the matches of a value at its first index in sorted.
	matchCounts := make([]int, len(sorted))
	for _, element := range b.ListElements() {
		if index, isFound := slices.BinarySearchFunc(sorted, element, order.compare); isFound && !element.IsNull() {
			matchCounts[index]++
		}
	}
	for index, matchCount := range matchCounts {
		if !isSortingA {
			count += matchCount
		} else if matchCount > 0 || index > 0 && matchCounts[index-1] > 0 && order.compare(sorted[index-1], sorted[index]) == 0 {
			matchCounts[index] = 1
			count++
		}
	}
	return count, order.err
}

func joinElements(env *Environment, arguments []value.Value) (value.Value, error) {
	if arguments[0].IsNull() || arguments[1].IsNull() {
		return value.Null, nil
	}
	var parts []string
	for _, element := range arguments[0].ListElements() {
		if element.IsNull() && len(arguments) == 3 {
			element = arguments[2]
		}
		if !element.IsNull() {
			parts = append(parts, element.FormatText(env.getTimeZone()))
		}
	}
	return wrapText(joinStrings(arguments[1].GetText(), parts...))
}

// resolvePolymorphic returns the first polymorphic function of that name that accepts arguments, or nil.
func resolvePolymorphic(name string, arguments []value.Type) *Function {
	for _, template := range polymorphicFunctions[name] {
		element, isMatch := inferElement(template.Parameters, arguments)
		array, err := value.NewArrayType(element)
		if !isMatch || err != nil {
			continue
		}
		substitutions := map[value.Kind]value.Type{anyArrayKind: array, anyElementKind: element}
		instance := *template
		instance.Result, instance.Parameters = cmp.Or(substitutions[template.Result.Kind], template.Result), nil
		for _, parameter := range template.Parameters {
			instance.Parameters = append(instance.Parameters, cmp.Or(substitutions[parameter.Kind], parameter))
		}
		return &instance
	}
	return nil
}

// inferElement returns the common type that arguments give to anyElementKind, and whether they match parameters.
func inferElement(parameters, arguments []value.Type) (value.Type, bool) {
	if len(parameters) != len(arguments) {
		return value.Type{}, false
	}
	var elements []value.Type
	for position, argument := range arguments {
		switch parameter := parameters[position].Kind; {
		case argument.Kind == value.Unknown:
		case parameter == anyArrayKind && argument.Kind.IsArray():
			elements = append(elements, argument.GetElement().RemoveModifier())
		case parameter == anyElementKind && !argument.Kind.IsArray():
			elements = append(elements, argument.RemoveModifier())
		case parameter == anyArrayKind || parameter == anyElementKind || !isImplicit(argument.Kind, parameter):
			return value.Type{}, false
		}
	}
	element, err := SelectCommonType("array", elements)
	return element, err == nil
}

// splitText implements string_to_array.
func splitText(_ *Environment, arguments []value.Value) (value.Value, error) {
	text, delimiter := arguments[0], arguments[1]
	if text.IsNull() {
		return value.Null, nil
	}
	parts := strings.SplitSeq(text.GetText(), delimiter.GetText())
	if text.GetText() == "" {
		return value.NewArray(nil)
	} else if delimiter == value.NewText("") {
		parts = slices.Values([]string{text.GetText()})
	}
	var builder value.ArrayBuilder
	for part := range parts {
		element := value.NewText(part)
		if len(arguments) == 3 && element == arguments[2] {
			element = value.Null
		}
		if err := builder.Append(element); err != nil {
			return value.Null, err
		}
	}
	return builder.Build(1), nil
}

// resolveArrayAggregate resolves array_agg.
func resolveArrayAggregate(element value.Type) (*Aggregate, error) {
	if element.Kind == value.Unknown {
		return nil, sqlerr.New(sqlerr.AmbiguousFunction, "function array_agg(unknown) is not unique").WithHint(castHint)
	}
	element = element.RemoveModifier()
	array, err := value.NewArrayType(element)
	return &Aggregate{"array_agg", []value.Type{element}, array, func() Accumulator { return new(arrayAccumulator) }}, err
}

type arrayAccumulator struct {
	builder value.ArrayBuilder
	hasRows bool
}

func (a *arrayAccumulator) Add(arguments []value.Value) error {
	a.hasRows = true
	return a.builder.Append(arguments[0])
}

func (a *arrayAccumulator) Finish() (value.Value, error) {
	if !a.hasRows {
		return value.Null, nil
	}
	return a.builder.Build(1), nil
}
