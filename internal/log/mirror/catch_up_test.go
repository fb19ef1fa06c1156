package mirror

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestOnlyAMirrorThatGainsOnALargeBacklogIsCatchingUp(t *testing.T) {
	var progress catchUpProgress
	now := txn.Time(1e15)
	observe := func(lagsInSeconds ...int) bool {
		for _, lag := range lagsInSeconds {
			now = now.Add(2 * time.Second)
			progress.observeLag(now, time.Duration(lag)*time.Second)
		}
		return progress.isRecent()
	}
	require.False(t, observe(1, 3, 1, 4, 2), "a slow link")
	require.False(t, observe(20, 40, 60), "a cut")
	require.True(t, observe(56, 52))
	require.False(t, observe(53, 53, 54, 54, 55), "the leader no longer keeps up")
	require.True(t, observe(30, 8, 0))
	require.False(t, observe(0, 0, 0, 0))
}
