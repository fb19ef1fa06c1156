package workload

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
)

// clockTicksPerSecond is USER_HZ, which Linux fixes at 100 for /proc.
const clockTicksPerSecond = 100

// processStatus is the content of /proc/PID/stat.
type processStatus struct {
	parentPID int
	// cpuSeconds includes the children that the process has waited for.
	cpuSeconds    float64
	residentBytes float64
}

func readProcessStatus(pid int) (processStatus, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return processStatus{}, err
	}
	// The command name may hold spaces and parentheses. Field 3 of proc(5) follows it.
	fields := strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:]))
	sumFields := func(numbers ...int) (total float64) {
		for _, number := range numbers {
			if err == nil && number-3 >= len(fields) {
				err = fmt.Errorf("/proc/%d/stat has no field %d", pid, number)
			}
			if err == nil {
				var value float64
				value, err = strconv.ParseFloat(fields[number-3], 64)
				total += value
			}
		}
		return total
	}
	status := processStatus{
		parentPID:     int(sumFields(4)),
		cpuSeconds:    sumFields(14, 15, 16, 17) / clockTicksPerSecond,
		residentBytes: sumFields(24) * float64(os.Getpagesize()),
	}
	return status, err
}

// readProcessTreeStatus sums the CPU time of a postmaster and its backends. residentBytes is that of the largest
// process, since each backend's figure includes the shared buffers.
func readProcessTreeStatus(pid int) (processStatus, error) {
	total, err := readProcessStatus(pid)
	if err != nil {
		return total, err
	}
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, pid))
	if err != nil {
		return total, err
	}
	for field := range strings.FieldsSeq(string(children)) {
		childPID, err := strconv.Atoi(field)
		if err != nil {
			return total, fmt.Errorf("children of process %d: %w", pid, err)
		}
		// A child that has just exited appears in its parent's figure in the next sample.
		if child, err := readProcessTreeStatus(childPID); err == nil {
			total.cpuSeconds += child.cpuSeconds
			total.residentBytes = max(total.residentBytes, child.residentBytes)
		}
	}
	return total, nil
}
