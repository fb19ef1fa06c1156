package transport

import (
	"bufio"
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
)

// A frame that is accepted is exactly the encoding of its message, and is personal only where that is allowed.
func FuzzConnectionInput(f *testing.F) {
	encodeFrame := func(m message.Message) []byte { return slices.Concat(appendFrameHeader(nil, m), m.Public, m.Personal) }
	f.Add(Preamble{}.Append(nil), false)
	f.Add(encodeFrame(message.Message{Public: []byte{1, 2}, Personal: []byte{3}}), true)
	f.Fuzz(func(t *testing.T, data []byte, allowPersonal bool) {
		_, _ = ReadPreamble(bytes.NewReader(data))
		new(FrameCursor).Advance(data)
		if m, err := readFrame(bufio.NewReader(bytes.NewReader(data)), allowPersonal); err == nil {
			require.True(t, bytes.HasPrefix(data, encodeFrame(m)))
			require.True(t, allowPersonal || len(m.Personal) == 0)
		}
	})
}
