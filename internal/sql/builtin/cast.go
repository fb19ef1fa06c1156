package builtin

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// CastContext says which casts a conversion may use. Each context includes the earlier ones.
type CastContext uint8

// Cast contexts.
const (
	Implicit CastContext = iota
	Assignment
	// Procedural is PL/pgSQL assignment: Assignment, or else conversion through text.
	Procedural
	Explicit
	noContext
)

// Cast is a resolved conversion, the target's modifier included.
type Cast struct {
	// Convert is nil if values need no change. It maps NULL to NULL.
	Convert    UnaryFunc
	Volatility Volatility
	// MayReadClock is that of Function.
	MayReadClock bool
}

// Apply converts v.
func (c Cast) Apply(env *Environment, v value.Value) (value.Value, error) {
	if c.Convert == nil {
		return v, nil
	}
	return c.Convert(env, v)
}

// CanCast reports whether ResolveCast succeeds.
func CanCast(from, to value.Type, context CastContext) bool {
	return context == Procedural || getLeastContext(from.Kind, to.Kind) <= context && !from.IsOtherEnum(to)
}

// ResolveCast returns the conversion between two types. A value of kind Unknown is parsed as text.
// If context allows none, the error is 42846 for Explicit and 42804 otherwise.
func ResolveCast(from, to value.Type, context CastContext) (Cast, error) {
	if !CanCast(from, to, context) {
		code := sqlerr.DatatypeMismatch
		if context == Explicit {
			code = sqlerr.CannotCoerce
		}
		return Cast{}, sqlerr.New(code, "cannot cast type %s to %s", from.Kind, to.Kind)
	}
	cast := Cast{MayReadClock: getScalarKind(from).IsText() && acceptsClockKeywords(getScalarKind(to))}
	if from.Kind != to.Kind && (dependsOnTimeZone(from.Kind) || dependsOnTimeZone(to.Kind)) {
		cast.Volatility = Stable
	}
	convert := newTextConversion(from, to)
	if getLeastContext(from.Kind, to.Kind) <= context {
		convert = selectConversion(from, to)
	}
	if convert == nil && (to.Modifier == 0 || from.GetBase() == to.GetBase()) {
		return cast, nil
	}
	cast.Convert = func(env *Environment, v value.Value) (value.Value, error) {
		if convert != nil && !v.IsNull() {
			var err error
			if v, err = convert(env, v); err != nil {
				return value.Null, err
			}
		}
		return value.ApplyModifier(v, to, context == Explicit)
	}
	return cast, nil
}

// getLeastContext mirrors pg_cast and PostgreSQL's automatic casts to and from text. Among numbers and
// among dates and timestamps, the implicit direction is that of ascending kinds.
func getLeastContext(from, to value.Kind) CastContext {
	if cast, isListed := version4Casts[[2]value.Kind{from, to}]; isListed {
		return cast.context
	}
	isFamily := from.IsNumber() && to.IsNumber() || isDatetime(from) && isDatetime(to)
	switch {
	case from == to || from == value.Unknown || from.IsText() && to.IsText() || isFamily && from < to:
		return Implicit
	case isFamily || to.IsText() || from == value.JSON && to == value.JSONB || from == value.JSONB && to == value.JSON:
		return Assignment
	case getSystemCastContext(from, to) != noContext:
		return getSystemCastContext(from, to)
	case from.IsText(), from == value.Int4 && to == value.Bool, from == value.Bool && to == value.Int4,
		from == value.JSONB && (to.IsNumber() || to == value.Bool):
		return Explicit
	}
	return noContext
}

func isDatetime(kind value.Kind) bool { return kind >= value.Date && kind <= value.Timestamptz }

// selectConversion returns a strict conversion that ignores to.Modifier, or nil if none is needed.
func selectConversion(fromType, toType value.Type) UnaryFunc {
	from, to := fromType.Kind, toType.Kind
	if cast, isListed := version4Casts[[2]value.Kind{from, to}]; isListed {
		return cast.convert
	}
	isPlainText := func(kind value.Kind) bool { return kind == value.Unknown || kind.IsText() && kind != value.Char }
	switch {
	case from != to && (to == value.Name || to == value.InternalChar):
		return func(env *Environment, v value.Value) (value.Value, error) {
			return env.ParseText(toType, castToText(env, v), nil)
		}
	case from == to || isPlainText(from) && isPlainText(to) || from.IsInteger() && to.IsInteger() && from < to:
		return nil
	case to == value.Char:
		return func(env *Environment, v value.Value) (value.Value, error) {
			text := castToText(env, v)
			return value.NewChar(text), value.CheckSize(int64(len(text)))
		}
	case to.IsText():
		return func(env *Environment, v value.Value) (value.Value, error) { return newCheckedText(castToText(env, v)) }
	case from.IsText() || from == value.Unknown || from == value.JSON || to == value.JSON:
		return newTextConversion(fromType, toType)
	case from.IsArray() || isOIDKind(from) || isOIDKind(to):
		return selectSystemConversion(from, to)
	case from == value.JSONB:
		return newJSONBConversion(to)
	case to == value.Bool:
		return func(_ *Environment, v value.Value) (value.Value, error) { return value.NewBool(v.GetInt() != 0), nil }
	case to.IsInteger():
		return func(_ *Environment, v value.Value) (value.Value, error) { return castToInteger(v, to) }
	case to.IsFloat():
		return func(_ *Environment, v value.Value) (value.Value, error) { return castToFloat(v, to) }
	case to == value.Numeric:
		return castToNumeric
	}
	return func(env *Environment, v value.Value) (value.Value, error) { return castDatetime(v, to, env.TimeZone) }
}

// newTextConversion converts through the text format.
func newTextConversion(from, to value.Type) UnaryFunc {
	// Only the fields of an interval affect how a literal is parsed.
	if to.Kind != value.Interval || from.Kind != value.Unknown {
		to.Modifier = 0
	}
	return func(env *Environment, v value.Value) (value.Value, error) {
		text := v.FormatText(env.getTimeZone())
		if result, isKeyword, err := env.parseClockKeyword(text, to.Kind); isKeyword {
			return result, err
		}
		return env.ParseText(to, text, env.getTimeZone())
	}
}

func newJSONBConversion(to value.Kind) UnaryFunc {
	fromNumeric := selectConversion(value.NewType(value.Numeric), value.NewType(to))
	return func(env *Environment, v value.Value) (value.Value, error) {
		node := v.JSONB()
		switch {
		case node.Kind == jsonb.Boolean && to == value.Bool:
			return value.NewBool(node.Text == "true"), nil
		case node.Kind == jsonb.Number && to != value.Bool:
			return Cast{Convert: fromNumeric}.Apply(env, value.NewNumeric(node.ToDecimal()))
		}
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "cannot cast jsonb %s to type %s", node.Kind, to)
	}
}

// castToText differs from the text format for booleans, padded characters and host addresses.
func castToText(env *Environment, v value.Value) string {
	switch v.GetKind() {
	case value.Bool:
		return strconv.FormatBool(v.GetBool())
	case value.Inet:
		return value.FormatAddress(v.GetNetwork().Addr()) + "/" + strconv.Itoa(v.GetNetwork().Bits())
	case value.Char:
		return strings.TrimRight(v.GetText(), " ")
	}
	return v.FormatText(env.getTimeZone())
}

func castToInteger(v value.Value, to value.Kind) (value.Value, error) {
	switch v.GetKind() {
	case value.Numeric:
		if v.GetNumeric().GetForm() != decimal.Finite {
			return value.Null, sqlerr.New(sqlerr.FeatureNotSupported, "cannot convert %s to %s", v, to)
		}
		integer, fits := v.GetNumeric().Int64()
		return newInteger(to, integer, fits)
	case value.Float4, value.Float8:
		rounded := math.RoundToEven(v.GetFloat())
		return newInteger(to, int64(rounded), rounded >= -0x1p63 && rounded < 0x1p63)
	}
	return newInteger(to, v.GetInt(), true)
}

func castToFloat(v value.Value, to value.Kind) (value.Value, error) {
	switch {
	case v.GetKind() == value.Numeric:
		return value.ParseText(value.NewType(to), v.FormatText(nil), nil)
	case v.GetKind() != value.Int8:
		return newFloat(to, v.GetFloat(), math.IsInf(v.GetFloat(), 0), v.GetFloat() == 0)
	case to == value.Float4:
		return value.NewFloat4(float32(v.GetInt())), nil
	}
	return value.NewFloat(float64(v.GetInt())), nil
}

func castToNumeric(_ *Environment, v value.Value) (value.Value, error) {
	// A float keeps only the decimal digits that its type guarantees.
	switch v.GetKind() {
	case value.Float4:
		return wrapNumeric(decimal.Parse(strconv.FormatFloat(v.GetFloat(), 'g', 6, 64)))
	case value.Float8:
		return wrapNumeric(decimal.Parse(strconv.FormatFloat(v.GetFloat(), 'g', 15, 64)))
	}
	return value.NewNumeric(decimal.New(v.GetInt(), 0)), nil
}

func castDatetime(v value.Value, to value.Kind, zone *time.Location) (value.Value, error) {
	from := v.GetKind()
	if from != value.Timestamptz && to != value.Timestamptz {
		zone = nil
	}
	var timestamp datetime.Timestamp
	var err error
	switch {
	case to == value.Date:
		return value.NewDate(v.GetTimestamp().ToDate(zone)), nil
	case from == value.Date:
		timestamp, err = v.GetDate().ToTimestamp(zone)
	case from == value.Timestamp:
		timestamp, err = v.GetTimestamp().ToInstant(zone)
	default:
		timestamp, err = v.GetTimestamp().ToLocal(zone)
	}
	return newTimestamp(to, timestamp), err
}

// ParseText is value.ParseText in the program version of env.
func (env *Environment) ParseText(t value.Type, text string, zone *time.Location) (value.Value, error) {
	if env.IsVersion1 {
		return value.ParseVersion1Text(t, text, zone)
	}
	if env.IsBeforeVersion4 {
		return value.ParseVersion3Text(t, text, zone)
	}
	return value.ParseText(t, text, zone)
}

// ResolveComparisonCast returns the conversion of a date or a timestamp to the later kind that it is compared with, or nil
// for other kinds. A value outside the range of that kind becomes one that orders just outside it.
func ResolveComparisonCast(from, to value.Kind) *Function {
	if !isDatetime(from) || !isDatetime(to) || from >= to {
		return nil
	}
	f := defineUnary("", from, to, func(env *Environment, v value.Value) (value.Value, error) {
		converted, err := castDatetime(v, to, env.TimeZone)
		if err != nil {
			converted = newTimestamp(to, datetime.TimestampInfinity-1)
			if v.GetInt() < 0 {
				converted = newTimestamp(to, datetime.TimestampNegativeInfinity+1)
			}
		}
		return converted, nil
	})
	if to == value.Timestamptz {
		f.Volatility = Stable
	}
	return f
}
