package storage

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// BenchmarkSyncDuringCheckpoint times the syncs of a log on the disk of a store, while checkpoints replace the
// personal values of random rows.
func BenchmarkSyncDuringCheckpoint(b *testing.B) {
	const rowCount, changedCount = 500_000, 100_000
	directory, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	store, err := Open(Options{Directory: directory})
	require.NoError(b, err)
	defer func() { require.NoError(b, store.Close()) }()
	log, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(b, err)
	defer func() { require.NoError(b, log.Close()) }()
	buildCheckpoint := func(count int) (checkpoint Checkpoint) {
		for _, index := range random.Perm(rowCount)[:count] {
			reference := txn.Reference{Slot: random.Uint32()}
			checkpoint.Rows = append(checkpoint.Rows, KeyVersion{newBenchmarkKey(index), Version{
				Row: row.Row{}.AppendString(string(make([]byte, 150))).AppendReference(reference), Personal: personal.Values{}.Append(reference, make([]byte, 110)),
			}})
		}
		return checkpoint
	}
	require.NoError(b, store.WriteCheckpoint(buildCheckpoint(rowCount)))
	var latencies []time.Duration
	for b.Loop() {
		checkpoint, finished := buildCheckpoint(changedCount), make(chan error, 1)
		go func() { finished <- store.WriteCheckpoint(checkpoint) }()
		for ; len(finished) == 0; time.Sleep(2 * time.Millisecond) {
			startedAt := time.Now()
			_, err := log.Write(make([]byte, 4<<10))
			require.NoError(b, err)
			require.NoError(b, log.Sync())
			latencies = append(latencies, time.Since(startedAt))
		}
		require.NoError(b, <-finished)
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "max-ms")
}
