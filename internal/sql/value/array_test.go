package value

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An array that either format accepts survives both formats unchanged.
func FuzzArrayFormats(f *testing.F) {
	for _, seed := range []string{`{}`, `{a, "b c", NULL, "NULL", x\,y}`, `[-1:0]={1,2}`, `{{1}}`, `{"a`, `{1,}`, "1 2", "NULL", `[2147483646:2147483646]={1}`, `[2147483648:2147483648]={1}`,
		"\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x19\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x01a"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		for _, typ := range []Type{NewType(Array + Text), NewType(Array + Int4), NewType(Int2Vector)} {
			array, err := ParseText(typ, input, nil)
			if err != nil {
				if array, err = ParseBinary(typ, []byte(input)); err != nil {
					continue
				}
			}
			fromText, err := ParseText(typ, array.FormatText(nil), nil)
			require.NoError(t, err)
			require.Equal(t, array, fromText)
			fromBinary, err := ParseBinary(typ, array.AppendBinary(nil, typ))
			require.NoError(t, err)
			require.Equal(t, array, fromBinary)
		}
	})
}
