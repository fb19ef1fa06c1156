package workload

import (
	"fmt"
	"math"
	"sort"
)

// distribution is the cumulative form of a discrete probability distribution.
type distribution []float64

func normalizeWeights(weights []float64) []float64 {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	fractions := make([]float64, len(weights))
	for i, weight := range weights {
		fractions[i] = weight / total
	}
	return fractions
}

func newDistribution(weights []float64) distribution {
	cumulative := normalizeWeights(weights)
	for i := 1; i < len(cumulative); i++ {
		cumulative[i] += cumulative[i-1]
	}
	return cumulative
}

// newZipfDistribution returns Zipf(exponent) over count items. The standard library requires an exponent above 1.
func newZipfDistribution(count int, exponent float64) distribution {
	weights := make([]float64, count)
	for i := range weights {
		weights[i] = 1 / math.Pow(float64(i+1), exponent)
	}
	return newDistribution(weights)
}

// selectIndex maps a uniform fraction in [0, 1) to an index. It never selects an index of weight 0.
func (d distribution) selectIndex(fraction float64) int {
	threshold := fraction * d[len(d)-1]
	return sort.Search(len(d)-1, func(i int) bool { return d[i] > threshold })
}

// mixBits is the SplitMix64 finalizer. It is a bijection, so distinct inputs give distinct outputs.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// convertToFraction maps random bits to [0, 1).
func convertToFraction(bits uint64) float64 { return float64(bits>>11) / (1 << 53) }

// FormatCanaryPrefix returns the text with which every personal text value of home starts,
// so that one search finds them in files and link captures.
func FormatCanaryPrefix(home string) string { return "canary-" + home + "-" }

// canarySource generates unique personal values. Its state starts at a random number that is independent of
// the run's seed, so that two runs with one seed do not collide in the unique index on riders.phone.
type canarySource uint64

func (s *canarySource) generateBits() uint64 {
	*s++
	return mixBits(uint64(*s))
}

func (s *canarySource) generateText(home string) string {
	return formatCanary(home, s.generateBits())
}

func formatCanary(home string, number uint64) string {
	return fmt.Sprintf("%s%016x", FormatCanaryPrefix(home), number)
}

func (s *canarySource) generateCoordinate() float64 {
	return convertToFraction(s.generateBits())*180 - 90
}
