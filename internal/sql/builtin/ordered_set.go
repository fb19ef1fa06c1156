package builtin

import (
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// IsOrderedSetAggregate reports whether name is an implemented aggregate with WITHIN GROUP.
func IsOrderedSetAggregate(name string) bool {
	return name == "percentile_cont" || name == "percentile_disc" || name == "mode"
}

// ResolveOrderedSetAggregate returns the function that computes an ordered-set aggregate. Its arguments are the array of a group's values,
// whether their order is descending, and the direct arguments.
func ResolveOrderedSetAggregate(name string, element value.Type, directArguments []value.Type) (*Function, error) {
	elementKinds, selectPercentile := []value.Kind{anyKind}, selectDiscretePercentile
	if name == "percentile_cont" {
		elementKinds, selectPercentile = []value.Kind{value.Float8, value.Interval}, interpolatePercentile
	}
	var candidates [][]value.Type
	for _, kind := range elementKinds {
		candidates = append(candidates, newTypes([]value.Kind{value.Float8, kind}), newTypes([]value.Kind{value.Array + value.Float8, kind}))
	}
	if name == "mode" {
		candidates = [][]value.Type{newTypes(elementKinds)}
	}
	arguments := append(slices.Clip(directArguments), element)
	if arguments[0].Kind == value.Unknown {
		arguments[0].Kind = value.Float8 // a parameter without a type is one fraction
	}
	index, err := SelectOverload(name, arguments, candidates)
	if err != nil {
		return nil, err
	}
	parameters := bindParameters(candidates[index], arguments)
	f := &Function{Name: name, Result: parameters[len(directArguments)].GetBase()}
	array, err := value.NewArrayType(f.Result)
	if f.Parameters = append([]value.Type{array, value.NewType(value.Bool)}, parameters[:len(directArguments)]...); parameters[0].Kind.IsArray() {
		f.Result = array
	}
	return f.withVariadic(func(env *Environment, arguments []value.Value) (value.Value, error) {
		sorted, err := sortElements(env, arguments[0], arguments[1].GetBool())
		if err != nil {
			return value.Null, err
		}
		computePercentile := func(fraction value.Value) (value.Value, error) {
			if x := fraction.GetFloat(); x < 0 || x > 1 || math.IsNaN(x) {
				return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "percentile value %s is not between 0 and 1", fraction.FormatText(nil))
			} else if fraction.IsNull() || len(sorted) == 0 {
				return value.Null, nil
			}
			return selectPercentile(sorted, fraction.GetFloat())
		}
		switch {
		case name == "mode":
			return selectMode(env, sorted)
		case !f.Result.Kind.IsArray():
			return computePercentile(arguments[2])
		case len(sorted) == 0 || arguments[2].IsNull():
			return value.Null, nil
		}
		return arguments[2].MapElements(computePercentile)
	}), err
}

// sortElements omits NULLs. array is NULL for an empty group.
func sortElements(env *Environment, array value.Value, isDescending bool) ([]value.Value, error) {
	order := chargedOrder{env: env, isDescending: isDescending}
	sorted := order.sortValues(slices.DeleteFunc(array.ListElements(), value.Value.IsNull))
	return sorted, order.err
}

// selectMode returns the first of the most frequent values.
func selectMode(env *Environment, sorted []value.Value) (mode value.Value, _ error) {
	order := chargedOrder{env: env}
	start, maxCount := 0, 0
	for i, v := range sorted {
		if order.compare(v, sorted[start]) != 0 {
			start = i
		}
		if i-start+1 > maxCount {
			mode, maxCount = sorted[start], i-start+1
		}
	}
	return mode, order.err
}

func selectDiscretePercentile(sorted []value.Value, fraction float64) (value.Value, error) {
	return sorted[max(int(math.Ceil(fraction*float64(len(sorted))))-1, 0)], nil
}

func interpolatePercentile(sorted []value.Value, fraction float64) (value.Value, error) {
	index, proportion := math.Modf(float64(fraction * float64(len(sorted)-1)))
	low := sorted[int(index)]
	if proportion == 0 {
		return low, nil
	}
	high := sorted[int(index)+1]
	if low.GetKind() != value.Interval {
		return value.NewFloat(low.GetFloat() + float64(proportion*(high.GetFloat()-low.GetFloat()))), nil
	}
	offset, err := high.GetInterval().Subtract(low.GetInterval())
	if err == nil {
		offset, err = offset.Multiply(proportion)
	}
	if err != nil {
		return value.Null, err
	}
	return wrapInterval(offset.Add(low.GetInterval()))
}
