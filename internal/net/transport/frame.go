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

// MaxMessageSize bounds len(Public) + len(Personal) of a message between two nodes.
const MaxMessageSize = 128 << 20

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

// readFrame returns the next message, without From and To. Its two parts are separate allocations,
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
	if size := uint64(publicLength) + uint64(personalLength); size > MaxMessageSize {
		return message.Message{}, fmt.Errorf("%w: message size %d exceeds %d", errProtocol, size, MaxMessageSize)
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
