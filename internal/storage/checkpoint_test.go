package storage

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/rangecache"
)

// countedSource counts the lookups of a rangecache.Cache.
type countedSource struct {
	rangecache.Source
	lookupCount atomic.Int64
}

func (s *countedSource) Get(key []byte) ([]byte, error) {
	s.lookupCount.Add(1)
	return s.Source.Get(key)
}

func TestCheckpointReadsNoRowThatWasReadOrInserted(t *testing.T) {
	const rowCount = 60
	fs, rows := vfs.NewMem(), buildPersonalRows(3*rowCount, 20)
	updated, deleted, inserted := rows[:rowCount], rows[rowCount:2*rowCount], rows[2*rowCount:]
	store := openTestStore(t, fs)
	require.NoError(t, store.WriteCheckpoint(Checkpoint{Rows: rows[:2*rowCount]}))
	require.NoError(t, store.Close())

	var slotReadCount atomic.Int64
	store, err := Open(Options{Directory: testDirectory, FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".values") {
			slotReadCount.Add(1)
		}
		return nil
	}))})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	for i := range rows[:2*rowCount] {
		_, err := store.Get(rows[i].Key)
		require.NoError(t, err)
	}
	source := &countedSource{Source: store.rows}
	store.cachedRows = rangecache.New(source, 0)
	slotReadCount.Store(0)
	for i := range rowCount {
		updated[i].Row, deleted[i].Version = updated[i].Row.AppendInt(1), Version{}
	}
	require.NoError(t, store.WriteCheckpoint(Checkpoint{Rows: slices.Concat(inserted, updated, deleted), IsInserted: slices.Repeat([]bool{true}, rowCount)}))
	// The previous checkpoint has supplied these locators.
	require.NoError(t, store.WriteCheckpoint(Checkpoint{Rows: inserted}))
	require.Zero(t, source.lookupCount.Load())
	require.Zero(t, slotReadCount.Load())
	require.Equal(t, slices.Concat(updated, inserted), collectScan(t, store, txn.NewPrefixSpan(txn.NewKey(0, 1)), false, true, len(rows)))
}

// A reader that cached an outdated locator would make a later checkpoint zero another row's slot, and leave its own.
func TestReadsDuringCheckpointsCacheNoOutdatedLocator(t *testing.T) {
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(5, 5))
	store := openTestStore(t, fs)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for range 4 {
		readers.Go(func() {
			for keys := listTestKeys()[:32]; !isDone.Load(); {
				_, err := store.Get(keys[rand.IntN(len(keys))])
				assert.NoError(t, err)
			}
		})
	}
	var expected model
	for range 60 {
		var checkpoint Checkpoint
		checkpoint, expected = expected.generateCheckpoint(random)
		require.NoError(t, store.WriteCheckpoint(checkpoint))
		expected.requireNoOrphanValue(t, fs)
	}
	expected.requireEqualStore(t, store)
}

func TestLocatorCacheRefusesAnEarlierGeneration(t *testing.T) {
	cache := newLocatorCache(0)
	digest, generation := cache.digestKey(listTestKeys()[0]), cache.generation.Load()
	cache.putLocator(digest, cachedLocator{}.locator, 2, cache.generation.Add(1))
	cache.putLocator(digest, cachedLocator{}.locator, 1, generation)
	cached, isFound := cache.findLocator(digest)
	require.True(t, isFound)
	require.EqualValues(t, 2, cached.valuesHash)
}
