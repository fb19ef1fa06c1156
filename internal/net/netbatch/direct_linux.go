package netbatch

import (
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// delayedAckRenewalCount is the number of reads after which delayAcknowledgements is repeated.
const delayedAckRenewalCount = 8

// directConnection waits in Go's poller like its net.Conn, but transfers bytes with transferBytes.
type directConnection struct {
	net.Conn
	raw            syscall.RawConn
	reader, writer directTransfer
	sendOnce       func(descriptor uintptr)
	readCount      uint
}

// directTransfer is the Read or the Write in progress. attempt is a field so that a call allocates nothing.
type directTransfer struct {
	buffer  []byte
	length  int
	errno   unix.Errno
	attempt func(descriptor uintptr) (isDone bool)
}

// BypassScheduler returns connection with system calls that neither wake the runtime's monitor thread nor
// release their processor. It delays nothing. Only one goroutine at a time may call Read, and one Write.
func BypassScheduler(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return connection
	}
	c := &directConnection{Conn: connection, raw: raw}
	c.reader.attempt, c.writer.attempt = c.reader.tryReceive, c.writer.trySend
	c.sendOnce = func(descriptor uintptr) { c.writer.trySend(descriptor) }
	return c
}

func (t *directTransfer) tryReceive(descriptor uintptr) bool {
	t.length, t.errno = transferBytes(unix.SYS_RECVFROM, int(descriptor), t.buffer, 0)
	return t.errno != unix.EAGAIN
}

func (t *directTransfer) trySend(descriptor uintptr) bool {
	for t.errno = 0; t.length < len(t.buffer) && t.errno == 0; {
		var length int
		length, t.errno = transferBytes(unix.SYS_SENDTO, int(descriptor), t.buffer[t.length:], unix.MSG_NOSIGNAL)
		t.length += length
	}
	return t.errno != unix.EAGAIN
}

func (c *directConnection) runTransfer(t *directTransfer, operation string, buffer []byte, wait func(func(uintptr) bool) error) (int, error) {
	t.buffer, t.length = buffer, 0
	err := wait(t.attempt)
	if t.buffer = nil; err == nil && t.errno != 0 {
		err = &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, t.errno)}
	}
	return t.length, err
}

// Read implements net.Conn.
func (c *directConnection) Read(buffer []byte) (int, error) {
	if c.readCount%delayedAckRenewalCount == 0 {
		_ = c.raw.Control(delayAcknowledgements)
	}
	c.readCount++
	length, err := c.runTransfer(&c.reader, "read", buffer, c.raw.Read)
	if err == nil && length == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return length, err
}

// Write implements net.Conn.
func (c *directConnection) Write(buffer []byte) (int, error) {
	return c.runTransfer(&c.writer, "write", buffer, c.raw.Write)
}

// TryWrite is Write without waiting, and ignores the deadline. After a failure it writes less than buffer, and the
// next Write fails.
func (c *directConnection) TryWrite(buffer []byte) (writtenBytes int) {
	c.writer.buffer, c.writer.length = buffer, 0
	_ = c.raw.Control(c.sendOnce)
	c.writer.buffer = nil
	return c.writer.length
}
