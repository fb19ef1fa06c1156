package sql

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOnlyLargeCompilationsOfAReplayWaitForMemory(t *testing.T) {
	for termCount, expectsWait := range map[int]bool{10: false, 15000: true} {
		d := newTestDatabase(t)
		run := d.runStatements("SELECT ARRAY[true"+strings.Repeat(", NULL", termCount)+"]", Reconnaissance)
		require.NoError(t, run.err)
		c, replica := d.loadCatalog(), NewEngine(nil)
		synctest.Test(t, func(t *testing.T) {
			require.True(t, replica.compileMemory.TryAcquire(maxReplayCompileBytes))
			result := make(chan error, 1)
			go func() {
				_, err := replica.findFingerprinted(c, run.calls[0].Prepared.compiled.descriptor)
				result <- err
			}()
			synctest.Wait()
			isWaiting := len(result) == 0
			replica.compileMemory.Release(maxReplayCompileBytes)
			require.NoError(t, <-result)
			require.Equal(t, expectsWait, isWaiting)
		})
	}
}
