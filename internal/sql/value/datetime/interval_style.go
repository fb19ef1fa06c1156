package datetime

import (
	"strconv"
	"strings"
	"time"
)

// The session's time zone reaches every conversion to text, in programs, forwarded calls and pending schema changes. So it
// also carries IntervalStyle iso_8601, as this suffix of its name. No setting can hold NUL.
const isoIntervalSuffix = "\x00iso_8601"

// AddISOIntervals returns the argument of LoadZone for the zone name with IntervalStyle iso_8601.
func AddISOIntervals(name string) string { return name + isoIntervalSuffix }

// HasISOIntervals reports whether zone, which may be nil, has a name from AddISOIntervals.
func HasISOIntervals(zone *time.Location) bool {
	return strings.HasSuffix(zone.String(), isoIntervalSuffix)
}

// GetZoneName returns the TimeZone setting of zone.
func GetZoneName(zone *time.Location) string {
	return strings.TrimSuffix(zone.String(), isoIntervalSuffix)
}

func loadISOIntervalZone(name string) (*time.Location, error) {
	if load := getZoneLoaders()[strings.ToLower(AddISOIntervals(name))]; load != nil {
		return load()
	}
	fixed, err := LoadZone(name)
	if err != nil {
		return nil, err
	}
	_, offset := time.Time{}.In(fixed).Zone()
	return time.FixedZone(AddISOIntervals(fixed.String()), offset), nil
}

// AppendISOText appends i in the style iso_8601.
func (i Interval) AppendISOText(buffer []byte) []byte {
	if i == (Interval{}) {
		return append(buffer, "PT0S"...)
	}
	appendQuantity := func(count int64, designator byte) {
		if count != 0 {
			buffer = append(strconv.AppendInt(buffer, count, 10), designator)
		}
	}
	buffer = append(buffer, 'P')
	appendQuantity(int64(i.Months/monthsPerYear), 'Y')
	appendQuantity(int64(i.Months%monthsPerYear), 'M')
	if appendQuantity(int64(i.Days), 'D'); i.Microseconds != 0 {
		buffer = append(buffer, 'T')
	}
	appendQuantity(i.Microseconds/Hour, 'H')
	if appendQuantity(i.Microseconds%Hour/Minute, 'M'); i.Microseconds%Minute != 0 {
		buffer = append(strconv.AppendFloat(buffer, float64(i.Microseconds%Minute)/Second, 'f', -1, 64), 'S')
	}
	return buffer
}
