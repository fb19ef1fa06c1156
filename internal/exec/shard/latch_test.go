package shard_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// observedStorage makes a storage.Reader goroutine-safe, and calls afterRead, if set, before each read returns.
type observedStorage struct {
	storage.Reader
	mutex     sync.RWMutex
	afterRead func()
}

func (s *observedStorage) finishRead() {
	s.mutex.RUnlock()
	if s.afterRead != nil {
		s.afterRead()
	}
}

func (s *observedStorage) Get(key txn.Key) (storage.Version, error) {
	s.mutex.RLock()
	defer s.finishRead()
	return s.Reader.Get(key)
}

func (s *observedStorage) Scan(span txn.Span, isReverse, withPersonal bool, visit func(storage.KeyVersion) bool) error {
	s.mutex.RLock()
	defer s.finishRead()
	return s.Reader.Scan(span, isReverse, withPersonal, visit)
}

// newObservedZone returns a zone of one node, which evicts every row that it can.
func newObservedZone(t *testing.T) (*zone, *observedStorage) {
	z := newZone(t, 1, shard.Limits{CacheBytes: 1})
	observed := &observedStorage{Reader: &z.stores[0]}
	z.config.Storage = observed
	z.startNode(0)
	return z, observed
}

func TestReadDiscardsStoredRowsThatWereOverwrittenAndEvictedMeanwhile(t *testing.T) {
	for _, isScan := range []bool{false, true} {
		z, observed := newObservedZone(t)
		keys := z.storeRows(z.findPartition(1, 0), 1)
		request := shard.ReadRequest{Span: txn.Span{Start: keys[0]}, Mode: shard.ReadGuessing, Limit: 1}
		if isScan {
			request.Span = txn.NewPrefixSpan(keys[0])
		}
		observed.afterRead = func() {
			observed.afterRead = nil
			z.submit(0, tally{Targets: keys, Row: row.Row(nil).AppendInt(7)})
			for range 3 {
				z.writeCheckpoints()
				z.runTicks(700) // beyond shard.MaxSnapshotAge
				z.submit(0)
			}
		}
		// The second read finds what the first has cached.
		for range 2 {
			result, _ := z.engines[0].TryRead(&request)
			require.Equal(t, row.Row(nil).AppendInt(7), result.Rows[0].Row)
			require.NoError(t, z.engines[0].Run(z.now))
		}
	}
}

func TestReadsDuringExecutionSeeWholeTransactions(t *testing.T) {
	z, observed := newObservedZone(t)
	engine, prefix := z.engines[0], z.findPartition(1, 0)
	keys := z.storeRows(prefix, 8)
	// Otherwise the frontier of home world, which stays 0, would protect every version.
	z.now = z.now.Add(shard.MaxSnapshotAge)
	var isStopped atomic.Bool
	var servedCount atomic.Int64
	var readers errgroup.Group
	for range 2 {
		readers.Go(func() error {
			defer isStopped.Store(true)
			for !isStopped.Load() {
				position := engine.GetFrontier(eu).GetLastPosition()
				page, _ := engine.TryRead(&shard.ReadRequest{Span: txn.NewPrefixSpan(prefix), Position: position, Limit: len(keys)})
				point, _ := engine.TryRead(&shard.ReadRequest{Span: txn.Span{Start: keys[0]}, Position: position, Limit: 1})
				if page.Status != shard.ReadServed || point.Status != shard.ReadServed {
					continue
				}
				servedCount.Add(1)
				for i := range keys {
					if string(page.Rows[i].Row) != string(point.Rows[0].Row) {
						return fmt.Errorf("row %d differs from row 0 at %v", i, position)
					}
				}
			}
			return nil
		})
	}
	for i := int64(0); !isStopped.Load() && (i < 100 || servedCount.Load() < 100); i++ {
		z.submit(0, tally{Targets: keys, Row: row.Row(nil).AppendInt(i)})
		if i%10 == 0 {
			observed.mutex.Lock()
			z.writeCheckpoints()
			observed.mutex.Unlock()
		}
	}
	isStopped.Store(true)
	require.NoError(t, readers.Wait())
}
