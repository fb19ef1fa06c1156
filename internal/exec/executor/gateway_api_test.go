package executor

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// diskStorage counts the calls of Get.
type diskStorage struct {
	storage.Reader
	isReadingDisk bool
	readCount     atomic.Int64
}

func (s *diskStorage) IsReadingDisk() bool { return s.isReadingDisk }

func (s *diskStorage) Get(key txn.Key) (storage.Version, error) {
	s.readCount.Add(1)
	return s.Reader.Get(key)
}

func TestLocalReadLeavesTheDiskToAReadServer(t *testing.T) {
	config := newTestConfig(func(message.Message) {})
	stored := &diskStorage{Reader: config.Storage, isReadingDisk: true}
	config.Storage = stored
	x, err := New(testStartTime, config)
	require.NoError(t, err)
	x.shards.SetReadable(true)
	runner, woken := NewRunner(x), make(chan struct{})
	request := shard.ReadRequest{Span: txn.Span{Start: txn.NewKey(0, 1).AppendInt(1)}, Mode: shard.ReadGuessing}
	_, isFinal := runner.TryReadOrPark(&request, func() { close(woken) })
	require.False(t, isFinal)
	require.Zero(t, stored.readCount.Load())

	ctx, cancel := context.WithCancel(t.Context())
	var servers errgroup.Group
	runner.startReadServers(ctx, &servers)
	<-woken
	cancel()
	require.NoError(t, servers.Wait())
	require.EqualValues(t, 1, stored.readCount.Load())

	stored.isReadingDisk = false
	result, isFinal := runner.TryReadOrPark(&request, func() { t.Error("wake was called after a final result") })
	require.True(t, isFinal)
	require.Equal(t, shard.ReadServed, result.Status)
}
