package keyset_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/keyset"
)

// Keys share long prefixes and contain zero bytes, so that they differ only in padding or in the suffix.
var keys = rapid.Custom(func(t *rapid.T) txn.Key {
	key := append(txn.NewKey(1, 7), make([]byte, rapid.SampledFrom([]int{0, 7, 13, 20}).Draw(t, "zeroCount"))...)
	return append(key, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xFF}), 0, 4).Draw(t, "tail")...)
})

func TestCursorMatchesASortedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sets [2]keyset.Set
		var added []txn.Key
		for range 20 {
			set := &sets[rapid.IntRange(0, 1).Draw(t, "set")]
			for range rapid.IntRange(0, 50).Draw(t, "count") {
				key := keys.Draw(t, "key")
				set.Add(key)
				added = append(added, key)
			}
			span, isReverse := txn.Span{Start: keys.Draw(t, "start"), End: keys.Draw(t, "end")}, rapid.Bool().Draw(t, "isReverse")
			expected := slices.DeleteFunc(append([]txn.Key{}, added...), func(key txn.Key) bool { return !span.Contains(key) })
			slices.SortFunc(expected, func(a, b txn.Key) int { return bytes.Compare(a, b) })
			if expected = slices.CompactFunc(expected, func(a, b txn.Key) bool { return bytes.Equal(a, b) }); isReverse {
				slices.Reverse(expected)
			}
			cursor, actual := keyset.NewCursor(span, isReverse), []txn.Key{}
			cursor.AddSet(&sets[0], rapid.Bool().Draw(t, "isFinal"))
			cursor.AddSet(&sets[1], false)
			for key := cursor.Next(); key != nil; key = cursor.Next() {
				actual = append(actual, slices.Clone(key))
			}
			require.Equal(t, expected, actual)
		}
	})
}

func TestCursorReturnsEveryKeyOfALongUnsortedList(t *testing.T) {
	const keyCount = 10_000
	var set keyset.Set
	prefix := slices.Clip(txn.NewKey(0, 1))
	for i := range int64(keyCount) {
		set.Add(prefix.AppendInt(keyCount - 1 - i))
	}
	cursor := keyset.NewCursor(txn.NewPrefixSpan(prefix), false)
	cursor.AddSet(&set, false)
	for i := range int64(keyCount) {
		require.Equal(t, prefix.AppendInt(i), cursor.Next())
	}
	require.Nil(t, cursor.Next())
}

func TestReaderOfABulkWriteMergesNoFullRun(t *testing.T) {
	const roundCount, roundKeyCount = 3, 1 << 17
	var set keyset.Set
	prefix := slices.Clip(txn.NewKey(0, 1))
	openCursor := func(isFinal bool) keyset.Cursor {
		cursor := keyset.NewCursor(txn.NewPrefixSpan(prefix), false)
		cursor.AddSet(&set, isFinal)
		return cursor
	}
	for round := range int64(roundCount) {
		for i := range int64(roundKeyCount) {
			set.Add(prefix.AppendInt(roundCount*i + round))
		}
		openCursor(false)
	}
	set.Add(prefix.AppendInt(0))
	cursor := openCursor(true)
	require.Equal(t, roundCount, set.CountRuns())
	for i := range int64(roundCount * roundKeyCount) {
		require.True(t, bytes.Equal(prefix.AppendInt(i), cursor.Next()), "key %d", i)
	}
	require.Nil(t, cursor.Next())
}
