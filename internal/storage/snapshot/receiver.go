package snapshot

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	requestInterval = 400 * time.Millisecond
	// firstChunkTimeout is how long a source may take to send the first chunk. It doubles after each
	// round of silent sources, up to chunkTimeout.
	firstChunkTimeout = time.Second
	// chunkTimeout applies to the later chunks. It outlasts a checkpoint, during which a source is silent.
	chunkTimeout = 16 * time.Second
	// attemptsPerRepair is the number of failed transfers after which a corrupt store is read for damaged values again.
	attemptsPerRepair = 16
)

// incomingTransfer is the receiver's side of one transfer.
type incomingTransfer struct {
	source txn.NodeID
	// next is the chunk that was last requested, at requestedAt. The one before arrived at advancedAt.
	next                    chunkID
	requestedAt, advancedAt txn.Time
	timeout                 time.Duration
	isRefused, hasReset     bool
	// mayLackValues is set once a chunk has had chunk.mayLackValues.
	mayLackValues bool

	rowCount             int
	state, personalState []byte
}

func (e *Endpoint) tickIncoming(now txn.Time) {
	switch t := e.incoming; {
	case e.isConfirming():
		e.tickConfirmation(now)
	case e.repair != nil:
		e.tickRepair(now)
	case t != nil && !now.HasElapsed(t.requestedAt, requestInterval):
	case t != nil && !t.isRefused && !now.HasElapsed(t.advancedAt, t.timeout):
		e.requestChunk(now)
	case e.rebuild != nil && !now.HasElapsed(e.rebuild.rejectedAt, rebuildRetryInterval):
	case e.rebuild == nil && e.isStoreCorrupt() && e.attemptCount%attemptsPerRepair == 0:
		e.incoming = nil
		e.startRepair(now)
	default:
		e.startTransfer(now)
	}
}

func (e *Endpoint) getFirstReplyTimeout() time.Duration {
	return min(firstChunkTimeout<<min(e.attemptCount/len(e.replicas), 8), chunkTimeout)
}

func (e *Endpoint) startTransfer(now txn.Time) {
	e.repair, e.incoming = nil, &incomingTransfer{
		source: e.replicas[e.attemptCount%len(e.replicas)], next: chunkID{transfer: e.config.Random.Uint64()}, advancedAt: now,
		timeout: e.getFirstReplyTimeout(),
	}
	if e.rebuild != nil {
		e.incoming.source = e.rebuild.Source
	}
	e.attemptCount++
	e.requestChunk(now)
}

func (e *Endpoint) requestChunk(now txn.Time) {
	t := e.incoming
	t.requestedAt = now
	w := t.next.encode()
	w.PutBool(e.isStoreCorrupt())
	e.config.Send(message.Message{To: t.source, Kind: message.SnapshotRequest, Public: w})
}

func (e *Endpoint) receiveReply(now txn.Time, m message.Message) (isInstalled bool, err error) {
	t, r := e.incoming, codec.NewReader(m.Public)
	if decodeChunkID(&r) != t.next {
		return false, nil
	}
	if t.isRefused = m.Kind == message.SnapshotRefusal; t.isRefused {
		return false, nil
	}
	received, err := decodeChunk(&r, m.Personal, e.rebuild != nil)
	if err != nil {
		e.config.Logger.Warn("dropped a malformed snapshot chunk", "from", m.From, "error", err)
		return false, nil
	}
	t.next.number++
	t.advancedAt, t.timeout = now, chunkTimeout
	if !received.isLast {
		// The source reads the next chunk while this one is written.
		e.requestChunk(now)
	}
	if received.isVerifying {
		return false, nil
	}
	if !t.hasReset {
		t.hasReset = true
		e.config.Logger.Info("receiving a snapshot", "source", t.source)
		clear(e.outgoing)
		if err := e.resetStore(received.mayLackValues); err != nil {
			return false, err
		}
	}
	t.rowCount += len(received.rows)
	t.state, t.personalState = append(t.state, received.state...), append(t.personalState, received.personalState...)
	checkpoint := storage.Checkpoint{Rows: received.rows, State: []byte(storage.IncompleteState)}
	if err := e.completeValues(received.rows); err != nil {
		e.incoming = nil
		return false, err
	}
	if t.mayLackValues = t.mayLackValues || received.mayLackValues; received.isLast && e.salvage == nil {
		checkpoint.State, checkpoint.PersonalState, checkpoint.HasAllValues = t.state, t.personalState, !t.mayLackValues
	}
	if err := e.config.Store.WriteCheckpoint(checkpoint); err != nil {
		e.incoming = nil
		return false, err
	}
	if received.isLast && e.salvage != nil {
		return e.finishSalvage(now, t)
	}
	if received.isLast {
		e.config.Logger.Info("installed a snapshot", "source", t.source, "row_count", t.rowCount, "chunk_count", t.next.number)
		e.incoming, e.attemptCount = nil, 0
	}
	return received.isLast, nil
}
