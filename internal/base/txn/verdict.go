package txn

import "github.com/domicile-db/domicile/internal/base/codec"

// Verdict states that what the cross-border record at Position read in one home is still current there. It is in the
// first batch of that home whose seal covers Position. A record that commits with a Verdict of each of its homes has
// their Writes as its effect. Any other is replayed.
type Verdict struct {
	Position Position
	// Buckets is that of the record's Header, so that every node with a part in the record gets the Verdict.
	Buckets []Bucket
	// Writes is the record's write set in the home. Its rows hold references, never personal values.
	Writes []byte
}

// Encode appends v.
func (v Verdict) Encode(w *codec.Writer) {
	v.Position.Encode(w)
	codec.PutList(w, v.Buckets, func(bucket Bucket, w *codec.Writer) { w.PutUint(uint64(bucket)) })
	w.PutBytes(v.Writes)
}

// DecodeVerdict consumes a Verdict.
func DecodeVerdict(r *codec.Reader) Verdict {
	return Verdict{
		Position: DecodePosition(r), Buckets: codec.GetList(r, func(r *codec.Reader) Bucket { return Bucket(r.GetUint() % BucketCount) }),
		Writes: r.GetBytes(),
	}
}

// RepairedResult replaces the results that the gateway computed for the resolved record with ID, because the leader has
// run its program again. Like those of any replay, they follow from the public sections alone.
type RepairedResult struct {
	ID      ID
	Results []byte
}

// Encode appends result.
func (result RepairedResult) Encode(w *codec.Writer) {
	result.ID.Encode(w)
	w.PutBytes(result.Results)
}

// DecodeRepairedResult consumes a RepairedResult.
func DecodeRepairedResult(r *codec.Reader) RepairedResult {
	return RepairedResult{ID: DecodeID(r), Results: r.GetBytes()}
}
