package logserver

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// spoolHeaderBytes holds the length and the hash of a batch.
const spoolHeaderBytes = 4 + 8

// spoolFile holds the public sections of consecutive committed batches. It is synced only for a recovery, and ends at the first invalid batch.
type spoolFile struct {
	fs   vfs.FS
	path string
	// handle is nil while the file does not exist.
	handle vfs.File
	// offsets has the start of each batch, and byteCount is the end of the last.
	offsets   []int64
	byteCount int64
	tail      batchlog.Tail
}

func (f *spoolFile) openHandle() (err error) {
	if f.handle == nil {
		f.handle, err = f.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	}
	return err
}

// loadBatches indexes the file of an earlier process.
func (f *spoolFile) loadBatches() error {
	info, err := f.fs.Stat(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err = errors.Join(err, f.openHandle()); err != nil {
		return err
	}
	for reader := bufio.NewReader(f.handle); f.byteCount+spoolHeaderBytes <= info.Size(); {
		var header [spoolHeaderBytes]byte
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		encoded := make([]byte, min(int64(binary.BigEndian.Uint32(header[:])), info.Size()-f.byteCount-spoolHeaderBytes))
		if _, err := io.ReadFull(reader, encoded); err != nil {
			return err
		}
		if xxhash.Sum64(encoded) != binary.BigEndian.Uint64(header[4:]) || !f.tryIndexBatch(encoded) {
			break
		}
	}
	return nil
}

// tryIndexBatch reports whether the batch at f.byteCount continues the earlier ones.
func (f *spoolFile) tryIndexBatch(encoded []byte) bool {
	extendTail := f.tail.Extend
	if len(f.offsets) == 0 {
		extendTail = f.tail.Skip
	}
	if batch, err := txn.DecodeBatch(encoded); err != nil || extendTail(&batch, encoded) != nil {
		return false
	}
	f.offsets, f.byteCount = append(f.offsets, f.byteCount), f.byteCount+spoolHeaderBytes+int64(len(encoded))
	return true
}

func (f *spoolFile) appendBatch(encoded []byte) error {
	if err := f.openHandle(); err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), xxhash.Sum64(encoded))
	if _, err := f.handle.WriteAt(append(header, encoded...), f.byteCount); err != nil {
		return err
	}
	if !f.tryIndexBatch(encoded) {
		return batchlog.ErrFork
	}
	return nil
}

// GetSourceState implements feed.Source.
func (f *spoolFile) GetSourceState() feed.SourceState {
	return feed.SourceState{FirstSequence: f.tail.Sequence + 1 - uint64(len(f.offsets)), LastSequence: f.tail.Sequence}
}

// ReadBatches implements feed.Source.
func (f *spoolFile) ReadBatches(sequence uint64, maxBytes int) (batches []feed.EncodedBatch, _ error) {
	for index := int(sequence - f.GetSourceState().FirstSequence); index < len(f.offsets) && maxBytes > 0; index++ {
		start, end := f.offsets[index]+spoolHeaderBytes, f.byteCount
		if index+1 < len(f.offsets) {
			end = f.offsets[index+1]
		}
		encoded := make([]byte, end-start)
		if _, err := f.handle.ReadAt(encoded, start); err != nil {
			return nil, err
		}
		batches, maxBytes = append(batches, feed.EncodedBatch{Public: encoded}), maxBytes-len(encoded)
	}
	return batches, nil
}

// syncBatches keeps a reboot from removing batches on which a recovery's plan relies.
func (f *spoolFile) syncBatches() error {
	return errors.Join(f.handle.Sync(), filesync.SyncDirectory(f.fs, f.fs.PathDir(f.path)))
}

func (f *spoolFile) closeHandle() error {
	if f.handle == nil {
		return nil
	}
	return f.handle.Close()
}

func (f *spoolFile) removeBatches() error {
	if f.handle == nil {
		return nil
	}
	err := errors.Join(f.closeHandle(), f.fs.Remove(f.path))
	*f = spoolFile{fs: f.fs, path: f.path}
	return err
}
