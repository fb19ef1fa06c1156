package workload

import (
	"errors"
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// detachableSocket is an ordinary net.Conn during the login. After detach its calls never block, and it belongs to an eventLoop.
type detachableSocket struct {
	net.Conn
	isDetached bool
	descriptor int
}

// detach removes the socket from Go's poller, which would otherwise wake a thread for each reply.
func (s *detachableSocket) detach() error {
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(original uintptr) { s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlError, err); err != nil {
		return err
	}
	s.isDetached = true
	return s.Conn.Close()
}

func (s *detachableSocket) transferBytes(trap uintptr, buffer []byte, flags uintptr) (int, error) {
	length, _, errno := unix.RawSyscall6(trap, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}

// Read returns unix.EAGAIN if a detached socket has no input. crypto/tls resumes after that error, since it is temporary.
func (s *detachableSocket) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	length, err := s.transferBytes(unix.SYS_RECVFROM, buffer, 0)
	if length == 0 && err == nil {
		err = io.EOF
	}
	return length, err
}

// Write expects the kernel to take all of buffer, because a connection has one small request at a time.
func (s *detachableSocket) Write(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(buffer)
	}
	length, err := s.transferBytes(unix.SYS_SENDTO, buffer, unix.MSG_NOSIGNAL)
	if length < len(buffer) && err == nil {
		err = io.ErrShortWrite
	}
	return length, err
}

// Close implements net.Conn.
func (s *detachableSocket) Close() error {
	if !s.isDetached {
		return s.Conn.Close()
	}
	s.isDetached = false
	return unix.Close(s.descriptor)
}
