package transport

import "encoding/binary"

// FrameCursor follows the frames of an unencrypted connection from the end of its preamble, for an
// observer that sees its bytes in arbitrary pieces. The zero value is at the first frame.
type FrameCursor struct {
	header       []byte
	payloadBytes int
	isInvalid    bool
}

// Advance consumes data, and reports whether it ends inside the payload of a frame. From the first
// invalid header on it returns false.
func (c *FrameCursor) Advance(data []byte) (isInsidePayload bool) {
	for len(data) > 0 && !c.isInvalid {
		if c.payloadBytes > 0 {
			count := min(c.payloadBytes, len(data))
			c.payloadBytes, data = c.payloadBytes-count, data[count:]
			continue
		}
		count := min(frameHeaderSize-len(c.header), len(data))
		if c.header, data = append(c.header, data[:count]...), data[count:]; len(c.header) == frameHeaderSize {
			c.payloadBytes = int(binary.BigEndian.Uint32(c.header[publicLengthOffset:])) + int(binary.BigEndian.Uint32(c.header[personalLengthOffset:]))
			c.header, c.isInvalid = c.header[:0], c.payloadBytes > maxFrameBytes
		}
	}
	return c.payloadBytes > 0 && !c.isInvalid
}
