package storage

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	benchmarkRowCount  = 2_000_000
	benchmarkHomeCount = 6
	rowsPerPartition   = 10
	checkpointRowCount = 100_000
)

func newBenchmarkKey(index int) txn.Key {
	partition := index / rowsPerPartition
	return txn.NewKey(txn.Home(partition%benchmarkHomeCount), 1).AppendInt(int64(partition)).AppendInt(int64(index) << 20)
}

// newBenchmarkCheckpoint returns rows of about 60 bytes. Those of home 0 have a personal value.
func newBenchmarkCheckpoint(random *rand.Rand, indexes []int) Checkpoint {
	var checkpoint Checkpoint
	for _, index := range indexes {
		reference := txn.Reference{Owner: txn.ID{Origin: 1, Serial: uint64(index)}}
		changed := KeyVersion{Key: newBenchmarkKey(index), Version: Version{
			Position: txn.Position{Era: 1, Time: txn.Time(random.Int64N(1 << 50)), TieBreak: random.Uint64N(1 << 50)},
			Row:      row.Row{}.AppendInt(random.Int64()).AppendInt(random.Int64()).AppendString("a status of typical length").AppendReference(reference),
		}}
		if changed.Key.GetHome() == 0 {
			changed.Personal = changed.Personal.Append(reference, formatValue(reference))
		}
		checkpoint.Rows = append(checkpoint.Rows, changed)
	}
	return checkpoint
}

// readThreadTime returns the CPU time of the calling thread, which other load on the machine disturbs less than wall time.
func readThreadTime(b *testing.B) int64 {
	var now unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return now.Nano()
}

// BenchmarkStore runs on the real file system, with caches that hold all rows or a tenth of them.
func BenchmarkStore(b *testing.B) {
	b.Run("LargeCache", func(b *testing.B) { measureStore(b, 1<<30) })
	b.Run("SmallCache", func(b *testing.B) { measureStore(b, 20<<20) })
}

func measureStore(b *testing.B, cacheBytes int64) {
	store, err := Open(Options{Directory: b.TempDir(), CacheBytes: cacheBytes})
	require.NoError(b, err)
	defer func() { require.NoError(b, store.Close()) }()
	random := rand.New(rand.NewPCG(1, 1))
	indexes := random.Perm(benchmarkRowCount)
	for start := 0; start < benchmarkRowCount; start += checkpointRowCount {
		require.NoError(b, store.WriteCheckpoint(newBenchmarkCheckpoint(random, indexes[start:][:checkpointRowCount])))
	}
	measureReads := func(name string, indexCount int, read func(txn.Key) error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			startTime := readThreadTime(b)
			for b.Loop() {
				if err := read(newBenchmarkKey(indexes[random.IntN(indexCount)])); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(readThreadTime(b)-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
	for _, name := range []string{"FirstGet", "Get"} {
		measureReads(name, benchmarkRowCount, func(key txn.Key) error {
			_, err := store.Get(key)
			return err
		})
	}
	measureReads("GetAbsent", benchmarkRowCount, func(key txn.Key) error {
		_, err := store.Get(key.AppendNull())
		return err
	})
	measureReads("Scan10Rows", benchmarkRowCount, func(key txn.Key) error {
		return store.Scan(txn.NewPrefixSpan(key.PartitionPrefix()), true, false, func(KeyVersion) bool { return true })
	})
	measureReads("Scan10PersonalRows", benchmarkRowCount, func(key txn.Key) error {
		// Only the rows of home 0 have personal values.
		for key.GetHome() != 0 {
			key = newBenchmarkKey(indexes[random.IntN(benchmarkRowCount)])
		}
		return store.Scan(txn.NewPrefixSpan(key.PartitionPrefix()), true, true, func(KeyVersion) bool { return true })
	})
	b.Run("WriteCheckpoint", func(b *testing.B) {
		checkpoint := newBenchmarkCheckpoint(random, indexes[:checkpointRowCount])
		b.ReportAllocs()
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		startTime := readThreadTime(b)
		for b.Loop() {
			require.NoError(b, store.WriteCheckpoint(checkpoint))
		}
		b.ReportMetric(float64(readThreadTime(b)-startTime)/float64(b.N*checkpointRowCount), "cpu-ns/row")
	})
}
