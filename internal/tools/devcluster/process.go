package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	processPollInterval = 5 * time.Millisecond
	// launchMarker starts the line that separates the runs of a process in its log file.
	launchMarker = "--- launched at "
)

// State is the state of a node's or the proxy's process.
type State string

// The values of State.
const (
	StateStopped State = "stopped"
	StateRunning State = "running"
	StatePaused  State = "paused"
)

// process identifies a process across PID reuse and reboots. The zero value is a stopped process.
type process struct {
	PID       int    `json:"pid"`
	StartTime string `json:"start_time"` // in clock ticks since boot
	BootID    string `json:"boot_id"`
}

var readBootID = sync.OnceValue(func() string {
	data, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(data))
})

// inspectProcess returns the identity and state of whichever process has pid now.
func inspectProcess(pid int) (process, State) {
	data, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	// proc_pid_stat(5) numbers the fields from 1. Field 2, the name, may contain spaces and parentheses.
	const firstField, stateField, threadCountField, startTimeField = 3, 3, 20, 22
	fields := strings.Fields(string(data[strings.LastIndexByte(string(data), ')')+1:]))
	if err != nil || len(fields) <= startTimeField-firstField {
		return process{}, StateStopped
	}
	identity := process{PID: pid, StartTime: fields[startTimeField-firstField], BootID: readBootID()}
	switch fields[stateField-firstField] {
	case "T":
		return identity, StatePaused
	case "Z", "X":
		// The main thread can be a zombie while other threads still hold the ports and file locks.
		if threadCount, _ := strconv.Atoi(fields[threadCountField-firstField]); threadCount <= 1 {
			return identity, StateStopped
		}
	}
	return identity, StateRunning
}

func (p process) getState() State {
	if current, state := inspectProcess(p.PID); current == p {
		return state
	}
	return StateStopped
}

// sendSignal does nothing if p has exited.
func (p process) sendSignal(signal syscall.Signal) error {
	if p.PID <= 0 {
		return nil
	}
	// The handle is a pidfd. Opening it before the identity check leaves no window for PID reuse.
	handle, err := os.FindProcess(p.PID)
	if err != nil {
		return err
	}
	defer func() { _ = handle.Release() }()
	if p.getState() == StateStopped {
		return nil
	}
	if err := handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send signal %d to PID %d: %w", signal, p.PID, err)
	}
	return nil
}

// signalAndWait sends signal to all processes, and waits until each is in the expected state or stopped.
func signalAndWait(processes []process, signal syscall.Signal, expected State, timeout time.Duration) error {
	var errs []error
	for _, p := range processes {
		errs = append(errs, p.sendSignal(signal))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	deadline := time.Now().Add(timeout)
	for _, p := range processes {
		for state := p.getState(); state != expected && state != StateStopped; state = p.getState() {
			if time.Now().After(deadline) {
				return fmt.Errorf("PID %d is still %s %s after signal %d", p.PID, state, timeout, signal)
			}
			time.Sleep(processPollInterval)
		}
	}
	return nil
}

// launchProcess starts command in a session of its own, so that a terminal's signals do not reach it,
// and appends its output to logPath.
func launchProcess(command *exec.Cmd, logPath string, killOnParentExit, isNode bool) (process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return process{}, err
	}
	defer func() { _ = logFile.Close() }()
	fmt.Fprintf(logFile, "%s%s\n", launchMarker, time.Now().Format(time.RFC3339))
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if killOnParentExit {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}

	var launched process
	result := make(chan error)
	go func() {
		// Pdeathsig fires when the parent thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		// The thread keeps the settings that the child inherits, so it ends with this goroutine.
		reduceWakeups(isNode)
		if err := command.Start(); err != nil {
			result <- err
			return
		}
		// The PID cannot be reused before Wait reaps the child.
		launched, _ = inspectProcess(command.Process.Pid)
		if launched.PID == 0 {
			result <- errors.Join(errors.New("cannot read /proc, which a local cluster needs"), command.Process.Kill())
		} else {
			result <- nil
		}
		_ = command.Wait()
	}()
	err = <-result
	return launched, err
}

// timerSlack is how late the kernel may fire a timer. It does not apply to a timerfd, which times the proxy's delays.
const timerSlack = time.Millisecond

// reduceWakeups sets up the calling thread, and the processes that it starts, to share cores with
// dozens of other nodes. The slack stops Go's monitor thread from waking every 20 us, and a node's batch
// policy stops each wakeup from preempting another node: journal/one-machine-cpu.md. Both only tune,
// so a kernel that refuses them is no error.
func reduceWakeups(isNode bool) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if os.Getenv("X_SLACK") != "" {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 100000, 0, 0, 0)
	}
	if !isNode || os.Getenv("X_NOBATCH") != "" {
		return
	}
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Policy = unix.SCHED_BATCH
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}
