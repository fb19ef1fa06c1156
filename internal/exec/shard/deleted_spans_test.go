package shard_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func newJobKey(id int) txn.Key { return txn.NewKey(eu, 1).AppendInt(int64(id)) }

// jobScan is all pages of one read.
type jobScan struct {
	ids       []int
	pageCount int
	newest    txn.Time
	// hasMetPendingWrite is set if the read was blocked, or has guessed.
	hasMetPendingWrite bool
}

func (h *harness) scanJobs(request shard.ReadRequest) (scan jobScan) {
	for {
		page, _ := h.engine.TryRead(&request)
		require.Contains(h, []shard.ReadStatus{shard.ReadServed, shard.ReadBlocked}, page.Status)
		for _, found := range page.Rows {
			scan.ids = append(scan.ids, int(getBalance(found.Row)))
		}
		scan.pageCount, scan.newest = scan.pageCount+1, max(scan.newest, page.Position.Time)
		scan.hasMetPendingWrite = scan.hasMetPendingWrite || page.Status == shard.ReadBlocked || page.Provenance.HasPendingWrite
		switch {
		case page.Resume == nil:
			return scan
		case request.IsReverse:
			request.Span.End = page.Resume.GetSuccessor()
		default:
			request.Span.Start = page.Resume
		}
	}
}

func TestScanSkipsDeletionsThatAnEarlierOnePassed(t *testing.T) {
	const jobCount, keptID = 400, 200
	h := newHarness(t)
	for id := range jobCount {
		h.submitLocal(step{Key: newJobKey(id), Row: buildBalance(int64(id))})
	}
	h.checkpoint()
	for id := range jobCount {
		if id != keptID {
			h.submitLocal(step{Key: newJobKey(id)})
		}
	}
	for _, isReverse := range []bool{false, true} {
		request := shard.ReadRequest{Span: txn.Span{Start: newJobKey(0), End: newJobKey(keptID + 1)}, IsReverse: isReverse, Mode: shard.ReadGuessing, Limit: 16}
		if isReverse {
			request.Span = txn.Span{Start: newJobKey(keptID), End: newJobKey(jobCount)}
		}
		require.Greater(t, h.scanJobs(request).pageCount, 10)
		scan := h.scanJobs(request)
		require.Equal(t, []int{keptID}, scan.ids)
		require.Equal(t, 1, scan.pageCount)
	}
}

func TestScansOverDeletionsMatchModel(t *testing.T) {
	const jobCount = 60
	type state struct {
		time      txn.Time
		isPresent [jobCount]bool
		changedAt [jobCount]txn.Time
	}
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 1))
	h.seal(eu, nil, nil)
	states := []state{{time: h.now}}
	checkScans := func(pendingID int) {
		for range 6 {
			expected, first, end := states[len(states)-1], random.IntN(3)*random.IntN(15), jobCount-random.IntN(3)*random.IntN(15)
			request := shard.ReadRequest{Span: txn.Span{Start: newJobKey(first), End: newJobKey(end)}, IsReverse: random.IntN(2) == 0, Limit: 1 + random.IntN(12)}
			switch {
			case random.IntN(2) == 0:
				request.Mode = shard.ReadGuessing
			case pendingID >= 0:
				request.Position = txn.Seal{Time: h.now}.GetLastPosition()
			default:
				expected = states[max(0, len(states)-1-random.IntN(40))]
				request.Position = txn.Seal{Time: expected.time}.GetLastPosition()
			}
			scan := h.scanJobs(request)
			require.Equal(t, first <= pendingID && pendingID < end, scan.hasMetPendingWrite)
			if scan.hasMetPendingWrite {
				continue
			}
			var expectedIDs []int
			for id := first; id < end; id++ {
				if expected.isPresent[id] {
					expectedIDs = append(expectedIDs, id)
				}
			}
			if request.IsReverse {
				slices.Reverse(expectedIDs)
			}
			require.Equal(t, expectedIDs, scan.ids)
			require.GreaterOrEqual(t, scan.newest, slices.Max(expected.changedAt[first:end]))
		}
	}
	for range 400 {
		first, isPresent := random.IntN(jobCount), random.IntN(4) == 0
		for offset := range random.IntN(40) {
			id, next := (first+offset)%jobCount, states[len(states)-1]
			if next.isPresent[id] != isPresent {
				h.submitLocal(step{Key: newJobKey(id), Row: map[bool]row.Row{true: buildBalance(int64(id))}[isPresent]})
				next.time, next.isPresent[id], next.changedAt[id] = h.now, isPresent, h.now
				states = append(states, next)
			}
		}
		checkScans(-1)
		switch random.IntN(20) {
		case 0:
			h.advanceTime(5*time.Second, 0)
			states = states[len(states)-1:]
		case 1, 2:
			h.checkpoint()
		case 3, 4, 5, 6:
			id := random.IntN(jobCount)
			h.submitCrossBorder(step{Key: newJobKey(id), Row: buildBalance(int64(id))})
			checkScans(id)
			h.seal(br, nil, nil) // aborts it
		case 7, 8, 9:
			h.now = h.now.Add(200 * time.Millisecond)
		}
	}
}

func TestScanSeesRowInsertedAmongDeletionsWhileItReadsStorage(t *testing.T) {
	h := newHarness(t)
	observed, config := &observedStorage{Reader: &h.storage}, h.engine.Config
	config.Storage = observed
	h.engine = shard.NewEngine(config)
	for id := range 20 {
		h.submitLocal(step{Key: newJobKey(id), Row: buildBalance(int64(id))})
		h.submitLocal(step{Key: newJobKey(id)})
	}
	request := shard.ReadRequest{Span: txn.NewPrefixSpan(txn.NewKey(eu, 1)), Mode: shard.ReadGuessing, Limit: 100}
	require.Empty(t, h.scanJobs(request).ids)
	observed.afterRead = func() {
		observed.afterRead = nil
		h.submitLocal(step{Key: newJobKey(5), Row: buildBalance(5)})
	}
	require.Equal(t, []int{5}, h.scanJobs(request).ids)
}

func TestFirstScanSkipsABulkDeletion(t *testing.T) {
	const deletedCount, roundKeyCount = 1200, 300
	h := newHarness(t)
	for id := range deletedCount + 1 {
		h.submitLocal(step{Key: newJobKey(id), Row: buildBalance(int64(id))})
	}
	h.checkpoint()
	for id := range deletedCount {
		h.submitLocal(step{Key: newJobKey(id)})
		if (id+1)%roundKeyCount == 0 {
			h.engine.ScanDeletions()
		}
	}
	scan := h.scanJobs(shard.ReadRequest{Span: txn.NewPrefixSpan(txn.NewKey(eu, 1)), Mode: shard.ReadGuessing, Limit: 16})
	require.Equal(t, []int{deletedCount}, scan.ids)
	require.Equal(t, 2, scan.pageCount, "the first page starts below the recorded spans")
}
