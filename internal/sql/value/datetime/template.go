package datetime

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// templateField is what a pattern of to_date and to_timestamp reads.
type templateField uint8

const (
	// A literal skips one character of the input, and a separator one that is no letter or digit.
	literalField templateField = iota
	separatorField
	yearField
	monthField
	dayField
	weekdayField
	hourField
	meridiemField
	minuteField
	secondField
	millisecondField
	microsecondField
	zoneHourField
	zoneMinuteField
	templateFieldCount
)

// templatePattern reads one of names, or else a number of width digits.
type templatePattern struct {
	text  string
	field templateField
	width int
	names []string
}

const (
	templateSpaces       = " \t\n\v\f\r"
	maxTemplateZoneHours = 15
)

// invalidZoneDisplacement is the SQLSTATE of an offset above maxTemplateZoneHours.
const invalidZoneDisplacement sqlerr.Code = "22009"

// templatePatterns has each pattern before its prefixes. Those without a field are not supported.
var templatePatterns = []templatePattern{
	{text: "DDD"}, {text: "SSSS"}, {"YYYY", yearField, 4, nil}, {"YYY", yearField, 3, nil}, {"YY", yearField, 2, nil},
	{"MM", monthField, 2, nil}, {"DD", dayField, 2, nil}, {"HH24", hourField, 2, nil}, {"HH12", hourField, 2, nil}, {"HH", hourField, 2, nil},
	{"MI", minuteField, 2, nil}, {"SS", secondField, 2, nil}, {"MS", millisecondField, 3, nil}, {"US", microsecondField, 6, nil},
	{"TZH", zoneHourField, 2, nil}, {"TZM", zoneMinuteField, 2, nil},
	{"AM", meridiemField, 0, []string{"am", "pm"}}, {"PM", meridiemField, 0, []string{"am", "pm"}},
	{"Month", monthField, 0, strings.Fields("january february march april may june july august september october november december")},
	{"Mon", monthField, 0, strings.Fields("jan feb mar apr may jun jul aug sep oct nov dec")},
	{"Day", weekdayField, 0, strings.Fields("sunday monday tuesday wednesday thursday friday saturday")},
	{"Dy", weekdayField, 0, strings.Fields("sun mon tue wed thu fri sat")},
}

// templateToken is a pattern, or one character in its text.
type templateToken struct {
	templatePattern
	hasFillMode bool
}

func isSeparatorByte(character byte) bool {
	return character > ' ' && character < 0x7F && character-'0' > 9 && (character|0x20)-'a' > 'z'-'a' || strings.IndexByte(templateSpaces, character) >= 0
}

func splitTemplate(template string) (tokens []templateToken, err error) {
	for isQuoted := false; template != ""; {
		hasFillMode := !isQuoted && len(template) > 2 && (template[:2] == "FM" || template[:2] == "fm")
		if hasFillMode {
			template = template[2:]
		}
		index := slices.IndexFunc(templatePatterns, func(p templatePattern) bool {
			prefix := template[:min(len(p.text), len(template))]
			return strings.EqualFold(prefix, p.text) && (prefix == p.text || prefix == strings.ToUpper(p.text) || prefix == strings.ToLower(p.text))
		})
		_, length := utf8.DecodeRuneInString(template)
		pattern := templatePattern{text: template[:length]}
		switch first := template[0]; {
		case first == '"':
			isQuoted, template = !isQuoted, template[1:]
			continue
		case isQuoted && first != '\\':
		case index >= 0 && templatePatterns[index].field != literalField:
			pattern = templatePatterns[index]
		case first == '\\' || (first|0x20)-'a' <= 'z'-'a':
			return nil, sqlerr.NewUnsupported(`the pattern at "%s" in a template of to_date or to_timestamp`, template)
		case isSeparatorByte(first):
			pattern.field = separatorField
		}
		tokens, template = append(tokens, templateToken{pattern, hasFillMode}), template[len(pattern.text):]
	}
	return tokens, nil
}

func (t templateToken) startsWithDigit() bool {
	return t.width > 0 && t.field != zoneHourField || t.field == literalField && t.text[0]-'0' <= 9
}

// templateReader is the state of reading one input. As in PostgreSQL, a field of 0 counts as absent.
type templateReader struct {
	input, rest string
	fields      [templateFieldCount]int
	// surplusCount is the spaces and separators since the last field that the template did not have.
	surplusCount                    int
	hasTwelveHours, hasZone, isWest bool
}

func (r *templateReader) skipSpaces() {
	trimmed := strings.TrimLeft(r.rest, templateSpaces)
	r.surplusCount, r.rest = r.surplusCount+len(r.rest)-len(trimmed), trimmed
}

// readTemplate stops at the end of text or of template, and ignores the rest of the other.
func readTemplate(text, template string) (*templateReader, error) {
	r := &templateReader{input: text, rest: text}
	tokens, err := splitTemplate(template)
	for i := 0; err == nil && i < len(tokens) && r.rest != ""; i++ {
		token := tokens[i]
		if i == 0 || token.field > separatorField {
			r.skipSpaces()
		}
		_, length := utf8.DecodeRuneInString(r.rest)
		switch {
		case token.field > separatorField:
			err, r.surplusCount = r.readField(token, !token.hasFillMode && i+1 < len(tokens) && tokens[i+1].startsWithDigit()), 0
			r.skipSpaces()
		case token.field == literalField && r.surplusCount <= 0, token.field == separatorField && length > 0 && isSeparatorByte(r.rest[0]):
			r.rest = r.rest[length:]
		default:
			r.surplusCount--
		}
	}
	return r, err
}

func (r *templateReader) readField(token templateToken, hasFixedWidth bool) (err error) {
	r.hasTwelveHours = r.hasTwelveHours || token.field == meridiemField || token.field == hourField && token.text != "HH24"
	if r.hasZone = r.hasZone || token.field >= zoneHourField; token.field == zoneHourField {
		r.readZoneSign()
	}
	var number int
	if token.names != nil {
		number, err = r.readName(token)
	} else {
		number, err = r.readNumber(token, hasFixedWidth)
	}
	if previous := r.fields[token.field]; err == nil && previous != 0 && previous != number {
		return sqlerr.New(sqlerr.InvalidDatetimeFormat, `conflicting values for "%s" field in formatting string`, token.text)
	}
	r.fields[token.field] = number
	return err
}

func (r *templateReader) readZoneSign() {
	hasSign := strings.HasPrefix(r.rest, "+") || strings.HasPrefix(r.rest, "-")
	if hasSign {
		r.rest = r.rest[1:]
	}
	// A separator of the template may have skipped the sign.
	r.isWest = (hasSign || r.surplusCount > 0) && r.input[len(r.input)-len(r.rest)-1] == '-'
}

func (r *templateReader) newValueError(token templateToken) error {
	return sqlerr.New(sqlerr.InvalidDatetimeFormat, `invalid value "%.10s" for "%s"`, r.rest, token.text)
}

// readName numbers the names from 1, except that AM is 0.
func (r *templateReader) readName(token templateToken) (int, error) {
	index := slices.IndexFunc(token.names, func(name string) bool { return strings.EqualFold(r.rest[:min(len(name), len(r.rest))], name) })
	if index < 0 {
		return 0, r.newValueError(token)
	}
	if r.rest = r.rest[len(token.names[index]):]; token.field == meridiemField {
		return index, nil
	}
	return index + 1, nil
}

func (r *templateReader) readNumber(token templateToken, hasFixedWidth bool) (int, error) {
	r.skipSpaces()
	text := r.rest
	if hasFixedWidth {
		text = text[:min(token.width, len(text))]
	}
	unsigned := text
	if strings.HasPrefix(text, "+") || strings.HasPrefix(text, "-") {
		unsigned = text[1:]
	}
	after := strings.TrimLeft(unsigned, "0123456789")
	length := len(text) - len(after)
	if after == unsigned || hasFixedWidth && length < token.width {
		return 0, r.newValueError(token)
	}
	number, err := strconv.ParseInt(text[:length], 10, 32)
	if err != nil {
		return 0, newRangeError(`value for "` + token.text + `"`)
	}
	switch r.rest = r.rest[length:]; {
	case token.field == millisecondField || token.field == microsecondField:
		number *= int64(math.Pow10(max(token.width-length, 0)))
	case token.field == yearField && max(token.width, length) < 4:
		number = completeYear(number)
	}
	return int(number), nil
}

// completeYear returns the year near 2020 that ends with the digits of partial.
func completeYear(partial int64) int64 {
	switch {
	case partial >= 520:
		return partial + 1000
	case partial >= 70 && partial < 100:
		return partial + 1900
	}
	return partial + 2000
}

func (r *templateReader) buildLocalTime() (localTime, error) {
	f := &r.fields
	year, month, day, hour := f[yearField], time.Month(cmp.Or(f[monthField], 1)), cmp.Or(f[dayField], 1), f[hourField]
	if year < 0 {
		year++
	}
	if r.hasTwelveHours && (hour < 1 || hour > 12) {
		return localTime{}, sqlerr.New(sqlerr.InvalidDatetimeFormat, `hour "%d" is invalid for the 12-hour clock`, hour)
	} else if r.hasTwelveHours {
		hour = hour%12 + 12*f[meridiemField]
	}
	maxDay, microseconds := 31, 1000*f[millisecondField]+f[microsecondField]
	if f[yearField] != 0 {
		maxDay = countMonthDays(year, month)
	}
	if min(int(month), day, hour, f[minuteField], f[secondField], microseconds) < 0 ||
		month > time.December || day > maxDay || hour > 23 || max(f[minuteField], f[secondField]) > 59 || microseconds >= Second {
		return localTime{}, sqlerr.New(sqlerr.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, r.input)
	}
	if min(f[zoneHourField], f[zoneMinuteField]) < 0 || f[zoneHourField] > maxTemplateZoneHours || f[zoneMinuteField] > 59 {
		return localTime{}, sqlerr.New(invalidZoneDisplacement, `time zone displacement out of range: "%s"`, r.input)
	}
	timeOfDay, offset := hour*Hour+f[minuteField]*Minute+f[secondField]*Second+microseconds, 3600*f[zoneHourField]+60*f[zoneMinuteField]
	if r.isWest {
		offset = -offset
	}
	return localTime{computeDayNumber(year, month, day), int64(timeOfDay), int64(offset)}, nil
}

func parseWithTemplate(text, template string) (local localTime, hasZone bool, err error) {
	r, err := readTemplate(text, template)
	if err == nil {
		local, err = r.buildLocalTime()
	}
	return local, r.hasZone, err
}

// ParseDateWithTemplate implements to_date.
func ParseDateWithTemplate(text, template string) (Date, error) {
	local, _, err := parseWithTemplate(text, template)
	if err != nil {
		return 0, err
	}
	return NewDate(local.dayNumber)
}

// ParseTimestampWithTemplate implements to_timestamp. zone applies unless text has an offset.
func ParseTimestampWithTemplate(text, template string, zone *time.Location) (Timestamp, error) {
	local, hasZone, err := parseWithTemplate(text, template)
	if err != nil {
		return 0, err
	} else if hasZone {
		return local.applyOffset()
	}
	return local.convertToInstant(zone)
}
