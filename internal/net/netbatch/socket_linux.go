package netbatch

import (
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
)

// socket is a net.Conn. Its system calls never block, and are made under mutex so that none follows Close.
type socket struct {
	poller                      *Poller
	localAddress, remoteAddress net.Addr

	mutex sync.Mutex
	// descriptor is -1 after Close. set is the epoll set that holds it.
	descriptor, set int
	reader, writer  direction
	urgency         int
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
}

// direction is the waiting state of Read or of Write.
type direction struct {
	wakeup               sync.Cond
	isWaiting, isExpired bool
	deadlineTimer        *time.Timer
	// task, if it is set, is parked instead of waiting for wakeup.
	task *eventloop.Task
}

func newSocket(p *Poller, connection net.Conn) *socket {
	s := &socket{
		poller: p, localAddress: connection.LocalAddr(), remoteAddress: connection.RemoteAddr(),
		set: p.immediateSet, urgency: immediateUrgency, mayHaveInput: true,
	}
	if p.config.DelaysAllSockets {
		s.set = p.delayedSet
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

// BindTask implements Socket.
func (s *socket) BindTask(task *eventloop.Task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reader.task, s.writer.task = task, task
	task.AddHotRange(prefetch.GetObjectRange(s))
}

func (s *socket) newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: s.localAddress, Addr: s.remoteAddress, Err: cause}
}

func (s *socket) checkUsableLocked(operation string, d *direction) error {
	switch {
	case s.descriptor < 0:
		return s.newError(operation, net.ErrClosed)
	case d.isExpired:
		return s.newError(operation, os.ErrDeadlineExceeded)
	}
	return nil
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		switch err := s.checkUsableLocked("read", &s.reader); {
		case err != nil || len(buffer) == 0:
			return 0, err
		case s.isInputHeld:
			s.reader.wait()
		case s.inputOffset < len(s.input):
			length := copy(buffer, s.input[s.inputOffset:])
			s.inputOffset += length
			return length, nil
		case s.inputError != nil:
			return 0, s.inputError
		case s.mayHaveInput:
			if length := s.receiveLocked(buffer); length > 0 {
				s.mark = s.poller.config.TakeMark()
				return length, nil
			}
		case s.poller.config.DelaysAllSockets:
			s.reader.wait()
		default:
			start := time.Since(clockOrigin)
			s.reader.wait()
			prefetch.GetArrayRange(s.input, uintptr(len(s.input))).Prefetch()
			prefetch.GetArrayRange(buffer, uintptr(len(s.input))).Prefetch()
			// A task is also woken for reasons other than input.
			if s.inputOffset < len(s.input) {
				s.recordWaitLocked(time.Since(clockOrigin) - start)
			}
		}
	}
}

// clockOrigin lets time.Since read only the monotonic clock.
var clockOrigin = time.Now()

func (s *socket) receiveLocked(buffer []byte) int {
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
func (s *socket) handleEvent(events uint32, buffer []byte) bool {
	const hangUpEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer.isWaiting {
		s.writer.wake()
	}
	if events&(unix.EPOLLIN|hangUpEvents) == 0 || s.descriptor < 0 {
		return false
	}
	s.mayHaveInput, s.isHungUp = true, s.isHungUp || events&hangUpEvents != 0
	if !s.reader.isWaiting || s.inputOffset < len(s.input) || s.inputError != nil {
		return false
	}
	// Both arrive during the system call.
	prefetch.GetObjectRange(s.reader.task).Prefetch()
	prefetch.GetArrayRange(s.input, uintptr(len(s.input))).Prefetch()
	s.input, s.inputOffset = append(s.input[:0], buffer[:s.receiveLocked(buffer)]...), 0
	s.isInputHeld = len(s.input) > 0 || s.inputError != nil
	return s.isInputHeld
}

func (s *socket) wakeReader(mark uint64) {
	s.mutex.Lock()
	s.mark, s.isInputHeld = mark, false
	s.mutex.Unlock()
	s.reader.wake()
}

// ConsumeMark implements Socket.
func (s *socket) ConsumeMark() (mark uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	mark, s.mark = s.mark, 0
	return mark
}

func (s *socket) recordWaitLocked(duration time.Duration) {
	if duration < maxShortWaitIntervals*s.poller.config.Interval {
		s.setUrgencyLocked(min(s.urgency+shortWaitUrgency, maxUrgency))
	} else {
		s.setUrgencyLocked(max(s.urgency-1, 0))
	}
}

func (s *socket) setUrgencyLocked(urgency int) {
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
func (s *socket) Write(buffer []byte) (writtenLength int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		if err := s.checkUsableLocked("write", &s.writer); err != nil || writtenLength == len(buffer) {
			return writtenLength, err
		}
		switch length, errno := transferBytes(unix.SYS_SENDTO, s.descriptor, buffer[writtenLength:], unix.MSG_NOSIGNAL); errno {
		case 0:
			writtenLength += length
		case unix.EAGAIN:
			if !s.poller.config.DelaysAllSockets {
				s.setUrgencyLocked(maxUrgency)
			}
			s.writer.wait()
		default:
			return writtenLength, s.newError("write", os.NewSyscallError("sendto", errno))
		}
	}
}

// Close implements net.Conn.
func (s *socket) Close() error {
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

func (s *socket) setDeadlineLocked(d *direction, deadline time.Time) {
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

func (s *socket) setDeadlines(deadline time.Time, directions ...*direction) error {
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

func (s *socket) SetDeadline(t time.Time) error      { return s.setDeadlines(t, &s.reader, &s.writer) }
func (s *socket) SetReadDeadline(t time.Time) error  { return s.setDeadlines(t, &s.reader) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.setDeadlines(t, &s.writer) }
func (s *socket) LocalAddr() net.Addr                { return s.localAddress }
func (s *socket) RemoteAddr() net.Addr               { return s.remoteAddress }
