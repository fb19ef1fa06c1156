package personal

import (
	"context"
	"errors"
	"io"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

// ReloadFiles replaces the cached pages of the files with the contents of the disk. It may run concurrently with any method.
func (s *Store) ReloadFiles(ctx context.Context) error {
	s.filesMutex.RLock()
	files, isClosed := s.listFiles(), s.files == nil
	s.filesMutex.RUnlock()
	if isClosed {
		return lsm.ErrClosed
	}
	for _, listed := range files {
		var file io.ReadCloser
		err := s.useFile(listed.number, func(f *slotFile) (err error) {
			file, err = filesync.OpenUncached(s.fs, s.getFilePath(f))
			return err
		})
		if errors.Is(err, ErrInvalidSlot) {
			continue // a checkpoint has emptied the file
		} else if err != nil {
			return err
		}
		// Reads of single slots would reach the disk one page at a time.
		_, err = io.Copy(io.Discard, file)
		if err = errors.Join(err, file.Close(), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
