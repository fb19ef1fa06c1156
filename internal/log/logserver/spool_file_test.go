package logserver

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

func TestSpoolFileEndsBeforeADamagedBatch(t *testing.T) {
	var batches []feed.EncodedBatch
	tail := batchlog.Tail{Batch: txn.Batch{Sequence: 6}}
	for range 3 {
		batch := txn.Batch{Sequence: tail.Sequence + 1, PreviousHash: tail.Hash, Seal: txn.Seal{Time: tail.Seal.Time + 1}}
		encoded := feed.EncodeBatch(&batch, nil).Public
		batches, tail = append(batches, feed.EncodedBatch{Public: encoded}), batchlog.NewTail(&batch, encoded)
	}
	for damagedOffset := range int64(spoolHeaderBytes + len(batches[2].Public)) {
		written := spoolFile{fs: vfs.NewMem(), path: "spool"}
		for _, batch := range batches {
			require.NoError(t, written.appendBatch(batch.Public))
		}
		damaged := make([]byte, 1)
		_, err := written.handle.ReadAt(damaged, written.offsets[2]+damagedOffset)
		require.NoError(t, err)
		_, err = written.handle.WriteAt([]byte{^damaged[0]}, written.offsets[2]+damagedOffset)
		require.NoError(t, err)
		require.ErrorIs(t, written.appendBatch(batches[0].Public), batchlog.ErrFork)

		loaded := spoolFile{fs: written.fs, path: written.path}
		require.NoError(t, loaded.loadBatches())
		require.Equal(t, feed.SourceState{FirstSequence: 7, LastSequence: 8}, loaded.GetSourceState())
		require.NoError(t, loaded.appendBatch(batches[2].Public))
		read, err := loaded.ReadBatches(7, 1<<20)
		require.NoError(t, err)
		require.Equal(t, batches, read)
	}
}
