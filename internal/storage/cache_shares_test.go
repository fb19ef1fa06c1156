package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
)

func TestRangeCacheShrinksWhenRowsFarExceedTheCaches(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	cacheBytes := store.cacheShares.blockCache.MaxSize()
	require.Equal(t, cacheBytes/2, store.cacheShares.rangeCacheBytes)
	incompressible := make([]byte, maxSizeRatio*cacheBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	large := Version{Row: row.Row{}.AppendString(string(incompressible))}
	require.NoError(t, store.WriteCheckpoint(Checkpoint{Rows: []KeyVersion{{listTestKeys()[0], large}}}))
	require.Equal(t, cacheBytes/smallShareDivisor, store.cacheShares.rangeCacheBytes)
}
