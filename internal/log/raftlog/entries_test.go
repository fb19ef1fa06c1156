package raftlog

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A read of the large entry would report its corruption.
func TestEntriesReadsNoEntryBeyondMaxBytes(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, fs)
	log, large := store.logs[0], strings.Repeat("large", 1000)
	for _, public := range []string{"small", large, strings.Repeat("later", 1000)} {
		appendEntry(log, public, "")
	}
	runJob(t, store, startTime)
	log.shrinkCache(0)
	corruptText(t, fs, store.public.getSegmentPath(log.getRecord(2).segment), large)

	entries, err := log.Entries(1, 3, 1000)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	_, err = log.Entries(2, 3, 1000)
	require.ErrorIs(t, err, ErrCorrupt)
}
