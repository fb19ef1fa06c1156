package netbatch

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/net/eventloop"
)

// A socket's urgency rises with each short wait for input and falls with each long one. Its input is
// delayed from when the urgency falls to 0 until it rises to immediateUrgency.
const (
	shortWaitUrgency = 2
	immediateUrgency = 8
	maxUrgency       = 16
	// maxShortWaitIntervals makes the average delay at most a quarter of a long wait.
	maxShortWaitIntervals = 2
	// maxTransferBytes bounds the time for which a system call holds a socket's mutex, which the Poller needs too.
	maxTransferBytes = 256 << 10
)

// ErrWouldBlock is the result of a non-blocking Read without input. As a temporary net.Error, it leaves a tls.Conn usable.
var ErrWouldBlock error = unix.EAGAIN

// Socket is a net.Conn. Its system calls never block, and are made under mutex so that none follows Close.
type Socket struct {
	// StallTimeout, if it is set before the first Write, replaces the write deadline. It bounds each wait for space in the send buffer.
	StallTimeout time.Duration

	poller                      *Poller
	localAddress, remoteAddress net.Addr
	isPeer                      bool

	mutex sync.Mutex
	// descriptor is -1 after Close. set is the epoll set that holds it.
	descriptor, set int
	reader, writer  direction
	urgency         int
	// waitStartedAt is when the reader ran out of input, or 0.
	waitStartedAt time.Duration
	// input[inputOffset:] is what the Poller has read, and inputError what ended it. isInputHeld is set
	// until the Poller has taken their mark.
	input       []byte
	inputOffset int
	inputError  error
	isInputHeld bool
	// mayHaveInput is set unless the kernel will report the next input by an event. It reports the end of
	// the input only once, which isHungUp records.
	mayHaveInput, isHungUp bool
	mark                   uint64
	// unwritten is what a non-blocking Write has left for the next blocking one.
	unwritten []byte
}

// direction is the waiting state of Read or of Write.
type direction struct {
	wakeup                              sync.Cond
	isWaiting, isExpired, isNonBlocking bool
	deadlineTimer                       *time.Timer
	// task, if it is set, is parked instead of waiting for wakeup.
	task *eventloop.Task
}

func newSocket(p *Poller, connection net.Conn, isPeer bool) *Socket {
	s := &Socket{
		poller: p, localAddress: connection.LocalAddr(), remoteAddress: connection.RemoteAddr(),
		set: p.immediateSet, urgency: immediateUrgency, mayHaveInput: true, isPeer: isPeer,
	}
	s.reader.wakeup.L, s.writer.wakeup.L = &s.mutex, &s.mutex
	return s
}

func (d *direction) wait() {
	d.isWaiting = true
	if d.task == nil {
		d.wakeup.Wait()
		prefetch.GetStackRange().Prefetch()
	} else {
		d.wakeup.L.Unlock()
		d.task.Park()
		d.wakeup.L.Lock()
	}
	d.isWaiting = false
}

func (d *direction) wake() {
	d.wakeup.Broadcast()
	d.task.Wake()
}

// StartTask runs body as a task of the Poller's Loop. Afterwards only that task may call Read, and Write if s is a client's. They
// park it instead of blocking. A client's task starts with the priority eventloop.Background, for its handshake.
func (s *Socket) StartTask(body func(*eventloop.Task)) {
	priority := eventloop.Background
	if s.isPeer {
		priority = eventloop.Urgent
	}
	eventloop.StartWithPriority(s.poller.Loop, priority, func(task *eventloop.Task) {
		s.mutex.Lock()
		if s.reader.task = task; !s.isPeer {
			s.writer.task = task
		}
		s.mutex.Unlock()
		task.AddHotRange(prefetch.GetObjectRange(s))
		body(task)
	})
}

// SetNonBlockingRead makes Read return ErrWouldBlock instead of waiting. Only the reader may call it.
func (s *Socket) SetNonBlockingRead(isOn bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reader.isNonBlocking, s.reader.isWaiting = isOn, false
}

// SetNonBlockingWrite makes Write keep what the kernel does not accept at once, since TLS cannot resume a write. The next
// blocking Write, even an empty one, sends that first. Only the writer may call it.
func (s *Socket) SetNonBlockingWrite(isOn bool) { s.writer.isNonBlocking = isOn }

// HasUnwritten reports whether a blocking Write must follow. Only the writer may call it.
func (s *Socket) HasUnwritten() bool { return len(s.unwritten) > 0 }

func (s *Socket) newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: s.localAddress, Addr: s.remoteAddress, Err: cause}
}

func (s *Socket) checkUsableLocked(operation string, d *direction) error {
	switch {
	case s.descriptor < 0:
		return s.newError(operation, net.ErrClosed)
	case d.isExpired:
		return s.newError(operation, os.ErrDeadlineExceeded)
	}
	return nil
}

// Read implements net.Conn.
func (s *Socket) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.reader.isWaiting = false; ; {
		switch err := s.checkUsableLocked("read", &s.reader); {
		case err != nil || len(buffer) == 0:
			return 0, err
		case s.isInputHeld || s.inputOffset == len(s.input) && s.inputError == nil && !s.mayHaveInput:
			if err := s.waitForInputLocked(); err != nil {
				return 0, err
			}
		case s.inputOffset < len(s.input):
			length := copy(buffer, s.input[s.inputOffset:])
			s.inputOffset += length
			return length, nil
		case s.inputError != nil:
			return 0, s.inputError
		default:
			if length := s.receiveLocked(buffer[:min(len(buffer), maxTransferBytes)]); length > 0 {
				if s.waitStartedAt = 0; !s.isPeer {
					s.mark = s.poller.config.TakeMark()
				}
				return length, nil
			}
		}
	}
}

// waitForInputLocked may return before there is any. A non-blocking reader remains registered for the next input.
func (s *Socket) waitForInputLocked() error {
	if s.waitStartedAt == 0 && !s.isPeer && !s.isInputHeld {
		s.waitStartedAt = time.Since(clockOrigin)
	}
	if s.reader.isNonBlocking {
		s.reader.isWaiting = true
		return ErrWouldBlock
	}
	s.reader.wait()
	return nil
}

// clockOrigin lets time.Since read only the monotonic clock.
var clockOrigin = time.Now()

func (s *Socket) receiveLocked(buffer []byte) int {
	length, errno := transferBytes(unix.SYS_RECVFROM, s.descriptor, buffer, 0)
	switch {
	case errno == unix.EAGAIN:
		s.mayHaveInput = false
	case errno != 0:
		s.inputError = s.newError("read", os.NewSyscallError("recvfrom", errno))
	case length == 0:
		s.inputError = io.EOF
	default:
		s.mayHaveInput = length == len(buffer) || s.isHungUp
	}
	return length
}

// handleEvent reads for a reader that waits, and reports whether the caller must call wakeReader.
func (s *Socket) handleEvent(events uint32, buffer []byte) bool {
	const hangUpEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer.isWaiting && events&(unix.EPOLLOUT|hangUpEvents) != 0 {
		s.writer.wake()
	}
	if events&(unix.EPOLLIN|hangUpEvents) == 0 || s.descriptor < 0 {
		return false
	}
	s.mayHaveInput, s.isHungUp = true, s.isHungUp || events&hangUpEvents != 0
	if !s.reader.isWaiting || s.inputOffset < len(s.input) || s.inputError != nil {
		return false
	}
	if s.isPeer {
		s.reader.wake()
		return false
	}
	// Both arrive during the system call.
	prefetch.GetObjectRange(s.reader.task).Prefetch()
	prefetch.GetArrayRange(s.input, uintptr(len(s.input))).Prefetch()
	s.input, s.inputOffset = append(s.input[:0], buffer[:s.receiveLocked(buffer)]...), 0
	s.isInputHeld = len(s.input) > 0 || s.inputError != nil
	return s.isInputHeld
}

func (s *Socket) wakeReader(mark uint64, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordWaitLocked(now - s.waitStartedAt)
	s.mark, s.isInputHeld, s.waitStartedAt = mark, false, 0
	s.reader.wake()
}

// ConsumeMark returns a result of Config.TakeMark from after all input so far had arrived. It returns
// 0 until more input arrives. Only the reader may call it.
func (s *Socket) ConsumeMark() (mark uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	mark, s.mark = s.mark, 0
	return mark
}

func (s *Socket) recordWaitLocked(duration time.Duration) {
	if interval := s.poller.config.GetIntervals().ClientPoll; interval == 0 || duration < maxShortWaitIntervals*interval {
		s.setUrgencyLocked(min(s.urgency+shortWaitUrgency, maxUrgency))
	} else {
		s.setUrgencyLocked(max(s.urgency-1, 0))
	}
}

func (s *Socket) setUrgencyLocked(urgency int) {
	set := s.set
	if s.urgency = urgency; urgency == 0 {
		set = s.poller.delayedSet
	} else if urgency >= immediateUrgency {
		set = s.poller.immediateSet
	}
	// Adding a descriptor reports its current state, so no event is lost.
	if set != s.set && s.descriptor >= 0 && controlSet(set, unix.EPOLL_CTL_ADD, s.descriptor, socketEvents) == nil {
		_ = controlSet(s.set, unix.EPOLL_CTL_DEL, s.descriptor, 0)
		s.set = set
	}
}

// Write implements net.Conn, but concurrent calls may interleave their bytes.
func (s *Socket) Write(buffer []byte) (writtenLength int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unwritten != nil {
		_, err = s.sendUnwrittenLocked()
	}
	if err == nil {
		writtenLength, err = s.sendLocked(buffer)
	}
	if errors.Is(err, ErrWouldBlock) {
		s.unwritten = append(s.unwritten, buffer[writtenLength:]...)
		return len(buffer), nil
	}
	return writtenLength, err
}

// FlushOrPark sends what a non-blocking Write has left. If the kernel accepts nothing, it parks the writer's task until there is space or
// that task is woken. Only a non-blocking writer may call it.
func (s *Socket) FlushOrPark() (writtenLength int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if writtenLength, err = s.sendUnwrittenLocked(); !errors.Is(err, ErrWouldBlock) {
		return writtenLength, err
	} else if writtenLength == 0 {
		s.waitForSpaceLocked()
	}
	return writtenLength, nil
}

func (s *Socket) sendUnwrittenLocked() (writtenLength int, err error) {
	writtenLength, err = s.sendLocked(s.unwritten)
	if s.unwritten = s.unwritten[writtenLength:]; len(s.unwritten) == 0 {
		s.unwritten = nil
	}
	return writtenLength, err
}

func (s *Socket) sendLocked(buffer []byte) (writtenLength int, err error) {
	for {
		if err := s.checkUsableLocked("write", &s.writer); err != nil || writtenLength == len(buffer) {
			return writtenLength, err
		}
		part := buffer[writtenLength:min(len(buffer), writtenLength+maxTransferBytes)]
		switch length, errno := transferBytes(unix.SYS_SENDTO, s.descriptor, part, unix.MSG_NOSIGNAL); {
		case errno == 0:
			if writtenLength += length; writtenLength < len(buffer) {
				s.mutex.Unlock()
				s.mutex.Lock()
			}
		case errno != unix.EAGAIN:
			return writtenLength, s.newError("write", os.NewSyscallError("sendto", errno))
		case s.writer.isNonBlocking:
			return writtenLength, ErrWouldBlock
		default:
			s.waitForSpaceLocked()
		}
	}
}

func (s *Socket) waitForSpaceLocked() {
	if s.setUrgencyLocked(maxUrgency); s.StallTimeout > 0 {
		s.setDeadlineLocked(&s.writer, time.Now().Add(s.StallTimeout))
	}
	if s.writer.wait(); s.StallTimeout > 0 && !s.writer.isExpired {
		s.setDeadlineLocked(&s.writer, time.Time{})
	}
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	descriptor := s.descriptor
	if descriptor < 0 {
		return s.newError("close", net.ErrClosed)
	}
	s.descriptor = -1
	for _, d := range [...]*direction{&s.reader, &s.writer} {
		s.setDeadlineLocked(d, time.Time{})
		d.wake()
	}
	_ = controlSet(s.set, unix.EPOLL_CTL_DEL, descriptor, 0)
	s.poller.removeSocket(descriptor)
	return unix.Close(descriptor)
}

func (s *Socket) setDeadlineLocked(d *direction, deadline time.Time) {
	if d.deadlineTimer != nil {
		d.deadlineTimer.Stop()
		d.deadlineTimer = nil
	}
	if d.isExpired = !deadline.IsZero() && time.Until(deadline) <= 0; d.isExpired {
		d.wake()
	} else if !deadline.IsZero() {
		var timer *time.Timer
		timer = time.AfterFunc(time.Until(deadline), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if d.deadlineTimer == timer {
				d.isExpired = true
				d.wake()
			}
		})
		d.deadlineTimer = timer
	}
}

func (s *Socket) setDeadlines(deadline time.Time, directions ...*direction) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return s.newError("set", net.ErrClosed)
	}
	for _, d := range directions {
		s.setDeadlineLocked(d, deadline)
	}
	return nil
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(t time.Time) error { return s.setDeadlines(t, &s.reader, &s.writer) }

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(t time.Time) error { return s.setDeadlines(t, &s.reader) }

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(t time.Time) error { return s.setDeadlines(t, &s.writer) }

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }
