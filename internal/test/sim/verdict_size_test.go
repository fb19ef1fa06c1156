package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A position allows time to transfer only the record, so a large write set could make each attempt late.
func TestLargeCrossBorderRecordCarriesNoWriteSet(t *testing.T) {
	t.Parallel()
	s := startSimulationWithJobs(t, Options{HasDefaultLimits: true})
	for _, rowCount := range []int64{10, 2000} {
		requireCommit(t, s.nodes[0], `INSERT INTO accounts SELECT 0, NULL, $1, $2 + i FROM generate_series(1, $2::bigint) i`, txn.Home(1), rowCount)
		require.EqualValues(t, 1, s.nodes[0].host.gateway.CommitCounts.Validated.Load(), "after %d rows", rowCount)
		s.runFor(time.Second)
	}
}
