package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func (h *harness) isConfirmed(t *testing.T, page workspace.PageChecksum) bool {
	result, _ := h.engine.TryRead(&shard.ReadRequest{Span: page.Span, Position: page.Through, Barrier: page.Since, Mode: shard.ReadChecksum, Limit: 10})
	require.Equal(t, shard.ReadServed, result.Status)
	require.Empty(t, result.Rows)
	return result.Provenance.Checksum.Sum == page.Sum
}

func TestChecksumDiffersOnlyForThePagesWithAWrongOrMissingRow(t *testing.T) {
	startReplica := func(otherRow row.Row) *harness {
		h := newHarness(t)
		h.submitLocal(step{Key: account, Row: buildBalance(100)})
		h.submitLocal(step{Key: otherAccount, Row: otherRow})
		return h
	}
	healthy, table := startReplica(buildBalance(5)), txn.NewPrefixSpan(txn.NewKey(eu, 1))
	healthy.checkpoint()
	healthy.start()
	for name, test := range map[string]struct {
		request         shard.ReadRequest
		hasOtherAccount bool
	}{
		"equal key":    {shard.ReadRequest{Span: txn.Span{Start: account}}, false},
		"wrong key":    {shard.ReadRequest{Span: txn.Span{Start: otherAccount}}, true},
		"whole table":  {shard.ReadRequest{Span: table, Limit: 10}, true},
		"first page":   {shard.ReadRequest{Span: table, Limit: 1}, false},
		"reverse page": {shard.ReadRequest{Span: table, Limit: 1, IsReverse: true}, true},
	} {
		test.request.Mode = shard.ReadGuessing
		for index, otherRow := range []row.Row{buildBalance(5), buildBalance(6), nil} {
			page, _ := startReplica(otherRow).engine.TryRead(&test.request)
			require.Equal(t, index == 0 || !test.hasOtherAccount, healthy.isConfirmed(t, page.Provenance.Checksum), "%s, row %d", name, index)
		}
	}
}

func TestChecksumCoversTheRowBelowPendingAdds(t *testing.T) {
	healthy := newHarness(t)
	healthy.submitLocal(step{Key: account, Row: buildBalance(100)})
	healthy.seal(br, healthy.submitCrossBorder(step{Key: account, Delta: -60}), nil)
	healthy.requireBalance(40)
	for balance, expected := range map[int64]bool{100: true, 1000: false} {
		h := newHarness(t)
		h.submitLocal(step{Key: account, Row: buildBalance(balance)})
		h.submitCrossBorder(step{Key: account, Delta: -60})
		page, _ := h.engine.TryRead(&shard.ReadRequest{Span: txn.Span{Start: account}, Mode: shard.ReadGuessing})
		require.NotNil(t, page.Provenance.Interval.High)
		require.Equal(t, expected, healthy.isConfirmed(t, page.Provenance.Checksum))
	}
}
