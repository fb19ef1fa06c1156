package datetime

import (
	"math"
	"strconv"
	"strings"
)

const (
	whiteSpace = " \t\n\r\v\f"
	digitSet   = "0123456789"
	letterSet  = "abcdefghijklmnopqrstuvwxyz"
	// maxInputLength bounds the text of a date, timestamp, interval or time zone.
	maxInputLength = 256
)

// scanner holds the unread part of lowercase input.
type scanner string

// consumeByte consumes one of the bytes in set and returns it, or returns 0.
func (s *scanner) consumeByte(set string) byte {
	if !s.startsWith(set) {
		return 0
	}
	first := (*s)[0]
	*s = (*s)[1:]
	return first
}

// consumeRun consumes the longest prefix that consists of bytes in set.
func (s *scanner) consumeRun(set string) string {
	text := string(*s)
	for s.startsWith(set) {
		*s = (*s)[1:]
	}
	return text[:len(text)-len(*s)]
}

func (s *scanner) startsWith(set string) bool {
	return len(*s) > 0 && strings.IndexByte(set, (*s)[0]) >= 0
}

// consumeSign consumes an optional sign, and returns 1 or -1.
func (s *scanner) consumeSign() int64 {
	if s.consumeByte("+-") == '-' {
		return -1
	}
	return 1
}

// consumeFraction consumes an optional decimal point and the digits after it.
func (s *scanner) consumeFraction() float64 {
	if s.consumeByte(".") == 0 {
		return 0
	}
	// The text is a valid number by construction.
	fraction, _ := strconv.ParseFloat("0."+s.consumeRun(digitSet), 64)
	return fraction
}

// clock is the fields of hh:mm[:ss][.f], which are not checked for range.
type clock struct {
	hours, minutes, seconds, microseconds int64
	hasSeconds                            bool
}

// consumeClock consumes a clock. As in PostgreSQL, two fields with a fraction are mm:ss.f.
func (s *scanner) consumeClock() (c clock, isValid bool) {
	hours := s.consumeRun(digitSet)
	if hours == "" || s.consumeByte(":") == 0 || !s.startsWith(digitSet) {
		return c, false
	}
	c.hours, c.minutes = parseDigits(hours), parseDigits(s.consumeRun(digitSet))
	if s.consumeByte(":") != 0 {
		c.seconds, c.hasSeconds = parseDigits(s.consumeRun(digitSet)), true
	} else if s.startsWith(".") {
		c = clock{minutes: c.hours, seconds: c.minutes, hasSeconds: true}
	}
	c.microseconds = int64(math.RoundToEven(s.consumeFraction() * Second))
	return c, true
}

// getTimeWithinHour returns c without its hours, and false if minutes or seconds are out of range.
func (c clock) getTimeWithinHour() (int64, bool) {
	return c.minutes*Minute + c.seconds*Second + c.microseconds, c.minutes < 60 && c.seconds <= 60
}

// parseDigits returns 0 for no digits and the greatest int64 on overflow, which fails range checks.
func parseDigits(digits string) int64 {
	if digits == "" {
		return 0
	}
	v, _ := strconv.ParseInt(digits, 10, 64)
	return v
}
