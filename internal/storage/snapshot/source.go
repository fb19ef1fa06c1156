package snapshot

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// receiverTimeout is how long a source keeps a transfer without a request.
	receiverTimeout = 30 * time.Second
	// maxChangedKeyCount bounds the rows that wait to be sent again.
	maxChangedKeyCount = 2_000_000
	// rowOverhead estimates the encoded size of a row's position and lengths.
	rowOverhead = 24
)

// endKey is above the key of every row.
var endKey = txn.Key{0xFF}

// outgoingTransfer is the source's side of one transfer. Until hasState is set, the receiver will have
// the source's current row for each key below cursor that is not in changedKeys.
type outgoingTransfer struct {
	// id and reply are those of the newest chunk, which is repeated on request.
	id          chunkID
	reply       message.Message
	requestedAt txn.Time
	// isRebuild is set if the receiver is in another region, and so gets no personal value.
	isRebuild bool

	// unverified is the rows that the source must read before it sends any.
	unverified  txn.Span
	cursor      txn.Key
	changedKeys btree.Set[string]
	// hasState is set once all rows have been sent. state and personalState are the unsent parts of the
	// checkpoint that was the newest then.
	hasState             bool
	state, personalState []byte
}

// noteChanges records the rows of a new checkpoint. It returns false if too many wait.
func (t *outgoingTransfer) noteChanges(rows []storage.KeyVersion) bool {
	for i := 0; i < len(rows) && !t.hasState; i++ {
		if bytes.Compare(rows[i].Key, t.cursor) < 0 {
			t.changedKeys.Insert(string(rows[i].Key))
		}
	}
	return t.changedKeys.Len() <= maxChangedKeyCount
}

func (e *Endpoint) serveRequest(now txn.Time, role Role, m message.Message) error {
	r := codec.NewReader(m.Public)
	id, isReceiverCorrupt, index := decodeChunkID(&r), r.GetBool(), slices.Index(e.receivers, m.From)
	if r.Finish() != nil || index < 0 {
		e.config.Logger.Warn("dropped a snapshot request that is malformed or not from a replica", "from", m.From)
		return nil
	}
	refusal := message.Message{To: m.From, Kind: message.SnapshotRefusal, Public: id.encode()}
	t, isRebuild := e.outgoing[index], index >= len(e.replicas)
	if isRebuild {
		e.rebuildRequestedAt = now
	}
	isKnown := t != nil && t.id.transfer == id.transfer
	switch {
	case role != Source || !isKnown && id.number > 0:
		e.config.Send(refusal)
		return nil
	case !isKnown:
		// The receiver deletes its files at the first chunk, so there must be something to replace them.
		if state, _, err := e.config.Store.LoadState(); err != nil || !isComplete(state) {
			e.config.Send(refusal)
			return err
		}
		t = &outgoingTransfer{isRebuild: isRebuild, cursor: txn.Key{0}, unverified: txn.Span{Start: endKey, End: endKey}}
		if isReceiverCorrupt || isRebuild {
			t.unverified.Start = t.cursor
		}
	case id.number != t.id.number+1:
		if id.number == t.id.number {
			t.requestedAt = now
			e.config.Send(t.reply)
		}
		return nil
	}
	next, err := t.buildChunk(e.config.Store, e.config.ChunkBytes)
	if err != nil {
		e.outgoing[index] = nil
		e.config.Send(refusal)
		return err
	}
	next.mayLackValues = !e.HasAllValues()
	e.outgoing[index], t.id, t.reply, t.requestedAt = t, id, next.encode(m.From, id), now
	if isRebuild {
		t.reply.Personal = nil
	}
	e.config.Send(t.reply)
	return nil
}

func isComplete(state []byte) bool { return state != nil && string(state) != storage.IncompleteState }

// measureRow estimates the encoded size of stored.
func measureRow(stored *storage.KeyVersion) int {
	return rowOverhead + len(stored.Key) + len(stored.Row) + len(stored.Personal)
}

// verifyRows reads about maxBytes of t.unverified, which checks their checksums.
func (t *outgoingTransfer) verifyRows(store Store, maxBytes int) error {
	span := t.unverified
	t.unverified.Start = endKey
	return store.Scan(span, false, true, func(stored storage.KeyVersion) bool {
		if maxBytes <= 0 {
			t.unverified.Start = stored.Key
			return false
		}
		maxBytes -= measureRow(&stored)
		return true
	})
}

// buildChunk returns the next chunk. Changed rows go first, which keeps changedKeys small.
func (t *outgoingTransfer) buildChunk(store Store, maxBytes int) (next chunk, err error) {
	if !t.unverified.IsEmpty() {
		return chunk{isVerifying: true}, t.verifyRows(store, maxBytes)
	}
	byteCount := 0
	addRow := func(stored storage.KeyVersion) {
		next.rows = append(next.rows, stored)
		byteCount += measureRow(&stored)
	}
	for byteCount < maxBytes && t.changedKeys.Len() > 0 {
		key, _ := t.changedKeys.PopMin()
		version, err := store.Get(txn.Key(key))
		if err != nil {
			return chunk{}, err
		}
		addRow(storage.KeyVersion{Key: txn.Key(key), Version: version})
	}
	if span := (txn.Span{Start: t.cursor, End: endKey}); !span.IsEmpty() {
		t.cursor = endKey
		err = store.Scan(span, false, true, func(stored storage.KeyVersion) bool {
			if byteCount >= maxBytes {
				t.cursor = stored.Key
				return false
			}
			addRow(stored)
			return true
		})
	}
	if err != nil || t.changedKeys.Len() > 0 || !bytes.Equal(t.cursor, endKey) {
		return next, err
	}
	if !t.hasState {
		if t.state, t.personalState, err = store.LoadState(); err != nil {
			return chunk{}, err
		}
		if t.hasState = true; !isComplete(t.state) {
			return chunk{}, storage.ErrCorrupt
		}
		if t.isRebuild {
			t.state, t.personalState = removePersonalState(t.state, t.personalState), nil
		}
	}
	next.state, t.state = splitPrefix(t.state, maxBytes)
	next.personalState, t.personalState = splitPrefix(t.personalState, maxBytes)
	next.isLast = len(t.state)+len(t.personalState) == 0
	return next, nil
}

func splitPrefix(data []byte, maxBytes int) (prefix, rest []byte) {
	if len(data) <= maxBytes {
		return data, nil
	}
	return data[:maxBytes], data[maxBytes:]
}
