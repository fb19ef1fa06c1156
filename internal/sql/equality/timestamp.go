package equality

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// minSampleCount is the number of distinct personal timestamps or numbers from which their range is estimated.
const minSampleCount = 8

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
	if personal, shared = sortDistinct(personal), sortDistinct(shared); len(personal) < minSampleCount {
		return r
	}
	for _, timestamp := range personal {
		if _, isShared := slices.BinarySearch(shared, timestamp); isShared {
			r.matchCount++
		}
	}
	// The middle half has no outlier.
	r.valueCount = 2 * countSteps(personal[len(personal)/4:len(personal)*3/4])
	return r
}

// countSteps returns the range of sorted in units of its resolution, the greatest common divisor of its differences.
func countSteps(sorted []int64) float64 {
	var resolution int64
	for _, number := range sorted {
		for remainder := number - sorted[0]; remainder != 0; {
			resolution, remainder = remainder, resolution%remainder
		}
	}
	return float64(sorted[len(sorted)-1]-sorted[0]) / float64(resolution)
}

// explainsMatches reports whether chance explains the matches, given pairCount pairs. It does not if there are far
// more than expected, as when one column repeats another.
func (r timestampRange) explainsMatches(pairCount float64) bool {
	expectedCount := pairCount / r.valueCount
	return r.valueCount > 0 && expectedCount > maxChance && !exceedsExpectedCount(r.matchCount, expectedCount)
}

func exceedsExpectedCount(matchCount int, expectedCount float64) bool {
	// Values cluster, as timestamps do in rush hours.
	const clusteringFactor, extraMatchCount = 10, 2
	return float64(matchCount) > clusteringFactor*expectedCount+extraMatchCount
}
