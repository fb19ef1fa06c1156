package repository

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
)

func TestStalledCopyDelaysOnlyItsOwnChainEnd(t *testing.T) {
	t.Cleanup(clusterversion.OverrideActive(clusterversion.Max))
	for stalledIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			var volumes volumePair
			b, err := startBackup(volumes.startProcess("owner", nil), "main", 1)
			require.NoError(t, err)
			stores, resumed, writeCount := [2]memoryStore{{volume: &volumes[0]}, {volume: &volumes[1]}}, make(chan struct{}), 0
			stores[stalledIndex].beforeStep = func(step string) error {
				if step == "write" {
					writeCount++
					<-resumed
				}
				return nil
			}
			r := New(stores[0], stores[1], "owner")
			require.NoError(t, r.Refresh())
			for number := range uint64(9) {
				r.RecordChainEnd(b, 0, number+1)
				synctest.Wait()
			}
			expected := []string{fmt.Sprintf(chainEndFormat, b.Number, 0, 9)}
			require.Equal(t, expected, mustSucceed(stores[1-stalledIndex].List(chainEndDirectory)))
			require.EqualValues(t, 9, mustSucceed(r.ReadChainEnd(b, 0)))

			close(resumed)
			synctest.Wait()
			require.Equal(t, expected, mustSucceed(stores[stalledIndex].List(chainEndDirectory)))
			require.Equal(t, 2, writeCount)
			require.Empty(t, r.pendingChainEnds)
		})
	}
}
