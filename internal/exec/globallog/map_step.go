package globallog

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
)

// mapStepKind starts the program of a record that holds a placement.MapStep. Such a record satisfies commit.IsProposal, and
// no commit.ProposalKind has this value.
const mapStepKind = 0x80

// bucketMapsKey is the key of the change that stands for the bucket maps in an encoded History. No row has it.
var bucketMapsKey = txn.NewKey(txn.Global, 0).AppendNull()

// BuildMapStepRecord returns the record that carries step for the region of id.Origin.
func BuildMapStepRecord(step placement.MapStep, id txn.ID, expiry txn.Time) *txn.Record {
	w := codec.Writer{mapStepKind}
	step.Encode(&w)
	return &txn.Record{Header: txn.Header{ID: id, Expiry: expiry, Homes: txn.NewHomeSet(txn.Global), View: 1}, Program: w}
}

// GetBucketMaps returns the owners of the buckets in all eras through the newest, dropped ones included.
func (h *History) GetBucketMaps() *placement.BucketMaps { return h.maps }

// IsMapStep reports whether a record that satisfies commit.IsProposal holds a placement.MapStep instead.
func IsMapStep(record *txn.Record) bool { return bytes.HasPrefix(record.Program, []byte{mapStepKind}) }

// applyMapStep ignores a record that holds no valid step.
func (h *History) applyMapStep(era txn.Era, record *txn.Record) {
	if !IsMapStep(record) {
		return
	}
	r := codec.NewReader(record.Program[1:])
	if step := placement.DecodeMapStep(&r); r.Finish() == nil {
		h.maps = h.maps.ApplyStep(record.ID.Origin, era, step)
	}
}

// HasMapStep reports whether batch, which must be the next one, takes the map of region to another phase.
func (h *History) HasMapStep(batch *txn.Batch, region txn.Home) bool {
	fork := History{maps: h.maps}
	for _, entry := range batch.Entries {
		// Append reports a malformed record.
		if record, err := txn.DecodeRecord(entry.Record); err == nil && commit.IsProposal(&record.Header) {
			fork.applyMapStep(batch.Seal.Era, &record)
		}
	}
	return fork.maps.GetState(region).Version != h.maps.GetState(region).Version
}

// appendBucketMaps returns changes with the one for maps, unless those are initial.
func appendBucketMaps(changes []change, maps *placement.BucketMaps) []change {
	if maps.IsInitial() {
		return changes
	}
	var encoded change
	encoded.Key = bucketMapsKey
	maps.Encode((*codec.Writer)(&encoded.Row))
	return append(changes, encoded)
}

// removeBucketMaps is the inverse of appendBucketMaps. It makes r fail if the maps are malformed.
func (h *History) removeBucketMaps(changes []change, r *codec.Reader, topology *placement.Topology) []change {
	last := len(changes) - 1
	if last < 0 || !bytes.Equal(changes[last].Key, bucketMapsKey) {
		return changes
	}
	encoded := codec.NewReader(changes[last].Row)
	if h.maps = placement.DecodeBucketMaps(&encoded, topology); encoded.Finish() != nil {
		r.Fail()
	}
	return changes[:last]
}
