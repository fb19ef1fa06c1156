package transport

import (
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// setRetransmissionTimeout makes the kernel end a connection whose data stays unacknowledged for
// writeTimeout. On a link with little traffic the send buffer never fills, so no write deadline
// expires, and TCP's exponential backoff would delay recovery long after a partition has healed.
func setRetransmissionTimeout(socket net.Conn) error {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return fmt.Errorf("socket has type %T, expected *net.TCPConn", socket)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	var optionError error
	err = raw.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(writeTimeout.Milliseconds()))
	})
	if errors.Is(optionError, unix.ENOPROTOOPT) {
		return nil
	}
	return errors.Join(err, optionError)
}
