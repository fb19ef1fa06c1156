package value

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// Compare orders two plain values of the same Kind(); Float4 may meet Float8, and Char may meet Text.
// NULL equals NULL and is above all other values. It returns -1, 0 or 1.
//
// Other mixed kinds, which only the fields of records can be, are ordered by kind.
func Compare(a, b Value) int {
	if a.kind != b.kind {
		if order := cmp.Compare(a.getKindRank(), b.getKindRank()); order != 0 {
			return order
		}
	}
	switch a.kind {
	case Text, Char, Bytea, UUID, JSON, Inet, CIDR, kindReference:
		return strings.Compare(a.getSignificantText(), b.getSignificantText())
	case Float4, Float8:
		return cmp.Compare(a.getFloatRank(), b.getFloatRank())
	case Numeric:
		return decimal.Compare(a.GetNumeric(), b.GetNumeric())
	case Interval:
		return a.GetInterval().Compare(b.GetInterval())
	case JSONB:
		return jsonb.Compare(a.JSONB(), b.JSONB())
	case Record:
		return slices.CompareFunc(a.GetFields(), b.GetFields(), Compare)
	case Array, Int2Vector:
		return cmp.Or(slices.CompareFunc(a.ListElements(), b.ListElements(), Compare), cmp.Compare(a.extra, b.extra))
	}
	return cmp.Compare(a.number, b.number)
}

// AppendKey appends v, which may be NULL, as one key element. Elements of one kind are equal exactly
// if Compare returns 0, and have Compare's order if the kind IsIndexable. All integer kinds encode
// alike, and so do all float kinds and all text kinds. A reference gets an element that identifies it.
func (v Value) AppendKey(key txn.Key) txn.Key {
	switch v.kind {
	case Unknown:
		return key.AppendNull()
	case Text, Char, Bytea, UUID, JSON, Inet, CIDR, kindReference:
		return key.AppendString(v.getSignificantText())
	case Float4, Float8:
		return key.AppendInt(v.getFloatRank())
	case Numeric:
		var scratch [32]byte
		return key.AppendString(viewString(v.GetNumeric().AppendSortKey(scratch[:0])))
	case Interval:
		var encoded [16]byte
		days, microseconds := v.GetInterval().Normalize()
		binary.BigEndian.PutUint64(encoded[:], uint64(days)^1<<63)
		binary.BigEndian.PutUint64(encoded[8:], uint64(microseconds))
		return key.AppendString(viewString(encoded[:]))
	case JSONB:
		return key.AppendString(v.JSONB().FormatEqualityKey())
	case Record:
		return key.AppendString(encodeKeys(nil, v.GetFields()))
	case Array, Int2Vector:
		return key.AppendString(encodeKeys(txn.Key(nil).AppendInt(int64(v.extra)), v.ListElements()))
	}
	return key.AppendInt(v.number)
}

func encodeKeys(key txn.Key, values []Value) string {
	for _, v := range values {
		key = v.AppendKey(key)
	}
	return viewString(key)
}

func (v Value) getKindRank() Kind {
	switch v.kind {
	case Unknown:
		return math.MaxUint8
	case Float4:
		return Float8
	case Char:
		return Text
	}
	return v.kind
}

// getSignificantText returns the data of v without the padding of a Char or the key of a reference.
func (v Value) getSignificantText() string {
	switch v.kind {
	case Char:
		return strings.TrimRight(v.data, " ")
	case kindReference:
		r := codec.NewReader(v.GetBytes())
		txn.DecodeReference(&r)
		return v.data[:len(v.data)-len(r.GetRemaining())]
	}
	return v.data
}

// getFloatRank maps floats to integers in order. Both zeros map to 0, and NaN, whose sign NewFloat
// clears, maps above infinity.
func (v Value) getFloatRank() int64 {
	if v.number < 0 {
		return -(v.number & math.MaxInt64)
	}
	return v.number
}
