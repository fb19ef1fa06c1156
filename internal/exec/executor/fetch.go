package executor

import (
	"context"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// A fetch of at most maxInlineRowCount rows runs on the goroutine of its home as long as rows come from memory. Waking
	// another, or releasing the lock, would cost more.
	maxInlineRowCount = 64
	// loaderCount is the number of storage reads that wait for the disk at once.
	loaderCount = 32
	// maxFetchCount bounds the fetches in progress. A further one runs on the goroutine of its home.
	maxFetchCount = 256
	// loaderRowCount is the number of rows for which one more loader is woken, while storage is fast.
	loaderRowCount = 128
)

// fetchPool loads rows from storage, so that no home waits for the disk.
type fetchPool struct {
	// jobs holds each unfinished job once for every loader that may work on it.
	jobs         chan *fetchJob
	finished     chan *shard.Fetch
	runningCount atomic.Int32
	stored       storage.Reader
}

type fetchJob struct {
	fetch                  *shard.Fetch
	nextIndex, loadedCount atomic.Int64
}

func newFetchPool(stored storage.Reader) *fetchPool {
	// All homes may find room for one more fetch at the same time.
	const capacity = maxFetchCount + int(txn.Global)
	return &fetchPool{jobs: make(chan *fetchJob, capacity*loaderCount), finished: make(chan *shard.Fetch, capacity), stored: stored}
}

// loadRows loads rows of job until none is left, and reports whether it loaded the last one.
func (p *fetchPool) loadRows(job *fetchJob) (isComplete bool) {
	total, count := int64(job.fetch.GetRowCount()), int64(0)
	for index := job.nextIndex.Add(1) - 1; index < total; index = job.nextIndex.Add(1) - 1 {
		job.fetch.Load(int(index))
		count++
	}
	return count > 0 && job.loadedCount.Add(count) == total
}

// load reports whether it has loaded fetch. Otherwise fetch appears in p.finished later.
func (p *fetchPool) load(fetch *shard.Fetch) bool {
	job, rowCount := &fetchJob{fetch: fetch}, fetch.GetRowCount()
	isFast := !p.stored.IsReadingDisk()
	if isFast && rowCount <= maxInlineRowCount || p.runningCount.Load() >= maxFetchCount {
		return p.loadRows(job)
	}
	if isFast {
		rowCount = 1 + rowCount/loaderRowCount
	}
	p.runningCount.Add(1)
	for range min(rowCount, loaderCount) {
		p.jobs <- job
	}
	return false
}

func (p *fetchPool) runLoader(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case job := <-p.jobs:
			if p.loadRows(job) {
				p.finished <- job.fetch
			}
		}
	}
}
