package raftlog

import (
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAttachmentIsInOneSegmentUntilItChanges(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := openStore(t, fs)
	for round := range 12 {
		log, attachment := store.logs[0], fmt.Sprintf("attachment %d", round/4)
		appendEntry(log, "entry", "")
		runJob(t, store, startTime)
		expected := Snapshot{Index: log.getLastIndex(), Term: 1, Data: []byte{byte(round)}, Attachment: []byte(attachment)}
		log.removePrefix(expected)
		runJob(t, store, startTime.Add(time.Second))
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		store = openStore(t, fs)
		require.Equal(t, expected, store.logs[0].snapshot)
		require.Len(t, findFiles(t, &store.public, "attachment"), 1)
	}
	require.NoError(t, store.Close())
	corruptText(t, fs, findFiles(t, &store.public, "attachment")[0], "attachment")
	_, err := Open(startTime, newStoreConfig(fs))
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestSegmentsOfFormatVersion2Open(t *testing.T) {
	fs := vfs.NewMem()
	public := directory{fs: fs, path: fs.PathJoin(newStoreConfig(fs).Directory, PublicDirectory)}
	require.NoError(t, public.create())
	for i, encoded := range []string{
		"444d434c4f4702020000001e2e36c7fe19e53d7b01000207000000000009000000000000070000000001000900000000010000000010ab0dc9e91c34c7b100070000000001020100016101000162",
		"444d434c4f4702020000002966abad8e10a1dce60101014e02070101057374617465000009000000000000070000000003010100016309000000000100",
	} {
		data, err := hex.DecodeString(encoded)
		require.NoError(t, err)
		require.NoError(t, public.writeAndSync(uint32(i+1), 0, data))
		require.NoError(t, public.closeFiles())
	}
	// The second start finds segments of both versions.
	for range 2 {
		store := openStore(t, fs)
		require.Equal(t, Snapshot{Index: 1, Term: 1, Data: []byte("state")}, store.logs[0].snapshot)
		for i, expected := range []string{"b", "c"} {
			entry, err := store.logs[0].readEntry(uint64(i + 2))
			require.NoError(t, err)
			require.Equal(t, expected, string(splitEntry(entry).Public))
		}
		require.NoError(t, store.Close())
	}
}
