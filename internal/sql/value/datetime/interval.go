package datetime

import (
	"cmp"
	"math"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// Interval is a span of time in three independent parts.
type Interval struct {
	Months, Days int32
	Microseconds int64
}

// Fields is the set of fields in an interval type such as INTERVAL DAY TO SECOND, with the bit
// numbers of PostgreSQL's typmod.
type Fields int32

// Interval fields.
const (
	FieldMonth  Fields = 1 << 1
	FieldYear   Fields = 1 << 2
	FieldDay    Fields = 1 << 3
	FieldHour   Fields = 1 << 10
	FieldMinute Fields = 1 << 11
	FieldSecond Fields = 1 << 12
	AllFields   Fields = 0x7FFF
)

func (f Fields) getSmallestUnit() unit {
	switch {
	case f&FieldSecond != 0:
		return unitSecond
	case f&FieldMinute != 0:
		return unitMinute
	case f&FieldHour != 0:
		return unitHour
	case f&FieldDay != 0:
		return unitDay
	case f&FieldMonth != 0:
		return unitMonth
	}
	return unitYear
}

func newInterval(months, days, microseconds int64, fits bool) (Interval, error) {
	if !fits || months != int64(int32(months)) || days != int64(int32(days)) {
		return Interval{}, newRangeError("interval")
	}
	return Interval{Months: int32(months), Days: int32(days), Microseconds: microseconds}, nil
}

// Normalize returns the length of i with 30-day months and 24-hour days; 0 <= microseconds < Day.
func (i Interval) Normalize() (days, microseconds int64) {
	days, microseconds = divideFloor(i.Microseconds, Day)
	return days + int64(i.Days) + int64(i.Months)*daysPerMonth, microseconds
}

// Compare orders intervals by their normalized length.
func (i Interval) Compare(other Interval) int {
	days, microseconds := i.Normalize()
	otherDays, otherMicroseconds := other.Normalize()
	return cmp.Or(cmp.Compare(days, otherDays), cmp.Compare(microseconds, otherMicroseconds))
}

// Add returns i + other.
func (i Interval) Add(other Interval) (Interval, error) {
	microseconds, fits := row.AddChecked(i.Microseconds, other.Microseconds)
	return newInterval(int64(i.Months)+int64(other.Months), int64(i.Days)+int64(other.Days), microseconds, fits)
}

// Subtract returns i - other.
func (i Interval) Subtract(other Interval) (Interval, error) {
	microseconds := i.Microseconds - other.Microseconds
	fits := (microseconds < i.Microseconds) == (other.Microseconds > 0)
	return newInterval(int64(i.Months)-int64(other.Months), int64(i.Days)-int64(other.Days), microseconds, fits)
}

// Negate returns -i.
func (i Interval) Negate() (Interval, error) { return Interval{}.Subtract(i) }

// Multiply returns i * factor.
func (i Interval) Multiply(factor float64) (Interval, error) {
	return i.scale(func(part float64) float64 { return float64(part * factor) })
}

// Divide returns i / divisor.
func (i Interval) Divide(divisor float64) (Interval, error) {
	if divisor == 0 {
		return Interval{}, decimal.NewDivisionByZeroError()
	}
	return i.scale(func(part float64) float64 { return part / divisor })
}

// scale applies scalePart to each part, and carries fractions of months and days downward. The
// float64 conversions of products prevent fused multiply-add.
func (i Interval) scale(scalePart func(float64) float64) (Interval, error) {
	roundToMillionths := func(v float64) float64 { return math.RoundToEven(v*1e6) / 1e6 }
	months, monthFraction := math.Modf(scalePart(float64(i.Months)))
	days, dayFraction := math.Modf(scalePart(float64(i.Days)))
	if !(math.Abs(months) <= 0x1p31 && math.Abs(days) <= 0x1p31) {
		return Interval{}, newRangeError("interval")
	}
	carriedDays := roundToMillionths(monthFraction * daysPerMonth)
	seconds := roundToMillionths((dayFraction + carriedDays - math.Trunc(carriedDays)) * secondsPerDay)
	wholeDays := math.Trunc(seconds / secondsPerDay)
	seconds -= float64(wholeDays * secondsPerDay)
	microseconds, fits := truncateToInt64(math.RoundToEven(scalePart(float64(i.Microseconds)) + float64(seconds*Second)))
	return newInterval(int64(months), int64(days)+int64(wholeDays)+int64(carriedDays), microseconds, fits)
}

// Fit drops what is below the smallest of fields, and rounds to precision fractional digits.
func (i Interval) Fit(fields Fields, precision int) Interval {
	if smallest := fields.getSmallestUnit(); smallest != unitSecond {
		return i.truncateTo(smallest)
	}
	i.Microseconds = roundMicroseconds(i.Microseconds, precision)
	return i
}

// truncateTo takes a unit that has a length in unitTable, except unitWeek.
func (i Interval) truncateTo(u unit) Interval {
	switch length := unitTable[u]; {
	case length.months != 0:
		return Interval{Months: i.Months - i.Months%int32(length.months)}
	case length.days != 0:
		i.Microseconds = 0
	default:
		i.Microseconds -= i.Microseconds % length.microseconds
	}
	return i
}
