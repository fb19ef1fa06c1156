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
//	bytes    the declared value.Kind of each parameter, plus personalFlag if it is declared personal
//	varints  the OID of the enum of each of those kinds that HasEnum, from cluster version 5
//	rest     the canonical text
type descriptor []byte

const (
	fingerprintBytes = 8
	personalFlag     = 0x80
)

func newDescriptor(types []value.Type, literalCount int, text string) descriptor {
	w := make(codec.Writer, 0, 16+len(types)+len(text))
	w.PutFixed64(0)
	w.PutCount(literalCount)
	codec.PutList(&w, types, func(declared value.Type, w *codec.Writer) {
		if declared.IsPersonal {
			declared.Kind |= personalFlag
		}
		w.PutByte(byte(declared.Kind))
	})
	for _, declared := range types {
		if declared.Kind.HasEnum() {
			w.PutInt(int64(declared.Modifier))
		}
	}
	return append(descriptor(w), text...)
}

func (d descriptor) withFingerprint(fingerprint uint64) descriptor {
	clone := slices.Clone(d)
	binary.BigEndian.PutUint64(clone, fingerprint)
	return clone
}

// withTypes returns the cache key of d, which has compiled, with other declared types. A parameter that
// change adds or removes counts as a literal.
func (d descriptor) withTypes(change func([]value.Type) []value.Type) descriptor {
	types, literalCount, text, _ := d.decodeSource()
	changed := change(types)
	return newDescriptor(changed, literalCount+len(changed)-len(types), text)
}

// decodeSource returns the arguments of newDescriptor.
func (d descriptor) decodeSource() (types []value.Type, literalCount int, text string, err error) {
	r := codec.NewReader(d)
	r.GetFixed64()
	literalCount = r.GetCount()
	kinds := r.GetBytes()
	// The list is never nil, which in a plan.Scope would mean that $n names a variable.
	types = make([]value.Type, len(kinds))
	for i, kind := range kinds {
		types[i] = value.Type{Kind: value.Kind(kind &^ personalFlag), IsPersonal: kind&personalFlag != 0}
		if !types[i].Kind.IsValid() {
			r.Fail()
		} else if types[i].Kind.HasEnum() {
			types[i].Modifier = int32(r.GetInt())
		}
	}
	return types, literalCount, string(r.GetRemaining()), r.Err()
}
