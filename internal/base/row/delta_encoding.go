package row

import "github.com/domicile-db/domicile/internal/base/codec"

// Encode appends d.
func (d Delta) Encode(w *codec.Writer) {
	w.PutUint(uint64(d.Field))
	w.PutInt(d.Amount)
}

// DecodeDelta consumes a Delta.
func DecodeDelta(r *codec.Reader) Delta { return Delta{Field: int(r.GetUint()), Amount: r.GetInt()} }
