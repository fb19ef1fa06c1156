package changelog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

const (
	maxSegmentBytes = 32 << 20
	// minSegmentCount is the number of segments that Config.MaxBytes holds at least.
	minSegmentCount = 16
	trimInterval    = time.Second
)

// Config is what a Store needs from its node.
type Config struct {
	// Directory is created once there is a change to store.
	Directory string
	// MaxBytes bounds the files, whatever the consumers still need.
	MaxBytes int64
	// MaxValueAge is how long the personal values of a change stay in memory after they are appended or loaded.
	MaxValueAge time.Duration
	// MaxSavedValueAge is the age of the oldest change whose values a checkpoint saves. The purge may wait that long for them.
	MaxSavedValueAge time.Duration
	// ReadClock returns the time from which that age is measured. It is needed only with ValueConsumer.
	ReadClock func() txn.Time
	// ValueConsumer says which values must survive a restart. It may be nil, and must be set before Start.
	ValueConsumer Consumer
	// Cipher encrypts those, unless it is nil.
	Cipher *filecipher.Cipher
	// Select returns what to record in an era, given its home txn.Global. It must be a pure function.
	Select func(global workspace.Source) Selection
	Logger *slog.Logger
}

// Consumer returns the seal above which it needs the changes of home, or false if it needs none. It must not block.
type Consumer func(home txn.Home) (consumed txn.Seal, isNeeded bool)

// Store is the change logs of one node. Its methods are goroutine-safe. A log whose files are damaged is discarded, and then
// covers only later changes. Any other error of the writer keeps the files and must stop the node, whose restart appends the rest.
type Store struct {
	Config
	logs [txn.Global + 1]atomic.Pointer[homeLog]
	// wakeup has capacity 1, and stopped is closed when runWriter returns.
	wakeup, stopped chan struct{}
	byteCount       atomic.Int64
	isConsumed      atomic.Bool
	failure         atomic.Pointer[error]
	// marks is those of the newest checkpoint. It belongs to the goroutine of runWriter.
	marks     []*mark
	valueFile valueFile

	mutex sync.Mutex
	// queue is bounded by the executor, which stops taking batches while a checkpoint, and so Sync, is overdue.
	queue []func()
	// generation counts the calls of Resume.
	generation int
	consumers  []Consumer
}

// NewStore returns a Store that covers nothing until Resume.
func NewStore(config Config) *Store {
	return &Store{Config: config, wakeup: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// AddConsumer makes s retain the changes that consumer needs, up to MaxBytes. It must precede Start.
func (s *Store) AddConsumer(consumer Consumer) { s.consumers = append(s.consumers, consumer) }

// GetByteCount returns the size of the logs, as MaxBytes counts it.
func (s *Store) GetByteCount() int64 { return s.byteCount.Load() }

// IsConsumed reports whether, about a second ago, no consumer needed a change of a homed row from s.
func (s *Store) IsConsumed() bool { return s.isConsumed.Load() }

// GetFailure returns the error after which s has stopped appending, or nil. s may be nil.
func (s *Store) GetFailure() error {
	if s == nil || s.failure.Load() == nil {
		return nil
	}
	return fmt.Errorf("write the change log: %w", *s.failure.Load())
}

func (s *Store) enqueueLocked(step func()) {
	s.queue = append(s.queue, step)
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// Resume returns the Sink of an executor that starts from the checkpoint with state. Those of earlier calls are ignored from now
// on. s may be nil.
func (s *Store) Resume(state []byte) Sink {
	if s == nil {
		return Sink{}
	}
	checkpointHash := hashCheckpoint(state)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.generation++
	generation := s.generation
	s.enqueueLocked(func() { s.restoreLogs(checkpointHash) })
	return Sink{Select: s.Select, Output: func(batch *Batch) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if generation == s.generation {
			s.enqueueLocked(func() { s.appendBatch(batch) })
		}
	}}
}

// Sync must precede the write of each checkpoint, which has state. It returns once the changes in that are durable. After an
// error the checkpoint must not be written. s may be nil.
func (s *Store) Sync(state []byte) error {
	if s == nil {
		return nil
	}
	var paths []string
	var marks []*mark
	listed := make(chan struct{})
	s.mutex.Lock()
	s.enqueueLocked(func() {
		defer close(listed)
		paths, marks = s.takeMarks(state)
	})
	s.mutex.Unlock()
	<-listed
	if err := s.GetFailure(); err != nil || marks == nil {
		return err
	}
	err := os.MkdirAll(s.Directory, 0o700)
	for _, path := range append(paths, filepath.Dir(s.Directory)) {
		err = errors.Join(err, syncPath(path))
	}
	if err == nil {
		err = errors.Join(writeMarks(s.Directory, marks), s.saveValues())
	}
	if err != nil {
		s.failure.CompareAndSwap(nil, &err)
	}
	return s.GetFailure()
}

// takeMarks returns the marks of the previous checkpoint and of that with state, and the paths that they need to be synced.
func (s *Store) takeMarks(state []byte) (paths []string, marks []*mark) {
	marks, s.marks = s.marks, nil
	getHash := sync.OnceValue(func() uint64 { return hashCheckpoint(state) })
	for _, l := range s.iterateLogs {
		if m := l.nextMark; m != nil {
			m.checkpointHash, l.nextMark = getHash(), nil
			l.markedSegmentNumber, l.newestMarkedNumber = l.newestMarkedNumber, m.end.number
			paths, s.marks = append(paths, l.takeUnsyncedPaths()...), append(s.marks, m)
		}
	}
	return paths, append(marks, s.marks...)
}

func (s *Store) iterateLogs(yield func(txn.Home, *homeLog) bool) {
	for home := range s.logs {
		if l := s.logs[home].Load(); l != nil && !yield(txn.Home(home), l) {
			return
		}
	}
}

// Start starts the goroutine that writes the files. stop must follow the last Sync.
func (s *Store) Start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go s.runWriter(ctx)
	return func() {
		cancel()
		<-s.stopped
	}
}

func (s *Store) runWriter(ctx context.Context) {
	defer close(s.stopped)
	defer s.closeLogs()
	ticker := time.NewTicker(trimInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.dropConsumedSegments()
			if err := s.deleteConsumedValues(); err != nil {
				s.failure.CompareAndSwap(nil, &err)
			}
		case <-s.wakeup:
		}
		s.mutex.Lock()
		steps := s.queue
		s.queue = nil
		s.mutex.Unlock()
		for i, step := range steps {
			step()
			steps[i] = nil
		}
		s.enforceLimits()
	}
}

func (s *Store) closeLogs() {
	for home, l := range s.iterateLogs {
		s.handleError(home, l.closeFile())
		l.dropAllValues()
		s.logs[home].Store(nil)
	}
}

func (s *Store) newLog(directoryName string) *homeLog {
	return &homeLog{directory: filepath.Join(s.Directory, directoryName), maxSegmentBytes: min(maxSegmentBytes, s.MaxBytes/minSegmentCount)}
}

// restoreLogs returns the logs to their marks in the checkpoint with checkpointHash, and deletes all others.
func (s *Store) restoreLogs(checkpointHash uint64) {
	s.closeLogs()
	marks, err := readMarks(s.Directory)
	s.marks = nil
	if err != nil && !isDamage(err) {
		s.failure.CompareAndSwap(nil, &err)
	}
	for _, m := range marks {
		if m.checkpointHash == checkpointHash && s.logs[m.home].Load() == nil {
			l := s.newLog(m.directoryName)
			if restoreErr := l.restoreMark(m); restoreErr != nil {
				if err = errors.Join(err, restoreErr); !isDamage(restoreErr) {
					s.failure.CompareAndSwap(nil, &restoreErr)
				}
				continue
			}
			s.logs[m.home].Store(l)
			s.marks = append(s.marks, m)
		}
	}
	if s.GetFailure() != nil {
		return
	}
	if err := s.loadValues(); err != nil {
		s.Logger.Warn("cannot read the saved personal values, so a continuous backup will use other zones", "error", err)
	}
	entries, _ := os.ReadDir(s.Directory)
	for _, entry := range entries {
		if entry.Name() != filepath.Base(s.getValuePath()) && !slices.ContainsFunc(s.marks, func(m *mark) bool { return entry.Name() == m.directoryName || entry.Name() == markFileName }) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.Directory, entry.Name())))
		}
	}
	if err != nil {
		s.Logger.Warn("discarded a damaged change log, so its consumers will use other zones", "error", err)
	}
}

func (s *Store) appendBatch(batch *Batch) {
	if s.GetFailure() != nil {
		return
	}
	l := s.logs[batch.home].Load()
	if batch.isStop {
		s.discardLog(batch.home)
		return
	}
	if l == nil {
		l = s.newLog(fmt.Sprintf("%d-%016x", batch.home, rand.Uint64()))
		l.ownerships = slices.Clone(batch.ownerships[:1])
		l.floor, l.through = batch.earlierFrontier, batch.earlierFrontier
		s.logs[batch.home].Store(l)
	}
	s.handleError(batch.home, l.appendBatch(batch))
}

func (s *Store) handleError(home txn.Home, err error) {
	switch {
	case err == nil:
	case isDamage(err):
		s.Logger.Warn("discarded a damaged change log, so its consumers will use other zones", "home", home, "error", err)
		s.discardLog(home)
	default:
		s.failure.CompareAndSwap(nil, &err)
	}
}

func (s *Store) discardLog(home txn.Home) {
	if l := s.logs[home].Swap(nil); l != nil {
		if err := l.removeFiles(); err != nil {
			s.Logger.Warn("could not delete a change log", "directory", l.directory, "error", err)
		}
	}
}

func (s *Store) dropConsumedSegments() {
	if s.GetFailure() != nil {
		return
	}
	isConsumed := true
	for home, l := range s.iterateLogs {
		oldest := l.through
		for _, consumer := range s.consumers {
			if consumed, isNeeded := consumer(home); isNeeded {
				oldest = txn.MinSeal(oldest, consumed)
			}
		}
		isConsumed = isConsumed && (home == txn.Global || !oldest.Less(l.maxSeal))
		s.handleError(home, l.dropConsumedSegments(oldest))
	}
	s.isConsumed.Store(isConsumed)
}

// enforceLimits drops the expired personal values, and shortens the largest log while all exceed MaxBytes.
func (s *Store) enforceLimits() {
	for {
		var totalBytes, largestBytes int64
		var largestHome txn.Home
		for home, l := range s.iterateLogs {
			l.dropValues(time.Now().Add(-s.MaxValueAge))
			byteCount := l.measureBytes()
			if totalBytes += byteCount; byteCount > largestBytes && len(l.segments) > 1 {
				largestHome, largestBytes = home, byteCount
			}
		}
		if s.byteCount.Store(totalBytes); totalBytes <= s.MaxBytes || largestBytes == 0 || s.GetFailure() != nil {
			return
		}
		s.handleError(largestHome, s.logs[largestHome].Load().dropOldestSegment())
	}
}
