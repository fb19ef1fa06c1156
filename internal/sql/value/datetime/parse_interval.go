package datetime

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// intervalBuilder sums the quantities of interval input.
type intervalBuilder struct {
	years, months, days, microseconds int64
	// seenUnits has one bit for each unit that the input has set.
	seenUnits  uint32
	isOverflow bool
}

const (
	secondUnits = 1<<unitSecond | 1<<unitMillisecond | 1<<unitMicrosecond
	clockUnits  = secondUnits | 1<<unitMinute | 1<<unitHour
)

// ParseInterval converts the postgres, SQL standard or ISO 8601 designator format. The smallest of
// fields is the unit of a final number without one.
func ParseInterval(text string, fields Fields) (Interval, error) {
	var builder intervalBuilder
	isValid := len(text) <= maxInputLength
	if designators, isISO := strings.CutPrefix(text, "P"); isValid && isISO {
		isValid = builder.parseDesignators(scanner(designators))
	} else if isValid {
		isValid = builder.parseTokens(splitIntervalTokens(scanner(strings.ToLower(text))), fields)
	}
	switch {
	case builder.isOverflow:
		return Interval{}, sqlerr.New(sqlerr.IntervalFieldOverflow, `interval field value out of range: "%s"`, text)
	case !isValid:
		return Interval{}, newSyntaxError(text, "interval")
	}
	return newInterval(builder.years*monthsPerYear+builder.months, builder.days, builder.microseconds, true)
}

// splitIntervalTokens returns words and signed numbers, or nil if s has any other character. As in
// PostgreSQL, only a few short units may be followed by a number without a space: "1d2h".
func splitIntervalTokens(s scanner) []string {
	const separators = whiteSpace + "@,"
	var tokens []string
	for s.consumeRun(separators); s != ""; s.consumeRun(separators) {
		token := s.consumeRun(letterSet)
		var isValid bool
		if token != "" {
			isValid = s == "" || s.startsWith(separators) ||
				s.startsWith(digitSet) && slices.Contains([]string{"y", "mon", "d", "h", "m", "s"}, token)
		} else {
			token = s.consumeRun("+-")
			s.consumeRun(whiteSpace)
			isValid = len(token) <= 1 && s.startsWith(digitSet) || token == "" && s.startsWith(".")
			token += s.consumeRun(digitSet + ".:-")
			isValid = isValid && (!s.startsWith(letterSet) || strings.TrimRight(token, ".-") == token)
		}
		if !isValid {
			return nil
		}
		tokens = append(tokens, token)
	}
	return tokens
}

// parseTokens reads backward, since a unit follows its number.
func (b *intervalBuilder) parseTokens(tokens []string, fields Fields) bool {
	u := fields.getSmallestUnit()
	isAgo := false
	for index, token := range slices.Backward(tokens) {
		s := scanner(token)
		isValid := true
		switch {
		case token == "ago":
			isAgo = true
		case s.startsWith(letterSet):
			u, isValid = lookupUnit(token)
			isValid = isValid && u <= unitMillennium && u != unitQuarter
		case strings.Contains(token, ":"):
			isValid, u = b.parseClock(s, fields), unitDay
		case strings.Contains(token[1:], "-"):
			isValid, u = b.parseYearsAndMonths(s), unitMonth
		default:
			whole, fraction := b.consumeQuantity(&s)
			lacksUnit := index+1 < len(tokens) && tokens[index+1] == "ago"
			units := uint32(1) << u
			if u == unitSecond && fraction != 0 {
				units = secondUnits
			}
			b.addQuantity(whole, fraction, u)
			if isValid = !lacksUnit && s == "" && b.markUnits(units); u == unitHour {
				u = unitDay
			}
		}
		if !isValid {
			return false
		}
	}
	if isAgo {
		b.isOverflow = b.isOverflow || b.microseconds == math.MinInt64
		b.years, b.months, b.days, b.microseconds = -b.years, -b.months, -b.days, -b.microseconds
	}
	return b.seenUnits != 0
}

func (b *intervalBuilder) parseClock(s scanner, fields Fields) bool {
	sign := s.consumeSign()
	c, isValid := s.consumeClock()
	if !isValid || s != "" {
		return false
	}
	if fields == FieldMinute|FieldSecond && !c.hasSeconds {
		c = clock{minutes: c.hours, seconds: c.minutes}
	}
	timeWithinHour, isInRange := c.getTimeWithinHour()
	b.isOverflow = b.isOverflow || !isInRange
	// PostgreSQL discards the fraction of a day that follows a clock.
	b.microseconds = sign * timeWithinHour
	b.addProduct(&b.microseconds, sign*c.hours, Hour)
	return b.markUnits(clockUnits)
}

func (b *intervalBuilder) parseYearsAndMonths(s scanner) bool {
	sign := s.consumeSign()
	years := parseDigits(s.consumeRun(digitSet))
	s.consumeByte("-")
	months := parseDigits(s.consumeRun(digitSet))
	b.isOverflow = b.isOverflow || months >= monthsPerYear
	b.addProduct(&months, years, monthsPerYear)
	b.addQuantity(sign*months, 0, unitMonth)
	return s == "" && b.markUnits(1<<unitMonth)
}

// parseDesignators reads what follows the P of P1Y2M3W4DT5H6M7S.
func (b *intervalBuilder) parseDesignators(s scanner) bool {
	isEmpty := s == ""
	designators, units := "YMWD", []unit{unitYear, unitMonth, unitWeek, unitDay}
	for s != "" {
		if s.consumeByte("T") != 0 {
			designators, units = "HMS", []unit{unitHour, unitMinute, unitSecond}
			continue
		}
		digits := scanner(strings.TrimPrefix(strings.TrimPrefix(string(s), "-"), "."))
		whole, fraction := b.consumeQuantity(&s)
		index := strings.IndexByte(designators, s.consumeByte(designators))
		if !digits.startsWith(digitSet) || index < 0 {
			return false
		}
		b.addQuantity(whole, fraction, units[index])
	}
	return !isEmpty
}

// consumeQuantity consumes a signed decimal number. Both results have its sign.
func (b *intervalBuilder) consumeQuantity(s *scanner) (whole int64, fraction float64) {
	sign := s.consumeSign()
	digits := "0" + s.consumeRun(digitSet)
	if sign < 0 {
		digits = "-" + digits
	}
	whole, err := strconv.ParseInt(digits, 10, 64)
	b.isOverflow = b.isOverflow || err != nil
	return whole, float64(sign) * s.consumeFraction()
}

// markUnits returns false if the input has set one of units before.
func (b *intervalBuilder) markUnits(units uint32) bool {
	isNew := b.seenUnits&units == 0
	b.seenUnits |= units
	return isNew
}

func (b *intervalBuilder) addQuantity(whole int64, fraction float64, u unit) {
	switch length := unitTable[u]; {
	case u >= unitYear:
		yearCount := length.months / monthsPerYear
		b.addProduct(&b.years, whole, yearCount)
		b.months += int64(math.RoundToEven(fraction * float64(yearCount) * monthsPerYear))
	case u == unitMonth:
		b.addProduct(&b.months, whole, 1)
		b.addDayFraction(float64(fraction * daysPerMonth))
	case length.days != 0:
		b.addProduct(&b.days, whole, length.days)
		b.addDayFraction(float64(fraction * float64(length.days)))
	default:
		b.addProduct(&b.microseconds, whole, length.microseconds)
		b.addMicroseconds(float64(fraction * float64(length.microseconds)))
	}
	for _, part := range [...]int64{b.years, b.months, b.days} {
		b.isOverflow = b.isOverflow || part != int64(int32(part))
	}
}

func (b *intervalBuilder) addDayFraction(days float64) {
	whole, fraction := math.Modf(days)
	b.days += int64(whole)
	b.addMicroseconds(float64(fraction * Day))
}

// addMicroseconds rounds half toward zero.
func (b *intervalBuilder) addMicroseconds(microseconds float64) {
	whole, fraction := math.Modf(microseconds)
	if math.Abs(fraction) > 0.5 {
		whole += math.Copysign(1, fraction)
	}
	b.addProduct(&b.microseconds, int64(whole), 1)
}

// addProduct adds count * factor to *sum. factor is positive.
func (b *intervalBuilder) addProduct(sum *int64, count, factor int64) {
	var fits bool
	*sum, fits = row.AddChecked(*sum, count*factor)
	b.isOverflow = b.isOverflow || !fits || count*factor/factor != count
}
