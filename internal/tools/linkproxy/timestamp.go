package linkproxy

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"
)

// controlBufferSize has room for one SCM_TIMESTAMPNS control message.
const controlBufferSize = 64

// enableTimestamps makes the kernel record when each segment arrives at a socket.
func enableTimestamps(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// readWithTimestamp reads from a socket, and returns when the newest of those bytes arrived there. The
// time is zero if the kernel recorded none.
func readWithTimestamp(descriptor int, buffer, control []byte) (count int, arrival time.Time, err error) {
	count, controlSize, _, _, err := unix.Recvmsg(descriptor, buffer, control, 0)
	// The payload is a struct timespec. Its 32-bit form is shorter, and is ignored.
	if start := unix.CmsgLen(0); err == nil && controlSize >= start+16 {
		seconds, nanoseconds := binary.NativeEndian.Uint64(control[start:]), binary.NativeEndian.Uint64(control[start+8:])
		arrival = time.Unix(int64(seconds), int64(nanoseconds))
	}
	return count, arrival, err
}
