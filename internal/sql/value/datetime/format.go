package datetime

import (
	"bytes"
	"strconv"
	"time"
)

// AppendText appends d in the ISO style.
func (d Date) AppendText(buffer []byte) []byte {
	if !d.IsFinite() {
		return appendInfinity(buffer, d < 0)
	}
	buffer, era := appendDate(buffer, localTime{dayNumber: int64(d)})
	return append(buffer, era...)
}

// Style selects a text format of timestamps.
type Style uint8

// Styles.
const (
	// StyleISO is DateStyle ISO: "2001-02-03 04:05:06+09".
	StyleISO Style = iota
	// StyleJSON is the form in JSON: "2001-02-03T04:05:06+09:00".
	StyleJSON
)

// AppendText appends a timestamp, or a timestamptz in zone if hasZone is set.
func (t Timestamp) AppendText(buffer []byte, style Style, zone *time.Location, hasZone bool) []byte {
	if !t.IsFinite() {
		return appendInfinity(buffer, t < 0)
	}
	local := t.split(zone)
	buffer, era := appendDate(buffer, local)
	separator := byte(' ')
	if style == StyleJSON {
		separator = 'T'
	}
	buffer = appendTime(append(buffer, separator), uint64(local.timeOfDay))
	if hasZone {
		buffer = appendOffset(buffer, local.offset, style == StyleJSON)
	}
	return append(buffer, era...)
}

// AppendText appends i in the postgres style.
func (i Interval) AppendText(buffer []byte) []byte {
	start := len(buffer)
	isAfterNegative := false
	appendSign := func(count int64) {
		if len(buffer) > start {
			buffer = append(buffer, ' ')
		}
		if count < 0 {
			buffer = append(buffer, '-')
		} else if isAfterNegative {
			buffer = append(buffer, '+')
		}
		isAfterNegative = count < 0
	}
	names := [...]string{" year", " mon", " day"}
	for index, count := range [...]int32{i.Months / monthsPerYear, i.Months % monthsPerYear, i.Days} {
		if count == 0 {
			continue
		}
		appendSign(int64(count))
		buffer = append(strconv.AppendUint(buffer, getMagnitude(int64(count)), 10), names[index]...)
		if count != 1 {
			buffer = append(buffer, 's')
		}
	}
	if i.Microseconds != 0 || len(buffer) == start {
		appendSign(i.Microseconds)
		buffer = appendTime(buffer, getMagnitude(i.Microseconds))
	}
	return buffer
}

func appendInfinity(buffer []byte, isNegative bool) []byte {
	if isNegative {
		buffer = append(buffer, '-')
	}
	return append(buffer, "infinity"...)
}

// appendDate also returns the era suffix, which follows the time and the offset.
func appendDate(buffer []byte, local localTime) (result []byte, era string) {
	year, month, day := local.getMidnight().Date()
	if year <= 0 {
		year, era = 1-year, " BC"
	}
	buffer = append(appendPadded(buffer, uint64(year), 4), '-')
	buffer = append(appendPadded(buffer, uint64(month), 2), '-')
	return appendPadded(buffer, uint64(day), 2), era
}

func appendTime(buffer []byte, microseconds uint64) []byte {
	buffer = append(appendPadded(buffer, microseconds/Hour, 2), ':')
	buffer = append(appendPadded(buffer, microseconds%Hour/Minute, 2), ':')
	buffer = appendPadded(buffer, microseconds%Minute/Second, 2)
	if microseconds%Second == 0 {
		return buffer
	}
	return bytes.TrimRight(appendPadded(append(buffer, '.'), microseconds%Second, 6), "0")
}

func appendOffset(buffer []byte, offset int64, hasMinutes bool) []byte {
	sign, seconds := byte('+'), getMagnitude(offset)
	if offset < 0 {
		sign = '-'
	}
	buffer = appendPadded(append(buffer, sign), seconds/3600, 2)
	if hasMinutes || seconds%3600 != 0 {
		buffer = appendPadded(append(buffer, ':'), seconds/60%60, 2)
	}
	if seconds%60 != 0 {
		buffer = appendPadded(append(buffer, ':'), seconds%60, 2)
	}
	return buffer
}

func appendPadded(buffer []byte, v uint64, width int) []byte {
	for limit := uint64(10); width > 1; limit, width = limit*10, width-1 {
		if v < limit {
			buffer = append(buffer, '0')
		}
	}
	return strconv.AppendUint(buffer, v, 10)
}

func getMagnitude(v int64) uint64 {
	if v < 0 {
		return -uint64(v)
	}
	return uint64(v)
}
