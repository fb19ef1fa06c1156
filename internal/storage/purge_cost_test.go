package storage

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	pageBytes = 4096
	// A subject is one rider with tripsPerRider trips. One in subjectsPerDriver also stands for a driver.
	tripsPerRider, subjectsPerDriver            = 4, 20
	riderRelation, tripRelation, driverRelation = 1, 2, 3
)

// meteredFS counts the writes to the personal files: their bytes, and the bytes of the pages that each sync flushes.
type meteredFS struct {
	vfs.FS
	mutex                         sync.Mutex
	writtenBytes, syncedPageBytes int
}

type meteredFile struct {
	vfs.File
	fs         *meteredFS
	dirtyPages map[int64]bool
}

func (fs *meteredFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.HasSuffix(name, ".values") {
		return file, err
	}
	return &meteredFile{File: file, fs: fs, dirtyPages: map[int64]bool{}}, nil
}

func (f *meteredFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.fs.writtenBytes += len(data)
	for page := offset / pageBytes; page*pageBytes < offset+int64(len(data)); page++ {
		f.dirtyPages[page] = true
	}
	return f.File.WriteAt(data, offset)
}

func (f *meteredFile) SyncData() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.fs.syncedPageBytes += len(f.dirtyPages) * pageBytes
	clear(f.dirtyPages)
	return f.File.SyncData()
}

// rideStore is a Store with the personal rows of a ride service.
type rideStore struct {
	*Store
	t            testing.TB
	fs           *meteredFS
	random       *rand.Rand
	subjectCount int
	// unerased lists the subjects in the order in which they are erased.
	unerased []int
}

func (s *rideStore) buildRow(relation txn.RelationID, subject, ordinal, valueCount, valueBytes int) KeyVersion {
	built := KeyVersion{Key: txn.NewKey(0, relation).AppendInt(int64(subject)).AppendInt(int64(ordinal))}
	built.Row = row.Row{}.AppendInt(int64(subject))
	for slot := range valueCount {
		reference := txn.Reference{Owner: txn.ID{Origin: 1, Serial: s.random.Uint64()}, Slot: uint32(slot)}
		built.Row, built.Personal = built.Row.AppendReference(reference), built.Personal.Append(reference, []byte(strings.Repeat("v", valueBytes)))
	}
	return built
}

// loadRideStore writes the trips of a subject at different times, so they are scattered over the files.
func loadRideStore(t testing.TB, base vfs.FS, directory string, subjectCount int) *rideStore {
	s := &rideStore{t: t, fs: &meteredFS{FS: base}, random: rand.New(rand.NewPCG(1, 1)), subjectCount: subjectCount}
	var err error
	s.Store, err = Open(Options{FS: s.fs, Directory: directory})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	for ordinal := range 1 + tripsPerRider {
		var rows []KeyVersion
		for _, subject := range s.random.Perm(subjectCount) {
			rows = append(rows, s.buildSubjectRow(subject, ordinal, 3))
		}
		require.NoError(t, s.WriteCheckpoint(Checkpoint{Rows: rows}))
	}
	s.unerased = s.random.Perm(subjectCount)
	s.moveDrivers(subjectCount / subjectsPerDriver)
	s.moveDrivers(subjectCount / subjectsPerDriver)
	return s
}

func (s *rideStore) buildSubjectRow(subject, ordinal, valueCount int) KeyVersion {
	if ordinal == 0 {
		return s.buildRow(riderRelation, subject, 0, valueCount, 24)
	}
	return s.buildRow(tripRelation, subject, ordinal, valueCount, 16)
}

// eraseSubjects and moveDrivers each write one checkpoint.
func (s *rideStore) eraseSubjects(count int) {
	var rows []KeyVersion
	for _, subject := range s.unerased[:count] {
		for ordinal := range 1 + tripsPerRider {
			rows = append(rows, s.buildSubjectRow(subject, ordinal, 0))
		}
	}
	s.unerased = s.unerased[count:]
	require.NoError(s.t, s.WriteCheckpoint(Checkpoint{Rows: rows}))
}

func (s *rideStore) moveDrivers(count int) {
	var rows []KeyVersion
	for _, driver := range s.random.Perm(s.subjectCount / subjectsPerDriver)[:count] {
		rows = append(rows, s.buildRow(driverRelation, driver, 0, 3, 16))
	}
	require.NoError(s.t, s.WriteCheckpoint(Checkpoint{Rows: rows}))
}

// measureWrites returns the bytes and the page bytes that change writes to the personal files, for each of count items.
func (s *rideStore) measureWrites(change func(count int), count int) (writtenBytes, pageByteCount float64) {
	s.fs.writtenBytes, s.fs.syncedPageBytes = 0, 0
	change(count)
	return float64(s.fs.writtenBytes) / float64(count), float64(s.fs.syncedPageBytes) / float64(count)
}

func TestPurgeCostDoesNotGrowWithTheData(t *testing.T) {
	var erasureBytes, moveBytes []float64
	for _, subjectCount := range []int{1000, 10_000} {
		s := loadRideStore(t, vfs.NewMem(), testDirectory, subjectCount)
		writtenBytes, pageByteCount := s.measureWrites(s.eraseSubjects, 20)
		require.LessOrEqual(t, pageByteCount, float64((1+tripsPerRider)*2*pageBytes))
		erasureBytes = append(erasureBytes, writtenBytes)
		writtenBytes, _ = s.measureWrites(s.moveDrivers, 20)
		moveBytes = append(moveBytes, writtenBytes)
	}
	require.Positive(t, erasureBytes[0])
	require.InDelta(t, erasureBytes[0], erasureBytes[1], 1)
	require.InDelta(t, moveBytes[0], moveBytes[1], 1)
}

// BenchmarkPurge measures ten checkpoints, each with 10 s of erasures at 100 a second and a move of half of the drivers.
func BenchmarkPurge(b *testing.B) {
	const checkpointCount, erasuresPerCheckpoint = 10, 1000
	for _, subjectCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(subjectCount, "-subjects"), func(b *testing.B) {
			totals := map[string]float64{}
			for b.Loop() {
				s := loadRideStore(b, vfs.Default, b.TempDir(), subjectCount)
				for range checkpointCount {
					writtenBytes, pageByteCount := s.measureWrites(s.eraseSubjects, erasuresPerCheckpoint)
					totals["B/erasure"], totals["page-B/erasure"] = totals["B/erasure"]+writtenBytes, totals["page-B/erasure"]+pageByteCount
					writtenBytes, pageByteCount = s.measureWrites(s.moveDrivers, subjectCount/subjectsPerDriver/2)
					totals["B/move"], totals["page-B/move"] = totals["B/move"]+writtenBytes, totals["page-B/move"]+pageByteCount
				}
				b.ReportMetric(float64(s.personal.GetDiskUsage())/(1<<20), "personal-MiB")
			}
			for unit, total := range totals {
				b.ReportMetric(total/float64(b.N*checkpointCount), unit)
			}
		})
	}
}
