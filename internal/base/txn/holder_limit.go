package txn

import "github.com/domicile-db/domicile/internal/base/codec"

// A home stores a personal value once for each row that holds it, and a replay does not know its size. The gateway measures
// the values of its dry run, so the record must keep a replay from storing any other value in many rows.

// DefaultHolderLimit is the number of written rows that may hold a value which is not in Record.HolderLimits. Replicas must
// agree on it, so it is part of the record format.
const DefaultHolderLimit = 4

// hasHolderLimitsBit is added to the encoding of Record.InputLimit if Record.HolderLimits follows it.
const hasHolderLimitsBit = 0x40

// HolderLimit is the number of written rows that may hold one personal value.
type HolderLimit struct {
	Reference Reference
	RowCount  uint32
}

func (l HolderLimit) encode(w *codec.Writer) {
	l.Reference.Encode(w)
	w.PutUint(uint64(l.RowCount))
}

func decodeHolderLimit(r *codec.Reader) HolderLimit {
	return HolderLimit{Reference: DecodeReference(r), RowCount: uint32(r.GetUint())}
}
