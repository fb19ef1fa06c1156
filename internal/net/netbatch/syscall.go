package netbatch

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// None of these calls blocks. They bypass the scheduler, whose monitor thread each ordinary system call
// of a mostly idle process would wake.

// transferBytes calls recvfrom or sendto, which skip the file layer of read and write.
func transferBytes(trap uintptr, descriptor int, buffer []byte, flags uintptr) (int, unix.Errno) {
	length, _, errno := unix.RawSyscall6(trap, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(length), 0
}

// takeEvents returns the ready events of an epoll set in the array of events.
func takeEvents(set int, events []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:count]
}

// setTimer starts a timerfd and clears its last expiry.
func setTimer(timer int, delay *unix.ItimerSpec) {
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timer), 0, uintptr(unsafe.Pointer(delay)), 0, 0, 0)
}

func controlSet(set, operation, descriptor int, events uint32) error {
	return unix.EpollCtl(set, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}
