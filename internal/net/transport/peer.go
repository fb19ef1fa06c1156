package transport

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// A queue accepts a message of any size while it is below both limits.
	maxQueuedBytes    = 32 << 20
	maxQueuedMessages = 1 << 16
	// maxWideAreaQueuedBytes replaces maxQueuedBytes for another region. It leaves room for the windows of two mirrors.
	maxWideAreaQueuedBytes = maxQueuedBytes + 2*64<<20

	minBackoff = 5 * time.Millisecond
	maxBackoff = 100 * time.Millisecond
)

// peer holds the state of both directions of the link with one node.
//
// A node dials only if it has a message and no open connection. If both do so at once, the node with the higher ID moves to the
// other's connection and closes its own. The lower one has written nothing there, because it keeps a connection until that ends.
type peer struct {
	transport  *Transport
	node       txn.NodeID
	isWideArea bool
	wakeup     chan struct{} // signalled when the writer goroutine has work
	// accepted is the newest connection that the peer has dialed. outbound is the one that the writer goroutine has selected.
	// Either is nil once it has ended.
	accepted, outbound      atomic.Pointer[connection]
	sendMeter, receiveMeter stagetime.Meter

	mutex       sync.Mutex
	queue       []message.Message
	queuedBytes int
}

func (p *peer) enqueueMessage(m message.Message) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasCapacity := (p.queuedBytes < maxQueuedBytes || p.isWideArea && p.queuedBytes < maxWideAreaQueuedBytes) && len(p.queue) < maxQueuedMessages
	if hasCapacity {
		p.queue = append(p.queue, m)
		p.queuedBytes += measureFrame(m)
	}
	return hasCapacity
}

func (p *peer) wakeWriter() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

// swapQueue returns the queued messages, and reuses the array of previous for the next ones. It does nothing if
// they exceed maxBytes.
func (p *peer) swapQueue(previous []message.Message, maxBytes int) (batch []message.Message, isTaken bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queuedBytes > maxBytes {
		return nil, false
	}
	batch, p.queue, p.queuedBytes = p.queue, previous[:0], 0
	return batch, true
}

// runWriter writes the queued messages until the Transport is closed.
func (p *peer) runWriter() {
	t := p.transport
	backoff := minBackoff
	for p.waitForMessages() {
		c, err := p.selectConnection()
		if err != nil {
			// A peer that returns after an outage has no use for a backlog of obsolete messages.
			dropped, _ := p.swapQueue(nil, math.MaxInt)
			t.droppedMessages.Add(uint64(len(dropped)))
		} else {
			start := time.Now()
			err = c.writeQueuedMessages()
			c.closeSocket()
			t.config.Logger.Debug("peer connection ended", "peer", p.node, "error", err)
			// A proxy that accepts and then closes each connection does not reset the backoff.
			if time.Since(start) > maxBackoff {
				backoff = minBackoff
			}
		}
		if !clock.SleepUnlessDone(t.lifetime, backoff) {
			return
		}
		backoff = min(2*backoff, maxBackoff)
	}
}

// waitForMessages returns true once the queue is not empty, or false if the Transport is closed.
func (p *peer) waitForMessages() bool {
	for {
		p.mutex.Lock()
		isEmpty := len(p.queue) == 0
		p.mutex.Unlock()
		if !isEmpty {
			return true
		}
		select {
		case <-p.wakeup:
		case <-p.transport.lifetime.Done():
			return false
		}
	}
}

func (p *peer) selectConnection() (*connection, error) {
	if c := p.accepted.Load(); c != nil {
		return c, nil
	}
	return p.dialConnection()
}

// replaceAccepted closes the previous connection that the peer has dialed, which may be half-open after a partition.
func (p *peer) replaceAccepted(c *connection) {
	if previous := p.accepted.Swap(c); previous != nil {
		previous.closeSocket()
	}
	p.wakeWriter()
}

// isDuplicate reports whether this node must give up c for the connection that the peer has dialed.
func (p *peer) isDuplicate(c *connection) bool {
	accepted := p.accepted.Load()
	return p.node < p.transport.config.Self && accepted != nil && accepted != c
}
