package workspace_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// runRandomAccesses returns what three accesses to the keys (1, 0) to (1, 11) have seen.
func runRandomAccesses(store kv.Store, seed uint64) (observed string, err error) {
	random := rand.New(rand.NewPCG(seed, 1))
	for i := 0; i < 3 && err == nil; i++ {
		id := random.Int64N(12)
		switch kind := random.IntN(5); kind {
		case 0:
			var value row.Row
			value, err = store.Get(buildKey(1, id), 0)
			observed += fmt.Sprintf("%x;", value)
		case 1, 2:
			err = store.Put(buildKey(1, id), []row.Row{nil, {0, 0}}[kind-1])
		default:
			remainingCount := 1 + random.IntN(2)
			span := txn.Span{Start: buildKey(1, id), End: buildKey(1, id+1+random.Int64N(6))}
			err = store.Scan(span, []kv.Flags{0, kv.Reverse}[kind-3], func(key txn.Key, value row.Row) (bool, error) {
				observed += fmt.Sprintf("%x=%x;", key, value)
				remainingCount--
				return remainingCount > 0, nil
			})
		}
	}
	return observed, err
}

// Owners supply different rows below the last one of a tail, so none of those may affect a result or an abort.
func TestReplayOfATailDependsOnlyOnItsLastRow(t *testing.T) {
	buildSpan := func(start, end int64) txn.Span { return txn.Span{Start: buildKey(1, start), End: buildKey(1, end)} }
	record := &txn.Record{Footprint: txn.Footprint{Spans: []txn.SpanAccess{
		{Span: buildSpan(0, 2), Mode: txn.Write}, {Span: buildSpan(2, 10), Mode: txn.Write, IsTail: true}, {Span: buildSpan(10, 20), Mode: txn.Write},
	}}}
	const seedCount = 5000
	staleCount := 0
	for seed := range uint64(seedCount) {
		random, rows, supplied, streamed := rand.New(rand.NewPCG(seed, 0)), mapSource{}, mapSource{}, mapSource{}
		hasLastRow := false
		for id := int64(11); id >= 0; id-- {
			key := buildKey(1, id)
			if random.IntN(3) > 0 {
				continue
			}
			rows[string(key)] = row.Row{0}
			if isInTail := record.Footprint.IsInTail(key); !isInTail || !hasLastRow || random.IntN(2) == 0 {
				[]mapSource{supplied, streamed}[random.IntN(2)][string(key)], hasLastRow = row.Row{0}, hasLastRow || isInTail
			}
		}
		inputs, err := workspace.LoadInputs(supplied, &record.Footprint)
		require.NoError(t, err)
		inputs.Streamed = streamed
		var replay workspace.Replay
		replay.Reset(record, inputs, nil)
		actual, err := runRandomAccesses(&replay, seed)
		_, expectedErr := runRandomAccesses(newReplay(record, rows), seed)
		require.Equal(t, expectedErr, err, "seed %d", seed)
		if errors.Is(err, kv.ErrStaleGuess) {
			staleCount++
			continue
		}
		expected, err := runRandomAccesses(workspace.NewBuffer(rows), seed)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
	require.InDelta(t, seedCount/2, staleCount, 0.4*seedCount)
}
