package netbatch

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// delayedSet is an epoll set that is polled at intervals while it has input. Its parent set holds timer, and
// holds descriptor, which is enabled only while timer is stopped.
type delayedSet struct {
	parent, descriptor, timer int
	getInterval               func() time.Duration
}

// open leaves the descriptors to close even if it fails.
func (d *delayedSet) open(parent int, getInterval func() time.Duration) error {
	var errs [2]error
	d.parent, d.getInterval = parent, getInterval
	d.descriptor, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	d.timer, errs[1] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return errors.Join(errors.Join(errs[:]...), controlSet(parent, unix.EPOLL_CTL_ADD, d.timer, unix.EPOLLIN|unix.EPOLLET), d.enable(unix.EPOLL_CTL_ADD))
}

func (d *delayedSet) close() error { return errors.Join(unix.Close(d.descriptor), unix.Close(d.timer)) }

func (d *delayedSet) enable(operation int) error {
	return controlSet(d.parent, operation, d.descriptor, unix.EPOLLIN|unix.EPOLLONESHOT)
}

// scheduleNextPoll follows a poll that found eventCount events.
func (d *delayedSet) scheduleNextPoll(eventCount int) {
	if interval := d.getInterval(); eventCount > 0 && interval > 0 || d.enable(unix.EPOLL_CTL_MOD) != nil {
		setTimer(d.timer, &unix.ItimerSpec{Value: unix.NsecToTimespec(max(interval.Nanoseconds(), 1))})
	}
}
