package row

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A malformed row panics by design, so this target generates fields and not their encoding.
func FuzzFields(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 1}, int64(-1<<63), "\x00text", uint64(1)<<63)
	f.Fuzz(func(t *testing.T, tags []byte, number int64, text string, serial uint64) {
		reference := txn.Reference{Owner: txn.ID{Serial: serial}, Slot: uint32(number)}
		var r Row
		for _, tag := range tags {
			r = append(r, []Row{Row{}.AppendNull(), Row{}.AppendInt(number), Row{}.AppendString(text), Row{}.AppendReference(reference)}[tag%4]...)
		}
		require.Equal(t, slices.ContainsFunc(tags, func(tag byte) bool { return Tag(tag%4) == TagReference }), r.HasReference())
		for _, tag := range tags {
			var field Field
			rest := r.DecodeNext(&field)
			require.Equal(t, Tag(tag%4), field.Tag)
			require.Equal(t, len(r)-len(rest), r.MeasureField())
			require.True(t, []bool{true, field.Int == number, string(field.Bytes) == text, field.Reference == reference}[field.Tag])
			r = rest
		}
		require.Empty(t, r)
	})
}
