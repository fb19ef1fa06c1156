package transport

import (
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/message"
)

// Waking a peer's writer goroutine costs more than its write. So a sender writes to the socket itself if that
// cannot block, and leaves dialing, large batches and full sockets to the writer (journal/log-wakeups.md).

// maxDirectBytes bounds the queue that a sender writes itself, and so the time for which it does.
const maxDirectBytes = 128 << 10

// isSentAlone reports whether a message of kind is rarely followed by another to the same node, so that
// a new pass of the event loop would have nothing to coalesce.
func isSentAlone(kind message.Kind) bool {
	switch kind {
	case message.LinkPing, message.LinkPong, message.ZoneClockProbe, message.ZoneClockReply, message.ClockProbe, message.ReadIndexRequest,
		message.ReadRequest, message.ReadReply, message.StatementRequest, message.StatementReply:
		return true
	default:
		return false
	}
}

// unflushedPeers holds the peers that have had a Queue since the last Flush.
type unflushedPeers struct {
	mutex sync.Mutex
	peers []*peer
}

func (u *unflushedPeers) addPeer(p *peer) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch {
	case slices.Contains(u.peers, p):
	case p.isWideArea:
		u.peers = append(u.peers, p)
	default:
		// Local commits and reads wait for the messages inside the region.
		u.peers = slices.Insert(u.peers, 0, p)
	}
}

func (u *unflushedPeers) takePeers(buffer []*peer) []*peer {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	buffer, u.peers = append(buffer, u.peers...), u.peers[:0]
	return buffer
}

// Queue is Send, except that a message to another node may wait for the next Flush. One follows every
// call of Config.Deliver for a message from another node.
func (t *Transport) Queue(m message.Message) {
	p := t.routeMessage(m)
	if p != nil {
		t.unflushed.addPeer(p)
	}
}

// Flush sends the messages of earlier calls of Queue, with one write for each peer. It never blocks.
func (t *Transport) Flush() {
	const typicalPeerCount = 32 // a constant capacity keeps the buffer off the heap
	for _, p := range t.unflushed.takePeers(make([]*peer, 0, typicalPeerCount)) {
		p.flushQueue()
	}
}

func (p *peer) flushQueue() {
	if !p.tryWriteQueue() {
		p.wakeWriter()
	}
}

// tryWriteQueue reports whether it has left no work for the writer goroutine.
func (p *peer) tryWriteQueue() bool {
	c := p.outbound.Load()
	if c == nil || !c.mutex.TryLock() {
		return false
	}
	defer c.mutex.Unlock()
	if c.socket.HasUnwritten() || p.outbound.Load() != c {
		return false
	}
	batch, isTaken := p.swapQueue(c.batch, maxDirectBytes)
	if !isTaken {
		return false
	}
	c.socket.SetNonBlockingWrite(true)
	err := c.writeAndRecycle(batch)
	c.socket.SetNonBlockingWrite(false)
	return err == nil && !c.socket.HasUnwritten()
}
