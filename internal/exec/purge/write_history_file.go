package purge

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// reportFormatVersion starts each record of a WriteHistoryFile.
	reportFormatVersion = 1
	// A WriteHistoryFile is rewritten once it exceeds twice the size of its history by reportFileSlackBytes.
	reportFileSlackBytes = 1 << 20
)

// WriteHistoryFile carries a WriteHistory over a restart. Its appends are not synced, since any prefix of a series is valid.
// It holds no personal value, and needs one goroutine.
type WriteHistoryFile struct {
	History *WriteHistory
	FS      vfs.FS
	Path    string
	// handle and writer are nil if the next SaveReports must replace the file.
	handle vfs.File
	writer *record.Writer
}

// LoadReports gives f.History, which is new, the stored reports up to the first invalid one.
func (f *WriteHistoryFile) LoadReports() error {
	handle, err := f.FS.Open(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for reader, isValid := record.NewReader(handle, 0), true; isValid; {
		isValid = f.tryLoadReport(reader)
	}
	return handle.Close()
}

func (f *WriteHistoryFile) tryLoadReport(reader *record.Reader) bool {
	next, err := reader.Next()
	if err != nil {
		return false
	}
	encoded, err := io.ReadAll(next)
	r := codec.NewReader(encoded)
	return err == nil && r.GetByte() == reportFormatVersion && f.History.Receive(message.Message{From: txn.NodeID(r.GetUint()), Public: r.GetRemaining()}) == nil
}

// SaveReports stores the reports that have arrived since the last call. It may be called again after an error.
func (f *WriteHistoryFile) SaveReports() (err error) {
	if f.handle != nil && f.writer.Size() <= int64(2*f.History.measureBytes()+reportFileSlackBytes) {
		err = f.appendReports(false)
	} else {
		err = f.replaceFile()
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	return nil
}

func (f *WriteHistoryFile) replaceFile() error {
	if err := f.Close(); err != nil {
		return err
	}
	temporaryPath := f.Path + ".new"
	handle, err := f.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.handle, f.writer = handle, record.NewWriter(handle)
	if err := errors.Join(f.appendReports(true), handle.SyncData()); err != nil {
		return err
	}
	return f.FS.Rename(temporaryPath, f.Path)
}

func (f *WriteHistoryFile) appendReports(includesSaved bool) error {
	for node, reports := range f.History.takeUnsavedReports(includesSaved) {
		for i := range reports {
			w := codec.Writer{reportFormatVersion}
			w.PutUint(uint64(node))
			next, err := f.writer.Next()
			if err == nil {
				_, err = next.Write(append(w, reports[i].Encode()...))
			}
			if err != nil {
				return err
			}
		}
	}
	return f.writer.Flush()
}

// Close keeps the file.
func (f *WriteHistoryFile) Close() error {
	handle := f.handle
	if f.handle, f.writer = nil, nil; handle == nil {
		return nil
	}
	return handle.Close()
}
