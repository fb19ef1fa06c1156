package linkproxy

import "golang.org/x/sys/unix"

// returnReply passes what the destination wrote to the source, without delay or capture. A destination
// writes only its half of a TLS handshake, which fits in the socket buffer. It returns false if the
// stream has ended.
func (s *stream) returnReply(buffer []byte) bool {
	count, err := unix.Read(s.destination.descriptor, buffer)
	if count <= 0 {
		return isRetryable(err)
	}
	writtenCount, _ := unix.Write(s.source.descriptor, buffer[:count])
	return writtenCount == count
}
