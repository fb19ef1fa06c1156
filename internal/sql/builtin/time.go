package builtin

import (
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

func castToTime(env *Environment, v value.Value) (_ value.Value, err error) {
	if kind := v.GetKind(); kind != value.Interval && !v.GetTimestamp().IsFinite() {
		return value.Null, nil
	} else if kind == value.Timestamptz {
		v, err = castDatetime(v, value.Timestamp, env.TimeZone)
	}
	return value.NewTime(datetime.Time(0).AddMicroseconds(v.GetInt())), err
}

func listTimeFunctions() []*Function {
	extract := func(_ *Environment, unit string, v value.Value) (datetime.Part, error) {
		return v.GetTime().Extract(unit)
	}
	defineShift := func(name string, sign int64) *Function {
		return defineBinary(name, value.Time, value.Interval, value.Time, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return value.NewTime(a.GetTime().AddMicroseconds(sign * (b.GetInterval().Microseconds % datetime.Day))), nil
		})
	}
	addToDate := defineBinary("+", value.Date, value.Time, value.Timestamp, func(_ *Environment, a, b value.Value) (value.Value, error) {
		if !a.GetDate().IsFinite() {
			return castDatetime(a, value.Timestamp, nil)
		}
		sum, err := datetime.NewTimestamp(a.GetInt(), b.GetInt())
		return value.NewTimestamp(sum), err
	})
	return append(listKindComparisons(value.Time),
		defineShift("+", 1), commute(defineShift("+", 1)), defineShift("-", -1), addToDate, commute(addToDate),
		defineExtract(value.Time, extract), defineDatePart(value.Time, extract),
		defineBinary("-", value.Time, value.Time, value.Interval, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return value.NewInterval(datetime.Interval{Microseconds: a.GetInt() - b.GetInt()}), nil
		}),
		defineNullary("localtime", value.Time, Stable, func(env *Environment) (value.Value, error) {
			return castToTime(env, value.NewTimestamptzFromTime(env.Now))
		}),
		defineNullary("statement_timestamp", value.Timestamptz, Stable, func(env *Environment) (value.Value, error) {
			return value.NewTimestamptzFromTime(max(env.Now, env.StatementTime)), nil
		}),
	)
}
