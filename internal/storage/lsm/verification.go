package lsm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// VerifyTables checks every block of the present tables on the disk. It bypasses the caches, and its errors fail no Commit.
func (s *Store) VerifyTables(ctx context.Context) error {
	paths, err := s.listTablePaths()
	for i := 0; i < len(paths) && err == nil; i++ {
		if err = errors.Join(ctx.Err(), s.verifyTable(ctx, paths[i])); errors.Is(err, fs.ErrNotExist) {
			// A compaction may have replaced the table.
			if current, listError := s.listTablePaths(); !slices.Contains(current, paths[i]) {
				err = listError
			}
		}
	}
	return err
}

func (s *Store) listTablePaths() (paths []string, _ error) {
	if err := s.beginOperation(); err != nil {
		return nil, err
	}
	defer s.endOperation()
	levels, err := s.database.SSTables()
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, s.options.FS.PathJoin(s.options.FS.PathDir(s.stagingDirectory), table.BackingSSTNum.String()+".sst"))
	}
	return paths, err
}

func (s *Store) verifyTable(ctx context.Context, path string) error {
	file, err := filesync.OpenUncached(s.options.FS, path)
	if err != nil {
		return err
	}
	var reader *sstable.Reader
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		reader, err = sstable.NewReader(ctx, readable, s.options.MakeReaderOptions())
	}
	if err != nil {
		return fmt.Errorf("open %s: %w", path, errors.Join(err, file.Close()))
	}
	if err := errors.Join(reader.ValidateBlockChecksums(), reader.Close()); err != nil {
		return fmt.Errorf("verify %s: %w", path, err)
	}
	return nil
}
