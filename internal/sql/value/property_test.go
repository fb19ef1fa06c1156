package value

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

func generateParsed(kind Kind, pattern string) *rapid.Generator[Value] {
	return rapid.Custom(func(t *rapid.T) Value {
		v, err := ParseText(NewType(kind), rapid.StringMatching(pattern).Draw(t, "text"), nil)
		require.NoError(t, err)
		return v
	})
}

const jsonScalarPattern = `(null|true|-?[12](\.[05]0?)?|"[ab]?(\\n)?")`

var (
	timestamps = rapid.Map(rapid.OneOf(rapid.Int64Range(-2e17, 9e18), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64})),
		func(microseconds int64) datetime.Timestamp { return datetime.Timestamp(microseconds) })

	// Small alphabets make equal values with different representations likely.
	generatorsByKind = map[Kind]*rapid.Generator[Value]{
		Bool:        rapid.Map(rapid.Bool(), NewBool),
		Int2:        rapid.Map(rapid.Int64Range(math.MinInt16, math.MaxInt16), NewInt),
		Int4:        rapid.Map(rapid.Int64Range(math.MinInt32, math.MaxInt32), NewInt),
		Int8:        rapid.Map(rapid.Int64(), NewInt),
		Numeric:     generateParsed(Numeric, `-?[019]{1,3}(\.[01]{0,3})?|-?[0-9]{1,40}e-?[0-9]{1,2}|NaN|-?inf`),
		Float4:      rapid.OneOf(rapid.Map(rapid.Float32(), NewFloat4), generateParsed(Float4, `-?(0|inf|nan)`)),
		Float8:      rapid.OneOf(rapid.Map(rapid.Float64(), NewFloat), generateParsed(Float8, `-?(0|inf|nan|[1-9]e2[0-9])`)),
		Text:        generateParsed(Text, `[a é\x01]{0,4}`),
		Char:        generateParsed(Char, `[a \x01]{0,4}`),
		Bytea:       generateParsed(Bytea, `\\x(00|01|ff){0,4}`),
		UUID:        generateParsed(UUID, `[01f]{32}`),
		Date:        rapid.Map(timestamps, func(t datetime.Timestamp) Value { return NewDate(t.ToDate(nil)) }),
		Timestamp:   rapid.Map(timestamps, NewTimestamp),
		Timestamptz: rapid.Map(timestamps, NewTimestamptz),
		Interval:    generateParsed(Interval, `(-?[01] mon |-?[0-9]{1,8} year )?-?(0|1|30) day -?(0|24|720|[0-9]{1,8}\.[0-9]{1,9}) hour`),
		JSONB:       generateParsed(JSONB, strings.ReplaceAll(`S|\[(S(,S)?)?\]|\{"a":S(,"[ab]":\[S\])?\}`, "S", jsonScalarPattern)),
	}
)

// checkEachKind checks property with two values of each kind.
func checkEachKind(t *testing.T, property func(t *rapid.T, valueType Type, a, b Value)) {
	for kind, values := range generatorsByKind {
		t.Run(kind.GetName(), rapid.MakeCheck(func(t *rapid.T) {
			for range 10 {
				property(t, NewType(kind), values.Draw(t, "a"), values.Draw(t, "b"))
			}
		}))
	}
}

func TestWireFormatsRoundTrip(t *testing.T) {
	zone, err := LoadTimeZone("America/St_Johns")
	require.NoError(t, err)
	checkEachKind(t, func(t *rapid.T, valueType Type, v, _ Value) {
		parsed, err := ParseText(valueType, v.FormatText(zone), nil)
		require.NoError(t, err)
		require.Equal(t, v, parsed)
		parsed, err = ParseBinary(valueType, v.AppendBinary(nil, valueType))
		require.NoError(t, err)
		require.Equal(t, v, parsed)
	})
}

func TestStoredFormatsRoundTrip(t *testing.T) {
	checkEachKind(t, func(t *rapid.T, valueType Type, a, b Value) {
		values := []Value{a, Null, b}
		require.Equal(t, values, NewRecord(values).GetFields())
		var stored row.Row
		for _, v := range values {
			stored = v.AppendField(stored)
		}
		var field row.Field
		for _, v := range values {
			stored = stored.DecodeNext(&field)
			require.Equal(t, v, ConvertField(valueType, &field))
		}
	})
}

func TestKeyOrderEqualsCompare(t *testing.T) {
	checkEachKind(t, func(t *rapid.T, valueType Type, a, b Value) {
		keyA, keyB, order := a.AppendKey(nil), b.AppendKey(nil), Compare(a, b)
		require.Equal(t, -order, Compare(b, a))
		require.Equal(t, len(keyA), txn.MeasureElement(b.AppendKey(keyA)))
		require.Equal(t, order == 0, bytes.Equal(keyA, keyB))
		if valueType.Kind.IsIndexable() {
			require.Equal(t, order, bytes.Compare(keyA, keyB))
		}
		require.Equal(t, -1, Compare(a, Null))
		require.Equal(t, -1, bytes.Compare(keyA, Null.AppendKey(nil)))

		recordA, recordB := NewRecord([]Value{Null, a}), NewRecord([]Value{Null, b})
		require.Equal(t, order, Compare(recordA, recordB))
		require.Equal(t, order == 0, bytes.Equal(recordA.AppendKey(nil), recordB.AppendKey(nil)))
	})
}

func TestTruncatedEncodingIsCorrupt(t *testing.T) {
	checkEachKind(t, func(t *rapid.T, _ Type, v, _ Value) {
		var w codec.Writer
		v.Encode(&w)
		r := codec.NewReader(w[:rapid.IntRange(0, len(w)-1).Draw(t, "length")])
		Decode(&r)
		require.ErrorIs(t, r.Err(), codec.ErrCorrupt)
	})
}

// Damaged input gives either a client error or a value that can be printed and parsed again.
func TestDamagedInputIsRejectedOrValid(t *testing.T) {
	checkEachKind(t, func(t *rapid.T, valueType Type, v, _ Value) {
		damage := func(data []byte) []byte {
			start := rapid.IntRange(0, len(data)).Draw(t, "start")
			end := rapid.IntRange(start, len(data)).Draw(t, "end")
			return bytes.Join([][]byte{data[:start], data[end:]}, rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "replacement"))
		}
		checkResult := func(parsed Value, err error) {
			if err != nil {
				require.NotEqual(t, sqlerr.InternalError, sqlerr.Convert(err).Code)
				return
			}
			reparsed, err := ParseText(valueType, parsed.String(), nil)
			require.NoError(t, err)
			require.Equal(t, parsed, reparsed)
		}
		checkResult(ParseText(valueType, string(damage(v.AppendText(nil, nil))), nil))
		checkResult(ParseBinary(valueType, damage(v.AppendBinary(nil, valueType))))
	})
}
