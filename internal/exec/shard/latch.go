package shard

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// latchSpinCount loads take a few microseconds, which outlasts most holders. Parking a goroutine costs more.
	latchSpinCount = 8192
	// handoverSpinCount loads outlast the entry of a reader that is spinning on another core.
	handoverSpinCount = 512
	writerBit         = 1 << 30
)

// latch lets any goroutine read the rows of a home while it executes. It guards what a read uses: the version log, the
// chains, the relations, the span writers, the frontier, and whether and from where the home is readable.
//
// Only the holder of homeEngine.mutex changes those, so it reads them without the latch, and takes it for one write at a time.
// Neither side holds it during a storage read or a program.
//
// A sync.RWMutex would pass the lock to parked readers, so every write would wait for the scheduler to run them. Here
// a woken reader competes again (journal/bulk-loading.md).
type latch struct {
	// state is the number of readers that hold the latch, plus writerBit while the writer holds or awaits it.
	state atomic.Int32
	// waitingCount is the number of readers in awaitRead, and spinningCount those of them that are not parked.
	waitingCount, spinningCount atomic.Int32
	// writeDepth counts the nested calls of beginWrite.
	writeDepth int

	readers, writer waitQueue
}

// waitQueue parks goroutines until a condition may have changed. The zero value is empty.
type waitQueue struct {
	hasWaiter atomic.Bool
	mutex     sync.Mutex
	condition sync.Cond
}

// parkIf returns at once unless isBlocked. Whoever makes that false then calls wakeAll.
func (q *waitQueue) parkIf(isBlocked func() bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.condition.L == nil {
		q.condition.L = &q.mutex
	}
	q.hasWaiter.Store(true)
	if isBlocked() {
		q.condition.Wait()
	}
}

func (q *waitQueue) wakeAll() {
	if !q.hasWaiter.Load() {
		return
	}
	q.mutex.Lock()
	q.hasWaiter.Store(false)
	q.mutex.Unlock()
	q.condition.Broadcast()
}

func (l *latch) hasReader() bool { return l.state.Load()&^writerBit != 0 }

func (l *latch) hasWriter() bool { return l.state.Load()&writerBit != 0 }

func (l *latch) beginWrite() {
	l.writeDepth++
	if l.writeDepth > 1 {
		return
	}
	// Consecutive writes would otherwise starve a reader.
	for range handoverSpinCount {
		if l.spinningCount.Load() == 0 {
			break
		}
	}
	if l.state.Add(writerBit) == writerBit {
		return
	}
	for attempt := 0; l.hasReader(); attempt++ {
		if attempt >= latchSpinCount {
			l.writer.parkIf(l.hasReader)
		}
	}
}

func (l *latch) endWrite() {
	l.writeDepth--
	if l.writeDepth == 0 {
		l.state.Store(0)
		l.readers.wakeAll()
	}
}

// admitReaders lets the waiting readers run between two steps of a long write.
func (l *latch) admitReaders() {
	l.endWrite()
	for l.writeDepth == 0 && l.waitingCount.Load() > 0 {
		runtime.Gosched()
	}
	l.beginWrite()
}

func (l *latch) tryBeginRead() bool {
	state := l.state.Load()
	return state&writerBit == 0 && l.state.CompareAndSwap(state, state+1)
}

func (l *latch) beginRead() {
	if !l.tryBeginRead() {
		l.awaitRead()
	}
}

func (l *latch) awaitRead() {
	l.waitingCount.Add(1)
	defer l.waitingCount.Add(-1)
	for !l.spinForRead() {
		l.readers.parkIf(l.hasWriter)
	}
}

// spinForRead gives up once another reader or the writer has parked, since the holder is then slow or not running.
func (l *latch) spinForRead() (isAcquired bool) {
	l.spinningCount.Add(1)
	defer l.spinningCount.Add(-1)
	for range latchSpinCount {
		if l.tryBeginRead() {
			return true
		} else if l.readers.hasWaiter.Load() || l.writer.hasWaiter.Load() {
			break
		}
	}
	return false
}

func (l *latch) endRead() {
	if l.state.Add(-1) == writerBit {
		l.writer.wakeAll()
	}
}
