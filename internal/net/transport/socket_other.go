//go:build !linux

package transport

import "syscall"

// setRetransmissionTimeout does nothing: TCP_USER_TIMEOUT is specific to Linux.
func setRetransmissionTimeout(string, string, syscall.RawConn) error { return nil }
