package value

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestLookupType(t *testing.T) {
	for _, c := range []struct {
		name      string
		modifiers []int32
		expected  string
		oid       uint32
	}{
		{"pg_catalog.int8", nil, "bigint", 20},
		{"personal.text", nil, "personal.text", 25},
		{"personal.float8", nil, "personal.float8", 701},
		{"region", nil, "region", 25},
		{"pg_catalog.varchar", []int32{10}, "character varying(10)", 1043},
		{"numeric", []int32{5, -2}, "numeric(5,-2)", 1700},
		{"timestamptz", []int32{0}, "timestamp(0) with time zone", 1184},
	} {
		actual, err := LookupType(strings.Split(c.name, "."), c.modifiers)
		require.NoError(t, err)
		assert.Equal(t, c.expected, actual.String())
		assert.Equal(t, c.oid, actual.OID())

		var w codec.Writer
		actual.Encode(&w)
		r := codec.NewReader(w)
		assert.Equal(t, actual, DecodeType(&r))
	}
	for name, expected := range map[string]sqlerr.Code{
		"personal.int4": sqlerr.UndefinedObject, "other.text": sqlerr.UndefinedObject, "xml": sqlerr.FeatureNotSupported,
	} {
		_, err := LookupType(strings.Split(name, "."), nil)
		assert.True(t, sqlerr.HasCode(err, expected), "%s: %v", name, err)
	}
}

func TestReferenceRoundTrips(t *testing.T) {
	bare := Reference{Reference: txn.Reference{Owner: txn.ID{Origin: 3, Serial: 1 << 60}, Slot: 7}}
	located := Reference{Reference: bare.Reference, Key: txn.NewKey(1, 2).AppendInt(42), Subject: 2}
	for _, reference := range []Reference{bare, located} {
		v := NewRecord([]Value{NewReference(reference)}).GetFields()[0]
		require.True(t, v.IsReference())
		assert.False(t, v.IsNull())
		assert.Equal(t, reference, v.GetReference())
		assert.Equal(t, NewReference(bare).AppendKey(nil), v.AppendKey(nil))

		var field row.Field
		v.AppendField(nil).DecodeNext(&field)
		assert.Equal(t, bare, ConvertField(NewType(Text), &field).GetReference())
	}
}

func TestInvalidTextIsRejected(t *testing.T) {
	for _, text := range []string{"a\x00", "\xff", "\xed\xa0\x80"} {
		_, err := ParseText(NewType(Text), text, nil)
		assert.True(t, sqlerr.HasCode(err, sqlerr.CharacterNotInRepertoire), "%q", text)
		_, err = ParseBinary(NewType(Varchar), []byte(text))
		assert.True(t, sqlerr.HasCode(err, sqlerr.CharacterNotInRepertoire), "%q", text)
	}
}

func TestRecordText(t *testing.T) {
	record := NewRecord([]Value{NewInt(1), Null, NewText(""), NewText(`a "b"`), NewRecord([]Value{NewBool(true)})})
	assert.Equal(t, `(1,,"","a ""b""","(t)")`, record.String())
}

func TestRecordSizeBoundsNestedText(t *testing.T) {
	record := NewText(`"`)
	for depth := range 100 {
		if record = NewRecord([]Value{record}); depth < 15 {
			assert.GreaterOrEqual(t, record.GetSize(), len(record.String()))
		}
	}
	assert.Error(t, CheckSize(int64(record.GetSize())))
}

func TestLoadTimeZone(t *testing.T) {
	for name, expected := range map[string][2]string{
		"utc":          {"UTC", "1970-01-01 00:00:00+00"},
		"asia/kolkata": {"Asia/Kolkata", "1970-01-01 05:30:00+05:30"},
		"-7":           {"<-07>+07", "1969-12-31 17:00:00-07"},
		"5.5":          {"<+05:30>-05:30", "1970-01-01 05:30:00+05:30"},
		"+02:00":       {"+02:00", "1969-12-31 22:00:00-02"},
		"utc-3":        {"UTC-3", "1970-01-01 03:00:00+03"},
	} {
		for _, input := range []string{name, expected[0]} {
			zone, err := LoadTimeZone(input)
			require.NoError(t, err)
			assert.Equal(t, expected, [2]string{zone.String(), NewTimestamptzFromTime(0).FormatText(zone)})
		}
	}
	for _, name := range []string{"", "Local", "Mars/Olympus", "NaN", "200"} {
		_, err := LoadTimeZone(name)
		assert.True(t, sqlerr.HasCode(err, sqlerr.InvalidParameterValue), name)
	}
}

func TestCommonTypesEncodeWithoutAllocation(t *testing.T) {
	buffer := make([]byte, 0, 256)
	for kind, text := range map[Kind]string{Bool: "t", Int8: "-12", Float8: "1.5", Text: "abc", Numeric: "-12.50", Timestamptz: "2024-01-02 03:04:05.6"} {
		valueType := NewType(kind)
		v, err := ParseText(valueType, text, nil)
		require.NoError(t, err)
		var field row.Field
		assert.Zero(t, testing.AllocsPerRun(10, func() {
			v.AppendText(buffer, nil)
			v.AppendBinary(buffer, valueType)
			v.AppendKey(buffer)
			v.AppendField(buffer).DecodeNext(&field)
			v = ConvertField(valueType, &field)
		}), kind)
	}
}
