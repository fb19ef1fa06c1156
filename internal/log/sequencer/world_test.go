package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// world follows the three regions of newTestLog.
const world = txn.Home(3)

func TestIdleWorldLogSealsRarelyAndFollowsEras(t *testing.T) {
	l := newTestLog(t, world, 2)
	l.ScheduleEras([]txn.Seal{{Era: 1, Time: l.now.Add(time.Second / 2)}})
	l.advance(time.Second)
	require.Len(t, l.committed, 1+int(time.Second/worldIdleSealInterval))
	require.Equal(t, txn.Seal{Era: 1, Time: l.now}, l.tail.Seal)
	require.Error(t, l.Certify(foreignNode, txn.Certificate{Witness: 1}))
}

func TestWorldLogSealsAtEachFragmentWhileCommitsAreSlow(t *testing.T) {
	l := newTestLog(t, world, 2)
	l.isStalled = true
	for serial := range uint64(20) {
		fragment := l.newFragment(serial, l.now.Add(20*time.Millisecond))
		l.submit(fragment)
		l.advance(20 * time.Millisecond)
		require.True(t, l.leader.tail.Seal.Covers(fragment.Position), "fragment %d", serial)
	}
	require.Empty(t, l.leader.fragments.uncertified)
}
