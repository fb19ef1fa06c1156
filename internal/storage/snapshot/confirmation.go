package snapshot

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Without its seed, a plain entry is verified by its key. So if its row has moved since the old checkpoint, the receiver cannot tell its
// value from a damaged one. Before it deletes the old files, it asks its replicas, and keeps each such value that one of them has too.

// maxConfirmationCount bounds the references of one request.
const maxConfirmationCount = 256

// valueConfirmation is the last step of a transfer whose rows are durable.
type valueConfirmation struct {
	transfer *incomingTransfer
	// The current request is for the first of references.
	references              []txn.Reference
	request                 chunkID
	awaitedReplicas         []txn.NodeID
	requestedAt, advancedAt txn.Time
	confirmed               map[txn.Reference][]byte
}

func (c *valueConfirmation) listRequested() []txn.Reference {
	return c.references[:min(len(c.references), maxConfirmationCount)]
}

func (e *Endpoint) startConfirmation(now txn.Time, t *incomingTransfer) {
	e.salvage.confirmation = &valueConfirmation{
		transfer: t, references: slices.Collect(maps.Keys(e.salvage.unverified)), request: chunkID{transfer: e.config.Random.Uint64()},
		advancedAt: now, confirmed: map[txn.Reference][]byte{}, awaitedReplicas: slices.Clone(e.replicas),
	}
	e.tickConfirmation(now)
}

func (e *Endpoint) isConfirming() bool { return e.salvage != nil && e.salvage.confirmation != nil }

func (e *Endpoint) tickConfirmation(now txn.Time) {
	c := e.salvage.confirmation
	if !now.HasElapsed(c.requestedAt, requestInterval) {
		return
	}
	c.requestedAt = now
	w := c.request.encode()
	codec.PutList(&w, c.listRequested(), txn.Reference.Encode)
	for _, replica := range e.replicas {
		e.config.Send(message.Message{To: replica, Kind: message.ValueConfirmationRequest, Public: w})
	}
}

// findCandidate returns what the old files have for reference, verified or not, or nil.
func (e *Endpoint) findCandidate(reference txn.Reference) ([]byte, error) {
	if e.salvage == nil {
		return nil, nil
	}
	verified, unverified, err := e.salvage.FindValue(nil, reference)
	return append(slices.Clip(verified), unverified...), err
}

// serveConfirmationRequest replies with hashes, which are personal data too. A replica that has deleted its old files confirms nothing, and
// supplies its values to the backfill instead.
func (e *Endpoint) serveConfirmationRequest(m message.Message) error {
	r := codec.NewReader(m.Public)
	id, references := decodeChunkID(&r), codec.GetList(&r, txn.DecodeReference)
	if r.Finish() != nil || !slices.Contains(e.replicas, m.From) {
		e.config.Logger.Warn("dropped a confirmation request that is malformed or not from a replica", "from", m.From)
		return nil //nolint:nilerr // Only an error of the Store stops the node.
	}
	var hashes codec.Writer
	for _, reference := range references {
		candidate, err := e.findCandidate(reference)
		if err != nil {
			return err
		}
		hashes.PutFixed64(xxhash.Sum64(candidate))
	}
	e.config.Send(message.Message{To: m.From, Kind: message.ValueConfirmationReply, Public: id.encode(), Personal: hashes})
	return nil
}

// receiveConfirmationReply stops waiting for a replica that has been silent for chunkTimeout.
func (e *Endpoint) receiveConfirmationReply(now txn.Time, m message.Message) (isInstalled bool, _ error) {
	public, hashes := codec.NewReader(m.Public), codec.NewReader(m.Personal)
	if !e.isConfirming() || decodeChunkID(&public) != e.salvage.confirmation.request || !slices.Contains(e.replicas, m.From) {
		return false, nil
	}
	c := e.salvage.confirmation
	for _, reference := range c.listRequested() {
		if candidate, err := e.findCandidate(reference); err != nil {
			return false, err
		} else if xxhash.Sum64(candidate) == hashes.GetFixed64() {
			c.confirmed[reference] = candidate
		}
	}
	if c.awaitedReplicas = slices.DeleteFunc(c.awaitedReplicas, func(id txn.NodeID) bool { return id == m.From }); len(c.awaitedReplicas) == 0 {
		c.advancedAt = now
	} else if !now.HasElapsed(c.advancedAt, chunkTimeout) {
		return false, nil
	}
	if c.references = c.references[len(c.listRequested()):]; len(c.references) > 0 {
		c.request.number, c.requestedAt, c.awaitedReplicas = c.request.number+1, 0, slices.Clone(e.replicas)
		e.tickConfirmation(now)
		return false, nil
	}
	e.salvage.confirmation = nil
	if err := e.storeFoundValues(c.confirmed); err != nil {
		return false, err
	}
	return e.installSalvagedCheckpoint(c.transfer)
}
