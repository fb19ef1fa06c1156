package reservation

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func buildKey(relation txn.RelationID, partition, id int64) txn.Key {
	return txn.NewKey(0, relation).AppendInt(partition).AppendInt(id)
}

func buildFootprint(key txn.Key, mode txn.Mode) *txn.Footprint {
	return &txn.Footprint{Keys: []txn.KeyAccess{{Key: key, Mode: mode}}}
}

func TestReservationDelaysYoungerWritersUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isCut, isWoken atomic.Bool
		remote := &Table{Now: time.Now}
		holder := &Holder{Priority: Priority{StartedAt: 5}, Table: &Table{
			Self: 1, ListNodes: func() []txn.NodeID { return []txn.NodeID{1, 2} }, Now: time.Now, RunAfter: func(delay time.Duration, run func()) { time.AfterFunc(delay, run) },
			Send: func(m message.Message) {
				if !isCut.Load() {
					require.NoError(t, remote.Receive(m))
				}
			},
		}}
		key := buildKey(1, 1, 1)
		spans := BuildSpans(buildFootprint(key, txn.Read), ScopeKeys)
		isDelayed := func(startedAt txn.Time, mode txn.Mode) bool {
			_, isFound := remote.FindConflict(Priority{StartedAt: startedAt}, buildFootprint(key, mode), func() { isWoken.Store(true) })
			return isFound
		}

		holder.Reserve(spans, time.Minute)
		time.Sleep(10 * leaseDuration)
		require.True(t, isDelayed(6, txn.Add))
		require.False(t, isDelayed(6, txn.Read) || isDelayed(5, txn.Write) || isDelayed(4, txn.Write))
		holder.Release()
		require.True(t, isWoken.Load() && remote.IsEmpty())

		holder.Reserve(spans, time.Minute)
		time.Sleep(time.Minute + leaseDuration)
		require.False(t, isDelayed(6, txn.Write), "the duration has passed")

		holder.Reserve(spans, time.Minute)
		isCut.Store(true)
		require.True(t, isDelayed(6, txn.Write))
		time.Sleep(leaseDuration)
		require.False(t, isDelayed(6, txn.Write), "the lease has expired")
		require.Error(t, remote.Receive(message.Message{Public: []byte{1}}))
	})
}

func TestSpansCoverTheirScope(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var footprint txn.Footprint
		keyCount := 1 + random.Int64N(2*maxRelationSpanCount)
		for _, relation := range []txn.RelationID{1, 3} {
			for i := range keyCount {
				footprint.Keys = append(footprint.Keys, txn.KeyAccess{Key: buildKey(relation, i, random.Int64N(9))})
			}
		}
		for scope := range ScopeRelations + 1 {
			spans := BuildSpans(&footprint, scope)
			isReserved := func(key txn.Key) bool {
				asSpan := &txn.Footprint{Spans: []txn.SpanAccess{{Span: txn.NewPrefixSpan(key), Mode: txn.Write}}}
				require.Equal(t, mayWriteIn(buildFootprint(key, txn.Write), spans), mayWriteIn(asSpan, spans))
				return mayWriteIn(asSpan, spans)
			}
			require.LessOrEqual(t, len(spans), 2*maxRelationSpanCount)
			require.False(t, slices.ContainsFunc(footprint.Keys, func(access txn.KeyAccess) bool { return !isReserved(access.Key) }))
			require.Equal(t, scope >= ScopePartitions, isReserved(buildKey(1, keyCount-1, 9)))
			require.Equal(t, scope == ScopeRelations, isReserved(buildKey(3, keyCount, 0)))
			require.False(t, isReserved(buildKey(2, 0, 0)))
		}
	}
}
