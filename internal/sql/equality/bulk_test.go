package equality

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/domicile-db/domicile/internal/sql/value"
)

var loadCount = flag.Int("loads", 2, "the number of loads of each kind in TestUnrelatedNumbersOfALoadAreCoincidences")

type numberGenerator func(random *rand.Rand, rowIndex int64) int64

func drawUniformNumber(random *rand.Rand, _ int64) int64 { return 1e9 + random.Int64N(9e9) }

func drawMobileNumber(random *rand.Rand, _ int64) int64 { return 15e8 + random.Int64N(3e8) }

// drawCityNumber gives a third of the numbers one of 100 exchanges of one area code.
func drawCityNumber(random *rand.Rand, _ int64) int64 {
	if random.IntN(3) == 0 {
		return 212e7 + random.Int64N(100)*7e4 + random.Int64N(1e4)
	}
	return 2e9 + random.Int64N(8e9)
}

func drawEpochSecond(random *rand.Rand, _ int64) int64 { return 17e8 + random.Int64N(365*86400) }

func drawEpochMinute(random *rand.Rand, _ int64) int64 { return drawEpochSecond(random, 0) / 60 * 60 }

func getSerialNumber(_ *rand.Rand, rowIndex int64) int64 { return 1612345678 + rowIndex }

func generateLoad(seed int, personal, shared numberGenerator) (rows []Statement) {
	random := rand.New(rand.NewPCG(uint64(seed), 1))
	for index := range int64(20000) {
		// Equal numbers within one row count as a repetition.
		if x, y := personal(random, index), shared(random, index); x != y {
			rows = append(rows, Statement{Personal: []value.Value{value.NewInt(x)}, Shared: []value.Value{value.NewInt(index), value.NewInt(y)}})
		}
	}
	return rows
}

func hasRepetition(matches []Match) bool {
	return slices.ContainsFunc(matches, func(m Match) bool { return !m.IsCoincidence })
}

func TestSeveralRepeatedNumbersOfALoadAreFound(t *testing.T) {
	for format, repetitionCount := range map[string]int{"%d": 3, "referred by %d": 5} {
		rows := generateLoad(1, drawUniformNumber, drawUniformNumber)
		for index := range repetitionCount {
			rows[index].Shared[1] = value.NewText(fmt.Sprintf(format, rows[index+100].Personal[0].GetInt()))
		}
		assert.True(t, hasRepetition(FindMatches(rows)), format)
	}
}

func TestUnrelatedNumbersOfALoadAreCoincidences(t *testing.T) {
	for name, generators := range map[string][2]numberGenerator{
		"uniform and uniform": {drawUniformNumber, drawUniformNumber},
		"mobile and serial":   {drawMobileNumber, getSerialNumber},
		"mobile and seconds":  {drawMobileNumber, drawEpochSecond},
		"city and city":       {drawCityNumber, drawCityNumber},
		"minutes and minutes": {drawEpochMinute, drawEpochMinute},
	} {
		matchedCount, refusedCount := 0, 0
		for seed := range *loadCount {
			matches := FindMatches(generateLoad(seed, generators[0], generators[1]))
			if matchedCount += min(len(matches), 1); hasRepetition(matches) {
				refusedCount++
			}
		}
		t.Logf("%s: of %d loads, %d have a match and %d are refused", name, *loadCount, matchedCount, refusedCount)
		assert.Zero(t, refusedCount, name)
	}
}
