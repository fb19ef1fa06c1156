package backup

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func TestRecoverySkipsTheDrawsOfAnotherRegionFromALostRestart(t *testing.T) {
	const eu, us, rangeLength = txn.Home(0), txn.Home(1), 1 << 40
	surviving := catalog.Sequence{CounterID: 1, Home: eu, First: 1, Increment: 1, Min: 1, Max: math.MaxInt64, RangeLength: rangeLength}
	countSkippedValues := func(restartHome txn.Home) int64 {
		restarted := catalog.SequenceEntry{Sequence: surviving}
		restarted.CounterID, restarted.Home, restarted.First = 2, restartHome, 5_000_001
		r := boundReader{target: &sequenceState{region: eu, regionCount: 2}, current: sequenceState{region: eu, regionCount: 2}, isRecovery: true}
		r.addResetBounds(&surviving, &restarted, 1, 1)
		return r.target.countSkippedValues(&surviving, r.listBounds())
	}
	require.EqualValues(t, 6_000_000, countSkippedValues(us), "us drew from 5,000,001 on, in a range that eu owns again")
	require.EqualValues(t, 5_000_000, countSkippedValues(eu), "us drew in a range that it still owns")
}
