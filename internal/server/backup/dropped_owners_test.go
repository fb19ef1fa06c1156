package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

func TestDroppedRowsAwaitTheArchiveFromTheTimeOfTheDrop(t *testing.T) {
	start, deadline := txn.Seal{Era: 3, Time: txn.Time(0).Add(time.Hour)}, purge.Deadline(100*time.Second)
	for name, test := range map[string]struct {
		archived     txn.Seal
		expectedHold time.Duration
	}{
		"unknown after a restart":       {txn.Seal{}, 25 * time.Second},
		"stalled before the drop":       {txn.Seal{Era: 2, Time: start.Time.Add(-time.Minute)}, 25 * time.Second},
		"stalled at the end of an era":  {changelog.GetEraEnd(2), 25 * time.Second},
		"home has entered the era late": {txn.Seal{Era: 2, Time: start.Time.Add(time.Minute)}, 85 * time.Second},
		"past the drop":                 {start, 0},
	} {
		end := start.Time.Add(test.expectedHold)
		require.Equal(t, test.expectedHold > 0, shouldAwaitArchive(test.archived, start, end-1, deadline), name)
		require.False(t, shouldAwaitArchive(test.archived, start, end, deadline), name)
	}
}
