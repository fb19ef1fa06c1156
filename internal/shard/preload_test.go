package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/shard"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/txn"
)

type countingReader struct {
	storage.Reader
	callCount int
}

func (r *countingReader) Get(key txn.Key) (storage.Version, error) {
	r.callCount++
	return r.Reader.Get(key)
}

func (r *countingReader) Scan(span txn.Span, reverse, withPersonal bool, visit func(storage.KeyVersion) bool) error {
	r.callCount++
	return r.Reader.Scan(span, reverse, withPersonal, visit)
}

func TestPreloadAccessesStorageOnlyInRunAndSkipsCachedRows(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	h.age(time.Second, 0)
	reader, config := &countingReader{Reader: &h.storage}, h.engine.Config
	config.Storage = reader
	h.engine = shard.NewEngine(config)
	countCalls := func(span txn.Span) int {
		reader.callCount = 0
		preload := h.engine.PlanPreload(&shard.ReadRequest{Span: span, Limit: 1})
		require.Zero(t, reader.callCount)
		preload.Run()
		return reader.callCount
	}
	require.Equal(t, 1, countCalls(txn.Span{Start: account}))
	h.submitLocal(step{Key: account, Delta: 1})
	require.Zero(t, countCalls(txn.Span{Start: account}))
	require.Equal(t, 1, countCalls(txn.Span{Start: account, End: account.Next()}))
}
