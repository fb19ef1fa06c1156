package shard

import (
	"fmt"
	"math"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/storage"
)

// StoredState is the public part of a Snapshot, for a reader that runs no Engine.
type StoredState struct {
	// Frontiers is indexed by home. The rows reflect the records that it covers, apart from Pending and Sweeps.
	Frontiers []txn.Seal
	Pending   []StoredRecord
	// Sweeps holds committed erasures, which have yet to clear the references in their spans.
	Sweeps []StoredRecord
	Pinned []PinnedKey

	outbox outboxChunks
}

// StoredRecord is a record that the logs of Accepted hold.
type StoredRecord struct {
	Record   txn.Record
	Position txn.Position
	Accepted txn.HomeSet
	Verdicts Verdicts
	// Unfinished is set in a pending record of a checkpoint. Its rows reflect the record in the other homes, unless a further
	// element of StoredState.Pending names them.
	Unfinished txn.HomeSet
}

// PinnedKey is a key that a pending record reads below its newest write.
type PinnedKey struct {
	Key txn.Key
	// Versions ascends to the stored row. Adds follow that, and have executed above a pending record.
	Versions []storage.Version
	Adds     []StoredAdd
}

// StoredAdd is an executed bounded add.
type StoredAdd struct {
	Position txn.Position
	Deltas   []row.Delta
}

// DecodeStoredState consumes what Snapshot.Encode appended, as Engine.Restore does.
func DecodeStoredState(r *codec.Reader, topology *placement.Topology) (s StoredState, err error) {
	commit.NewEvidence(topology, 0).Restore(r)
	for range topology.GetHomes().All() {
		s.Frontiers = append(s.Frontiers, txn.DecodeSeal(r))
		_, _, _ = r.GetInt(), DecodeDigestWindow(r), codec.GetList(r, DecodeDigestWindow)
	}
	for range r.GetCount() {
		_, _ = txn.DecodeKey(r), txn.DecodePosition(r) // a relation's newest deletion
	}
	s.Pinned = codec.GetList(r, decodePinnedKey)
	for range r.GetCount() {
		stored := StoredRecord{Position: txn.DecodePosition(r)}
		if stored.Record, err = txn.DecodeRecord(r.GetBytes()); err != nil {
			return s, fmt.Errorf("pending record at %v in shard checkpoint: %w", stored.Position, err)
		}
		stored.Accepted, stored.Verdicts = decodeAccepted(r)
		stored.Unfinished = stored.Record.Homes
		if _, isDetached := decodeInstalled(r); isDetached {
			stored.Accepted, stored.Unfinished = stored.Record.Homes, stored.Accepted
		}
		if (&transaction{record: stored.Record}).isSweep() {
			s.Sweeps = append(s.Sweeps, stored)
		} else {
			s.Pending = append(s.Pending, stored)
		}
	}
	s.outbox.restore(r, math.MaxInt)
	return s, r.Err()
}

func decodePinnedKey(r *codec.Reader) PinnedKey {
	pinned := PinnedKey{Key: txn.DecodeKey(r), Versions: codec.GetList(r, func(r *codec.Reader) storage.Version {
		return storage.Version{Position: txn.DecodePosition(r), Row: r.GetBytes()}
	}), Adds: codec.GetList(r, decodeStoredAdd)}
	if len(pinned.Versions) == 0 {
		r.Fail()
	}
	return pinned
}

func decodeStoredAdd(r *codec.Reader) StoredAdd {
	return StoredAdd{Position: txn.DecodePosition(r), Deltas: codec.GetList(r, row.DecodeDelta)}
}

// FindRetainedInputs returns what the node has read for a record that it has finished, if it still keeps that for
// another node, or nil. isOwned selects the keys that the node stores.
func (s *StoredState) FindRetainedInputs(finished *StoredRecord, isOwned func(txn.Key) bool) *workspace.Inputs {
	retained, _ := s.outbox.find(finished.Position)
	if len(retained.payload) == 0 {
		return nil
	}
	r, keys := codec.NewReader(retained.payload), finished.Record.Footprint.Keys
	inputs := &workspace.Inputs{Keys: make([]workspace.KeyInput, len(keys))}
	for i := range keys {
		if isOwned(keys[i].Key) {
			inputs.Keys[i] = workspace.KeyInput{Row: r.GetBytes(), High: r.GetBytes()}
		}
	}
	inputs.SpanRows = codec.GetList(&r, func(r *codec.Reader) workspace.Write {
		return workspace.Write{Key: txn.DecodeKey(r), Row: r.GetBytes()}
	})
	if r.Finish() != nil {
		return nil
	}
	return inputs
}
