package logserver

import (
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

const (
	// maxInboxBytes is the volume of waiting messages from which further ones are dropped. Submit
	// messages are dropped from half of it, so that overload cannot displace Raft's messages.
	maxInboxBytes = 256 << 20
	// messageOverheadBytes is the cost of a waiting message beyond its sections.
	messageOverheadBytes = 1 << 10
)

// inbox holds the messages that wait for a pass.
type inbox struct {
	mutex        sync.Mutex
	messages     []queuedMessage
	byteCount    int
	droppedCount uint64
	// scheduledSequencers lists those for which IsSealScheduled held after the last pass. Their records wait for the pass that seals.
	scheduledSequencers []*sequencer.Sequencer
}

type queuedMessage struct {
	message.Message
	// record is set for a valid message whose Kind.IsSubmit.
	record sequencer.PreparedRecord
}

// Deliver is Queue, and causes a pass on another goroutine. Config.Send may call it.
func (r *Runner) Deliver(m message.Message) {
	if r.Queue(m) {
		r.requestPass()
	}
}

// Queue does the work for m that needs no pass: it answers a read index request, decodes a record or decompresses batches. It queues the rest
// without blocking, or drops it if the inbox is full. It reports whether ProcessQueued must follow, and does not call Config.Flush.
func (r *Runner) Queue(m message.Message) (needsPass bool) {
	// After an error, the pass repeats the step and reports it.
	queued := queuedMessage{Message: m}
	switch {
	case !r.server.config.Topology.HasNode(m.From):
	case m.Kind == message.ReadIndexRequest && r.server.handleReadIndexRequest(m) == nil:
		return false
	case m.Kind.IsSubmit():
		queued.record, _ = r.server.prepareRecord(m)
	case m.Kind == message.MirrorBatches:
		queued.Message, _ = feed.Decompress(m)
	}
	if len(queued.Public)+len(queued.Personal) >= minSlowBytes {
		r.noteSlowWork()
	}
	if needsPass = r.inbox.addMessage(queued); needsPass {
		r.passMeter.NoteQueued()
		r.hasEvents.Store(true)
	}
	return needsPass
}

// GetDroppedCount returns the number of messages that found the inbox full.
func (r *Runner) GetDroppedCount() uint64 {
	r.inbox.mutex.Lock()
	defer r.inbox.mutex.Unlock()
	return r.inbox.droppedCount
}

func (b *inbox) addMessage(m queuedMessage) (needsPass bool) {
	limit := maxInboxBytes
	if m.Kind.IsSubmit() {
		limit /= 2
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byteCount >= limit {
		b.droppedCount++
		return true
	}
	b.messages, b.byteCount = append(b.messages, m), b.byteCount+messageOverheadBytes+len(m.Public)+len(m.Personal)
	return b.needsPassLocked(m)
}

func (b *inbox) needsPassLocked(m queuedMessage) bool {
	return !slices.Contains(b.scheduledSequencers, m.record.Sequencer)
}

// swapMessages returns the waiting messages, and reuses buffer for later ones.
func (b *inbox) swapMessages(buffer []queuedMessage) []queuedMessage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	messages := b.messages
	b.messages, b.byteCount = buffer[:0], 0
	return messages
}

// finishPass reports whether a message that has arrived during the pass needs another.
func (b *inbox) finishPass(replicas []*replica) (needsPass bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.scheduledSequencers = b.scheduledSequencers[:0]
	for _, r := range replicas {
		if r.sequencer != nil && r.sequencer.IsSealScheduled() {
			b.scheduledSequencers = append(b.scheduledSequencers, r.sequencer)
		}
	}
	return slices.ContainsFunc(b.messages, b.needsPassLocked)
}
