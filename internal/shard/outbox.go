package shard

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/txn"
)

// noticeInterval is the time between repeats of a checkpoint notice, and between outbox sweeps.
const noticeInterval = 500 * time.Millisecond

// outboxEntry is the inputs that this node sent for a transaction that it has finished. Nodes
// checkpoint independently, so a writer that restarts may execute the transaction again after this
// node's rows have moved on. The entry lasts until every writer has checkpointed its result.
type outboxEntry struct {
	inputs  *sharedInputs
	writers []txn.NodeID
}

// checkpointNotice says which transactions a node's durable checkpoint has finished: those that the
// frontiers cover in all their homes, other than the pending ones.
type checkpointNotice struct {
	frontiers []txn.Seal // by home; nil if there is no checkpoint
	pending   []txn.Position
}

type outboxState struct {
	outbox map[txn.Position]*outboxEntry
	// outboxOrder holds the same entries. Its elements are never overwritten, so a checkpoint that
	// is being written can share them.
	outboxOrder  []*outboxEntry
	notices      []checkpointNotice // by index in the zone, this node's own included
	hasNewNotice bool
	nextNoticeAt txn.Time
}

func (e *Engine) retainInputs(t *transaction) {
	if t.exchange.sent != nil && (len(t.exchange.writers) > 1 || t.exchange.writers[0] != e.Self) {
		e.addOutboxEntry(&outboxEntry{inputs: t.exchange.sent, writers: t.exchange.writers})
	}
}

func (s *outboxState) addOutboxEntry(entry *outboxEntry) {
	s.outbox[entry.inputs.position] = entry
	s.outboxOrder = append(s.outboxOrder, entry)
}

// buildNotice describes a checkpoint of the current state.
func (e *Engine) buildNotice() checkpointNotice {
	var notice checkpointNotice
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

func (e *Engine) getNotice(node txn.NodeID) *checkpointNotice {
	return &e.notices[e.Topology.GetLocation(node).Index]
}

// receiveNotice keeps a peer's notice. An outdated one is harmless: what it says stays true.
func (e *Engine) receiveNotice(m message.Message) error {
	r := codec.NewReader(m.Public)
	notice := checkpointNotice{frontiers: codec.GetList(&r, txn.DecodeSeal), pending: codec.GetList(&r, txn.DecodePosition)}
	if err := r.Finish(); err != nil {
		return err
	}
	known := e.getNotice(m.From)
	e.hasNewNotice = e.hasNewNotice || !slices.Equal(known.frontiers, notice.frontiers) || len(known.pending) != len(notice.pending)
	*known = notice
	return nil
}

// maintainOutbox repeats this node's notice, and drops the entries that no peer can need again.
func (e *Engine) maintainOutbox(now txn.Time) {
	if now < e.nextNoticeAt || len(e.peers) == 1 {
		return
	}
	e.nextNoticeAt = now.Add(noticeInterval)
	var w codec.Writer
	own := e.getNotice(e.Self)
	codec.PutList(&w, own.frontiers, txn.Seal.Encode)
	codec.PutList(&w, own.pending, txn.Position.Encode)
	for _, peer := range e.peers {
		if peer != e.Self {
			e.Send(message.Message{To: peer, Kind: message.CheckpointNotice, Public: w})
		}
	}
	if !e.hasNewNotice {
		return
	}
	e.hasNewNotice = false
	var retained []*outboxEntry
	for _, entry := range e.outboxOrder {
		if slices.ContainsFunc(entry.writers, func(writer txn.NodeID) bool {
			return writer != e.Self && !e.getNotice(writer).hasFinished(entry.inputs)
		}) {
			retained = append(retained, entry)
		} else {
			delete(e.outbox, entry.inputs.position)
		}
	}
	e.outboxOrder = retained
}
