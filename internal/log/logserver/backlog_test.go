package logserver

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func (c *testCluster) setRegionCutOff(region txn.Home, isCutOff bool) {
	for _, id := range c.topology.ListRegionNodes(region) {
		c.nodes[id-1].isCutOff = isCutOff
	}
}

// stalledWorker is a feed.Worker whose disk does not answer.
type stalledWorker struct{ taskCount int }

func (w *stalledWorker) ScheduleTask(int, func() error) error {
	w.taskCount++
	return nil
}

func TestStalledReadOfABacklogDelaysNoOtherRegion(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.startLoad()
	c.advance(2 * time.Second)
	c.setRegionCutOff(2, true)
	c.advance(8 * time.Second)
	var workers []*stalledWorker
	for _, node := range c.nodes[:6] {
		for _, r := range node.server.replicas {
			if r.stream == (txn.Stream{}) {
				workers = append(workers, &stalledWorker{})
				r.publisher.BacklogWorker = workers[len(workers)-1]
			}
		}
	}
	cutSequence := c.getReplicaStatus(7, txn.Stream{}).LastSequence
	c.setRegionCutOff(2, false)
	c.advance(5 * time.Second)
	// The mirror commits the few batches that it had appended before the cut.
	require.InDelta(t, cutSequence, c.getReplicaStatus(7, txn.Stream{}).LastSequence, 10, "a pass has read the backlog")
	sequence := c.getReplicaStatus(1, txn.Stream{}).LastSequence
	require.Greater(t, sequence, cutSequence+500)
	require.InDelta(t, sequence, c.getReplicaStatus(4, txn.Stream{}).LastSequence, 20)
	for _, worker := range workers {
		require.Less(t, worker.taskCount, maxWaitingTaskCount, "a pass would wait for the worker")
	}
}

// The files are missing after the pass has located the batches, while the worker reads them.
func TestBacklogThatWasUnreadableOnceIsSentAgain(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.startLoad()
	c.advance(2 * time.Second)
	c.setRegionCutOff(2, true)
	c.advance(5 * time.Second)
	failureCount := 0
	for _, node := range c.nodes[:3] {
		for _, r := range node.server.replicas {
			r.publisher.BacklogWorker = workerFunc(func(task func() error) error {
				if failureCount++; failureCount > 5 {
					return task()
				}
				directory := node.fs.PathJoin(node.server.config.Directory, "log")
				c.check(node.fs.Rename(directory, directory+"-moved"))
				defer func() { c.check(node.fs.Rename(directory+"-moved", directory)) }()
				return task()
			})
		}
	}
	c.setRegionCutOff(2, false)
	c.advance(5 * time.Second)
	require.Greater(t, failureCount, 5)
	require.InDelta(t, c.getReplicaStatus(1, txn.Stream{}).LastSequence, c.getReplicaStatus(7, txn.Stream{}).LastSequence, 20)
}

type workerFunc func(task func() error) error

func (f workerFunc) ScheduleTask(_ int, task func() error) error { return f(task) }

func TestLogsKeepForAnAbsentRegionWhatHalfOfTheFreeDiskHolds(t *testing.T) {
	t.Parallel()
	measureLogs := func(capacityBytes int64) (publicBytes int64, gap time.Duration) {
		c := newTestCluster(t, 1, 1)
		c.repeat(500*time.Millisecond, func(node *testNode) {
			usedBytes := node.server.store.GetStatus().PublicBytes
			node.fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: uint64(capacityBytes), AvailBytes: uint64(max(capacityBytes-usedBytes, 0))})
		})
		c.advance(2 * time.Second)
		c.setRegionCutOff(2, true)
		c.advance(100 * time.Second)
		return c.nodes[0].server.store.GetStatus().PublicBytes, measureLongestGap(c.nodes[0])
	}
	wholeBytes, gap := measureLogs(1 << 40)
	require.Zero(t, gap)
	boundedBytes, gap := measureLogs(wholeBytes)
	require.Positive(t, gap)
	// The excerpt, which is a tenth of the cut, stays beyond the bound.
	require.InDelta(t, 0.55, float64(boundedBytes)/float64(wholeBytes), 0.05)
}

func TestMirrorPausesWhileItsDiskIsFullOfUnreplayedBatches(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(2 * time.Second)
	for _, node := range c.nodes[6:] {
		node.isCheckpointFrozen = true
		node.fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1})
	}
	measureLag := func() time.Duration { return c.now.Sub(c.getReplicaStatus(7, txn.Stream{}).Seal.Time) }
	c.advance(minUnreplayedDuration - 5*time.Second)
	require.Less(t, measureLag(), time.Second)
	c.advance(15 * time.Second)
	require.Greater(t, measureLag(), 5*time.Second)
	for _, node := range c.nodes[6:] {
		node.isCheckpointFrozen = false
	}
	c.advance(5 * time.Second)
	require.Less(t, measureLag(), time.Second)
}

// F2281: the disks have room for more than minUnreplayedDuration of the logs, but for less than Retention.MaxAge.
func TestOneStoppedExecutorPausesNoMirrorOnAFullDisk(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 1)
	c.advance(2 * time.Second)
	c.nodes[8].isCheckpointFrozen = true
	c.advance(minUnreplayedDuration + 15*time.Second)
	for _, node := range c.nodes[6:] {
		node.fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1, AvailBytes: uint64(node.server.store.GetStatus().PublicBytes)})
	}
	for range 20 {
		c.advance(500 * time.Millisecond)
		require.Less(t, c.now.Sub(c.getReplicaStatus(7, txn.Stream{}).Seal.Time), time.Second)
	}
}
