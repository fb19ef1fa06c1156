package versionlog

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

func TestRowDoesNotRetainLargePersonalValues(t *testing.T) {
	log, key := New(64<<20), txn.NewKey(0, 1).AppendInt(1)
	entry := log.Fill(key, log.ComputeHash(key), &storage.Version{Row: []byte("row"), Personal: make([]byte, 1<<20)})
	heldKey, heldRow, segment := entry.GetKey(), entry.GetVersion().Row, weak.Make(entry)
	runtime.GC()
	require.True(t, segment.Value() == nil, "the segment is still reachable")
	require.Equal(t, key, heldKey)
	require.EqualValues(t, "row", heldRow)
}
