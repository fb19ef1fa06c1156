package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func newAddPlaceholder(time int, amount int64) pendingVersion {
	return pendingVersion{position: txn.Position{Time: txn.Time(time)}, writer: &transaction{}, bounds: []txn.AddBound{{Min: -amount, Max: amount}}}
}

func TestReadsOfAHotRowVisitNoMoreOfALongerChain(t *testing.T) {
	countVisitsForEachRead := func(length int) int {
		var c chain
		for i := range length {
			c.insert(newAddPlaceholder(i+1, 1))
		}
		visitedCount := 0
		for count := range length {
			visitedCount += c.sumLowest(count) + c.sumLowest(length-1)
		}
		return visitedCount / length
	}
	require.Less(t, countVisitsForEachRead(1000), 8)
	require.Less(t, countVisitsForEachRead(16_000), 8)
}

func TestIntervalIsTheSumOfTheLowerVersions(t *testing.T) {
	const timeCount = 120
	random, base := rand.New(rand.NewPCG(1, 2)), row.Row(nil).AppendInt(0)
	var c chain
	amounts := map[int]int64{} // by time; 0 stands for a placeholder that is not an add
	for range 20_000 {
		time := 1 + random.IntN(timeCount)
		if _, exists := amounts[time]; exists {
			c.remove(txn.Position{Time: txn.Time(time)})
			delete(amounts, time)
		} else {
			amounts[time] = []int64{0, 1 << 62, 1 + random.Int64N(9)}[min(random.IntN(100), 2)]
			version := newAddPlaceholder(time, amounts[time])
			if amounts[time] == 0 {
				version.bounds = nil
			}
			c.insert(version)
		}
		readTime, expectedSum, expectsBounds := random.IntN(timeCount), int64(0), true
		for time, amount := range amounts {
			if time <= readTime {
				expectedSum += amount
				expectsBounds = expectsBounds && amount != 0 && expectedSum > 0
			}
		}
		interval, isBounded := c.readInterval(base, txn.Position{Time: txn.Time(readTime)}, new(row.Row))
		require.Equal(t, expectsBounds, isBounded)
		if isBounded {
			require.Equal(t, []row.Row{row.Row(nil).AppendInt(-expectedSum), row.Row(nil).AppendInt(expectedSum)}, []row.Row{interval.Row, interval.High})
		}
	}
}
