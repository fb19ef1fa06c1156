// Package linkproxy emulates the network between the nodes of a cluster on one Linux machine. Every
// peer connection passes through it, so it can delay, cut and capture traffic without any cooperation
// from the nodes.
//
// It listens on one port for each destination node, and learns the source from transport's preamble.
// Peer connections carry data in one direction only, from the dialer.
package linkproxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
)

const (
	// descriptorsPerConnection leaves a third of the descriptors to listeners, parked connections and temporary duplicates.
	descriptorsPerConnection = 3
	handshakeTimeout         = 5 * time.Second
	// The event loop count was chosen by measurement: see journal/link-proxy.md.
	coresPerEventLoop = 8
	maxEventLoopCount = 8
)

// Node is the proxy's view of one node.
type Node struct {
	Region string
	// Listener accepts the connections that other nodes open to this node.
	Listener net.Listener
	// ForwardAddress is the address on which the node itself listens.
	ForwardAddress string
}

// Config configures a Proxy.
type Config struct {
	// Nodes is indexed by NodeID-1.
	Nodes []Node
	// GetDelay returns the one-way delay of a link when no fault applies to it.
	GetDelay func(source, destination txn.NodeID) time.Duration
	// CaptureDirectory, if not empty, receives the bytes between regions in <from>-<to>.bin.
	CaptureDirectory string
	Logger           *slog.Logger
}

// link is an ordered pair of nodes, with the virtual nodes that one connection joins.
type link = transport.Preamble

// Proxy forwards peer connections. Its methods are safe for concurrent use.
type Proxy struct {
	config   Config
	captures captureFiles
	loops    []*eventLoop
	// nodes is Config.Nodes and those of AddNode, which signals nodeAdded.
	nodes     atomic.Pointer[[]Node]
	nodeAdded chan struct{}
	// connectionSlots leaves further connections in the kernel's queues, where they need no descriptor. The nodes of a
	// large cluster all call each other when they start, and those connections soon end.
	connectionSlots chan struct{}

	mutex  sync.Mutex // acquired before any eventLoop.mutex
	faults []Fault
	// parked holds the newest connection that was opened on each cut link, unread until the heal.
	parked map[link]net.Conn
}

// New returns a proxy that forwards once Run is called. Run releases its resources.
func New(config Config) (*Proxy, error) {
	var descriptorLimit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptorLimit); err != nil {
		return nil, err
	}
	captures, err := openCaptureFiles(config.CaptureDirectory, config.Nodes)
	if err != nil {
		return nil, err
	}
	p := &Proxy{config: config, captures: captures, parked: map[link]net.Conn{}, nodeAdded: make(chan struct{}, 1)}
	p.connectionSlots = make(chan struct{}, descriptorLimit.Cur/descriptorsPerConnection)
	p.nodes.Store(&config.Nodes)
	totalQueuedBytes := new(atomic.Int64)
	for range min(1+(runtime.GOMAXPROCS(0)-1)/coresPerEventLoop, maxEventLoopCount) {
		loop, err := newEventLoop(totalQueuedBytes)
		if err != nil {
			return nil, errors.Join(err, p.close())
		}
		p.loops = append(p.loops, loop)
	}
	return p, nil
}

// Run forwards traffic until ctx ends, then closes the listeners and all connections. It stops with
// an error if a capture file cannot be written, since a search of an incomplete capture proves nothing.
func (p *Proxy) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, loop := range p.loops {
		group.Go(loop.run)
	}
	for acceptingCount := 0; ctx.Err() == nil; {
		for ; acceptingCount < len(p.listNodes()); acceptingCount++ {
			destination := txn.NodeID(acceptingCount + 1)
			group.Go(func() error { return p.acceptConnections(ctx, group, destination) })
		}
		select {
		case <-ctx.Done():
		case <-p.nodeAdded:
		}
	}
	for _, node := range p.listNodes() {
		_ = node.Listener.Close()
	}
	for _, loop := range p.loops {
		loop.stop()
	}
	return errors.Join(group.Wait(), p.close())
}

func (p *Proxy) close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeParkedLocked()
	for _, loop := range p.loops {
		loop.close()
	}
	p.loops = nil
	return p.captures.close()
}

func (p *Proxy) closeParkedLocked() {
	for _, connection := range p.parked {
		_ = connection.Close()
	}
	clear(p.parked)
}

func (p *Proxy) acceptConnections(ctx context.Context, group *errgroup.Group, destination txn.NodeID) error {
	for {
		connection, err := p.listNodes()[destination-1].Listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("accept for node %d: %w", destination, err)
		}
		select {
		case p.connectionSlots <- struct{}{}:
		case <-ctx.Done():
			return connection.Close()
		}
		group.Go(func() error {
			if err := p.openStream(ctx, connection, destination); err != nil {
				_ = connection.Close()
				<-p.connectionSlots
				// A refused connection is the normal state of a stopped node.
				if !errors.Is(err, unix.ECONNREFUSED) && ctx.Err() == nil {
					p.config.Logger.Warn("dropped a connection", "destination", destination, "error", err)
				}
			}
			return nil
		})
	}
}

// openStream connects source to the destination node, and passes both sockets to an event loop.
func (p *Proxy) openStream(ctx context.Context, source net.Conn, destination txn.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stopInterrupt := context.AfterFunc(ctx, func() { _ = source.SetReadDeadline(time.Now()) })
	preamble, err := transport.ReadPreamble(source)
	stopInterrupt()
	if err != nil {
		return err
	}
	if preamble.Destination != destination || !p.hasNode(preamble.Source) {
		return fmt.Errorf("preamble has source %d and destination %d", preamble.Source, preamble.Destination)
	}
	if p.parkIfCut(preamble, source) {
		<-p.connectionSlots
		return nil
	}

	from, to := p.listNodes()[preamble.Source-1], p.listNodes()[destination-1]
	target, err := new(net.Dialer).DialContext(ctx, "tcp", to.ForwardAddress)
	if err != nil {
		return err
	}
	s, err := newStreamPair(preamble, source, target)
	if err != nil {
		return err
	}
	s.connectionSlots, s.reverse.connectionSlots = p.connectionSlots, p.connectionSlots
	s.capture, s.reverse.capture = p.captures[regionPair{from.Region, to.Region}], p.captures[regionPair{to.Region, from.Region}]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s.conditions, s.reverse.conditions = p.getConditionsLocked(s.link), p.getConditionsLocked(s.reverse.link)
	// The connections that a node has dialed share a loop, so that one wakeup serves much of a broadcast.
	p.loops[int(preamble.Source)%len(p.loops)].addStreamPair(s)
	return nil
}

func (p *Proxy) parkIfCut(l link, source net.Conn) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.getConditionsLocked(l).isCut {
		return false
	}
	if previous := p.parked[l]; previous != nil {
		_ = previous.Close()
	}
	p.parked[l] = source
	return true
}

func (p *Proxy) hasNode(node txn.NodeID) bool { return node >= 1 && int(node) <= len(p.listNodes()) }
