package pgwire

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/domicile-db/domicile/internal/net/netbatch"
)

const (
	// messageHeaderSize covers the type and the length of a message that follows the startup.
	messageHeaderSize = 5
	// maxStagedInputSize bounds the requests that serveStagedReads can answer.
	maxStagedInputSize = 512
)

// errFlushDue interrupts the wait for a message, because the client may be waiting for responses.
var errFlushDue = errors.New("a Flush is due")

// input is the source of a connection's messages. While a Flush is pending, it gives only those that have arrived
// already. If the next one is the Sync, the transaction is sent whole.
type input struct {
	reader io.Reader
	// polled is connection.polled.
	polled         *netbatch.Socket
	isFlushPending bool
	// unparsed is the part of buffer that precedes the rest of reader.
	unparsed []byte
	// backendMessageCount is the number of messages whose first byte Read has returned, and which the backend has not.
	// They are counted unless isStartup is set. header and bodyBytes locate the end of that input in its last message.
	backendMessageCount, bodyBytes, headerLength int
	isStartup                                    bool
	header                                       [messageHeaderSize]byte
	buffer                                       [maxStagedInputSize]byte
}

// Read implements io.Reader for the backend.
func (i *input) Read(buffer []byte) (length int, err error) {
	if i.isStartup {
		// The messages of the startup have other headers. Byte by byte, the backend reads nothing beyond them.
		if err := i.fillUnparsed(); err != nil {
			return 0, err
		}
		buffer = buffer[:min(len(buffer), 1)]
	}
	switch {
	case len(i.unparsed) > 0:
		length = copy(buffer, i.unparsed)
		i.unparsed = i.unparsed[length:]
	case i.isFlushPending:
		length, err = i.readWithoutWaiting(buffer)
	default:
		length, err = i.reader.Read(buffer)
	}
	if !i.isStartup {
		i.countMessages(buffer[:length])
	}
	return length, err
}

// readWithoutWaiting returns errFlushDue unless there is input. Any other error recurs in the next read.
func (i *input) readWithoutWaiting(buffer []byte) (length int, _ error) {
	if i.polled != nil {
		i.polled.SetNonBlockingRead(true)
		length, _ = i.reader.Read(buffer)
		i.polled.SetNonBlockingRead(false)
	}
	if length == 0 {
		return 0, errFlushDue
	}
	return length, nil
}

func (i *input) countMessages(data []byte) {
	for len(data) > i.bodyBytes {
		if data, i.bodyBytes = data[i.bodyBytes:], 0; i.headerLength == 0 {
			i.backendMessageCount++
		}
		length := copy(i.header[i.headerLength:], data)
		if data, i.headerLength = data[length:], (i.headerLength+length)%messageHeaderSize; i.headerLength == 0 {
			i.bodyBytes = max(int(binary.BigEndian.Uint32(i.header[1:]))+1-messageHeaderSize, 0)
		}
	}
	i.bodyBytes -= len(data)
}

// isBackendEmpty reports whether the backend has returned all that it has read.
func (i *input) isBackendEmpty() bool { return i.backendMessageCount == 0 }

// fillUnparsed reads if unparsed is empty, and fails unless it is not afterwards.
func (i *input) fillUnparsed() (err error) {
	for len(i.unparsed) == 0 && err == nil {
		var length int
		length, err = i.reader.Read(i.buffer[:])
		i.unparsed = i.buffer[:length]
	}
	if len(i.unparsed) > 0 {
		return nil
	}
	return err
}
