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

// ValueCopy asks the home of Key to give the value of Source the new reference Target, or only to count it toward the
// limit of a record.
type ValueCopy struct {
	// Key is the row that is likeliest to hold Source.
	Key            Key
	Source, Target Reference
	// HolderCount is the number of times that the record's rows store Source.
	HolderCount int
}

// HasTarget reports whether c creates a reference.
func (c ValueCopy) HasTarget() bool { return c.Target != Reference{} }

// Encode appends c.
func (c ValueCopy) Encode(w *codec.Writer) {
	w.PutBytes(c.Key)
	c.Source.Encode(w)
	c.Target.Encode(w)
	w.PutUint(uint64(c.HolderCount))
}

// DecodeValueCopy consumes a ValueCopy.
func DecodeValueCopy(r *codec.Reader) ValueCopy {
	return ValueCopy{Key: DecodeKey(r), Source: DecodeReference(r), Target: DecodeReference(r), HolderCount: int(r.GetUint())}
}
