package txn

import "github.com/domicile-db/domicile/internal/base/codec"

// Reference stands for one personal value in public data. It derives from the transaction that
// introduced the value, never from the value.
type Reference struct {
	Owner ID
	Slot  uint32
}

// Encode appends reference.
func (reference Reference) Encode(w *codec.Writer) {
	reference.Owner.Encode(w)
	w.PutUint(uint64(reference.Slot))
}

// DecodeReference consumes a Reference.
func DecodeReference(r *codec.Reader) Reference {
	return Reference{Owner: DecodeID(r), Slot: uint32(r.GetUint())}
}
