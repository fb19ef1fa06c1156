package devcluster

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// LimitFileSize makes the running nodes that selector names fail every write beyond maxBytes in any file,
// as on a full disk. The limit ends with the process.
func (c *Cluster) LimitFileSize(selector string, maxBytes uint64) error {
	nodes, err := c.selectNodes(selector)
	if err != nil {
		return err
	}
	return c.updateProcesses(func(processes processTable) error {
		_, selected := processes.selectAlive().selectNodes(nodes)
		for _, p := range selected {
			if err := unix.Prlimit(p.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxBytes, Max: maxBytes}, nil); err != nil {
				return fmt.Errorf("limit the file size of PID %d: %w", p.PID, err)
			}
		}
		return nil
	})
}
