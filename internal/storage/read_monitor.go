package storage

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A read from the page cache takes less than maxCachedReadTime plus a nanosecond for each byte.
	maxCachedReadTime = 50 * time.Microsecond
	// maxCountedReadTime keeps one pause of the process from counting as many disk reads.
	maxCountedReadTime = time.Millisecond
	// Each disk read adds diskTimeFactor times its duration to a leaky bucket, which drains in real time and holds maxDiskLevel.
	// So it exceeds minDiskLevel only while disk reads take over 2% of one thread's time.
	diskTimeFactor             = 50
	minDiskLevel, maxDiskLevel = 200 * time.Millisecond, 2 * time.Second
)

// readMonitor is a file system that counts and times the ReadAt calls of its files.
type readMonitor struct {
	vfs.FS
	origin time.Time
	// drainedAt is the time since origin at which the leaky bucket is empty.
	drainedAt                           atomic.Int64
	readCount, readBytes, diskReadCount atomic.Uint64
}

type monitoredFile struct {
	vfs.File
	monitor *readMonitor
}

func (m *readMonitor) Unwrap() vfs.FS { return m.FS }

func (m *readMonitor) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return m.wrapFile(m.FS.Open(path, options...))
}

func (m *readMonitor) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return m.wrapFile(m.FS.OpenReadWrite(path, category, options...))
}

func (m *readMonitor) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file, m}, nil
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	startedAt := time.Since(f.monitor.origin)
	byteCount, err := f.File.ReadAt(buffer, offset)
	f.monitor.recordRead(byteCount, startedAt, time.Since(f.monitor.origin))
	return byteCount, err
}

func (m *readMonitor) recordRead(byteCount int, startedAt, finishedAt time.Duration) {
	m.readCount.Add(1)
	m.readBytes.Add(uint64(byteCount))
	if duration := finishedAt - startedAt; duration > maxCachedReadTime+time.Duration(byteCount) {
		m.diskReadCount.Add(1)
		// A lost update only delays the result of isReadingDisk.
		level := max(time.Duration(m.drainedAt.Load())-finishedAt, 0) + diskTimeFactor*min(duration, maxCountedReadTime)
		m.drainedAt.Store(int64(finishedAt + min(level, maxDiskLevel)))
	}
}

func (m *readMonitor) isReadingDisk(now time.Duration) bool {
	return time.Duration(m.drainedAt.Load())-now > minDiskLevel
}

// IsReadingDisk implements Reader.
func (s *Store) IsReadingDisk() bool { return s.reads.isReadingDisk(time.Since(s.reads.origin)) }

// IsReadingDisk implements Reader.
func (s *ReplaceableStore) IsReadingDisk() bool {
	store := s.store.Load()
	return store != nil && store.IsReadingDisk()
}
