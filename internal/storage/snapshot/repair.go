package snapshot

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// A snapshot needs one replica without any damage. So a corrupt store first tries to replace only its damaged personal
// values, which any replica can supply, whatever the age of its checkpoint and its own damage.

// maxRepairedKeyCount bounds the keys of one request.
const maxRepairedKeyCount = 64

// RepairableStore is implemented by storage.ReplaceableStore.
type RepairableStore interface {
	IsCorrupt() bool
	FindDamagedValues(span txn.Span, maxBytes, maxKeyCount int) (keys []txn.Key, rest txn.Span, err error)
	TryRepairValues(key txn.Key, values personal.Values) (bool, error)
	Reopen() error
}

// valueRepair is one pass over a corrupt store. Each reply starts its next step.
type valueRepair struct {
	unread      txn.Span
	damagedKeys []txn.Key
	// askedCount is the number of replicas that have not supplied the first of damagedKeys, and replicaIndex selects the next.
	askedCount, replicaIndex int
	request                  chunkID
	requestedAt, advancedAt  txn.Time
	repairedCount            int
}

func (e *Endpoint) isStoreCorrupt() bool { return e.repairable != nil && e.repairable.IsCorrupt() }

func (e *Endpoint) startRepair(now txn.Time) {
	e.repair = &valueRepair{unread: txn.Span{Start: txn.Key{0}, End: endKey}, request: chunkID{transfer: e.config.Random.Uint64()}}
	e.startRepairRequest(now)
}

func (e *Endpoint) startRepairRequest(now txn.Time) {
	e.repair.request.number++
	e.repair.advancedAt = now
	e.sendRepairRequest(now)
}

func (e *Endpoint) sendRepairRequest(now txn.Time) {
	r := e.repair
	r.requestedAt = now
	e.config.Send(newRepairRequest(e.replicas[r.replicaIndex], r.request, r.damagedKeys))
}

func newRepairRequest(replica txn.NodeID, id chunkID, keys []txn.Key) message.Message {
	w := id.encode()
	codec.PutList(&w, keys, func(key txn.Key, w *codec.Writer) { w.PutBytes(key) })
	return message.Message{To: replica, Kind: message.ValueRepairRequest, Public: w}
}

func (e *Endpoint) tickRepair(now txn.Time) {
	if now.HasElapsed(e.repair.advancedAt, e.getFirstReplyTimeout()) {
		e.askNextReplica(now)
	} else if now.HasElapsed(e.repair.requestedAt, requestInterval) {
		e.sendRepairRequest(now)
	}
}

// askNextReplica starts a transfer if all have been asked.
func (e *Endpoint) askNextReplica(now txn.Time) {
	r := e.repair
	if r.askedCount++; r.askedCount == len(e.replicas) {
		e.startTransfer(now)
		return
	}
	r.replicaIndex = (r.replicaIndex + 1) % len(e.replicas)
	e.startRepairRequest(now)
}

// serveRepairRequest answers in every role, for as many keys as fit in a chunk. It sends no values for a row that it cannot read.
// Only a Source confirms, with txn.LostValue, that its row has a reference and lacks the value.
func (e *Endpoint) serveRepairRequest(role Role, m message.Message) {
	r := codec.NewReader(m.Public)
	id, keys := decodeChunkID(&r), codec.GetList(&r, txn.DecodeKey)
	if r.Finish() != nil || !slices.Contains(e.replicas, m.From) {
		e.config.Logger.Warn("dropped a repair request that is malformed or not from a replica", "from", m.From)
		return
	}
	var values codec.Writer
	for i := 0; i < len(keys) && len(values) < e.config.ChunkBytes; i++ {
		version, _ := e.config.Store.Get(keys[i])
		if role == Source {
			values.PutBytes(version.Personal.MarkMissing(version.Row))
		} else {
			values.PutBytes(version.Personal.RemoveLost())
		}
	}
	e.config.Send(message.Message{To: m.From, Kind: message.ValueRepairReply, Public: id.encode(), Personal: values})
}

func (e *Endpoint) receiveRepairReply(now txn.Time, m message.Message) (isRepaired bool, err error) {
	r, public, private := e.repair, codec.NewReader(m.Public), codec.NewReader(m.Personal)
	if r == nil || decodeChunkID(&public) != r.request || m.From != e.replicas[r.replicaIndex] {
		return false, nil
	}
	previousCount := r.repairedCount
	for len(r.damagedKeys) > 0 {
		isWritten, err := e.repairable.TryRepairValues(r.damagedKeys[0], private.GetBytes())
		if err != nil {
			return false, err
		} else if !isWritten {
			break
		}
		r.damagedKeys, r.repairedCount = r.damagedKeys[1:], r.repairedCount+1
	}
	switch {
	case len(r.damagedKeys) > 0 && r.repairedCount == previousCount:
		e.askNextReplica(now)
		return false, nil
	case len(r.damagedKeys) > 0:
	case r.unread.IsEmpty():
		return e.finishRepair(now)
	default:
		if r.damagedKeys, r.unread, err = e.repairable.FindDamagedValues(r.unread, e.config.ChunkBytes, maxRepairedKeyCount); err != nil {
			e.startTransfer(now)
			return false, nil //nolint:nilerr // Only a snapshot repairs the rows.
		}
	}
	r.askedCount = 0
	e.startRepairRequest(now)
	return false, nil
}

func (e *Endpoint) finishRepair(now txn.Time) (isRepaired bool, _ error) {
	if e.repair.repairedCount == 0 {
		e.startTransfer(now)
		return false, nil
	}
	e.config.Logger.Info("repaired damaged personal values from the other zones", "row_count", e.repair.repairedCount)
	e.repair, e.attemptCount = nil, 0
	err := e.repairable.Reopen()
	return err == nil, err
}
