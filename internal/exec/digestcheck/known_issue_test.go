package digestcheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/test/knownissues"
)

func TestKnownIssueF168(t *testing.T) {
	stopped, reporterCount := runRounds(t, 2, []txn.NodeID{1, 3, 5}, nil, 0)
	var violation string
	if len(stopped) == 0 {
		require.NotZero(t, reporterCount, "no node has compared the digests")
		violation = "both regions keep running with different digests"
	}
	knownissues.RequireViolation(t, "F168", violation, `^both regions keep running`)
}
