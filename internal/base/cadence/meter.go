package cadence

import (
	"errors"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cpuTimes is a reading of cumulative times, in seconds.
type cpuTimes struct {
	// busy and total are sums over the cores on which the process may run.
	busy, total float64
	// process is the CPU time of the process, and elapsed the monotonic clock.
	process, elapsed float64
}

// computeUtilization returns the higher of the busy share of the cores, and the used share of the processorCount that the process may use.
func (t cpuTimes) computeUtilization(previous cpuTimes, processorCount int) (utilization float64) {
	if t.total > previous.total {
		utilization = (t.busy - previous.busy) / (t.total - previous.total)
	}
	return min(max(utilization, (t.process-previous.process)/(t.elapsed-previous.elapsed)/float64(processorCount), 0), 1)
}

// Meter measures the utilization of the CPU time that this process could get. Time that other processes take or that a hypervisor
// withholds counts as used, unless those processes have a positive nice value. The zero value is ready.
type Meter struct {
	previous cpuTimes
	cores    unix.CPUSet
}

var clockOrigin = time.Now()

// MeasureUtilization covers the time since the previous call. It returns 1 for the first, and if the process has moved to other cores.
func (m *Meter) MeasureUtilization() (float64, error) {
	var cores unix.CPUSet
	var usage unix.Rusage
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	machine, err := files.Stat()
	if err = errors.Join(err, unix.SchedGetaffinity(0, &cores), unix.Getrusage(unix.RUSAGE_SELF, &usage)); err != nil {
		return 0, err
	}
	times := cpuTimes{process: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), elapsed: time.Since(clockOrigin).Seconds()}
	for number, core := range machine.CPU {
		if busy := core.User + core.System + core.IRQ + core.SoftIRQ + core.Steal; cores.IsSet(int(number)) {
			times.busy, times.total = times.busy+busy, times.total+busy+core.Nice+core.Idle+core.Iowait
		}
	}
	utilization := 1.0
	if cores == m.cores {
		utilization = times.computeUtilization(m.previous, runtime.GOMAXPROCS(0))
	}
	m.previous, m.cores = times, cores
	return utilization, nil
}
