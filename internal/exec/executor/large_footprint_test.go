package executor

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestCrossBorderPositionAllowsForTheTransferOfKeys(t *testing.T) {
	const us, keyBytes, footprintMiB = txn.Home(1), 1 << 10, 16
	x, err := New(testStartTime, newTestConfig(func(message.Message) {}))
	require.NoError(t, err)
	var request Submission
	for i := range int64(footprintMiB << 20 / keyBytes) {
		key := append(txn.NewKey(us, 1024).AppendInt(i), strings.Repeat("k", keyBytes)...)
		request.Record.Footprint.Keys = append(request.Record.Footprint.Keys, txn.KeyAccess{Key: key})
	}
	require.True(t, x.submitter.completeHeader(testStartTime, &request))
	require.InDelta(t, footprintMiB*transferTimePerMiB, request.Record.Position.Time.Sub(testStartTime), float64(50*time.Millisecond))
}
