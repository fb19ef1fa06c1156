// Package transport carries messages between nodes over TCP, best-effort. Each ordered pair of
// nodes has one connection, on which only the dialer writes: a Preamble, then checksummed frames.
//
// It is the one place that enforces residency on links: the Personal part of a message is neither
// sent to nor accepted from another region.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/placement"
	"github.com/domicile-db/domicile/internal/txn"
)

// Config holds the parameters of a Transport.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	// Addresses holds the address at which Self dials each other node.
	Addresses map[txn.NodeID]string
	// Listener accepts the connections of other nodes. The Transport closes it.
	Listener net.Listener
	// Deliver receives each message. It is called concurrently: on one goroutine per inbound
	// connection, which reads nothing more while Deliver blocks, and inside Send for a message to
	// Self, where it must not block.
	Deliver func(message.Message)
	// NewTLSConfig, if set, makes every connection use TLS. Its result must accept only the certificate
	// of peer, as a client and as a server.
	NewTLSConfig func(peer txn.NodeID) *tls.Config
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Counters are a Transport's totals since it was created.
type Counters struct {
	// SentBytes counts the bytes written to all peers, framing included.
	SentBytes uint64
	// WideAreaSentBytes is the part of SentBytes that went to other regions.
	WideAreaSentBytes uint64
	// DroppedMessages counts the messages discarded because of their size, a full queue, or a failed
	// dial or write.
	DroppedMessages uint64
	// RefusedConnections counts the connections closed for a wrong certificate or a protocol violation.
	RefusedConnections uint64
}

// Transport is one node's end of all its links. Its methods are goroutine-safe.
type Transport struct {
	config     Config
	peers      []*peer // by NodeID; nil at 0 and at Self
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	sentBytes, wideAreaSentBytes, droppedMessages, refusedConnections atomic.Uint64
	// lastRefusalSecond is the Unix time at which a refusal was last logged.
	lastRefusalSecond atomic.Int64
}

// New starts accepting connections on config.Listener. It dials a peer on the first Send to it.
func New(config Config) (*Transport, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	nodeCount := config.Topology.NodeCount()
	if config.Self == 0 || int(config.Self) > nodeCount {
		return nil, fmt.Errorf("transport: Self is %d, expected 1 to %d", config.Self, nodeCount)
	}
	t := &Transport{config: config, peers: make([]*peer, nodeCount+1)}
	region := config.Topology.GetLocation(config.Self).Region
	for index := 1; index <= nodeCount; index++ {
		node := txn.NodeID(index)
		if node == config.Self {
			continue
		}
		if config.Addresses[node] == "" {
			return nil, fmt.Errorf("transport: Addresses has no entry for node %d", node)
		}
		t.peers[node] = &peer{
			transport: t, node: node, address: config.Addresses[node],
			isWideArea: !config.Topology.MayHoldPersonal(node, region),
			wakeup:     make(chan struct{}, 1),
		}
	}
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	for _, p := range t.peers {
		if p != nil {
			t.goroutines.Go(p.runWriter)
		}
	}
	t.goroutines.Go(t.acceptConnections)
	return t, nil
}

// Send is a message.Sender. It never blocks, and drops m if the queue of m.To is full. It panics if
// m.To is not a node, or if m has a Personal part and m.To is in another region.
func (t *Transport) Send(m message.Message) {
	m.From = t.config.Self
	if m.To == m.From {
		t.config.Deliver(m)
		return
	}
	if m.To == 0 || int(m.To) >= len(t.peers) {
		panic(fmt.Sprintf("transport: message of kind %d is addressed to unknown node %d", m.Kind, m.To))
	}
	p := t.peers[m.To]
	if p.isWideArea && len(m.Personal) > 0 {
		panic(fmt.Sprintf("transport: message of kind %d has a personal part, but node %d is in another region", m.Kind, m.To))
	}
	if size := len(m.Public) + len(m.Personal); size > MaxMessageSize {
		t.config.Logger.Error("dropped a message above the size limit", "kind", m.Kind, "size", size, "limit", MaxMessageSize)
		t.droppedMessages.Add(1)
		return
	}
	if !p.enqueueMessage(m) {
		t.droppedMessages.Add(1)
	}
}

// GetCounters returns the current totals.
func (t *Transport) GetCounters() Counters {
	return Counters{
		SentBytes:          t.sentBytes.Load(),
		WideAreaSentBytes:  t.wideAreaSentBytes.Load(),
		DroppedMessages:    t.droppedMessages.Load(),
		RefusedConnections: t.refusedConnections.Load(),
	}
}

// Close closes the listener and all connections, and waits for the calls of Deliver that they are
// making. Queued messages, and those sent to other nodes afterwards, are lost.
func (t *Transport) Close() error {
	t.cancel()
	err := t.config.Listener.Close()
	t.goroutines.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}
