package value

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
)

// fuzzedKinds covers the parsers of this package and of datetime, decimal and jsonb.
var fuzzedKinds = []Kind{Bool, Int2, Int8, Numeric, Float4, Float8, Text, Bytea, UUID, Date, Timestamp, Timestamptz, Interval, JSONB, JSON, OID}

// A value that a client can send survives the text, binary, stored and program encodings.
func FuzzFormats(f *testing.F) {
	for _, seed := range []string{
		"t", "-32768", "1.50e-3", "NaN", "-Infinity", `\x00ff`, `a\001\\`, "{0b7e6c1e-5f0a-4c55-9a53-3f1f0c6d2a11}", "2024-02-29", "0001-01-01 BC",
		"2024-03-31T02:30:00.123456+05:30", "Jan 8 1999 04:05 PM Europe/Berlin", "1 year -2 mons 3.5 days 04:05:06 ago", "P1Y2M3DT4H5M6S",
		`{"a": [1.0, "\ud83d\ude00", null], "b": {}}`, "\x01[1]", "\x00\x01\x00\x00\x00\x00\x00\x02\x00\x07", "\x00\x00\x00\x01",
		"\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x02\x00\x00\x00\x03",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		for _, kind := range fuzzedKinds {
			if parsed, err := ParseText(NewType(kind), input, nil); err == nil {
				checkRoundTrips(t, NewType(kind), parsed)
			}
			if parsed, err := ParseBinary(NewType(kind), []byte(input)); err == nil {
				checkRoundTrips(t, NewType(kind), parsed)
			}
		}
	})
}

func checkRoundTrips(t *testing.T, typ Type, original Value) {
	text := original.FormatText(nil)
	fromText, err := ParseText(typ, text, nil)
	// Like PostgreSQL 15, the parser refuses the text of an interval with the lowest time.
	if typ.Kind != Interval || original.GetInterval().Microseconds != -1<<63 {
		require.NoError(t, err, "%s %q", typ, text)
		require.Equal(t, text, fromText.FormatText(nil), typ)
	}
	fromBinary, err := ParseBinary(typ, original.AppendBinary(nil, typ))
	require.NoError(t, err, typ)
	var field row.Field
	original.AppendField(nil).DecodeNext(&field)
	var w codec.Writer
	original.Encode(&w)
	r := codec.NewReader(w)
	for _, decoded := range []Value{fromBinary, ConvertField(typ, &field), Decode(&r)} {
		require.Equal(t, text, decoded.FormatText(nil), typ)
	}
	require.NoError(t, r.Finish(), typ)
}

func FuzzTimeZone(f *testing.F) {
	for _, seed := range []string{"asia/tokyo", "UTC+3", "-05:30", "<+03>-3", "../UTC"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		// A program carries the zone's name, which every replica must load.
		if zone, err := LoadTimeZone(name); err == nil {
			again, err := LoadTimeZone(zone.String())
			require.NoError(t, err)
			require.Equal(t, zone.String(), again.String())
		}
	})
}
