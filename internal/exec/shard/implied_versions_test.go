package shard_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const wideRowBytes, wideRowAddCount = 100 << 10, 1000

// addBehindPayment adds 1 repeatedly to a wide account whose payment of 60 is in doubt, and returns a time after each add.
// onMiddle runs after half of the adds.
func addBehindPayment(h *harness, onMiddle func()) (payment *txn.Record, times []txn.Time) {
	h.submitLocal(step{Key: account, Row: buildBalance(100).AppendString(strings.Repeat("x", wideRowBytes))})
	payment = h.submitCrossBorder(step{Key: account, Delta: -60})
	for range wideRowAddCount {
		require.Equal(h, shard.StatusCommitted, h.outcomes[h.submitLocal(step{Key: account, Delta: 1})])
		if times = append(times, h.now); len(times) == wideRowAddCount/2 {
			onMiddle()
		}
	}
	return payment, times
}

func TestResolvedAddsOfAWideRowTakeBoundedMemoryAndStayReadable(t *testing.T) {
	h := newHarness(t)
	payment, times := addBehindPayment(h, func() {})
	h.seal(br, payment, nil)
	require.Less(t, h.engine.GetStatistics().CacheBytes, wideRowBytes*wideRowAddCount/10)
	for index, readTime := range times {
		result := h.read(account, readTime)
		require.Equal(t, shard.ReadServed, result.Status)
		require.EqualValues(t, 41+index, getBalance(result.Rows[0].Row))
	}
	h.advanceTime(90*time.Second, 0)
	require.Equal(t, shard.ReadTooOld, h.read(account, times[1]).Status)
	h.requireBalance(40 + wideRowAddCount)
}

func TestReaderBetweenResolvedAddsKeepsItsVersionAcrossARestart(t *testing.T) {
	h := newHarness(t)
	var reader *txn.Record
	payment, times := addBehindPayment(h, func() {
		reader = h.newRecord(step{Key: account})
		reader.Footprint.Keys[0].Mode, reader.Program = txn.Read, json.RawMessage("read")
		reader.Homes, reader.View = txn.NewHomeSet(eu, br), txn.InitialView
		reader.Position = txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 5}, reader.ID)
		h.seal(eu, reader, nil)
	})
	batch := txn.Batch{Seal: txn.Seal{Time: payment.Position.Time + 1}, Entries: []txn.Entry{{Record: payment.Encode()}}}
	require.NoError(t, h.engine.Append(txn.Stream{Home: br}, &batch, [][]byte{nil}))
	require.NoError(t, h.engine.Run(h.now))
	h.requireBalance(40 + wideRowAddCount)
	h.checkpoint()

	// A node of br restores the checkpoint, because one of eu would refuse every old snapshot anyway.
	h.startAs(4)
	var readBalance int64
	h.engine.Evaluate = func(_ workspace.Source, store kv.Store, _ []byte, _ bool) ([]byte, bool, error) {
		value, err := store.Get(account, 0)
		readBalance = getBalance(value)
		return nil, true, err
	}
	require.Equal(t, shard.ReadTooOld, h.read(account, times[wideRowAddCount-2]).Status)
	h.seal(br, reader, nil)
	require.EqualValues(t, 40+wideRowAddCount/2, readBalance)
}
