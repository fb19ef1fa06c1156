package devcluster

import (
	"syscall"
	"time"
)

// drainTimeout exceeds the longest drain of a node with the default configuration.
const drainTimeout = time.Minute

// Stop sends SIGTERM to the nodes of selector, and returns once they have drained and exited.
func (c *Cluster) Stop(selector string) ([]string, error) {
	return c.signalNodesWithTimeout(selector, syscall.SIGTERM, StateStopped, drainTimeout)
}
