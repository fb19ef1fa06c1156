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

// ValueCopy asks Home to give the value of Source the new reference Target.
type ValueCopy struct {
	Home           Home
	Source, Target Reference
}

// Encode appends c.
func (c ValueCopy) Encode(w *codec.Writer) {
	w.PutByte(byte(c.Home))
	c.Source.Encode(w)
	c.Target.Encode(w)
}

// DecodeValueCopy consumes a ValueCopy.
func DecodeValueCopy(r *codec.Reader) ValueCopy {
	return ValueCopy{Home: Home(r.GetByte()), Source: DecodeReference(r), Target: DecodeReference(r)}
}
