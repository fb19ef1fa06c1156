package builtin

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

// maxTemplateLength bounds the second argument of to_char.
const maxTemplateLength = 4096

func listDatetimeFormatFunctions() []*Function {
	const text, integer = value.Text, value.Int4
	functions := []*Function{
		defineBinary("to_char", value.Timestamp, text, text, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return formatTimestamp(a.GetTimestamp(), b.GetText())
		}),
		defineBinary("to_char", value.Timestamptz, text, text, func(env *Environment, a, b value.Value) (value.Value, error) {
			local, err := a.GetTimestamp().ToLocal(env.TimeZone)
			if err != nil {
				return value.Null, err
			}
			return formatTimestamp(local, b.GetText())
		}).withVolatility(Stable),
		declare("make_date", value.Date, integer, integer, integer).withVariadic(func(_ *Environment, fields []value.Value) (value.Value, error) {
			year, month, day, era := fields[0].GetInt(), fields[1].GetInt(), fields[2].GetInt(), ""
			if year < 0 {
				year, era = -year, " BC"
			}
			date, err := datetime.ParseDate(fmt.Sprintf("%04d-%02d-%02d%s", year, month, day, era))
			if err != nil || min(month, day) < 1 || max(month, day) > 31 {
				return value.Null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "date field value out of range")
			}
			return value.NewDate(date), nil
		}),
	}
	for _, kind := range []value.Kind{value.Int4, value.Int8, value.Float4, value.Float8, value.Numeric} {
		functions = append(functions, defineTemplateFunction("to_char", kind, text, formatNumber))
	}
	return append(functions, declare("to_char", text, value.Interval, text))
}

// templateToken splits a template into quoted text, patterns with an optional prefix FM, and characters.
// DDD, SSSS and YYY are there so that they are refused whole.
var templateToken = regexp.MustCompile(`(?s)"[^"\\]*"|(FM)?(DDD|SSSS|YYYY|YYY|YY|MM|DD|HH24|HH12|HH|MI|SS|MS|US|[AP]M|[ap]m|` +
	`MONTH|Month|month|MON|Mon|mon|DAY|Day|day|DY|Dy|dy)|.`)

// formatTimestamp implements the common patterns of to_char.
func formatTimestamp(local datetime.Timestamp, template string) (value.Value, error) {
	if len(template) > maxTemplateLength {
		return value.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "template of to_char exceeds %d bytes", maxTemplateLength)
	} else if !local.IsFinite() || template == "" {
		return value.Null, nil
	}
	t := time.Unix(int64(local/1e6-datetime.UnixEpoch/1e6), int64(local%1e6)*1e3).UTC()
	var result strings.Builder
	for _, token := range templateToken.FindAllStringSubmatch(template, -1) {
		text, isPattern := formatPattern(t, token[2], token[1] == "")
		switch {
		case isPattern:
		case len(token[0]) > 1 && token[0][0] == '"':
			text = strings.Trim(token[0], `"`)
		case wordPattern.MatchString(lowercaseASCII(token[0])) && !strings.Contains("0123456789", token[0]) || token[0] == `"` || token[0] == `\`:
			return value.Null, sqlerr.NewUnsupported(`the pattern "%s" of to_char`, token[0])
		default:
			text = token[0]
		}
		result.WriteString(text)
	}
	return value.NewText(result.String()), nil
}

func formatPattern(t time.Time, pattern string, isPadded bool) (text string, isKnown bool) {
	const nameWidth = len("September")
	year, hour := max(t.Year(), 1-t.Year()), (t.Hour()+11)%12+1
	numbers := map[string][2]int{ // the number and its width
		"YYYY": {year, 4}, "YY": {year % 100, 2}, "MM": {int(t.Month()), 2}, "DD": {t.Day(), 2}, "HH24": {t.Hour(), 2}, "HH12": {hour, 2}, "HH": {hour, 2},
		"MI": {t.Minute(), 2}, "SS": {t.Second(), 2}, "MS": {t.Nanosecond() / 1e6, 3}, "US": {t.Nanosecond() / 1e3, 6},
	}
	if number, isNumber := numbers[pattern]; isNumber {
		if !isPadded && number[1]%3 != 0 { // a fraction keeps its zeros
			number[1] = 0
		}
		return fmt.Sprintf("%0*d", number[1], number[0]), true
	}
	lowercase := lowercaseASCII(pattern)
	layout := map[string]string{"month": "January", "mon": "Jan", "day": "Monday", "dy": "Mon", "am": "PM", "pm": "PM"}[lowercase]
	if text = t.Format(layout); isPadded && (lowercase == "month" || lowercase == "day") {
		text = fmt.Sprintf("%-*s", nameWidth, text)
	}
	switch pattern {
	case lowercase:
		text = lowercaseASCII(text)
	case strings.ToUpper(pattern):
		text = strings.ToUpper(text)
	}
	return text, layout != ""
}
