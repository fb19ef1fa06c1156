package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/domicile-db/domicile/internal/base/message"
)

// maxFrameBytes bounds len(Public) + len(Personal) of a frame. A larger message takes several.
const maxFrameBytes = 128 << 20

// A frame is a header, Public and Personal. The header holds the kind in one byte, and then three
// big-endian uint32s: the two lengths, and the CRC-32C of everything else in the frame.
const (
	publicLengthOffset   = 1
	personalLengthOffset = 5
	checksumOffset       = 9
	frameHeaderSize      = 13
)

// errProtocol marks input that a correct peer on an intact link does not send.
var errProtocol = errors.New("protocol violation")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func measureFrame(m message.Message) int { return frameHeaderSize + len(m.Public) + len(m.Personal) }

func addPayloadToChecksum(checksum uint32, m message.Message) uint32 {
	return crc32.Update(crc32.Update(checksum, castagnoliTable, m.Public), castagnoliTable, m.Personal)
}

func appendFrameHeader(buffer []byte, m message.Message) []byte {
	start := len(buffer)
	buffer = append(buffer, byte(m.Kind))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(m.Public)))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(m.Personal)))
	return binary.BigEndian.AppendUint32(buffer, addPayloadToChecksum(crc32.Checksum(buffer[start:], castagnoliTable), m))
}

// splitMessage returns the first frame of m, and the rest of m if that frame is of kind message.Continued.
func splitMessage(m message.Message) (frame, rest message.Message) {
	if len(m.Public)+len(m.Personal) <= maxFrameBytes {
		return m, rest
	}
	publicLength := min(len(m.Public), maxFrameBytes)
	personalLength := maxFrameBytes - publicLength
	return message.Message{Kind: message.Continued, Public: m.Public[:publicLength], Personal: m.Personal[:personalLength]},
		message.Message{Kind: m.Kind, Public: m.Public[publicLength:], Personal: m.Personal[personalLength:]}
}

// readMessage joins the frames of the next message.
func readMessage(reader *bufio.Reader, allowPersonal bool) (message.Message, error) {
	m, err := readFrame(reader, allowPersonal)
	for err == nil && m.Kind == message.Continued {
		var frame message.Message
		frame, err = readFrame(reader, allowPersonal)
		m = message.Message{Kind: frame.Kind, Public: append(m.Public, frame.Public...), Personal: append(m.Personal, frame.Personal...)}
	}
	return m, err
}

// readFrame returns the next frame, without From and To. Its two parts are separate allocations,
// so a receiver that retains Public does not keep personal values in memory.
func readFrame(reader *bufio.Reader, allowPersonal bool) (message.Message, error) {
	header, err := reader.Peek(frameHeaderSize)
	if err != nil {
		return message.Message{}, err
	}
	m := message.Message{Kind: message.Kind(header[0])}
	publicLength := binary.BigEndian.Uint32(header[publicLengthOffset:])
	personalLength := binary.BigEndian.Uint32(header[personalLengthOffset:])
	expectedChecksum := binary.BigEndian.Uint32(header[checksumOffset:])
	headerChecksum := crc32.Checksum(header[:checksumOffset], castagnoliTable)
	if personalLength > 0 && !allowPersonal {
		return message.Message{}, fmt.Errorf("%w: message of kind %d from another region has a personal part", errProtocol, m.Kind)
	}
	if size := uint64(publicLength) + uint64(personalLength); size > maxFrameBytes {
		return message.Message{}, fmt.Errorf("%w: frame size %d exceeds %d", errProtocol, size, maxFrameBytes)
	}
	if _, err = reader.Discard(frameHeaderSize); err != nil {
		return message.Message{}, err
	}
	if m.Public, err = readPart(reader, publicLength); err != nil {
		return message.Message{}, err
	}
	if m.Personal, err = readPart(reader, personalLength); err != nil {
		return message.Message{}, err
	}
	if addPayloadToChecksum(headerChecksum, m) != expectedChecksum {
		return message.Message{}, fmt.Errorf("%w: frame checksum mismatch", errProtocol)
	}
	return m, nil
}

func readPart(reader *bufio.Reader, length uint32) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	part := make([]byte, length)
	_, err := io.ReadFull(reader, part)
	return part, err
}
