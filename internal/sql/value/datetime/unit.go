package datetime

import (
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// unit is a field name of extract, date_trunc or interval input.
type unit uint8

// The units up to unitMillennium have a length.
const (
	unitMicrosecond unit = iota
	unitMillisecond
	unitSecond
	unitMinute
	unitHour
	unitDay
	unitWeek
	unitMonth
	unitQuarter
	unitYear
	unitDecade
	unitCentury
	unitMillennium
	unitTimeZone
	unitTimeZoneHour
	unitTimeZoneMinute
	unitEpoch
	unitDayOfWeek
	unitISODayOfWeek
	unitDayOfYear
	unitISOYear
	unitJulian
)

var unitTable = [...]struct {
	names                      string
	months, days, microseconds int64
}{
	unitMicrosecond:    {names: "microsecon us usec usecs usecond useconds", microseconds: 1},
	unitMillisecond:    {names: "millisecon ms msec msecs msecond mseconds", microseconds: 1000},
	unitSecond:         {names: "second seconds s sec secs", microseconds: Second},
	unitMinute:         {names: "minute minutes m min mins", microseconds: Minute},
	unitHour:           {names: "hour hours h hr hrs", microseconds: Hour},
	unitDay:            {names: "day days d", days: 1},
	unitWeek:           {names: "week weeks w", days: 7},
	unitMonth:          {names: "month months mon mons", months: 1},
	unitQuarter:        {names: "quarter qtr", months: 3},
	unitYear:           {names: "year years y yr yrs", months: 12},
	unitDecade:         {names: "decade decades dec decs", months: 120},
	unitCentury:        {names: "century centuries c cent", months: 1200},
	unitMillennium:     {names: "millennium millennia mil mils", months: 12000},
	unitTimeZone:       {names: "timezone"},
	unitTimeZoneHour:   {names: "timezone_h"},
	unitTimeZoneMinute: {names: "timezone_m"},
	unitEpoch:          {names: "epoch"},
	unitDayOfWeek:      {names: "dow"},
	unitISODayOfWeek:   {names: "isodow"},
	unitDayOfYear:      {names: "doy"},
	unitISOYear:        {names: "isoyear"},
	unitJulian:         {names: "julian j jd"},
}

// maxUnitNameLength is the number of characters of a unit name that PostgreSQL compares.
const maxUnitNameLength = 10

var unitsByName = func() map[string]unit {
	units := map[string]unit{}
	for index, entry := range unitTable {
		for name := range strings.FieldsSeq(entry.names) {
			units[name] = unit(index)
		}
	}
	return units
}()

func lookupUnit(name string) (unit, bool) {
	u, isKnown := unitsByName[strings.ToLower(name[:min(len(name), maxUnitNameLength)])]
	return u, isKnown
}

func newUnknownUnitError(name, typeName string) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, `unit "%s" not recognized for type %s`, name, typeName)
}

func newUnsupportedUnitError(name, typeName string) error {
	return sqlerr.New(sqlerr.FeatureNotSupported, `unit "%s" not supported for type %s`, name, typeName)
}
