package sql

import (
	"encoding/binary"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// descriptor identifies a compiled statement, both in a program and in the cache:
//
//	fixed64  fingerprint of the dependencies; 0 in the cache key of the newest compilation
//	varint   the number of trailing parameters that are lifted literals
//	bytes    the declared value.Kind of each parameter
//	rest     the canonical text
type descriptor []byte

const fingerprintBytes = 8

func newDescriptor(kinds []value.Kind, literalCount int, text string) descriptor {
	w := make(codec.Writer, 0, 16+len(kinds)+len(text))
	w.PutFixed64(0)
	w.PutCount(literalCount)
	codec.PutList(&w, kinds, func(kind value.Kind, w *codec.Writer) { w.PutByte(byte(kind)) })
	return append(descriptor(w), text...)
}

func (d descriptor) withFingerprint(fingerprint uint64) descriptor {
	clone := slices.Clone(d)
	binary.BigEndian.PutUint64(clone, fingerprint)
	return clone
}

// decodeSource returns the arguments of newDescriptor, with the kinds as types.
func (d descriptor) decodeSource() (types []value.Type, literalCount int, text string, err error) {
	r := codec.NewReader(d)
	r.GetFixed64()
	literalCount = r.GetCount()
	kinds := r.GetBytes()
	// The list is never nil, which in a plan.Scope would mean that $n names a variable.
	types = make([]value.Type, len(kinds))
	for i, kind := range kinds {
		if types[i].Kind = value.Kind(kind); !types[i].Kind.IsValid() {
			r.Fail()
		}
	}
	return types, literalCount, string(r.GetRemaining()), r.Err()
}
