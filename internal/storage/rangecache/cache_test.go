package rangecache

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

type entry struct{ key, value []byte }

func compareEntries(a, b entry) int { return bytes.Compare(a.key, b.key) }

// sortedEntries implements Writes.
type sortedEntries []entry

func (s sortedEntries) GetEntryCount() int { return len(s) }

func (s sortedEntries) GetEntry(index int) (key, value []byte) { return s[index].key, s[index].value }

func (s sortedEntries) countBelow(key []byte) int {
	index, _ := slices.BinarySearchFunc(s, entry{key: key}, compareEntries)
	return index
}

// sortEntries keeps the first entry of each key.
func sortEntries(entries []entry) sortedEntries {
	slices.SortStableFunc(entries, compareEntries)
	return slices.CompactFunc(entries, func(a, b entry) bool { return compareEntries(a, b) == 0 })
}

// modelSource is a Source that counts its reads.
type modelSource struct {
	entries   atomic.Pointer[sortedEntries]
	readCount atomic.Int64
	// afterScan, if set, runs at the end of each Scan and gives its error.
	afterScan func() error
}

func newTestCache(capacityBytes int64, entries sortedEntries) (*Cache, *modelSource) {
	source := &modelSource{}
	source.entries.Store(&entries)
	return New(source, capacityBytes), source
}

func (s *modelSource) Get(key []byte) ([]byte, error) {
	s.readCount.Add(1)
	entries := *s.entries.Load()
	if index := entries.countBelow(key); index < len(entries) && bytes.Equal(entries[index].key, key) {
		return entries[index].value, nil
	}
	return nil, nil
}

func (s *modelSource) Scan(start, end []byte, isReverse bool, visit Visitor) error {
	s.readCount.Add(1)
	entries, iterate := *s.entries.Load(), slices.All[sortedEntries]
	if isReverse {
		iterate = slices.Backward[sortedEntries]
	}
	for _, e := range iterate(entries[entries.countBelow(start):entries.countBelow(end)]) {
		proceed, err := visit(e.key, e.value)
		if err != nil {
			return err
		}
		if !proceed {
			break
		}
	}
	if s.afterScan != nil {
		return s.afterScan()
	}
	return nil
}

func (s *modelSource) commitWrites(cache *Cache, writes sortedEntries) {
	next := slices.DeleteFunc(sortEntries(slices.Concat(writes, *s.entries.Load())), func(e entry) bool { return len(e.value) == 0 })
	s.entries.Store(&next)
	cache.Apply(writes)
}

func newKey(number int) txn.Key { return txn.NewKey(0, 1).AppendInt(int64(number)) }

// buildEntries returns the keys from first up to end, each with value.
func buildEntries(first, end int, value []byte) (entries sortedEntries) {
	for number := first; number < end; number++ {
		entries = append(entries, entry{newKey(number), value})
	}
	return entries
}

var relationSpan = txn.NewPrefixSpan(txn.NewKey(0, 1))

func collectScan(t *testing.T, source Source, span txn.Span, isReverse bool, limit int) (entries []entry) {
	assert.NoError(t, source.Scan(span.Start, span.End, isReverse, func(key, value []byte) (bool, error) {
		entries = append(entries, entry{slices.Clone(key), slices.Clone(value)})
		return len(entries) < limit, nil
	}))
	return entries
}

func requireValidPages(t *testing.T, cache *Cache) {
	var previousEnd txn.Key
	byteCount := 0
	for _, p := range listPages(&cache.index) {
		require.False(t, p.span.IsEmpty() || bytes.Compare(p.span.Start, previousEnd) < 0)
		previousEnd, byteCount = p.span.End, byteCount+p.measureBytes()
	}
	require.Equal(t, byteCount, int(cache.byteCount.Load()))
	require.LessOrEqual(t, int64(byteCount), cache.capacityBytes.Load())
}

// generateKey returns short keys, keys that differ only after 16 bytes, and immediate successors, in three relations.
func generateKey(random *rand.Rand) txn.Key {
	key := txn.NewKey(0, txn.RelationID(254+random.IntN(3)))
	switch random.IntN(30) {
	case 0:
		return key
	case 1:
		return key.GetPrefixEnd()
	case 2:
		return key.GetPrefixEnd().GetSuccessor()
	case 3, 4, 5:
		return key.AppendInt(random.Int64N(300)).GetSuccessor()
	case 6, 7, 8, 9, 10, 11, 12:
		return key.AppendString("a long common prefix").AppendInt(random.Int64N(100))
	}
	return key.AppendInt(random.Int64N(300))
}

func generateWrites(random *rand.Rand) sortedEntries {
	writes, deletionPercent := make([]entry, random.IntN(1<<random.IntN(13))), []int{0, 30, 100}[random.IntN(3)]
	for i := range writes {
		writes[i].key = generateKey(random)
		if random.IntN(100) >= deletionPercent {
			length := []int{3 * maxEntryBytes / 2, 600, 600, 600, 600, 100}[min(random.IntN(8), 5)]
			writes[i].value = binary.BigEndian.AppendUint64(make([]byte, random.IntN(1+random.IntN(length))), random.Uint64())
		}
	}
	return sortEntries(writes)
}

func TestCacheMatchesSource(t *testing.T) {
	for _, capacityBytes := range []int64{0, 40 << 10, 4 << 20} {
		cache, source := newTestCache(capacityBytes, nil)
		random := rand.New(rand.NewPCG(1, uint64(capacityBytes)))
		for range 120 {
			source.commitWrites(cache, generateWrites(random))
			requireValidPages(t, cache)
			for range 20 {
				span := txn.Span{Start: generateKey(random), End: generateKey(random)}
				expected, _ := source.Get(span.Start)
				actual, err := cache.Get(span.Start)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
				if random.IntN(10) > 0 {
					copy(span.End, span.Start[:txn.KeyPrefixLength])
				}
				if span.IsEmpty() {
					span.Start, span.End = span.End, span.Start
				}
				isReverse, limit := random.IntN(2) == 0, 1<<random.IntN(10)
				require.Equal(t, collectScan(t, source, span, isReverse, limit), collectScan(t, cache, span, isReverse, limit))
			}
			requireValidPages(t, cache)
		}
	}
}

func TestCachedRangeNeedsNoSourceRead(t *testing.T) {
	cache, source := newTestCache(1<<20, buildEntries(0, 1000, make([]byte, 50)))
	_, err := cache.Get(newKey(500))
	require.NoError(t, err)
	source.commitWrites(cache, slices.Concat(buildEntries(495, 500, nil), buildEntries(500, 505, []byte("new"))))
	source.readCount.Store(0)
	for _, isReverse := range []bool{false, true} {
		require.ElementsMatch(t, buildEntries(500, 505, []byte("new")), collectScan(t, cache, txn.Span{Start: newKey(495), End: newKey(505)}, isReverse, 10))
	}
	value, err := cache.Get(newKey(499))
	require.NoError(t, err)
	require.Nil(t, value)
	require.Zero(t, source.readCount.Load())
}

func TestPageLoadedAcrossWriteIsNotCached(t *testing.T) {
	cache, source := newTestCache(1<<20, buildEntries(0, 10, []byte("old")))
	source.afterScan = sync.OnceValue(func() error {
		source.commitWrites(cache, buildEntries(0, 10, []byte("new")))
		return nil
	})
	_, err := cache.Get(newKey(5))
	require.NoError(t, err)
	require.EqualValues(t, buildEntries(0, 10, []byte("new")), collectScan(t, cache, relationSpan, false, 20))
}

func TestFailedLoadIsNotCached(t *testing.T) {
	cache, source := newTestCache(1<<20, buildEntries(0, 10, []byte("value")))
	source.afterScan = func() error { return errors.ErrUnsupported }
	_, err := cache.Get(newKey(5))
	require.ErrorIs(t, err, errors.ErrUnsupported)
	require.ErrorIs(t, cache.Scan(relationSpan.Start, relationSpan.End, false, nil), errors.ErrUnsupported)
	require.Zero(t, cache.byteCount.Load())
}

func TestDeletedHeadOfQueueIsOnePage(t *testing.T) {
	cache, source := newTestCache(1<<20, buildEntries(0, 2000, make([]byte, 200)))
	for head := 0; head < 2000; head += 20 {
		require.EqualValues(t, newKey(head), collectScan(t, cache, relationSpan, false, 21)[0].key)
		source.commitWrites(cache, buildEntries(head, head+20, nil))
	}
	require.Len(t, listPages(&cache.index), 1)
	source.readCount.Store(0)
	require.Empty(t, collectScan(t, cache, relationSpan, false, 1))
	require.Zero(t, source.readCount.Load())
}

func TestFullCacheAdmitsFewRandomMisses(t *testing.T) {
	const entryCount, getCount = 100_000, 5000
	cache, source := newTestCache(64<<10, buildEntries(0, entryCount, make([]byte, 100)))
	random := rand.New(rand.NewPCG(2, 2))
	for range getCount {
		_, err := cache.Get(newKey(random.IntN(entryCount)))
		require.NoError(t, err)
	}
	require.Less(t, int(source.readCount.Load()), getCount*103/100)
	for range 3 {
		source.readCount.Store(0)
		collectScan(t, cache, relationSpan, true, 1)
	}
	require.Zero(t, source.readCount.Load(), "the third scan from one bound is a hit")
}

// Each read sees every key exactly once, with a value at least as new as the last Apply that had returned.
func TestReadsDuringApply(t *testing.T) {
	const entryCount = 600
	buildRound := func(round byte) sortedEntries {
		return buildEntries(0, entryCount, bytes.Repeat([]byte{round}, 1+int(round)*37%300))
	}
	cache, source := newTestCache(80<<10, buildRound(0))
	var appliedRound atomic.Int64
	var readers sync.WaitGroup
	for seed := range uint64(3) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(3, seed))
			for minRound := byte(0); minRound < 250 && !t.Failed(); minRound = byte(appliedRound.Load()) {
				first := random.IntN(entryCount - 30)
				found := collectScan(t, cache, txn.Span{Start: newKey(first), End: newKey(first + 30)}, seed == 0, entryCount)
				assert.Len(t, found, 30)
				assert.False(t, slices.ContainsFunc(found, func(e entry) bool { return e.value[0] < minRound }))
			}
		})
	}
	for round := range byte(251) {
		source.commitWrites(cache, buildRound(round))
		appliedRound.Store(int64(round))
	}
	readers.Wait()
	requireValidPages(t, cache)
}

func TestCoveredDeletionsNeedNoReadOfTheSource(t *testing.T) {
	const deletedCount = 2 * deletionsPerFill
	cache, source := newTestCache(1<<20, buildEntries(0, deletedCount+10, []byte("job")))
	deletions := buildEntries(0, deletedCount, nil)
	source.commitWrites(cache, deletions)
	require.NoError(t, cache.CoverDeletions(deletions))
	source.readCount.Store(0)
	require.EqualValues(t, newKey(deletedCount), collectScan(t, cache, relationSpan, false, 1)[0].key)
	require.Zero(t, source.readCount.Load())
	requireValidPages(t, cache)
}
