package builtin

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var enumComparisons = indexFunctions(listKindComparisons(value.Enum))

// resolveEnumComparison returns nil unless name compares two values of one enum type.
func resolveEnumComparison(name string, left, right value.Type) *Function {
	common, err := SelectCommonType(name, []value.Type{left, right})
	if err != nil || common.Kind != value.Enum || enumComparisons[name] == nil {
		return nil
	}
	comparison := *enumComparisons[name][0]
	comparison.Parameters = []value.Type{common, common}
	return &comparison
}

// selectCommonEnum is SelectCommonType for types that include enum, an enum type or its array.
func selectCommonEnum(construct string, enum value.Type, types []value.Type) (value.Type, error) {
	for _, t := range types {
		if t.Kind != value.Unknown && t.GetBase() != enum {
			return value.Type{}, sqlerr.New(sqlerr.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, enum.Kind, t.Kind)
		}
	}
	return enum, nil
}
