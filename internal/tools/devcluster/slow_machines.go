package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/storage/slowdisk"
	"github.com/domicile-db/domicile/internal/tools/linkproxy"
)

const (
	// DefaultPausePercent is the share of each throttlePeriod for which 'dev slow' stops a node.
	DefaultPausePercent = 80
	maxPausePercent     = 95
	throttlePeriod      = 100 * time.Millisecond
	// maxSyncDelay is short, because Heal does not interrupt a sync.
	maxSyncDelay       = 10 * time.Second
	syncDelaysFileName = "sync-delays.json"
)

// Throttle stops the nodes of selector for pausePercent ms of every 100, until Heal.
func (c *Cluster) Throttle(ctx context.Context, selector string, pausePercent float64) error {
	if !(pausePercent > 0 && pausePercent <= maxPausePercent) {
		return fmt.Errorf("PERCENT is %v, expected above 0 and at most %d", pausePercent, maxPausePercent)
	}
	pause := time.Duration(pausePercent / 100 * float64(throttlePeriod))
	return c.addMachineFault(ctx, selector, fmt.Sprintf("stop %s for %s of every %s", selector, pause, throttlePeriod), linkproxy.MachineFault{Pause: pause})
}

// DelaySyncs adds delay to each sync of the logs and checkpoints of the nodes of selector, until Heal.
func (c *Cluster) DelaySyncs(ctx context.Context, selector string, delay time.Duration) error {
	if delay <= 0 || delay > maxSyncDelay {
		return fmt.Errorf("DURATION is %s, expected above 0 and at most %s", delay, maxSyncDelay)
	}
	return c.addMachineFault(ctx, selector, fmt.Sprintf("delay the syncs of %s by %s", selector, delay), linkproxy.MachineFault{SyncDelay: delay})
}

func (c *Cluster) addMachineFault(ctx context.Context, selector, description string, machine linkproxy.MachineFault) error {
	ids, err := c.selectNodeIDs(selector)
	if err != nil {
		return err
	}
	return c.callProxy(ctx, func(client linkproxy.Client) error {
		return client.AddFault(ctx, linkproxy.Fault{Description: description, SideA: ids, Machine: machine})
	})
}

// applyMachineFaultsUntilDone runs in the proxy's process, which holds the list of faults.
func (c *Cluster) applyMachineFaultsUntilDone(ctx context.Context, proxy *linkproxy.Proxy, logger *slog.Logger) {
	// The first period clears the delays that an earlier proxy has left.
	for hadFaults := true; ctx.Err() == nil; {
		start := time.Now()
		if hadFaults || slices.ContainsFunc(proxy.ListFaults(), isMachineFault) {
			var err error
			if hadFaults, err = c.applyMachineFaults(proxy); err != nil {
				logger.Error("stopped applying the faults of machines", "error", err)
				return
			}
		}
		clock.SleepUnlessDone(ctx, max(throttlePeriod-time.Since(start), throttlePeriod*(100-maxPausePercent)/100))
	}
}

func isMachineFault(fault linkproxy.Fault) bool { return fault.Machine != linkproxy.MachineFault{} }

// applyMachineFaults publishes the sync delays, and pauses each throttled node once. It holds the directory's
// lock meanwhile, so it never resumes a node that another command has paused.
func (c *Cluster) applyMachineFaults(proxy *linkproxy.Proxy) (hasFaults bool, err error) {
	unlock, err := lockDirectory(c.directory)
	if err != nil {
		return false, err
	}
	defer unlock()
	processes, err := c.readProcesses()
	if err != nil {
		return false, err
	}
	nodes, pauses, syncDelays := c.loadConfig().Nodes, map[string]time.Duration{}, slowdisk.Delays{}
	for _, fault := range proxy.ListFaults() {
		for _, id := range fault.SideA {
			if name := nodes[id-1].Name; isMachineFault(fault) {
				pauses[name], syncDelays[name] = max(pauses[name], fault.Machine.Pause), max(syncDelays[name], fault.Machine.SyncDelay)
			}
		}
	}
	var group errgroup.Group
	for name, pause := range pauses {
		if p := processes[name]; pause > 0 && p.getState() == StateRunning {
			group.Go(func() error {
				err := p.sendSignal(syscall.SIGSTOP)
				time.Sleep(pause)
				return errors.Join(err, p.sendSignal(syscall.SIGCONT))
			})
		}
	}
	return len(pauses) > 0, errors.Join(writeClusterFile(c.directory, syncDelaysFileName, syncDelays), group.Wait())
}
