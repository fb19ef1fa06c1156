package equality

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// minTimestampSampleCount is the number of distinct personal timestamps from which their range is estimated.
const minTimestampSampleCount = 8

// timestampRange describes the personal timestamps of a transaction. Those of a load often lie within hours,
// so they are equal far more often than their length suggests.
type timestampRange struct {
	// valueCount estimates the number of values that they are drawn from. It is 0 if there are too few.
	valueCount float64
	// matchCount counts those that equal a shared timestamp.
	matchCount int
}

func isTimestamp(v value.Value) bool {
	return v.GetKind() == value.Timestamp || v.GetKind() == value.Timestamptz
}

func appendTimestamps(list []int64, values []value.Value) []int64 {
	for _, v := range values {
		if isTimestamp(v) {
			list = append(list, int64(v.GetTimestamp()))
		}
	}
	return list
}

func measureTimestamps(statements []Statement) (r timestampRange) {
	var personal, shared []int64
	for _, statement := range statements {
		personal, shared = appendTimestamps(personal, statement.Personal), appendTimestamps(shared, statement.Shared)
	}
	if personal, shared = sortDistinct(personal), sortDistinct(shared); len(personal) < minTimestampSampleCount {
		return r
	}
	for _, timestamp := range personal {
		if _, isShared := slices.BinarySearch(shared, timestamp); isShared {
			r.matchCount++
		}
	}
	// The middle half has no outlier. Its resolution is the greatest common divisor of its differences.
	middle, resolution := personal[len(personal)/4:len(personal)*3/4], int64(0)
	for _, timestamp := range middle {
		for remainder := timestamp - middle[0]; remainder != 0; {
			resolution, remainder = remainder, resolution%remainder
		}
	}
	r.valueCount = 2 * float64(middle[len(middle)-1]-middle[0]) / float64(resolution)
	return r
}

// explainsMatches reports whether chance explains the matches, given pairCount pairs. It does not if there are far
// more than expected, as when one column repeats another.
func (r timestampRange) explainsMatches(pairCount float64) bool {
	// Timestamps cluster, as in rush hours.
	const clusteringFactor, extraMatchCount = 10, 2
	expectedCount := pairCount / r.valueCount
	return r.valueCount > 0 && expectedCount > maxChance && float64(r.matchCount) <= clusteringFactor*expectedCount+extraMatchCount
}
