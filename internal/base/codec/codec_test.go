package codec

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetUintMatchesTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		data := make([]byte, random.IntN(13))
		for index := range data {
			if data[index] = byte(random.Uint32()); random.IntN(4) > 0 {
				data[index] |= 0x80
			}
		}
		expected, length := binary.Uvarint(data)
		reader := NewReader(data)
		require.Equal(t, expected, reader.GetUint(), "%x", data)
		if length <= 0 {
			require.ErrorIs(t, reader.Err(), ErrCorrupt)
		} else {
			require.Equal(t, data[length:], reader.GetRemaining())
		}
	}
}
