package logserver

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
)

// Connections deliver before Run has started and after it has closed the files.
func TestConnectionsRunPassesOnlyDuringRun(t *testing.T) {
	const connectionCount, probeCount = 4, 500
	var queuedCount, flushedCount atomic.Int64
	runner, err := NewRunner(Config{
		Self: 1, Topology: placement.NewUniformTopology([]string{"eu"}, 1, 1), FS: vfs.NewMem(), Directory: "data", Rand: rand.New(rand.NewPCG(1, 0)),
		Send: func(m message.Message) {
			if m.Kind == message.ClockReply {
				queuedCount.Add(1)
			}
		},
		Flush: func() { flushedCount.Add(queuedCount.Swap(0)) },
	}, slog.Default())
	require.NoError(t, err)
	probe := NewClockProbe(1, 77)
	probe.From = 3
	deliverProbes := func() {
		var connections sync.WaitGroup
		for range connectionCount {
			connections.Go(func() {
				for range probeCount {
					runner.Queue(probe)
					runner.ProcessQueued()
				}
			})
		}
		connections.Wait()
	}
	deliverProbes()
	require.Zero(t, queuedCount.Load()+flushedCount.Load())

	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- runner.Run(ctx) }()
	deliverProbes()
	const expectedCount = 2 * connectionCount * probeCount
	require.Eventually(t, func() bool { return flushedCount.Load() == expectedCount }, time.Minute, time.Millisecond)

	cancel()
	require.NoError(t, <-result)
	deliverProbes()
	require.EqualValues(t, expectedCount, queuedCount.Load()+flushedCount.Load())
}
