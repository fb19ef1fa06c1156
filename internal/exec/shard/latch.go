package shard

import "sync"

// latchSpinCount attempts take a few microseconds, which outlasts most holders. Parking a goroutine costs more.
const latchSpinCount = 2000

// latch lets any goroutine read the rows while the Engine executes. It guards what a read uses: the version log, the
// chains, the relations, the span writers, the frontiers, and whether and from where a home is readable.
//
// Only the Engine's goroutine changes those, so it reads them without the latch, and takes it for one write at a time.
// Neither side holds it during a storage read or a program.
type latch struct {
	mutex sync.RWMutex
	// writeDepth counts the nested calls of beginWrite.
	writeDepth int
}

func (l *latch) beginWrite() {
	l.writeDepth++
	if l.writeDepth > 1 {
		return
	}
	for range latchSpinCount {
		if l.mutex.TryLock() {
			return
		}
	}
	l.mutex.Lock()
}

func (l *latch) endWrite() {
	l.writeDepth--
	if l.writeDepth == 0 {
		l.mutex.Unlock()
	}
}

// admitReaders lets the waiting readers run between two steps of a long write.
func (l *latch) admitReaders() {
	l.endWrite()
	l.beginWrite()
}

func (l *latch) beginRead() {
	for range latchSpinCount {
		if l.mutex.TryRLock() {
			return
		}
	}
	l.mutex.RLock()
}

func (l *latch) endRead() { l.mutex.RUnlock() }
