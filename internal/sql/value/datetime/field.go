package datetime

import (
	"math"
	"time"

	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// Part is the result of extract: whole + fraction / 10^scale, an infinity, or NULL.
type Part struct {
	whole, fraction int64
	scale           int32
	form            decimal.Form
	// IsNull is set for a cyclic field of an infinite value.
	IsNull bool
	// Float is the result of date_part, which PostgreSQL computes in floating point.
	Float float64
}

// ToDecimal returns the exact value of p.
func (p Part) ToDecimal() (decimal.Decimal, error) {
	if p.form != decimal.Finite {
		return decimal.NewSpecial(p.form), nil
	}
	return decimal.Add(decimal.New(p.whole, 0), decimal.New(p.fraction, p.scale))
}

func newIntegerPart(v int64) Part { return Part{whole: v, Float: float64(v)} }

// Extract returns the named field of a timestamp, or of a timestamptz in zone if hasZone is set.
func (t Timestamp) Extract(name string, zone *time.Location, hasZone bool) (Part, error) {
	u, isKnown := lookupUnit(name)
	switch {
	case !isKnown:
		return Part{}, newUnknownUnitError(name, "timestamp")
	case u == unitJulian:
		return Part{}, newUnsupportedUnitError(name, "timestamp")
	case !t.IsFinite():
		return extractInfinite(u, t > 0), nil
	case u == unitEpoch:
		part := Part{whole: epochUnixSeconds, fraction: int64(t), scale: 6, Float: float64(t-UnixEpoch) / Second}
		if t >= TimestampInfinity+UnixEpoch {
			part.Float = (float64(t) - float64(UnixEpoch)) / Second
		}
		return part, nil
	}
	local := t.split(zone)
	switch {
	case u <= unitHour:
		return extractTimeField(u, local.timeOfDay), nil
	case u < unitTimeZone || u > unitTimeZoneMinute:
		return newIntegerPart(extractDateField(u, local.getMidnight())), nil
	case !hasZone:
		return Part{}, newUnsupportedUnitError(name, "timestamp without time zone")
	case u == unitTimeZoneHour:
		return newIntegerPart(local.offset / 3600), nil
	case u == unitTimeZoneMinute:
		return newIntegerPart(local.offset / 60 % 60), nil
	}
	return newIntegerPart(local.offset), nil
}

// Extract returns the named field of d.
func (d Date) Extract(name string) (Part, error) {
	u, isKnown := lookupUnit(name)
	midnight := localTime{dayNumber: int64(d)}.getMidnight()
	switch {
	case !isKnown:
		return Part{}, newUnknownUnitError(name, "date")
	case u <= unitHour || u >= unitTimeZone && u <= unitTimeZoneMinute:
		return Part{}, newUnsupportedUnitError(name, "date")
	case !d.IsFinite():
		return extractInfinite(u, d > 0), nil
	case u == unitEpoch:
		return newIntegerPart(midnight.Unix()), nil
	case u == unitJulian:
		return newIntegerPart(int64(d) - minDay), nil
	}
	return newIntegerPart(extractDateField(u, midnight)), nil
}

// Extract returns the named field of i.
func (i Interval) Extract(name string) (Part, error) {
	u, isKnown := lookupUnit(name)
	years, months := int64(i.Months/monthsPerYear), int64(i.Months%monthsPerYear)
	switch {
	case !isKnown:
		return Part{}, newUnknownUnitError(name, "interval")
	case u <= unitHour:
		return extractTimeField(u, i.Microseconds), nil
	case u == unitDay:
		return newIntegerPart(int64(i.Days)), nil
	case u == unitMonth:
		return newIntegerPart(months), nil
	case u == unitQuarter:
		return newIntegerPart(months/3 + 1), nil
	case u >= unitYear && u <= unitMillennium:
		return newIntegerPart(int64(i.Months) / unitTable[u].months), nil
	case u != unitEpoch:
		return Part{}, newUnsupportedUnitError(name, "interval")
	}
	part := Part{fraction: i.Microseconds, scale: 6, Float: float64(i.Microseconds) / Second}
	const secondsPerYear = 365.25 * secondsPerDay
	for _, seconds := range [...]int64{years * secondsPerYear, months * daysPerMonth * secondsPerDay, int64(i.Days) * secondsPerDay} {
		part.whole += seconds
		part.Float += float64(seconds)
	}
	return part, nil
}

func extractInfinite(u unit, isPositive bool) Part {
	if isMonotonic := u >= unitYear && u <= unitMillennium || u == unitEpoch || u >= unitISOYear; !isMonotonic {
		return Part{IsNull: true}
	}
	if isPositive {
		return Part{form: decimal.Infinity, Float: math.Inf(1)}
	}
	return Part{form: decimal.NegativeInfinity, Float: math.Inf(-1)}
}

func extractTimeField(u unit, microseconds int64) Part {
	seconds, fraction := float64(microseconds%Minute/Second), float64(microseconds%Second)
	switch u {
	case unitHour:
		return newIntegerPart(microseconds / Hour)
	case unitMinute:
		return newIntegerPart(microseconds % Hour / Minute)
	case unitSecond:
		return Part{fraction: microseconds % Minute, scale: 6, Float: seconds + fraction/Second}
	case unitMillisecond:
		return Part{fraction: microseconds % Minute, scale: 3, Float: float64(seconds*1000) + fraction/1000}
	}
	return newIntegerPart(microseconds % Minute)
}

func extractDateField(u unit, midnight time.Time) int64 {
	isoYear, isoWeek := midnight.ISOWeek()
	switch u {
	case unitDay:
		return int64(midnight.Day())
	case unitWeek:
		return int64(isoWeek)
	case unitMonth:
		return int64(midnight.Month())
	case unitQuarter:
		return int64(midnight.Month()+2) / 3
	case unitDayOfWeek:
		return int64(midnight.Weekday())
	case unitISODayOfWeek:
		return int64(midnight.Weekday()+6)%7 + 1
	case unitDayOfYear:
		return int64(midnight.YearDay())
	case unitISOYear:
		return numberPeriod(isoYear, 1)
	case unitDecade:
		decade, _ := divideFloor(int64(midnight.Year()), 10)
		return decade
	}
	return numberPeriod(midnight.Year(), unitTable[u].months/monthsPerYear)
}

// numberPeriod numbers the year, century or millennium of an astronomical year. There is no period 0.
func numberPeriod(year int, yearCount int64) int64 {
	index, _ := divideFloor(int64(year)-1, yearCount)
	if index >= 0 {
		return index + 1
	}
	return index
}

// Truncate returns the start of the named unit that contains t in zone.
func (t Timestamp) Truncate(name string, zone *time.Location) (Timestamp, error) {
	if !t.IsFinite() {
		return t, nil
	}
	u, err := lookupTruncationUnit(name, "timestamp")
	if err != nil {
		return 0, err
	}
	local := t.split(zone)
	if u <= unitHour {
		local.timeOfDay -= local.timeOfDay % unitTable[u].microseconds
		return local.applyOffset()
	}
	midnight := local.getMidnight()
	if u == unitWeek {
		local.dayNumber -= extractDateField(unitISODayOfWeek, midnight) - 1
	} else if u != unitDay {
		// Centuries and millennia start in the year 1, and decades in the year 0.
		firstYear := 0
		if u >= unitCentury {
			firstYear = 1
		}
		monthIndex := int64(midnight.Year()-firstYear)*monthsPerYear + int64(midnight.Month()) - 1
		_, excess := divideFloor(monthIndex, unitTable[u].months)
		local.dayNumber = computeDayNumber(firstYear, time.Month(monthIndex-excess+1), 1)
	}
	local.timeOfDay = 0
	return local.convertToInstant(zone)
}

// Truncate drops the fields of i that are below the named unit.
func (i Interval) Truncate(name string) (Interval, error) {
	u, err := lookupTruncationUnit(name, "interval")
	if err != nil {
		return Interval{}, err
	}
	if u == unitWeek {
		return Interval{}, newUnsupportedUnitError(name, "interval")
	}
	return i.truncateTo(u), nil
}

func lookupTruncationUnit(name, typeName string) (unit, error) {
	u, isKnown := lookupUnit(name)
	switch {
	case !isKnown || u >= unitEpoch:
		return 0, newUnknownUnitError(name, typeName)
	case u > unitMillennium:
		return 0, newUnsupportedUnitError(name, typeName)
	}
	return u, nil
}
