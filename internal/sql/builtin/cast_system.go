package builtin

import (
	"math"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func isOIDKind(kind value.Kind) bool { return kind == value.OID || kind.IsOIDAlias() }

// getSystemCastContext is getLeastContext for two different kinds that are both arrays, or OIDs and integers.
func getSystemCastContext(from, to value.Kind) CastContext {
	switch {
	case from.IsArray() && to.IsArray() && to > value.Array && !to.GetElement().IsOIDAlias():
		return getLeastContext(from.GetElement(), to.GetElement())
	case from.IsInteger() && isOIDKind(to), from == value.OID && to.IsOIDAlias(), from.IsOIDAlias() && to == value.OID,
		from == value.RegProc && to == value.RegProcedure, from == value.RegProcedure && to == value.RegProc,
		from.IsText() && to == value.RegClass:
		return Implicit
	case isOIDKind(from) && (to == value.Int4 || to == value.Int8):
		return Assignment
	}
	return noContext
}

// selectSystemConversion is selectConversion for the kinds of getSystemCastContext. The result of a
// conversion to an OID alias has no name: package plan looks that up in the catalog.
func selectSystemConversion(from, to value.Kind) UnaryFunc {
	if from.IsArray() {
		cast := Cast{Convert: selectConversion(value.NewType(from.GetElement()), value.NewType(to.GetElement()))}
		return func(env *Environment, v value.Value) (value.Value, error) {
			return v.MapElements(func(element value.Value) (value.Value, error) { return cast.Apply(env, element) })
		}
	}
	return func(_ *Environment, v value.Value) (value.Value, error) {
		switch number := v.GetInt(); {
		case from == value.Int8 && (number < 0 || number > math.MaxUint32):
			return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "OID out of range")
		case to == value.Int4:
			return value.NewInt(int64(int32(number))), nil
		case to.IsOIDAlias():
			return value.NewOIDAlias(uint32(number), ""), nil
		default:
			return value.NewInt(int64(uint32(number))), nil
		}
	}
}

// dependsOnTimeZone reports whether a conversion from or to kind may read the session's time zone.
func dependsOnTimeZone(kind value.Kind) bool {
	if kind.IsArray() {
		kind = kind.GetElement()
	}
	return kind == value.Timestamptz || kind == value.Record
}
