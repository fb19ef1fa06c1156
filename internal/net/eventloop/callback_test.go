package eventloop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallbackRunsOnceForTheWakesBeforeIt(t *testing.T) {
	var scheduler manualScheduler
	Start(&scheduler, func(*Task) {})
	scheduler[0].Run()
	runCount := 0
	callback := scheduler[0].NewCallback(func() { runCount++ })
	for expectedCount := 1; expectedCount <= 2; expectedCount++ {
		callback.Wake()
		callback.Wake()
		require.Len(t, scheduler, 1+expectedCount)
		callback.Run()
		require.Equal(t, expectedCount, runCount)
	}
}
