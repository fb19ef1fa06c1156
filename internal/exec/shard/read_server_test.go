package shard_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// remoteReader sends reads to a harness as another node of its region.
type remoteReader struct {
	*harness
	results              map[uint64]shard.ReadResult
	replyCount, jobCount int
}

func (r *remoteReader) runJob(job *shard.ReadJob) {
	r.jobCount++
	r.engine.RunReadJob(job, r.runJob)
}

func encodeReads(requests ...shard.ReadRequest) message.Message {
	var w codec.Writer
	for i := range requests {
		shard.AppendReadRequest(&w, uint64(i), &requests[i])
	}
	return message.Message{From: 2, Kind: message.ReadRequest, Public: w}
}

// sendReads sends requests in one message. Their indexes are their IDs.
func (h *harness) sendReads(requests ...shard.ReadRequest) *remoteReader {
	r := &remoteReader{harness: h, results: map[uint64]shard.ReadResult{}}
	h.engine.Send = func(m message.Message) {
		if m.Kind != message.ReadReply {
			return
		}
		r.replyCount++
		require.NoError(h, shard.DecodeReadReply(m, func(id uint64, result shard.ReadResult) {
			require.NotContains(h, r.results, id)
			r.results[id] = result
		}))
	}
	require.NoError(h, h.engine.ReceiveReads(encodeReads(requests...), r.runJob))
	return r
}

func newPointRead(key txn.Key, time txn.Time) shard.ReadRequest {
	return shard.ReadRequest{Span: txn.Span{Start: key}, Position: txn.Seal{Time: time}.GetLastPosition(), Limit: 1}
}

func TestRemoteReadsFromMemoryGetOneReplyWithoutAJob(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(1)})
	h.submitLocal(step{Key: otherAccount, Row: buildBalance(2)})
	r := h.sendReads(newPointRead(account, h.now), newPointRead(otherAccount, h.now))
	require.Len(t, r.results, 2)
	require.Equal(t, 1, r.replyCount)
	require.Zero(t, r.jobCount)
}

func TestRemoteReadsWaitIndependently(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(1)})
	h.submitCrossBorder(step{Key: otherAccount, Row: buildBalance(2)})
	next, distant := newPointRead(account, h.now+10), newPointRead(account, h.now.Add(time.Hour))
	withBarrier := next
	withBarrier.Barrier.Time = h.now + 20
	r := h.sendReads(newPointRead(otherAccount, h.now), distant, next, next, withBarrier, newPointRead(account, h.now))
	require.Len(t, r.results, 1)
	require.Equal(t, buildBalance(1), r.results[5].Rows[0].Row)

	h.submitLocal(step{Key: account, Row: buildBalance(3)})
	require.Len(t, r.results, 3)
	require.Equal(t, 2, r.replyCount, "the reads at one position must share a reply")
	require.Equal(t, buildBalance(3), r.results[3].Rows[0].Row)
	h.seal(eu, nil, nil)
	require.Equal(t, buildBalance(3), r.results[4].Rows[0].Row)

	h.engine.Tick(h.now.Add(time.Second), 0)
	require.NoError(t, h.engine.Run(h.now.Add(time.Second)))
	require.Equal(t, shard.ReadBlocked, r.results[0].Status)
	require.Equal(t, shard.ReadBehind, r.results[1].Status)
}

func TestRemoteReadsEqualLocalReads(t *testing.T) {
	const keyCount = 40
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 2))
	drawKey := func() txn.Key { return txn.NewKey(eu, 1).AppendInt(random.Int64N(keyCount)) }
	for range 60 {
		h.submitLocal(step{Key: drawKey(), Row: buildBalance(random.Int64()).AppendString(strings.Repeat("x", random.IntN(20_000)))})
		requests := make([]shard.ReadRequest, random.IntN(100))
		for i := range requests {
			requests[i] = newPointRead(drawKey(), h.now-txn.Time(random.IntN(50)))
			if random.IntN(3) == 0 {
				requests[i].Span.End, requests[i].IsReverse, requests[i].Limit = txn.NewKey(eu, 1).GetPrefixEnd(), random.IntN(2) == 0, 1+random.IntN(5)
			}
		}
		r := h.sendReads(requests...)
		require.Len(t, r.results, len(requests))
		for id, actual := range r.results {
			expected, _ := h.engine.TryRead(&requests[id])
			require.Equal(t, []any{expected.Status, expected.Position, expected.Resume, len(expected.Rows)}, []any{actual.Status, actual.Position, actual.Resume, len(actual.Rows)})
			for i, found := range expected.Rows {
				require.Equal(t, []any{found.Key, found.Row}, []any{actual.Rows[i].Key, actual.Rows[i].Row})
			}
		}
	}
}

func TestMalformedAndForeignReadsAreRefused(t *testing.T) {
	r := newHarness(t).sendReads()
	foreign, truncated := encodeReads(newPointRead(account, 0)), encodeReads(newPointRead(account, 0))
	foreign.From, truncated.Public = 4, truncated.Public[:12]
	for _, m := range []message.Message{foreign, truncated, encodeReads(newPointRead(txn.NewKey(9, 1), 0))} {
		require.Error(t, r.engine.ReceiveReads(m, r.runJob))
	}
	require.Zero(t, r.replyCount)
}
