package builtin

import (
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

// dayOffsets has the keywords of date input that mean midnight of a day, with its distance from today.
var dayOffsets = map[string]datetime.Date{"yesterday": -1, "today": 0, "tomorrow": 1}

func acceptsClockKeywords(kind value.Kind) bool { return isDatetime(kind) || kind == value.Time }

// parseClockKeyword converts text to kind if it is a keyword that reads the transaction's clock, such as now. An Environment without a
// clock has none, so that the cast fails wherever it must be immutable: at compile time, and in an index.
func (e *Environment) parseClockKeyword(text string, kind value.Kind) (result value.Value, isKeyword bool, err error) {
	if e.ClusterVersion < 5 || e.Now == 0 || !acceptsClockKeywords(kind) {
		return value.Null, false, nil
	}
	keyword := strings.TrimSpace(text)
	if len(keyword) > len("yesterday") {
		return value.Null, false, nil
	}
	keyword, result = strings.ToLower(keyword), value.NewTimestamptzFromTime(e.Now)
	if offset, isDay := dayOffsets[keyword]; isDay && kind != value.Time {
		result = value.NewDate(result.GetTimestamp().ToDate(e.TimeZone) + offset)
	} else if keyword != "now" {
		return value.Null, false, nil
	}
	if convert := selectConversion(value.NewType(result.GetKind()), value.NewType(kind)); convert != nil {
		result, err = convert(e, result)
	}
	return result, true, err
}
