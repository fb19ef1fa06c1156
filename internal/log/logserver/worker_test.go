package logserver

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestWorkerKeepsTheOrderOfSmallAndLargeTasks(t *testing.T) {
	const taskCount = 4 * maxWaitingTaskCount
	runner := &Runner{flush: func() {}}
	worker, release, finishedCount := runner.openWorker("stage", "home"), make(chan struct{}), 0
	require.NoError(t, worker.ScheduleTask(minWorkerBytes, func() error {
		<-release
		return nil
	}))
	for i := range taskCount {
		if i == maxWaitingTaskCount/2 {
			require.Zero(t, finishedCount)
			close(release)
		}
		require.NoError(t, worker.ScheduleTask(i%3*minWorkerBytes/2, func() error {
			if finishedCount++; finishedCount != i+1 {
				return errors.New("a task has overtaken another")
			}
			return nil
		}))
	}
	failure := errors.New("failure")
	require.NoError(t, worker.ScheduleTask(minWorkerBytes, func() error { return failure }))
	runner.workerGoroutines.Wait()
	require.Equal(t, taskCount, finishedCount)
	require.ErrorIs(t, worker.ScheduleTask(0, nil), failure)
}

// delayedWorker is a feed.Worker in simulated time.
type delayedWorker struct {
	cluster *testCluster
	node    *testNode
	server  *Server
	idleAt  txn.Time
}

func (w *delayedWorker) ScheduleTask(_ int, task func() error) error {
	c := w.cluster
	w.idleAt = max(w.idleAt, c.now).Add(syncDelay + c.drawFaultDelay())
	c.schedule(w.idleAt.Sub(c.now), func() {
		if w.node.server == w.server {
			c.check(task())
			c.scheduleWakeup(w.node, c.now)
		}
	})
	return nil
}

func (c *testCluster) addWorkers(node *testNode, server *Server) {
	newWorker := func() *delayedWorker { return &delayedWorker{cluster: c, node: node, server: server} }
	for _, r := range server.replicas {
		if r.publisher.SliceWorker, r.publisher.MirrorWorker, r.publisher.BacklogWorker = newWorker(), newWorker(), newWorker(); r.sequencer != nil {
			r.sequencer.SetWorker(newWorker())
		}
	}
}

func TestStreamsAgreeUnderFaultsWithWorkers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(*seedCount/2, 1)) {
		c := newTestCluster(t, seed, 1+int(seed%2))
		c.hasWorkers = true
		for _, node := range c.nodes {
			c.addWorkers(node, node.server)
		}
		c.startLoad()
		c.injectFaults(14 * time.Second)
		c.startAllNodes()
		c.requireReadIndexesCoverDeliveries()
		c.requireCaughtUp()
		require.Greater(t, len(c.history.deliveredAt), 300)
	}
}
