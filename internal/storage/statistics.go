package storage

import "github.com/domicile-db/domicile/internal/storage/lsm"

// Statistics describes a Store. Its counters start when the Store is opened.
type Statistics struct {
	lsm.Statistics
	PersonalBytes uint64
	// FileReadCount and FileReadBytes count the reads of tables and personal files, and DiskReadCount those that were too slow
	// for the page cache.
	FileReadCount, FileReadBytes, DiskReadCount uint64
}

// GetStatistics returns the zero Statistics if the store could not be opened.
func (s *ReplaceableStore) GetStatistics() Statistics {
	store := s.store.Load()
	if store == nil {
		return Statistics{}
	}
	return Statistics{
		Statistics: store.rows.GetStatistics(), PersonalBytes: store.personal.GetDiskUsage(),
		FileReadCount: store.reads.readCount.Load(), FileReadBytes: store.reads.readBytes.Load(), DiskReadCount: store.reads.diskReadCount.Load(),
	}
}
