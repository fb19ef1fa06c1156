package snapshot_test

import (
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

// BenchmarkTransfer runs both sides on one goroutine and on the real disk. One row in ten has a
// personal value.
func BenchmarkTransfer(b *testing.B) {
	const rowCount = 1_000_000
	random := rand.New(rand.NewPCG(1, 1))
	var inFlight []message.Message
	var endpoints [3]*snapshot.Endpoint
	for id := txn.NodeID(1); id <= 2; id++ {
		store, err := storage.OpenReplaceable(storage.Options{Directory: b.TempDir()})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, store.Close()) })
		endpoints[id] = snapshot.NewEndpoint(snapshot.Config{
			Self: id, Topology: placement.NewUniformTopology([]string{"eu"}, 1, 1), Store: store, Random: random, Logger: slog.New(slog.DiscardHandler),
			Send: func(m message.Message) {
				m.From = id
				inFlight = append(inFlight, m)
			},
		})
	}
	checkpoint := storage.Checkpoint{State: []byte("state")}
	for id := range int64(rowCount) {
		stored := storage.KeyVersion{Key: txn.NewKey(0, txn.RelationID(1+id%10)).AppendInt(id)}
		for range 5 {
			stored.Row = stored.Row.AppendString(strconv.FormatUint(random.Uint64(), 16))
		}
		if reference := (txn.Reference{Owner: txn.ID{Origin: 1, Serial: random.Uint64()}}); id%10 == 0 {
			stored.Row, stored.Personal = row.Row.AppendReference(stored.Row, reference), stored.Personal.Append(reference, []byte("a personal value"))
		}
		checkpoint.Rows = append(checkpoint.Rows, stored)
	}
	require.NoError(b, endpoints[2].WriteCheckpoint(checkpoint))
	roles := [...]snapshot.Role{receiver: snapshot.Receiver, 2: snapshot.Source}
	for b.Loop() {
		for endpoints[receiver].Tick(1, snapshot.Receiver); len(inFlight) > 0; inFlight = inFlight[1:] {
			m := inFlight[0]
			_, err := endpoints[m.To].Step(1, roles[m.To], m)
			require.NoError(b, err)
		}
	}
	b.ReportMetric(float64(b.N*rowCount)/b.Elapsed().Seconds(), "rows/s")
}
