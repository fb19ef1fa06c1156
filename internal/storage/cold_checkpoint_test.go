package storage

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// evictFiles drops the files in the subdirectories of directory from the page cache.
func evictFiles(b *testing.B, directory string) {
	paths, err := filepath.Glob(directory + "/*/*.*")
	require.NoError(b, err)
	for _, path := range paths {
		if file, err := os.Open(path); err == nil { // a compaction may have deleted it
			require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			require.NoError(b, file.Close())
		}
	}
}

// BenchmarkColdCheckpoint updates random rows with personal values, whose pages leave the page cache before the checkpoint.
func BenchmarkColdCheckpoint(b *testing.B) {
	const changedRowCount = 10_000
	directory, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	store, err := Open(Options{Directory: directory, CacheBytes: 32 << 20})
	require.NoError(b, err)
	defer func() { require.NoError(b, store.Close()) }()
	rows := buildPersonalRows(benchmarkRowCount, 100)
	for chunk := range slices.Chunk(rows, checkpointRowCount) {
		require.NoError(b, store.WriteCheckpoint(Checkpoint{Rows: chunk}))
	}
	for _, name := range []string{"SameValues", "NewValues", "SameValuesUnread"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				var changed []KeyVersion
				for _, index := range random.Perm(len(rows))[:changedRowCount] {
					if reference := (txn.Reference{Owner: txn.ID{Serial: random.Uint64()}}); name == "NewValues" {
						rows[index].Version = Version{Row: row.Row{}.AppendReference(reference), Personal: personal.Values{}.Append(reference, make([]byte, 100))}
					}
					if changed = append(changed, rows[index]); name != "SameValuesUnread" {
						_, err := store.Get(rows[index].Key)
						require.NoError(b, err)
					}
				}
				evictFiles(b, directory)
				b.StartTimer()
				require.NoError(b, store.WriteCheckpoint(Checkpoint{Rows: changed}))
			}
			b.ReportMetric(float64(b.N*changedRowCount)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
