package datetime

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// ComputeAge returns t - other in the calendar of zone: in years, months and days of their actual lengths.
func (t Timestamp) ComputeAge(other Timestamp, zone *time.Location) (Interval, error) {
	if !t.IsFinite() || !other.IsFinite() {
		return Interval{}, sqlerr.NewUnsupported("age of an infinite timestamp")
	}
	start, end := min(t, other).split(zone), max(t, other).split(zone)
	startYear, startMonth, startDay := start.getMidnight().Date()
	endYear, endMonth, endDay := end.getMidnight().Date()
	age := Interval{int32((endYear-startYear)*monthsPerYear + int(endMonth-startMonth)), int32(endDay - startDay), end.timeOfDay - start.timeOfDay}
	if age.Microseconds < 0 {
		age.Microseconds, age.Days = age.Microseconds+Day, age.Days-1
	}
	if age.Days < 0 {
		age.Days, age.Months = age.Days+int32(countMonthDays(startYear, startMonth)), age.Months-1
	}
	if t < other {
		return age.Negate()
	}
	return age, nil
}
