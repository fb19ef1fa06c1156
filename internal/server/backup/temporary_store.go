package backup

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/storage/lsm"
)

const (
	// temporaryDirectoryName is in Config.DataDirectory, and has a directory for each temporaryStore.
	temporaryDirectoryName = "restore-merge"
	temporaryFormatVersion = 1
	maxTemporaryBatchBytes = 64 << 20
)

// temporaryStore sorts entries on disk. It must get no personal value in plaintext, since no purge reaches it.
type temporaryStore struct {
	directory string
	store     *lsm.Store
	// batch holds the entries that the store lacks.
	batch      map[string][]byte
	batchBytes int
	// committer writes one batch while the next is filled.
	committer errgroup.Group
}

func (a *Agent) deleteTemporaryStores() error {
	return os.RemoveAll(filepath.Join(a.DataDirectory, temporaryDirectoryName))
}

func (a *Agent) openTemporaryStore() (_ *temporaryStore, err error) {
	s, parent := &temporaryStore{batch: map[string][]byte{}}, filepath.Join(a.DataDirectory, temporaryDirectoryName)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return nil, err
	} else if s.directory, err = os.MkdirTemp(parent, ""); err != nil {
		return nil, err
	}
	s.store, err = lsm.Open(lsm.Options{FS: vfs.Default, Directory: s.directory, Logger: a.Logger}, temporaryFormatVersion)
	return s, err
}

func (s *temporaryStore) close() {
	_ = errors.Join(s.committer.Wait(), s.store.Close(), os.RemoveAll(s.directory)) // the next start deletes the rest
}

func (s *temporaryStore) addEntry(key, entry []byte) error {
	const overheadBytes = 64
	s.batch[string(key)] = entry
	if s.batchBytes += overheadBytes + len(key) + len(entry); s.batchBytes < maxTemporaryBatchBytes {
		return nil
	}
	return s.startCommit()
}

func (s *temporaryStore) startCommit() error {
	if err := s.committer.Wait(); err != nil || len(s.batch) == 0 {
		return err
	}
	entries, byteCount := s.batch, s.batchBytes
	s.batch, s.batchBytes = map[string][]byte{}, 0
	s.committer.Go(background.Guard(func() error {
		batch := lsm.NewBatch(len(entries), byteCount)
		for key, entry := range entries {
			batch.Set([]byte(key), entry)
		}
		return s.store.Commit(&batch)
	}))
	return nil
}

// commitEntries returns once the store has all entries.
func (s *temporaryStore) commitEntries() error { return cmp.Or(s.startCommit(), s.committer.Wait()) }
