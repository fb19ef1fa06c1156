package pgwire

import (
	"errors"
	"io"
)

// errFlushDue interrupts the wait for a message, because the client may be waiting for responses.
var errFlushDue = errors.New("a Flush is due")

// input is the source of a connection's messages. While a Flush is pending, it gives only those that have arrived
// already. If the next one is the Sync, the transaction is sent whole.
type input struct {
	reader         io.Reader
	isFlushPending bool
}

// Read implements io.Reader.
func (i *input) Read(buffer []byte) (int, error) {
	if i.isFlushPending {
		return 0, errFlushDue
	}
	return i.reader.Read(buffer)
}
