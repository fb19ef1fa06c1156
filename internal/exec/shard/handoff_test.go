package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A source that keeps some buckets reports deletions above the switch, which then stand for the earlier ones.
func TestReadOfAnAbsentRowCoversInheritedDeletionsUpToItsPosition(t *testing.T) {
	handoff := handoffState{inheritedDeletion: txn.Position{Era: 2, Time: 20}}
	for readTime, expectedTime := range map[txn.Time]txn.Time{10: 10, 30: 20} {
		var result ReadResult
		handoff.examineInheritedDeletion(&ReadRequest{Span: txn.Span{Start: txn.NewKey(0, 1)}, Position: txn.Position{Era: 2, Time: readTime}}, &result)
		require.Equal(t, txn.Position{Era: 2, Time: expectedTime}, result.Position)
	}
}
