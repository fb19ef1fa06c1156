package builtin

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

func listCalendarFunctions() []*Function {
	computeLocalAge := func(_ *Environment, a, b value.Value) (value.Value, error) {
		return wrapInterval(a.GetTimestamp().ComputeAge(b.GetTimestamp(), nil))
	}
	computeZonedAge := func(env *Environment, a, b value.Value) (value.Value, error) {
		return wrapInterval(a.GetTimestamp().ComputeAge(b.GetTimestamp(), env.TimeZone))
	}
	defineAgeToday := func(kind value.Kind, computeAge BinaryFunc) *Function {
		return defineUnary("age", kind, value.Interval, func(env *Environment, a value.Value) (value.Value, error) {
			today := value.NewDate(value.NewTimestamptzFromTime(env.Now).GetTimestamp().ToDate(env.TimeZone))
			midnight, err := castDatetime(today, kind, env.TimeZone)
			if err != nil {
				return value.Null, err
			}
			return computeAge(env, midnight, a)
		}).withVolatility(Stable)
	}
	return []*Function{
		defineBinary("age", value.Timestamp, value.Timestamp, value.Interval, computeLocalAge),
		defineBinary("age", value.Timestamptz, value.Timestamptz, value.Interval, computeZonedAge).withVolatility(Stable),
		defineAgeToday(value.Timestamp, computeLocalAge), defineAgeToday(value.Timestamptz, computeZonedAge), declare("age", value.Int4, missingKind),
		defineTemplateFunction("to_date", value.Text, value.Date, func(_ *Environment, text, template value.Value) (value.Value, error) {
			return wrapDate(datetime.ParseDateWithTemplate(text.GetText(), template.GetText()))
		}),
	}
}

func parseTimestampWithTemplate(env *Environment, text, template value.Value) (value.Value, error) {
	timestamp, err := datetime.ParseTimestampWithTemplate(text.GetText(), template.GetText(), env.TimeZone)
	return value.NewTimestamptz(timestamp), err
}

// defineTemplateFunction returns a function of program version 4 whose second argument is a template.
func defineTemplateFunction(name string, parameter, result value.Kind, apply BinaryFunc) *Function {
	const templateBytesPerStep = 4
	f := defineBinary(name, parameter, value.Text, result, func(env *Environment, a, template value.Value) (value.Value, error) {
		if len(template.GetText()) > maxTemplateLength {
			return value.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "template of %s exceeds %d bytes", name, maxTemplateLength)
		}
		env.addSteps(len(template.GetText()) / templateBytesPerStep)
		return apply(env, a, template)
	})
	f.isSinceVersion4 = true
	return f.withVolatility(Stable)
}
