package datetime

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const maxOffsetHours = 15

// unsupportedKeywords are valid in PostgreSQL's date input, but are not ISO 8601 or read the clock.
var unsupportedKeywords = strings.Fields(`now today tomorrow yesterday allballs jan january feb february mar march
	apr april may jun june jul july aug august sep sept september oct october nov november dec december`)

// literal is the content of date or timestamp input.
type literal struct {
	localTime
	// infinitySign is 1 or -1 for an infinity.
	infinitySign int
	// zone is the time zone that the text names, or nil.
	zone *time.Location
}

// ParseDate converts ISO 8601 or month/day/year text. It ignores a valid time and time zone.
func ParseDate(text string) (Date, error) {
	parsed, err := parseLiteral(text, "date")
	switch {
	case err != nil:
		return 0, err
	case parsed.infinitySign > 0:
		return DateInfinity, nil
	case parsed.infinitySign < 0:
		return DateNegativeInfinity, nil
	}
	return NewDate(parsed.dayNumber)
}

// ParseTimestamp converts the text of a timestamp, or of a timestamptz if hasZone is set. zone applies
// if the text names none.
func ParseTimestamp(text string, zone *time.Location, hasZone bool) (Timestamp, error) {
	typeName := "timestamp"
	if hasZone {
		typeName = "timestamp with time zone"
	}
	parsed, err := parseLiteral(text, typeName)
	switch {
	case err != nil:
		return 0, err
	case parsed.infinitySign > 0:
		return TimestampInfinity, nil
	case parsed.infinitySign < 0:
		return TimestampNegativeInfinity, nil
	case hasZone && parsed.zone != nil:
		zone = parsed.zone
	}
	return parsed.convertToInstant(zone)
}

func parseLiteral(text, typeName string) (literal, error) {
	if len(text) > maxInputLength {
		return literal{}, newSyntaxError(text, typeName)
	}
	lowercase := strings.ToLower(strings.Trim(text, whiteSpace))
	switch lowercase {
	case "infinity":
		return literal{infinitySign: 1}, nil
	case "-infinity":
		return literal{infinitySign: -1}, nil
	case "epoch":
		return literal{localTime: UnixEpoch.split(nil), zone: time.UTC}, nil
	}
	parser := literalParser{scanner: scanner(lowercase), text: text, typeName: typeName}
	parsed, err := parser.parse()
	if err != nil {
		for word := range strings.FieldsFuncSeq(lowercase, func(r rune) bool { return r < 'a' || r > 'z' }) {
			if slices.Contains(unsupportedKeywords, word) {
				return literal{}, sqlerr.NewUnsupported(`the keyword "%s" in %s input`, word, typeName).
					WithHint("Use the ISO 8601 format, now() or current_date.")
			}
		}
	}
	return parsed, err
}

// literalParser parses: date [(T | space) time] {zone | AM | PM | AD | BC}.
type literalParser struct {
	scanner
	text, typeName string

	year, month, day int64
	hasShortYear     bool
	clock            clock
	zone             *time.Location
	meridiem, era    string
}

func (p *literalParser) parse() (literal, error) {
	if !p.consumeDate() || !p.consumeTime() {
		return literal{}, newSyntaxError(p.text, p.typeName)
	}
	for p.consumeRun(whiteSpace); p.scanner != ""; p.consumeRun(whiteSpace) {
		if err := p.consumeSuffix(); err != nil {
			return literal{}, err
		}
	}
	timeWithinHour, isValid := p.clock.getTimeWithinHour()
	hours := p.clock.hours
	if p.meridiem != "" {
		if isValid, hours = isValid && hours <= 12, hours%12; p.meridiem == "pm" {
			hours += 12
		}
	}
	timeOfDay := hours*Hour + timeWithinHour
	if p.hasShortYear && p.era != "bc" {
		p.year = 1970 + (p.year+30)%100
	}
	year, month := int(p.year), time.Month(p.month)
	if p.era == "bc" {
		year = 1 - year
	}
	if !isValid || hours > 24 || timeOfDay > Day || p.year < 1 || p.year > math.MaxInt32 ||
		month < time.January || month > time.December || p.day < 1 || int(p.day) > countMonthDays(year, month) {
		return literal{}, sqlerr.New(sqlerr.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, p.text)
	}
	local := localTime{dayNumber: computeDayNumber(year, month, int(p.day)), timeOfDay: timeOfDay}
	return literal{localTime: local, zone: p.zone}, nil
}

func (p *literalParser) consumeDate() bool {
	year := p.consumeRun(digitSet)
	var month, day string
	if separator := p.consumeByte("-/."); separator != 0 {
		month = p.consumeRun(digitSet)
		if len(month) > 2 || p.consumeByte("-/.") != separator {
			return false
		}
		if day = p.consumeRun(digitSet); len(year) <= 2 {
			month, day, year = year, month, day
		}
	} else if end := len(year); end >= 6 {
		year, month, day = year[:end-4], year[end-4:end-2], year[end-2:]
	}
	p.year, p.month, p.day, p.hasShortYear = parseDigits(year), parseDigits(month), parseDigits(day), len(year) <= 2
	return year != "" && month != "" && day != "" && len(day) <= 2 && !p.startsWith("-")
}

func (p *literalParser) consumeTime() bool {
	start := p.scanner
	if p.consumeRun(whiteSpace + "t"); !p.startsWith(digitSet) {
		p.scanner = start
		return true
	}
	lookahead := p.scanner
	if digits := lookahead.consumeRun(digitSet); !lookahead.startsWith(":") && (len(digits) == 4 || len(digits) == 6) {
		p.scanner = scanner(digits[:2]+":"+digits[2:4]+":"+digits[4:]) + lookahead
	}
	var isValid bool
	p.clock, isValid = p.consumeClock()
	return isValid
}

func (p *literalParser) consumeSuffix() error {
	if p.startsWith("+-") && p.zone == nil {
		return p.consumeOffset()
	}
	if !p.startsWith(letterSet) {
		return newSyntaxError(p.text, p.typeName)
	}
	switch word := p.consumeRun(letterSet + digitSet + "/_+-:"); {
	case (word == "am" || word == "pm") && p.meridiem == "":
		p.meridiem = word
	case (word == "ad" || word == "bc") && p.era == "":
		p.era = word
	case p.zone != nil || isMalformedZone(word):
		return newSyntaxError(p.text, p.typeName)
	default:
		var err error
		if p.zone, err = LookupZone(word); err != nil && !strings.Contains(word, "/") {
			return newSyntaxError(p.text, p.typeName)
		}
		return err
	}
	return nil
}

// isMalformedZone keeps a typing error such as "12:00 x9" from being read as a POSIX zone.
func isMalformedZone(word string) bool {
	return strings.ContainsAny(word, digitSet) && !strings.Contains(word, "/") &&
		!strings.HasPrefix(word, "utc") && !strings.HasPrefix(word, "gmt")
}

func (p *literalParser) consumeOffset() error {
	sign := p.consumeSign()
	p.consumeRun(whiteSpace)
	digits := p.consumeRun(digitSet)
	if digits == "" {
		return newSyntaxError(p.text, p.typeName)
	}
	hours := parseDigits(digits)
	var minutes, seconds int64
	if p.startsWith(":") {
		minutes, seconds = p.consumeOffsetTail()
	} else if len(digits) > 2 {
		hours, minutes = hours/100, hours%100
	}
	if hours > maxOffsetHours || minutes >= 60 || seconds >= 60 {
		return sqlerr.New(sqlerr.InvalidTimeZoneDisplacement, `time zone displacement out of range: "%s"`, p.text)
	}
	p.zone = time.FixedZone("", int(sign*(hours*3600+minutes*60+seconds)))
	return nil
}

// consumeOffsetTail consumes the optional [:mm[:ss]] of an offset.
func (s *scanner) consumeOffsetTail() (minutes, seconds int64) {
	if s.consumeByte(":") != 0 {
		minutes = parseDigits(s.consumeRun(digitSet))
	}
	if s.consumeByte(":") != 0 {
		seconds = parseDigits(s.consumeRun(digitSet))
	}
	return minutes, seconds
}

func newSyntaxError(text, typeName string) error {
	return sqlerr.New(sqlerr.InvalidDatetimeFormat, `invalid input syntax for type %s: "%s"`, typeName, text)
}
