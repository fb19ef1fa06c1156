package netbatch

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/stagetime"
)

const (
	socketEvents  = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	maxEventCount = 256
	// maxInputSize bounds what the Poller reads for one socket. Its reader fetches the rest itself.
	maxInputSize = 2048
)

// Poller watches sockets on one goroutine. Its methods are goroutine-safe.
type Poller struct {
	// Meter measures that goroutine.
	Meter  stagetime.Meter
	config Config
	// Go's poller watches immediateSet, through file. That set holds the sockets whose input is not
	// delayed, timer, and delayedSet, which is enabled only while timer is stopped.
	immediateSet, delayedSet, timer int
	file                            *os.File
	stopped                         chan struct{}

	mutex    sync.RWMutex
	sockets  map[int32]*socket // by descriptor
	isClosed bool

	// These belong to the goroutine. woken is the sockets whose readers are to be woken.
	immediateEvents, delayedEvents [maxEventCount]unix.EpollEvent
	input                          [maxInputSize]byte
	eventSockets                   [maxEventCount]*socket
	woken                          []*socket
}

// NewPoller starts a Poller.
func NewPoller(config Config) (*Poller, error) {
	if config.Interval <= 0 {
		return nil, fmt.Errorf("netbatch: Interval is %v, expected a positive duration", config.Interval)
	}
	if config.TakeMark == nil {
		config.TakeMark = func() uint64 { return 0 }
	}
	p := &Poller{config: config, sockets: map[int32]*socket{}, stopped: make(chan struct{})}
	var errs [3]error
	p.immediateSet, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.delayedSet, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timer, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	err := errors.Join(errors.Join(errs[:]...), unix.SetNonblock(p.immediateSet, true),
		controlSet(p.immediateSet, unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN|unix.EPOLLET), p.watchDelayedSet(unix.EPOLL_CTL_ADD))
	if err != nil {
		_, _, _ = unix.Close(p.immediateSet), unix.Close(p.delayedSet), unix.Close(p.timer)
		return nil, fmt.Errorf("netbatch: %w", err)
	}
	p.file = os.NewFile(uintptr(p.immediateSet), "epoll")
	go p.run()
	return p, nil
}

func (p *Poller) watchDelayedSet(operation int) error {
	return controlSet(p.immediateSet, operation, p.delayedSet, unix.EPOLLIN|unix.EPOLLONESHOT)
}

// Adopt returns the connection to use instead of connection, which no other goroutine may be using. That
// is connection itself if it is not a TCP socket or cannot be taken over.
func (p *Poller) Adopt(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	s := newSocket(p, connection)
	raw, err := tcp.SyscallConn()
	if err != nil || raw.Control(func(original uintptr) { s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return connection
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || controlSet(s.set, unix.EPOLL_CTL_ADD, s.descriptor, socketEvents) != nil {
		_ = unix.Close(s.descriptor)
		return connection
	}
	p.sockets[int32(s.descriptor)] = s
	// Closing the original descriptor is the only way to remove it from Go's poller.
	_ = connection.Close()
	return s
}

// Close closes the sockets that are still open, and stops the Poller.
func (p *Poller) Close() error {
	p.mutex.Lock()
	sockets, wasClosed := p.sockets, p.isClosed
	p.sockets, p.isClosed = nil, true
	p.mutex.Unlock()
	if wasClosed {
		return nil
	}
	for _, s := range sockets {
		_ = s.Close()
	}
	err := p.file.Close()
	<-p.stopped
	return errors.Join(err, unix.Close(p.delayedSet), unix.Close(p.timer))
}

func (p *Poller) run() {
	defer close(p.stopped)
	raw, err := p.file.SyscallConn()
	for err == nil {
		// Read waits for the set whenever the function returns false, and fails once file is closed.
		err = raw.Read(func(uintptr) bool { return p.handleEvents() })
	}
}

// handleEvents reports whether immediateSet may have more events.
func (p *Poller) handleEvents() bool {
	p.Meter.StartTurn()
	defer p.Meter.EndTurn()
	events := takeEvents(p.immediateSet, p.immediateEvents[:])
	for i, event := range events {
		switch int(event.Fd) {
		case p.delayedSet:
			p.startInterval()
			p.collectDelayedInput()
		case p.timer:
			if p.collectDelayedInput() > 0 || p.watchDelayedSet(unix.EPOLL_CTL_MOD) != nil {
				p.startInterval()
			}
		default:
			p.collectInput(events[i : i+1])
		}
	}
	mark := p.config.TakeMark()
	for _, s := range p.woken {
		s.wakeReader(mark)
	}
	clear(p.woken)
	p.woken = p.woken[:0]
	return len(events) == maxEventCount
}

func (p *Poller) startInterval() {
	setTimer(p.timer, &unix.ItimerSpec{Value: unix.NsecToTimespec(p.config.Interval.Nanoseconds())})
}

func (p *Poller) collectDelayedInput() (eventCount int) {
	// A socket has one event at a time, so this bound is reached only under continuous input.
	const maxCallCount = 256
	for range maxCallCount {
		events := takeEvents(p.delayedSet, p.delayedEvents[:])
		p.collectInput(events)
		if eventCount += len(events); len(events) < maxEventCount {
			break
		}
	}
	return eventCount
}

func (p *Poller) collectInput(events []unix.EpollEvent) {
	sockets := p.eventSockets[:len(events)]
	p.mutex.RLock()
	for i, event := range events {
		sockets[i] = p.sockets[event.Fd]
		prefetch.GetObjectRange(sockets[i]).Prefetch()
	}
	p.mutex.RUnlock()
	for i, s := range sockets {
		if s != nil && s.handleEvent(events[i].Events, p.input[:]) {
			p.woken = append(p.woken, s)
		}
	}
	clear(sockets)
}

func (p *Poller) removeSocket(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.sockets, int32(descriptor))
}
