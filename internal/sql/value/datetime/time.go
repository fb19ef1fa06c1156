package datetime

import (
	"regexp"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// Time is a number of microseconds since midnight, from 0 to Day inclusive.
type Time int64

// ParseTime converts the text of a time. It ignores a valid date and time zone.
func ParseTime(text string) (Time, error) {
	const typeName = "time"
	lowercase := strings.ToLower(strings.Trim(text, whiteSpace))
	if lowercase == "now" || lowercase == "allballs" {
		return 0, sqlerr.NewUnsupported(`the keyword "%s" in time input`, lowercase)
	}
	if !leadingDatePattern.MatchString(lowercase) {
		lowercase = "2000-01-01 " + lowercase
	}
	if len(text) > maxInputLength || !leadingDatePattern.MatchString(lowercase) {
		return 0, newSyntaxError(text, typeName)
	}
	parser := literalParser{scanner: scanner(lowercase), text: text, typeName: typeName}
	parsed, err := parser.parse()
	return Time(parsed.timeOfDay), err
}

// leadingDatePattern matches a date that a time follows.
var leadingDatePattern = regexp.MustCompile(`^\d+[-/.]\d+[-/.]\d+[\st]+\d`)

// AppendText appends t in the ISO style.
func (t Time) AppendText(buffer []byte) []byte { return appendTime(buffer, uint64(t)) }

// AddMicroseconds wraps around at midnight.
func (t Time) AddMicroseconds(microseconds int64) Time {
	_, sum := divideFloor(int64(t)+microseconds%Day, Day)
	return Time(sum)
}

// Extract returns the field name of t.
func (t Time) Extract(name string) (Part, error) {
	if u, isKnown := lookupUnit(name); isKnown && u > unitHour && u != unitEpoch {
		return Part{}, sqlerr.NewUnsupported(`unit "%s" of type time`, name)
	}
	return Interval{Microseconds: int64(t)}.Extract(name)
}
