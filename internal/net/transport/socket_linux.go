package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// setRetransmissionTimeout makes the kernel end a connection whose data stays unacknowledged for
// writeTimeout. On a link with little traffic the send buffer never fills, so no write deadline
// expires, and TCP's exponential backoff would delay recovery long after a partition has healed.
func setRetransmissionTimeout(_, _ string, connection syscall.RawConn) error {
	var optionError error
	err := connection.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(writeTimeout.Milliseconds()))
	})
	if errors.Is(optionError, unix.ENOPROTOOPT) {
		return nil
	}
	return errors.Join(err, optionError)
}
