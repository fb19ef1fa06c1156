package node

import (
	"context"
	"time"
)

// forkPollInterval is well below a round of the comparison of digests.
const forkPollInterval = 500 * time.Millisecond

// pollForkedMirrors updates n.leadsForkedMirror until ctx ends, so that the executor never waits for the log server's mutex.
func (n *node) pollForkedMirrors(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(forkPollInterval):
			n.leadsForkedMirror.Store(n.logs.GetStatus().CountForkedMirrors() > 0)
		}
	}
}
