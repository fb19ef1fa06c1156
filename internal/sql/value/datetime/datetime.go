// Package datetime implements PostgreSQL's date, timestamp and interval on the proleptic Gregorian
// calendar. A nil *time.Location means UTC.
package datetime

import (
	"math"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// Date is a number of days since 2000-01-01, or an infinity.
type Date int32

// Timestamp is a number of microseconds since 2000-01-01 00:00:00, or an infinity. It is in UTC for
// timestamptz, and in no particular zone for timestamp.
type Timestamp int64

// Infinities.
const (
	DateNegativeInfinity      Date      = math.MinInt32
	DateInfinity              Date      = math.MaxInt32
	TimestampNegativeInfinity Timestamp = math.MinInt64
	TimestampInfinity         Timestamp = math.MaxInt64
)

// Durations in microseconds.
const (
	Second = 1_000_000
	Minute = 60 * Second
	Hour   = 60 * Minute
	Day    = 24 * Hour
)

const (
	// UnixEpoch is 1970-01-01 00:00:00.
	UnixEpoch Timestamp = -epochUnixSeconds * Second

	epochUnixSeconds = 946_684_800
	secondsPerDay    = Day / Second
	daysPerMonth     = 30
	monthsPerYear    = 12

	// Finite values start at 4714-11-24 BC. Dates end before the year 5874898, and timestamps before
	// the year 294277.
	minDay          = -2_451_545
	endDay          = 2_145_031_949
	endTimestampDay = 106_751_983
)

// IsFinite reports whether d is not an infinity.
func (d Date) IsFinite() bool { return d != DateInfinity && d != DateNegativeInfinity }

// IsFinite reports whether t is not an infinity.
func (t Timestamp) IsFinite() bool { return t != TimestampInfinity && t != TimestampNegativeInfinity }

// NewDate returns the finite date dayNumber days after 2000-01-01, or 22008.
func NewDate(dayNumber int64) (Date, error) {
	if dayNumber < minDay || dayNumber >= endDay {
		return 0, newRangeError("date")
	}
	return Date(dayNumber), nil
}

// NewTimestamp returns the finite timestamp at microseconds after the start of a day, or 22008.
func NewTimestamp(dayNumber, microseconds int64) (Timestamp, error) {
	dayCount, timeOfDay := divideFloor(microseconds, Day)
	if dayNumber += dayCount; dayNumber < minDay || dayNumber >= endTimestampDay {
		return 0, newRangeError("timestamp")
	}
	return Timestamp(dayNumber*Day + timeOfDay), nil
}

// ConvertUnixSeconds returns the instant at seconds after the Unix epoch.
func ConvertUnixSeconds(seconds float64) (Timestamp, error) {
	switch {
	case math.IsInf(seconds, 1):
		return TimestampInfinity, nil
	case math.IsInf(seconds, -1):
		return TimestampNegativeInfinity, nil
	}
	microseconds, fits := truncateToInt64(math.RoundToEven((seconds - epochUnixSeconds) * Second))
	if !fits {
		return 0, newRangeError("timestamp")
	}
	return NewTimestamp(0, microseconds)
}

// AddDays returns d plus dayCount days.
func (d Date) AddDays(dayCount int64) (Date, error) {
	if !d.IsFinite() {
		return d, nil
	}
	return NewDate(int64(d) + dayCount)
}

// Subtract returns the number of days from other to d.
func (d Date) Subtract(other Date) (int64, error) {
	if !d.IsFinite() || !other.IsFinite() {
		return 0, sqlerr.New(sqlerr.DatetimeFieldOverflow, "cannot subtract infinite dates")
	}
	return int64(d) - int64(other), nil
}

// ToTimestamp returns the instant at which d starts in zone.
func (d Date) ToTimestamp(zone *time.Location) (Timestamp, error) {
	switch d {
	case DateInfinity:
		return TimestampInfinity, nil
	case DateNegativeInfinity:
		return TimestampNegativeInfinity, nil
	}
	return localTime{dayNumber: int64(d)}.convertToInstant(zone)
}

// ToDate returns the date in zone at the instant t.
func (t Timestamp) ToDate(zone *time.Location) Date {
	switch t {
	case TimestampInfinity:
		return DateInfinity
	case TimestampNegativeInfinity:
		return DateNegativeInfinity
	}
	return Date(t.split(zone).dayNumber)
}

// ToLocal returns the local time in zone at the instant t.
func (t Timestamp) ToLocal(zone *time.Location) (Timestamp, error) {
	if !t.IsFinite() {
		return t, nil
	}
	return t.split(zone).convertToInstant(nil)
}

// ToInstant returns the instant at which the local time in zone is t.
func (t Timestamp) ToInstant(zone *time.Location) (Timestamp, error) {
	if !t.IsFinite() {
		return t, nil
	}
	return t.split(nil).convertToInstant(zone)
}

// Round rounds t to precision fractional digits, half away from 2000-01-01.
func (t Timestamp) Round(precision int) Timestamp {
	if !t.IsFinite() {
		return t
	}
	return Timestamp(roundMicroseconds(int64(t), precision))
}

// Add returns t + interval. Months and days advance the calendar of zone.
func (t Timestamp) Add(interval Interval, zone *time.Location) (Timestamp, error) {
	if !t.IsFinite() {
		return t, nil
	}
	var err error
	if interval.Months != 0 {
		local := t.split(zone)
		year, month, day := local.getMidnight().Date()
		month += time.Month(interval.Months)
		local.dayNumber = computeDayNumber(year, month, min(day, countMonthDays(year, month)))
		if t, err = local.convertToInstant(zone); err != nil {
			return 0, err
		}
	}
	if interval.Days != 0 {
		local := t.split(zone)
		local.dayNumber += int64(interval.Days)
		if t, err = local.convertToInstant(zone); err != nil {
			return 0, err
		}
	}
	local := t.split(nil)
	return NewTimestamp(local.dayNumber+interval.Microseconds/Day, local.timeOfDay+interval.Microseconds%Day)
}

// Subtract returns t - other in days and microseconds.
func (t Timestamp) Subtract(other Timestamp) (Interval, error) {
	if !t.IsFinite() || !other.IsFinite() {
		return Interval{}, sqlerr.New(sqlerr.DatetimeFieldOverflow, "cannot subtract infinite timestamps")
	}
	difference := int64(t - other)
	if (difference < 0) != (t < other) {
		return Interval{}, newRangeError("interval")
	}
	return Interval{Days: int32(difference / Day), Microseconds: difference % Day}, nil
}

// localTime is a wall clock reading.
type localTime struct {
	dayNumber int64
	timeOfDay int64
	// offset is in seconds east of UTC.
	offset int64
}

func (t Timestamp) split(zone *time.Location) localTime {
	seconds, _ := divideFloor(int64(t), Second)
	local := localTime{offset: getOffset(seconds, zone)}
	local.dayNumber, local.timeOfDay = divideFloor(int64(t)+local.offset*Second, Day)
	return local
}

// convertToInstant ignores l.offset. As in PostgreSQL, a skipped local time takes the offset from
// before the transition, and a repeated one takes the offset from after it.
func (l localTime) convertToInstant(zone *time.Location) (Timestamp, error) {
	seconds := l.dayNumber*secondsPerDay + l.timeOfDay/Second
	l.offset = getOffset(seconds+secondsPerDay, zone)
	if getOffset(seconds-l.offset, zone) != l.offset {
		l.offset = getOffset(seconds-secondsPerDay, zone)
	}
	return l.applyOffset()
}

func (l localTime) applyOffset() (Timestamp, error) {
	return NewTimestamp(l.dayNumber, l.timeOfDay-l.offset*Second)
}

// getMidnight returns the start of l's day as a time in UTC, for calendar calculations.
func (l localTime) getMidnight() time.Time {
	return time.Unix(epochUnixSeconds+l.dayNumber*secondsPerDay, 0).UTC()
}

// getOffset returns the offset of zone at seconds after 2000-01-01 UTC.
func getOffset(seconds int64, zone *time.Location) int64 {
	if zone == nil || zone == time.UTC {
		return 0
	}
	_, offset := time.Unix(epochUnixSeconds+seconds, 0).In(zone).Zone()
	return int64(offset)
}

// computeDayNumber takes an astronomical year (0 is 1 BC), and normalizes month and day.
func computeDayNumber(year int, month time.Month, day int) int64 {
	return (time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() - epochUnixSeconds) / secondsPerDay
}

func countMonthDays(year int, month time.Month) int {
	return time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
}

func divideFloor(dividend, divisor int64) (quotient, remainder int64) {
	quotient, remainder = dividend/divisor, dividend%divisor
	if remainder < 0 {
		return quotient - 1, remainder + divisor
	}
	return quotient, remainder
}

// roundMicroseconds rounds half away from zero, or toward zero if that would overflow.
func roundMicroseconds(microseconds int64, precision int) int64 {
	unit := int64(math.Pow10(6 - precision))
	remainder := microseconds % unit
	truncated := microseconds - remainder
	if rounded := truncated + 2*remainder/unit*unit; (rounded < 0) == (microseconds < 0) {
		return rounded
	}
	return truncated
}

// truncateToInt64 returns false for NaN and out-of-range values, whose conversion Go leaves to the
// processor.
func truncateToInt64(v float64) (int64, bool) {
	if v >= -0x1p63 && v < 0x1p63 {
		return int64(v), true
	}
	return 0, false
}

func newRangeError(typeName string) error {
	return sqlerr.New(sqlerr.DatetimeFieldOverflow, "%s out of range", typeName)
}
