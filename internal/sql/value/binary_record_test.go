package value

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"
)

func TestArrayInABinaryRecordIsAnArray(t *testing.T) {
	pair := NewRecord([]Value{NewInt(1), NewText("a")})
	var fields []Value
	for _, elements := range [][]Value{{Null, NewInt(100)}, {NewText("a,b")}, nil, {Null}, {pair}} {
		array, err := NewArray(elements)
		require.NoError(t, err)
		fields = append(fields, array)
	}
	record := NewRecord(fields)
	decoded, err := pgtype.RecordCodec{}.DecodeValue(pgtype.NewMap(), pgtype.RecordOID, pgtype.BinaryFormatCode, record.AppendBinary(nil, NewType(Record)))
	require.NoError(t, err)
	require.Equal(t, []any{[]any{nil, int64(100)}, []any{"a,b"}, []any{}, []any{nil}, []any{[]any{int64(1), "a"}}}, decoded)
}
