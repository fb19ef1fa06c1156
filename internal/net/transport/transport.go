// Package transport carries messages between virtual nodes over TCP, best-effort. Each pair of them that
// exchanges messages has one connection. The dialer writes a Preamble, and then both write checksummed frames.
//
// It is the one place that enforces residency on links: the Personal part of a message is neither
// sent to nor accepted from another region.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/net/netbatch"
)

// Config holds the parameters of a Transport.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	// Endpoint is the incarnation of Self. The Transport sends and delivers nothing once Directory has another.
	Endpoint  Endpoint
	Directory Directory
	// Poller watches the connections. It must outlive the Transport.
	Poller *netbatch.Poller
	// Deliver receives each message. It is called concurrently: in one task of the event loop for each
	// connection, which reads nothing more while Deliver blocks, and inside Send for a message to
	// Self, where it must not block.
	Deliver func(message.Message)
	// AfterDelivery, unless nil, is called in a task of its own once the ready connections have delivered their messages.
	AfterDelivery func()
	// AdoptClusterVersion, unless nil, receives the version of a peer. The messages of that version are delivered once it has returned.
	AdoptClusterVersion func(clusterversion.Version)
	// BeforeFlush, unless nil, precedes the writes that follow the sessions' tasks. What it sends shares those writes.
	BeforeFlush func()
	// NewTLSConfig, if set, makes every connection use TLS. Its result must accept only the certificate
	// of the process host in the region of virtualNode, as a client and as a server.
	NewTLSConfig func(host, virtualNode txn.NodeID) *tls.Config
	// IdleTimeout, or a default for 0, is the least time without a message after which a connection is closed.
	IdleTimeout time.Duration
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Counters are a Transport's totals since it was created.
type Counters struct {
	// SentBytes counts the bytes written to all peers, framing included.
	SentBytes uint64
	// WideAreaSentBytes is the part of SentBytes that went to other regions.
	WideAreaSentBytes uint64
	// Writes counts the writes to sockets, each of which has one or more messages or a part of one.
	Writes uint64
	// DroppedMessages counts the messages discarded because of a full queue or a failed
	// dial or write.
	DroppedMessages uint64
	// RefusedConnections counts the connections closed for a wrong certificate or a protocol violation.
	RefusedConnections uint64
}

// Transport is one node's end of all its links. Its methods are goroutine-safe.
type Transport struct {
	config Config
	// peers is indexed by NodeID. An element is nil until its first use.
	peers []atomic.Pointer[peer]
	// creationMutex serializes the creation of peers with Close.
	creationMutex sync.Mutex
	lifetime      context.Context
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	unflushed     unflushedPeers
	// These callbacks run Config.AfterDelivery, Flush behind the peers' tasks, and Flush behind the sessions' tasks.
	afterDelivery, urgentFlush, normalFlush *eventloop.Task

	// serving is held for reading by each call of Serve.
	serving sync.RWMutex

	sentBytes, wideAreaSentBytes, droppedMessages, writeCount atomic.Uint64
	sentCounts                                                [math.MaxUint8 + 1]atomic.Uint64 // by message.Kind
	refusals                                                  refusalLog
}

// New returns a Transport that dials a peer on the first Send to it. The caller passes it connections with Serve.
func New(config Config) (*Transport, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	maxID := config.Topology.GetMaxNodeID()
	if config.Self == 0 || int(config.Self) > maxID {
		return nil, fmt.Errorf("transport: Self is %d, expected 1 to %d", config.Self, maxID)
	}
	t := &Transport{config: config, peers: make([]atomic.Pointer[peer], maxID+1)}
	loop := config.Poller.Loop
	t.urgentFlush = eventloop.NewCallback(loop, eventloop.Urgent, t.Flush)
	t.normalFlush = eventloop.NewCallback(loop, eventloop.Normal, func() { t.flushAfter(config.BeforeFlush) })
	t.afterDelivery = eventloop.NewCallback(loop, eventloop.Urgent, func() { t.flushAfter(config.AfterDelivery) })
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	return t, nil
}

func (t *Transport) flushAfter(callback func()) {
	if callback != nil {
		callback()
	}
	t.Flush()
}

// getPeer starts the writer goroutine of node, which is not Self, on its first call.
func (t *Transport) getPeer(node txn.NodeID) *peer {
	if p := t.peers[node].Load(); p != nil {
		return p
	}
	topology := t.config.Topology
	p := &peer{transport: t, node: node, isWideArea: !topology.MayHoldPersonal(node, topology.GetLocation(t.config.Self).Region), wakeup: make(chan struct{}, 1)}
	t.creationMutex.Lock()
	defer t.creationMutex.Unlock()
	if t.peers[node].CompareAndSwap(nil, p) && t.lifetime.Err() == nil {
		t.goroutines.Go(p.runWriter)
	}
	return t.peers[node].Load()
}

// Send is a message.Sender. It never blocks, and drops m if the queue of m.To is full. It panics if
// m.To is not a node, or if m has a Personal part and m.To is in another region.
// The messages of one pass of the event loop share a write.
func (t *Transport) Send(m message.Message) {
	p := t.routeMessage(m)
	switch {
	case p == nil:
	case isSentAlone(m.Kind) && !t.config.Poller.Loop.IsRunning():
		p.flushQueue()
	case m.Kind == message.ReadIndexRequest || m.Kind == message.DelegatedIndexRequest:
		// The round trip then overlaps the rest of the pass, whose requests all wait for it.
		t.unflushed.addPeer(p)
		t.urgentFlush.Wake()
	default:
		t.unflushed.addPeer(p)
		t.normalFlush.Wake()
	}
}

// routeMessage returns the peer in whose queue it has put m, or nil if it has delivered or dropped m.
func (t *Transport) routeMessage(m message.Message) *peer {
	m.From = t.config.Self
	if m.To == m.From {
		t.config.Deliver(m)
		return nil
	}
	if m.To == 0 || int(m.To) >= len(t.peers) {
		panic(fmt.Sprintf("transport: message of kind %d is addressed to unknown node %d", m.Kind, m.To))
	}
	p := t.getPeer(m.To)
	if p.isWideArea && len(m.Personal) > 0 {
		panic(fmt.Sprintf("transport: message of kind %d has a personal part, but node %d is in another region", m.Kind, m.To))
	}
	if !p.enqueueMessage(m) {
		t.droppedMessages.Add(1)
		return nil
	}
	return p
}

// GetCounters returns the current totals.
func (t *Transport) GetCounters() Counters {
	return Counters{
		SentBytes:          t.sentBytes.Load(),
		WideAreaSentBytes:  t.wideAreaSentBytes.Load(),
		Writes:             t.writeCount.Load(),
		DroppedMessages:    t.droppedMessages.Load(),
		RefusedConnections: t.refusals.count.Load(),
	}
}

// CountSentMessages returns the number of messages that have been written, for each kind that has any.
func (t *Transport) CountSentMessages() map[message.Kind]uint64 {
	counts := map[message.Kind]uint64{}
	for kind := range t.sentCounts {
		if count := t.sentCounts[kind].Load(); count > 0 {
			counts[message.Kind(kind)] = count
		}
	}
	return counts
}

// Close closes all connections, and waits for the calls of Deliver that they are
// making. Queued messages, and those sent to other nodes afterwards, are lost.
func (t *Transport) Close() {
	t.creationMutex.Lock()
	t.cancel()
	t.creationMutex.Unlock()
	t.goroutines.Wait()
	t.serving.Lock()
	defer t.serving.Unlock()
}
