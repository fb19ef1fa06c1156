package storage

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
)

func TestRangeCacheShrinksWhenRowsFarExceedTheCaches(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	cacheBytes := store.cacheShares.blockCache.MaxSize()
	require.Equal(t, cacheBytes/2, store.cacheShares.rangeCacheBytes)
	large := Version{Row: row.Row{}.AppendString(strings.Repeat("x", int(maxSizeRatio*cacheBytes)))}
	require.NoError(t, store.WriteCheckpoint(Checkpoint{Rows: []KeyVersion{{listTestKeys()[0], large}}}))
	require.Equal(t, cacheBytes/smallShareDivisor, store.cacheShares.rangeCacheBytes)
}
