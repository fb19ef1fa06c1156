package netbatch

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/net/eventloop"
)

const (
	socketEvents  = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	maxEventCount = 256
	// maxInputSize bounds what the Poller reads for one socket. Its reader fetches the rest itself.
	maxInputSize = 2048
)

// Poller watches sockets for its Loop. Apart from those of eventloop.Source, its methods are goroutine-safe.
type Poller struct {
	Loop *eventloop.Loop
	// Meter measures DispatchEvents.
	Meter  stagetime.Meter
	config Config
	// Go's poller watches immediateSet, through file. That set holds the sockets whose input is not
	// delayed, timer, and delayedSet, which is enabled only while timer is stopped.
	immediateSet, delayedSet, timer int
	file                            *os.File
	raw                             syscall.RawConn

	mutex    sync.RWMutex
	sockets  map[int32]*Socket // by descriptor
	isClosed bool

	// These belong to the worker that polls. woken is the sockets whose readers are to be woken.
	fetched                        []unix.EpollEvent
	tryFetch                       func(uintptr) bool
	immediateEvents, delayedEvents [maxEventCount]unix.EpollEvent
	input                          [maxInputSize]byte
	eventSockets                   [maxEventCount]*Socket
	woken                          []*Socket
}

// NewPoller starts a Poller.
func NewPoller(config Config) (*Poller, error) {
	if config.TakeMark == nil {
		config.TakeMark = func() uint64 { return 0 }
	}
	if config.GetIntervals == nil {
		config.GetIntervals = func() cadence.Intervals { return cadence.Intervals{} }
	}
	p := &Poller{config: config, sockets: map[int32]*Socket{}}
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
	p.tryFetch = func(uintptr) bool {
		p.fetched = takeEvents(p.immediateSet, p.immediateEvents[:])
		return len(p.fetched) > 0
	}
	if p.raw, err = p.file.SyscallConn(); err == nil {
		p.Loop, err = eventloop.NewLoop(p)
	}
	if err != nil {
		return nil, errors.Join(err, p.closeDescriptors())
	}
	return p, nil
}

func (p *Poller) watchDelayedSet(operation int) error {
	return controlSet(p.immediateSet, operation, p.delayedSet, unix.EPOLLIN|unix.EPOLLONESHOT)
}

// AdoptClient closes connection, which no other goroutine may be using, and returns its replacement.
func (p *Poller) AdoptClient(connection net.Conn) (*Socket, error) {
	return p.adoptSocket(connection, false)
}

// AdoptPeer is AdoptClient for a connection with another node. Its input is never delayed, and its task is urgent.
func (p *Poller) AdoptPeer(connection net.Conn) (*Socket, error) {
	return p.adoptSocket(connection, true)
}

func (p *Poller) adoptSocket(connection net.Conn, isPeer bool) (*Socket, error) {
	// Closing the original descriptor is the only way to remove it from Go's poller.
	defer connection.Close() //nolint:errcheck // nothing has been written that it could lose
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return nil, fmt.Errorf("netbatch: connection has type %T, expected *net.TCPConn", connection)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := newSocket(p, connection, isPeer)
	controlErr := raw.Control(func(original uintptr) { s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err = net.ErrClosed; !p.isClosed {
		err = controlSet(s.set, unix.EPOLL_CTL_ADD, s.descriptor, socketEvents)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(s.descriptor))
	}
	p.sockets[int32(s.descriptor)] = s
	return s, nil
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
	err := p.file.SetReadDeadline(time.Now())
	p.Loop.Close()
	return errors.Join(err, p.closeDescriptors())
}

func (p *Poller) closeDescriptors() error {
	return errors.Join(p.file.Close(), unix.Close(p.delayedSet), unix.Close(p.timer))
}

// FetchEvents implements eventloop.Source.
func (p *Poller) FetchEvents(mayWait bool) bool {
	if !mayWait {
		return p.tryFetch(0)
	}
	// Read waits for the set whenever the function returns false, and fails after Close.
	return p.raw.Read(p.tryFetch) == nil
}

// DispatchEvents implements eventloop.Source.
func (p *Poller) DispatchEvents() {
	p.Meter.StartTurn()
	defer p.Meter.EndTurn()
	events := p.fetched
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
	if len(p.woken) == 0 {
		return
	}
	mark, now := p.config.TakeMark(), time.Since(clockOrigin)
	for _, s := range p.woken {
		s.wakeReader(mark, now)
	}
	clear(p.woken)
	p.woken = p.woken[:0]
}

func (p *Poller) startInterval() {
	setTimer(p.timer, &unix.ItimerSpec{Value: unix.NsecToTimespec(max(p.config.GetIntervals().ClientPoll.Nanoseconds(), 1))})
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
