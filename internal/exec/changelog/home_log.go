package changelog

import (
	"errors"
	"os"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// blockOverheadBytes counts toward the size of a log for each block, which bounds the memory of the index at about 3% of it.
	blockOverheadBytes = 8 << 10
	// maxValueBytes bounds the personal values in memory.
	maxValueBytes = 128 << 20
)

type segment struct {
	number     uint64
	length     int64
	blockCount int
}

func (s *segment) measureBytes() int64 { return s.length + int64(s.blockCount)*blockOverheadBytes }

// retainedValues refers to the same memory as block.values.
type retainedValues struct {
	values      []locatedValues
	blockNumber uint64
	appendedAt  time.Time
}

// homeLog is the files of one home. Only the goroutine of Store.runWriter changes it.
type homeLog struct {
	directory       string
	maxSegmentBytes int64
	segments        []segment
	// file is the last segment, or nil if the next block starts a new one.
	file *os.File
	// firstUnsyncedNumber is the number of the first segment that may have unsynced data.
	firstUnsyncedNumber uint64
	maxSeal             txn.Seal
	// nextMark is the state at the last Batch.isCheckpoint, until Store.Sync takes it.
	nextMark *mark
	// markedSegmentNumber is the last segment of the oldest mark that a restart may use.
	markedSegmentNumber, newestMarkedNumber uint64

	// mutex guards the changes of the remaining fields and of the personal values against readers.
	mutex      sync.RWMutex
	blocks     []block
	ownerships []ownership
	// gaps is changed by readers too.
	gaps []gap
	// The log has all changes of its buckets above floor, through the seal through.
	floor, through txn.Seal
	// valueFloor covers the changes whose personal values have been dropped, or lost with a restart.
	valueFloor txn.Seal
	values     []retainedValues
	valueBytes int
}

func (l *homeLog) appendBatch(batch *Batch) error {
	if err := errors.Join(l.appendBlock(batch.changes, false, batch.values), l.appendBlock(batch.adds, true, nil)); err != nil {
		return err
	}
	if err := l.expandRuns(batch.runs); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, next := range batch.ownerships {
		if last := &l.ownerships[len(l.ownerships)-1]; last.after.Less(next.after) && last.buckets != next.buckets {
			l.ownerships = append(l.ownerships, next)
		}
	}
	if l.through = txn.MaxSeal(l.through, batch.through); batch.isCheckpoint {
		l.nextMark = l.buildMark(batch.home)
	}
	return nil
}

func (l *homeLog) appendBlock(payload []byte, hasAdds bool, values []locatedValues) error {
	if len(payload) == 0 {
		return nil
	}
	if l.file == nil || l.segments[len(l.segments)-1].measureBytes() >= l.maxSegmentBytes {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	b, last := newBlock(payload, hasAdds), &l.segments[len(l.segments)-1]
	b.number, b.earlierMax, b.earlierThrough = l.getNextBlockNumber(), l.maxSeal, l.through
	header := b.encodeHeader()
	b.segmentNumber, b.offset = last.number, last.length+int64(len(header))
	for _, data := range [][]byte{header, payload} {
		if _, err := l.file.Write(data); err != nil {
			return err
		}
	}
	last.length, last.blockCount, l.maxSeal = b.offset+int64(b.length), last.blockCount+1, b.getMaxSeal()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if values != nil {
		l.retainValuesLocked(&b, values)
	}
	l.blocks = append(l.blocks, b)
	return nil
}

func (l *homeLog) retainValuesLocked(b *block, values []locatedValues) {
	b.values, l.values = values, append(l.values, retainedValues{values, b.number, time.Now()})
	for _, value := range values {
		l.valueBytes += len(value.data)
	}
}

// findBlock returns nil if l has no block with number.
func (l *homeLog) findBlock(number uint64) *block {
	if len(l.blocks) == 0 || number < l.blocks[0].number || number >= l.getNextBlockNumber() {
		return nil
	}
	return &l.blocks[number-l.blocks[0].number]
}

func (l *homeLog) getNextBlockNumber() uint64 {
	if len(l.blocks) == 0 {
		return 0
	}
	return l.blocks[len(l.blocks)-1].number + 1
}

func (l *homeLog) startSegment() (err error) {
	var next segment
	if len(l.segments) > 0 {
		next.number = l.segments[len(l.segments)-1].number + 1
	}
	if err := errors.Join(l.closeFile(), os.MkdirAll(l.directory, 0o700)); err != nil {
		return err
	}
	if l.file, err = os.OpenFile(buildSegmentPath(l.directory, next.number), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	l.segments = append(l.segments, next)
	return nil
}

func (l *homeLog) closeFile() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// takeUnsyncedPaths returns the files and the directory that must be synced to make all blocks durable.
func (l *homeLog) takeUnsyncedPaths() (paths []string) {
	for _, s := range l.segments {
		if s.number >= l.firstUnsyncedNumber {
			paths, l.firstUnsyncedNumber = append(paths, buildSegmentPath(l.directory, s.number)), s.number
		}
	}
	return append(paths, l.directory)
}

// syncPath accepts a missing path, which has been deleted since takeUnsyncedPaths, or has no blocks yet.
func syncPath(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (l *homeLog) measureBytes() (byteCount int64) {
	for i := range l.segments {
		byteCount += l.segments[i].measureBytes()
	}
	return byteCount
}

// dropValues zeroes the personal values that were appended before limit, or exceed maxValueBytes.
func (l *homeLog) dropValues(limit time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.values) > 0 && (l.values[0].appendedAt.Before(limit) || l.valueBytes > maxValueBytes) {
		for _, value := range l.values[0].values {
			clear(value.data)
			l.valueBytes -= len(value.data)
		}
		if b := l.findBlock(l.values[0].blockNumber); b != nil {
			b.values, l.valueFloor = nil, txn.MaxSeal(l.valueFloor, b.getMaxSeal())
		}
		l.values = slices.Delete(l.values, 0, 1)
	}
}

func (l *homeLog) dropAllValues() { l.dropValues(time.Now().Add(time.Hour)) }

// dropConsumedSegments deletes the segments that have no change above consumed, and that no restart needs.
func (l *homeLog) dropConsumedSegments(consumed txn.Seal) (err error) {
	for err == nil && len(l.segments) > 1 && l.segments[0].number < l.markedSegmentNumber && !consumed.Less(l.blocks[l.segments[0].blockCount].earlierMax) {
		err = l.dropOldestSegment()
	}
	return err
}

// dropOldestSegment needs a later segment, whose first block has the new floor.
func (l *homeLog) dropOldestSegment() error {
	oldest := l.segments[0]
	l.mutex.Lock()
	clear(l.blocks[:oldest.blockCount])
	l.segments, l.blocks = l.segments[1:], l.blocks[oldest.blockCount:]
	l.floor = txn.MaxSeal(l.floor, l.blocks[0].earlierMax)
	l.ownerships = l.ownerships[l.findOwnership(NewSealCursor(l.floor)):]
	l.mutex.Unlock()
	return os.Remove(buildSegmentPath(l.directory, oldest.number))
}

// findOwnership returns the index of the ownership of the changes just above after, which is not below the floor.
func (l *homeLog) findOwnership(after Cursor) int {
	return max(sort.Search(len(l.ownerships), func(i int) bool { return after.Less(NewSealCursor(l.ownerships[i].after)) })-1, 0)
}

// removeFiles ends the use of l.
func (l *homeLog) removeFiles() error {
	l.dropAllValues()
	return errors.Join(l.closeFile(), os.RemoveAll(l.directory))
}
