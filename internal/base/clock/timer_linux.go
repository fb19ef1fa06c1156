package clock

import (
	"context"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptorTimer is a timerfd in Go's poller. Its system calls never block, so they bypass the scheduler.
type descriptorTimer struct{ raw syscall.RawConn }

// NewTimer returns a stopped Timer, which holds a descriptor until ctx ends.
func NewTimer(ctx context.Context) Timer {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newRuntimeTimer(ctx)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	context.AfterFunc(ctx, func() { _ = file.Close() })
	raw, err := file.SyscallConn()
	// SetDeadline fails if the poller has not accepted the file.
	if err != nil || file.SetDeadline(time.Time{}) != nil {
		return newRuntimeTimer(ctx)
	}
	return descriptorTimer{raw: raw}
}

func (t descriptorTimer) Reset(delay time.Duration) {
	// A value of 0 would stop the timer.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(delay.Nanoseconds(), 1))}
	_ = t.raw.Control(func(descriptor uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

func (t descriptorTimer) Wait() bool { return t.raw.Read(consumeExpiry) == nil }

func consumeExpiry(descriptor uintptr) (hasExpired bool) {
	var expiryCount uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
	return errno != unix.EAGAIN
}
