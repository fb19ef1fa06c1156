package readclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const testPageSum, testGlobalDigest = 40, 2

// confirmPage asks for the confirmation of a page of testOwner.
func (r *testRegion) confirmPage() *[]Confirmation {
	page := workspace.PageChecksum{Server: testOwner, Span: txn.Span{Start: txn.NewKey(0, 1)}, Sum: testPageSum, Through: txn.Position{Time: r.time}}
	var results []Confirmation
	r.QueueConfirmation(r.time, []workspace.PageChecksum{page}, 0, testGlobalDigest, func(result Confirmation) { results = append(results, result) })
	r.Flush()
	return &results
}

func TestConfirmationNeedsTheSameRowsAndHomeGlobal(t *testing.T) {
	frontier := txn.Seal{Time: 7}
	for sum, expected := range map[uint64]bool{testPageSum + testGlobalDigest: true, testPageSum: false, testGlobalDigest: false} {
		r := newTestRegion(getHealthyLatency)
		results := r.confirmPage()
		r.completeReadLocked(r.lastReadID, r.sent[0].To, shard.ReadResult{Provenance: workspace.Provenance{Frontier: frontier, Checksum: workspace.PageChecksum{Sum: sum}}})
		require.Equal(t, []Confirmation{{IsConfirmed: expected, Frontier: frontier}}, *results)
		require.Equal(t, expected, r.GetMismatchCount() == 0)
	}
}

func TestServerOfAPageIsNeverAskedToConfirmIt(t *testing.T) {
	r := newTestRegion(getHealthyLatency)
	r.hedger.budget = maxHedgeBurst * batchesPerHedge
	r.AvoidNode(r.time, 4)
	results := r.confirmPage()
	for range time.Second / TickInterval {
		r.time = r.time.Add(TickInterval)
		r.Tick(r.time)
	}
	require.Equal(t, []Confirmation{{}}, *results)
	require.EqualValues(t, 6, r.sent[0].To)
	require.Zero(t, r.GetHedgeCount())

	sentCount := len(r.sent)
	require.Equal(t, []Confirmation{{}}, *r.confirmPage(), "both other replicas have failed")
	require.Len(t, r.sent, sentCount)
}
