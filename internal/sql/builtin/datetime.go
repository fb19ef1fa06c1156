package builtin

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

func newTimestamp(kind value.Kind, t datetime.Timestamp) value.Value {
	if kind == value.Timestamptz {
		return value.NewTimestamptz(t)
	}
	return value.NewTimestamp(t)
}

func wrapDate(d datetime.Date, err error) (value.Value, error) { return value.NewDate(d), err }

func wrapInterval(i datetime.Interval, err error) (value.Value, error) {
	return value.NewInterval(i), err
}

// commute returns f with its two parameters exchanged.
func commute(f *Function) *Function {
	return defineBinary(f.Name, f.Parameters[1].Kind, f.Parameters[0].Kind, f.Result.Kind,
		func(env *Environment, a, b value.Value) (value.Value, error) { return f.Binary(env, b, a) },
	).withVolatility(f.Volatility)
}

func listDatetimeFunctions() []*Function {
	return slices.Concat(listDateFunctions(), listIntervalFunctions(),
		listTimestampFunctions(value.Timestamp, value.Timestamptz, Immutable),
		listTimestampFunctions(value.Timestamptz, value.Timestamp, Stable),
		[]*Function{
			defineTemplateFunction("to_timestamp", value.Text, value.Timestamptz, parseTimestampWithTemplate),
			defineUnary("to_timestamp", value.Float8, value.Timestamptz, func(_ *Environment, a value.Value) (value.Value, error) {
				timestamp, err := datetime.ConvertUnixSeconds(a.GetFloat())
				return value.NewTimestamptz(timestamp), err
			}),
		})
}

func listDateFunctions() []*Function {
	const date = value.Date
	addDays := defineBinary("+", date, value.Int4, date, func(_ *Environment, a, b value.Value) (value.Value, error) {
		return wrapDate(a.GetDate().AddDays(b.GetInt()))
	})
	functions := []*Function{
		addDays, commute(addDays),
		defineBinary("-", date, value.Int4, date, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return wrapDate(a.GetDate().AddDays(-b.GetInt()))
		}),
		defineBinary("-", date, date, value.Int4, func(_ *Environment, a, b value.Value) (value.Value, error) {
			dayCount, err := a.GetDate().Subtract(b.GetDate())
			return value.NewInt(dayCount), err
		}),
		defineExtract(date, func(_ *Environment, unit string, v value.Value) (datetime.Part, error) {
			return v.GetDate().Extract(unit)
		}),
		defineDatePart(date, func(_ *Environment, unit string, v value.Value) (datetime.Part, error) {
			midnight, err := v.GetDate().ToTimestamp(nil)
			if err != nil {
				return datetime.Part{}, err
			}
			return midnight.Extract(unit, nil, false)
		}),
	}
	return append(functions, listIntervalAdditions(date, value.Timestamp, Immutable,
		func(_ *Environment, v value.Value, interval datetime.Interval) (datetime.Timestamp, error) {
			midnight, err := v.GetDate().ToTimestamp(nil)
			if err != nil {
				return 0, err
			}
			return midnight.Add(interval, nil)
		})...)
}

// listIntervalAdditions returns kind + interval, interval + kind and kind - interval.
func listIntervalAdditions(kind, result value.Kind, volatility Volatility,
	add func(*Environment, value.Value, datetime.Interval) (datetime.Timestamp, error),
) []*Function {
	addition := defineBinary("+", kind, value.Interval, result, func(env *Environment, a, b value.Value) (value.Value, error) {
		sum, err := add(env, a, b.GetInterval())
		return newTimestamp(result, sum), err
	}).withVolatility(volatility)
	subtraction := defineBinary("-", kind, value.Interval, result, func(env *Environment, a, b value.Value) (value.Value, error) {
		negated, err := wrapInterval(b.GetInterval().Negate())
		if err != nil {
			return value.Null, err
		}
		return addition.Binary(env, a, negated)
	}).withVolatility(volatility)
	return []*Function{addition, commute(addition), subtraction}
}

// listTimestampFunctions lists the functions of one timestamp kind. volatility applies to those that
// use the calendar.
func listTimestampFunctions(kind, otherKind value.Kind, volatility Volatility) []*Function {
	hasZone := kind == value.Timestamptz
	getZone := func(env *Environment) *time.Location {
		if hasZone {
			return env.TimeZone
		}
		return nil
	}
	extract := func(env *Environment, unit string, v value.Value) (datetime.Part, error) {
		return v.GetTimestamp().Extract(unit, getZone(env), hasZone)
	}
	return append(
		listIntervalAdditions(kind, kind, volatility, func(env *Environment, v value.Value, interval datetime.Interval) (datetime.Timestamp, error) {
			return v.GetTimestamp().Add(interval, getZone(env))
		}),
		defineBinary("-", kind, kind, value.Interval, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return wrapInterval(a.GetTimestamp().Subtract(b.GetTimestamp()))
		}),
		defineExtract(kind, extract).withVolatility(volatility),
		defineDatePart(kind, extract).withVolatility(volatility),
		defineBinary("date_trunc", value.Text, kind, kind, func(env *Environment, unit, v value.Value) (value.Value, error) {
			truncated, err := v.GetTimestamp().Truncate(unit.GetText(), getZone(env))
			return newTimestamp(kind, truncated), err
		}).withVolatility(volatility),
		declare("timezone", otherKind, value.Interval, kind),
		defineBinary("timezone", value.Text, kind, otherKind, func(env *Environment, name, v value.Value) (value.Value, error) {
			zone, err := datetime.LookupZone(name.GetText())
			if err != nil && !env.IsVersion1 {
				err = cmp.Or(datetime.RefuseAbbreviation(name.GetText()), err)
			}
			if err != nil && !env.IsBeforeVersion4 {
				err = cmp.Or(datetime.RefuseDaylightZone(name.GetText()), err)
			}
			if err != nil && v.GetTimestamp().IsFinite() {
				return value.Null, err
			}
			return castDatetime(v, otherKind, zone)
		}),
	)
}

func listIntervalFunctions() []*Function {
	const interval = value.Interval
	multiply := defineBinary("*", interval, value.Float8, interval, func(_ *Environment, a, b value.Value) (value.Value, error) {
		return wrapInterval(a.GetInterval().Multiply(b.GetFloat()))
	})
	extract := func(_ *Environment, unit string, v value.Value) (datetime.Part, error) {
		return v.GetInterval().Extract(unit)
	}
	return []*Function{
		multiply, commute(multiply), defineExtract(interval, extract), defineDatePart(interval, extract),
		defineBinary("+", interval, interval, interval, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return wrapInterval(a.GetInterval().Add(b.GetInterval()))
		}),
		defineBinary("-", interval, interval, interval, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return wrapInterval(a.GetInterval().Subtract(b.GetInterval()))
		}),
		defineBinary("/", interval, value.Float8, interval, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return wrapInterval(a.GetInterval().Divide(b.GetFloat()))
		}),
		defineUnary("-", interval, interval, func(_ *Environment, a value.Value) (value.Value, error) {
			return wrapInterval(a.GetInterval().Negate())
		}),
		defineBinary("date_trunc", value.Text, interval, interval, func(_ *Environment, unit, v value.Value) (value.Value, error) {
			return wrapInterval(v.GetInterval().Truncate(unit.GetText()))
		}),
	}
}

type extractFunc func(env *Environment, unit string, v value.Value) (datetime.Part, error)

func defineExtract(kind value.Kind, extract extractFunc) *Function {
	return defineBinary("extract", value.Text, kind, value.Numeric, func(env *Environment, unit, v value.Value) (value.Value, error) {
		part, err := extract(env, unit.GetText(), v)
		if err != nil || part.IsNull {
			return value.Null, err
		}
		return wrapNumeric(part.ToDecimal())
	})
}

func defineDatePart(kind value.Kind, extract extractFunc) *Function {
	return defineBinary("date_part", value.Text, kind, value.Float8, func(env *Environment, unit, v value.Value) (value.Value, error) {
		part, err := extract(env, unit.GetText(), v)
		if err != nil || part.IsNull {
			return value.Null, err
		}
		return value.NewFloat(part.Float), nil
	})
}
