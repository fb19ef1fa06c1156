package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/purge"
	"github.com/domicile-db/domicile/internal/txn"
)

// DefaultOutboxBytes is the default of Config.OutboxBytes.
const DefaultOutboxBytes = 64 << 20

const (
	// noticeInterval is the time between repeats of a checkpoint notice, and between outbox sweeps.
	noticeInterval = 500 * time.Millisecond
	// maxSilentSweepCount is the number of sweeps without a notice after which a node counts as down.
	maxSilentSweepCount = 6
	// Above laggingOutboxFactor times Config.OutboxBytes, inputs are not retained for a lagging node
	// either. Above fullOutboxFactor times, the node takes no batches.
	laggingOutboxFactor, fullOutboxFactor = 4, 8
	// outboxEntryOverhead estimates the memory of an entry apart from its payload.
	outboxEntryOverhead = 200
	// outboxValueLifetime is how long an entry keeps personal values, which only an outcome needs.
	outboxValueLifetime = 30 * time.Second
)

// outboxEntry is the inputs that this node sent for a transaction that it has finished. Nodes
// checkpoint independently, so a writer that restarts may execute the transaction again after this
// node's rows have moved on, and a writer in another zone asks if its own reader is down. The entry
// lasts until every other writer has checkpointed its result in every zone.
type outboxEntry struct {
	inputs *sharedInputs
	// writers holds the indexes in the zone of the other writers, so the entry is valid on any replica.
	writers []int
}

func (entry *outboxEntry) measureBytes() int { return outboxEntryOverhead + len(entry.inputs.payload) }

// checkpointNotice says which transactions a node's durable checkpoint has finished: those that the
// frontiers cover in all their homes, other than the pending ones.
type checkpointNotice struct {
	frontiers []txn.Seal // by home; nil if there is no checkpoint
	pending   []txn.Position
	// purgePoint is set only in this node's own notice.
	purgePoint purge.Point
}

type outboxState struct {
	outbox map[txn.Position]*outboxEntry
	// outboxOrder holds the same entries. Its elements are never overwritten, so a checkpoint that
	// is being written can share them.
	outboxOrder     []*outboxEntry
	outboxByteCount int
	hasNewNotice    bool
	sweptAt         txn.Time
}

func (e *Engine) retainInputs(t *transaction) {
	if t.exchange.sent == nil {
		return
	}
	var writers []int
	for _, writer := range t.exchange.writers {
		if writer != e.Self {
			writers = append(writers, e.Topology.GetLocation(writer).Index)
		}
	}
	if writers != nil {
		e.addOutboxEntry(&outboxEntry{inputs: t.exchange.sent, writers: writers})
	}
}

func (s *outboxState) addOutboxEntry(entry *outboxEntry) {
	s.outbox[entry.inputs.position] = entry
	s.outboxOrder = append(s.outboxOrder, entry)
	s.outboxByteCount += entry.measureBytes()
}

func (e *Engine) getOutboxLimit() int { return cmp.Or(e.OutboxBytes, DefaultOutboxBytes) }

// IsOutboxFull reports whether the caller should stop appending batches, because two replicas of some
// buckets have stopped checkpointing and the inputs that they need cannot be discarded.
func (e *Engine) IsOutboxFull() bool { return e.outboxByteCount > fullOutboxFactor*e.getOutboxLimit() }

// buildNotice describes a checkpoint of the current state.
func (e *Engine) buildNotice() checkpointNotice {
	notice := checkpointNotice{purgePoint: e.buildPurgePoint()}
	for home := range e.homes {
		notice.frontiers = append(notice.frontiers, e.homes[home].frontier)
	}
	for t := range e.iteratePending {
		if t.exchange != nil && t.installed == t.record.Homes {
			notice.pending = append(notice.pending, t.position)
		}
	}
	slices.SortFunc(notice.pending, txn.Position.Compare)
	return notice
}

func (n *checkpointNotice) hasFinished(inputs *sharedInputs) bool {
	for home := range inputs.homes.All() {
		if int(home) >= len(n.frontiers) || !n.frontiers[home].Covers(inputs.position) {
			return false
		}
	}
	_, isPending := slices.BinarySearchFunc(n.pending, inputs.position, txn.Position.Compare)
	return !isPending
}

// receiveNotice keeps a peer's latest notice, which covers less than the one before if it lost its disk.
func (e *Engine) receiveNotice(m message.Message) error {
	r := codec.NewReader(m.Public)
	notice := checkpointNotice{frontiers: codec.GetList(&r, txn.DecodeSeal), pending: codec.GetList(&r, txn.DecodePosition)}
	if err := r.Finish(); err != nil {
		return err
	}
	peer := e.getPeer(m.From)
	e.hasNewNotice = e.hasNewNotice || !slices.Equal(peer.notice.frontiers, notice.frontiers) || len(peer.notice.pending) != len(notice.pending)
	peer.notice, peer.silentSweepCount = notice, 0
	return nil
}

// maintainOutbox repeats this node's notice, and drops the entries that need not be retained.
func (e *Engine) maintainOutbox(now txn.Time) {
	if !now.HasElapsed(e.sweptAt, noticeInterval) || len(e.peers) == 1 {
		return
	}
	e.sweptAt = now
	var w codec.Writer
	own := &e.getPeer(e.Self).notice
	codec.PutList(&w, own.frontiers, txn.Seal.Encode)
	codec.PutList(&w, own.pending, txn.Position.Encode)
	for peer := range e.iteratePeers {
		if e.findLocalReplica(peer.node) != e.Self {
			peer.silentSweepCount++
			e.Send(message.Message{To: peer.node, Kind: message.CheckpointNotice, Public: w})
		}
	}
	if !e.hasNewNotice && e.outboxByteCount <= e.getOutboxLimit() {
		return
	}
	e.hasNewNotice = false
	var retained []*outboxEntry
	// The oldest go first, so a node that installs a recent snapshot finds the inputs that follow it.
	for _, entry := range e.outboxOrder {
		if !slices.ContainsFunc(entry.writers, func(index int) bool { return e.isRetainedFor(index, entry.inputs) }) {
			delete(e.outbox, entry.inputs.position)
			e.outboxByteCount -= entry.measureBytes()
			continue
		}
		if retained = append(retained, entry); now.Sub(entry.inputs.position.Time) > outboxValueLifetime {
			entry.inputs.values = nil
		}
	}
	e.outboxOrder = retained
}

// isRetainedFor reports whether inputs must be kept for the writers at index in their zones. A large
// outbox does without one of them if the other two have checkpointed the result, because that one can
// then take a snapshot even if another zone loses its disks.
func (e *Engine) isRetainedFor(index int, inputs *sharedInputs) bool {
	var unfinished *peerState
	finishedCount := 0
	for _, zone := range e.peerStates {
		switch {
		case zone == nil:
		case zone[index].notice.hasFinished(inputs):
			finishedCount++
		default:
			unfinished = &zone[index]
		}
	}
	if unfinished == nil || finishedCount < 2 {
		return unfinished != nil
	}
	if unfinished.silentSweepCount > maxSilentSweepCount {
		return e.outboxByteCount <= e.getOutboxLimit()
	}
	return e.outboxByteCount <= laggingOutboxFactor*e.getOutboxLimit()
}
