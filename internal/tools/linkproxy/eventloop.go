package linkproxy

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// deliveryTolerance is how early a chunk may be delivered. It lets one wakeup serve the chunks that
	// are due at nearly the same time, and offsets the latency of the wakeup itself.
	deliveryTolerance = 50 * time.Microsecond
	// maxArrivalAge bounds the effect of a step in the wall clock, which the kernel's timestamps use.
	maxArrivalAge     = 50 * time.Millisecond
	readBufferSize    = 256 << 10
	maxChunksPerWrite = 64
	maxEventsPerWait  = 256
	timerDisarmed     = time.Duration(math.MaxInt64)
)

// An epoll event carries the ID of the stream that reads its socket in Fd, and one of these in Pad. It does not carry the descriptor,
// which may be closed and reused between the wait and the handling of its event.
const (
	eventTimer = iota
	eventAddition
	eventSource
)

var clockOrigin = time.Now()

func readClock() time.Duration { return time.Since(clockOrigin) }

// eventLoop moves the bytes of many streams on one goroutine. It uses epoll and a timerfd directly,
// because the Go runtime rounds an idle process's timers up to a millisecond.
type eventLoop struct {
	epoll, timer     int
	totalQueuedBytes *atomic.Int64 // shared by all loops

	// added holds the connections that run has not adopted yet, which the eventfd addition signals. A busy loop rarely releases mutex.
	addedMutex sync.Mutex
	added      []*stream
	addition   int

	mutex         sync.Mutex
	streams       map[int32]*stream
	lastID        int32
	scheduled     streamHeap
	timerDue      time.Duration
	isStopped     bool
	err           error // the first failure, which ends run
	readBuffer    []byte
	controlBuffer [controlBufferSize]byte
	vectors       [][]byte
}

func newEventLoop(totalQueuedBytes *atomic.Int64) (*eventLoop, error) {
	l := &eventLoop{
		totalQueuedBytes: totalQueuedBytes, streams: map[int32]*stream{}, timerDue: timerDisarmed,
		readBuffer: make([]byte, readBufferSize), vectors: make([][]byte, 0, maxChunksPerWrite),
	}
	var epollErr, timerErr, additionErr error
	l.addition, additionErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	l.epoll, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.timer, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	// Edge triggering reports each expiry and signal once, so neither needs a read.
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Pad: eventTimer}
	additionEvent := unix.EpollEvent{Events: event.Events, Pad: eventAddition}
	if err := errors.Join(epollErr, timerErr, additionErr, unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, l.timer, &event),
		unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, l.addition, &additionEvent)); err != nil {
		l.close()
		return nil, fmt.Errorf("create event loop: %w", err)
	}
	return l, nil
}

// run handles events until stop is called or the loop fails.
func (l *eventLoop) run() error {
	events := make([]unix.EpollEvent, maxEventsPerWait)
	for {
		count, err := unix.EpollWait(l.epoll, events, -1)
		if err != nil && !isRetryable(err) {
			return fmt.Errorf("epoll_wait: %w", err)
		}
		if isDone, err := l.handleEvents(events[:max(count, 0)]); isDone {
			return err
		}
	}
}

func (l *eventLoop) handleEvents(events []unix.EpollEvent) (isDone bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := readClock()
	l.adoptAddedLocked(now)
	for _, event := range events {
		if s := l.streams[event.Fd]; event.Pad == eventTimer {
			l.timerDue = timerDisarmed
		} else if s != nil {
			l.handleSocketEventLocked(s, event.Events, now)
		}
	}
	// A stream that is still due after its write is served again, so the bound lets reads run too.
	for range maxEventsPerWait {
		now = readClock()
		if len(l.scheduled) == 0 || l.scheduled[0].getDueTime() > now+deliveryTolerance {
			break
		}
		l.writeDestinationLocked(l.scheduled[0], now)
	}
	if len(l.scheduled) > 0 {
		l.wakeByLocked(l.scheduled[0].getDueTime() - deliveryTolerance/2)
	}
	return l.isStopped || l.err != nil, l.err
}

// handleSocketEventLocked serves the source of s, which s.reverse writes to.
func (l *eventLoop) handleSocketEventLocked(s *stream, events uint32, now time.Duration) {
	if s.reverse.isBlocked && events != unix.EPOLLIN {
		l.writeDestinationLocked(s.reverse, now)
	}
	if s.source.events&unix.EPOLLIN != 0 && events != unix.EPOLLOUT {
		l.readSourceLocked(s, now)
	}
}

func (l *eventLoop) readSourceLocked(s *stream, now time.Duration) {
	count, arrival, err := readWithTimestamp(s.source.descriptor, l.readBuffer, l.controlBuffer[:])
	previousBytes := s.queuedBytes
	if count > 0 {
		// The delay starts at the arrival, so that it includes the time that this loop took to wake up.
		arrivedAt := readClock()
		if !arrival.IsZero() {
			arrivedAt -= min(max(time.Since(arrival), 0), maxArrivalAge)
		}
		l.recordErrorLocked(s.enqueue(l.readBuffer[:count], arrivedAt))
	} else if !isRetryable(err) {
		s.isSourceClosed = true
	}
	l.totalQueuedBytes.Add(s.queuedBytes - previousBytes)
	l.scheduleLocked(s, now)
}

func (l *eventLoop) writeDestinationLocked(s *stream, now time.Duration) {
	l.unscheduleLocked(s)
	previousBytes := s.queuedBytes
	s.isBlocked = false
	err := s.writeDueChunks(now+deliveryTolerance, l.vectors)
	l.totalQueuedBytes.Add(s.queuedBytes - previousBytes)
	if s.hasWriteFailed = err != nil; s.hasWriteFailed {
		l.dropQueueLocked(s)
	}
	l.scheduleLocked(s, now)
}

// scheduleLocked registers what s waits for next. A stream with queued chunks is
// always either in the heap or waiting for EPOLLOUT, so a suspended read is always reconsidered.
func (l *eventLoop) scheduleLocked(s *stream, now time.Duration) {
	if s.hasEndedConnection() {
		l.closeConnectionLocked(s)
		return
	}
	if !s.isBlocked && len(s.queue) > 0 && s.heapIndex < 0 {
		heap.Push(&l.scheduled, s)
	}
	l.registerLocked(s, unix.EPOLLIN, s.canRead(now, l.totalQueuedBytes.Load()))
	l.registerLocked(s.reverse, unix.EPOLLOUT, s.isBlocked)
}

// unscheduleLocked must precede any change to the due time of s, which orders the heap.
func (l *eventLoop) unscheduleLocked(s *stream) {
	if s.heapIndex >= 0 {
		heap.Remove(&l.scheduled, s.heapIndex)
	}
}

// registerLocked adds event to those of the source of s, or removes it.
func (l *eventLoop) registerLocked(s *stream, event uint32, isEnabled bool) {
	target, operation := &s.source, unix.EPOLL_CTL_MOD
	events := target.events &^ event
	if isEnabled {
		events |= event
	}
	switch {
	case events == target.events:
		return
	case events == 0:
		// epoll reports errors and hangups even for an empty event mask.
		operation = unix.EPOLL_CTL_DEL
	case target.events == 0:
		operation = unix.EPOLL_CTL_ADD
	}
	target.events = events
	l.recordErrorLocked(unix.EpollCtl(l.epoll, operation, target.descriptor, &unix.EpollEvent{Events: events, Fd: s.id, Pad: eventSource}))
}

func (l *eventLoop) dropQueueLocked(s *stream) {
	l.unscheduleLocked(s)
	l.totalQueuedBytes.Add(-s.queuedBytes)
	s.queue, s.queuedBytes, s.isBlocked = nil, 0, false
}

// closeConnectionLocked ends s and its reverse.
func (l *eventLoop) closeConnectionLocked(s *stream) {
	for _, each := range [...]*stream{s, s.reverse} {
		l.dropQueueLocked(each)
		l.registerLocked(each, unix.EPOLLIN|unix.EPOLLOUT, false)
		delete(l.streams, each.id)
	}
	s.closeSockets()
	<-s.connectionSlots
}

// wakeByLocked makes run handle events no later than due.
func (l *eventLoop) wakeByLocked(due time.Duration) {
	if due >= l.timerDue {
		return
	}
	l.timerDue = due
	// A zero value would disarm the timer.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(due-readClock()), 1))}
	l.recordErrorLocked(unix.TimerfdSettime(l.timer, 0, &setting, nil))
}

func (l *eventLoop) recordErrorLocked(err error) {
	if l.err == nil {
		l.err = err
	}
}

// addStreamPair takes ownership of s and its reverse, whose conditions are current.
func (l *eventLoop) addStreamPair(s *stream) {
	l.addedMutex.Lock()
	l.added = append(l.added, s)
	l.addedMutex.Unlock()
	_, _ = unix.Write(l.addition, binary.NativeEndian.AppendUint64(nil, 1)) // it fails only after 2^64 signals
}

// adoptAddedLocked registers the added connections, and forwards their preambles.
func (l *eventLoop) adoptAddedLocked(now time.Duration) {
	l.addedMutex.Lock()
	added := l.added
	l.added = nil
	l.addedMutex.Unlock()
	for _, s := range added {
		for _, each := range [...]*stream{s, s.reverse} {
			l.lastID++
			each.id, l.streams[l.lastID] = l.lastID, each
		}
		if !s.isCut {
			l.recordErrorLocked(s.enqueue(s.link.Append(nil), now))
			l.totalQueuedBytes.Add(s.queuedBytes)
		}
		l.scheduleLocked(s, now)
		l.scheduleLocked(s.reverse, now)
	}
}

func (l *eventLoop) updateConditions(getConditions func(link) conditions) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := readClock()
	l.adoptAddedLocked(now)
	for _, s := range l.streams {
		l.unscheduleLocked(s)
		wasCut := s.isCut
		s.conditions = getConditions(s.link)
		switch {
		case s.isCut:
			l.dropQueueLocked(s)
			l.scheduleLocked(s, now)
		case wasCut:
			l.closeConnectionLocked(s)
		default:
			l.scheduleLocked(s, now)
		}
	}
	l.wakeByLocked(now)
}

func (l *eventLoop) stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStopped = true
	l.wakeByLocked(readClock())
}

// close releases all descriptors. run must not be running.
func (l *eventLoop) close() {
	for _, s := range l.streams {
		_ = unix.Close(s.source.descriptor)
	}
	for _, s := range l.added {
		s.closeSockets()
	}
	_ = unix.Close(l.addition)
	_ = unix.Close(l.timer)
	_ = unix.Close(l.epoll)
}
