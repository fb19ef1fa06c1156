package eventloop

import (
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// watchdogTimeout bounds the time for which blocked workers keep a Loop from polling.
const watchdogTimeout = 2 * maxQueueDelay

// watchdog is a timerfd on which a thread of its own blocks. Neither a runtime timer nor Go's poller would do: while the
// only awake thread computes, no other may be serving them. The mutex of the Loop guards it.
type watchdog struct {
	descriptor int
	// deadline is 0 while the timer is stopped.
	deadline time.Duration
	isClosed bool
}

// start calls handleExpiry after each expiry, until that returns false.
func (w *watchdog) start(handleExpiry func() bool) (err error) {
	if w.descriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
		return fmt.Errorf("create the watchdog of an event loop: %w", err)
	}
	go func() {
		var expiryCount [8]byte
		for isOpen := true; isOpen; runtime.Gosched() { // a worker that handleExpiry has woken waits for this processor
			_, _ = unix.Read(w.descriptor, expiryCount[:]) // an interrupted read counts as an expiry, which is harmless
			isOpen = handleExpiry()
		}
		_ = unix.Close(w.descriptor)
	}()
	return nil
}

// postpone makes the timer expire between maxQueueDelay and watchdogTimeout after now.
func (w *watchdog) postpone(now time.Duration) {
	if w.deadline-now <= maxQueueDelay {
		w.deadline = now + watchdogTimeout
		w.setTimer(watchdogTimeout)
	}
}

func (w *watchdog) stop() {
	if w.deadline != 0 {
		w.deadline = 0
		w.setTimer(0)
	}
}

// close causes a last expiry.
func (w *watchdog) close() {
	w.setTimer(time.Nanosecond)
	w.isClosed = true
}

// setTimer bypasses the scheduler, whose monitor thread an ordinary system call would wake.
func (w *watchdog) setTimer(delay time.Duration) {
	if !w.isClosed {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(delay.Nanoseconds())}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(w.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	}
}
