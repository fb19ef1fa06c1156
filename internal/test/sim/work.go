package sim

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// maxWorkDelay bounds the time before a job or fetch runs, and again the time before the executor learns of it.
const maxWorkDelay = 2 * time.Millisecond

// hasLongSteps selects the nodes on which ordinary transactions need jobs and slices. They must agree with the others.
func (n *node) hasLongSteps() bool { return (uint64(n.id)+n.simulation.options.Seed)%5 < 3 }

func (n *node) getWorkLimits() shard.WorkLimits {
	if !n.hasLongSteps() {
		return shard.WorkLimits{}
	}
	return shard.WorkLimits{InlineKeyCount: 1 + int(n.id)%3, InlineScanKeyCount: 1 + int(n.id)%4, SliceKeyCount: 1 + int(n.id)%2}
}

// estimateStepCount gives a third of the programs a cost in any class.
func (n *node) estimateStepCount(program []byte) int {
	const maxExponent = 23
	if hash := xxhash.Sum64(program) + uint64(n.id); n.hasLongSteps() && hash%3 == 0 {
		return 1 << (maxExponent - hash%11)
	}
	return 0
}

func (n *node) runExecutor(now txn.Time) {
	n.check(n.executor.Run(now))
	n.startWork()
}

// startWork schedules the executor's jobs and fetches, so that other events come before and after each of them runs.
func (n *node) startWork() {
	work := n.executor.TakeWork()
	n.simulation.summary.JobCount += len(work.Jobs)
	for _, job := range work.Jobs {
		n.scheduleWork(job.Run, func() { n.executor.FinishJob(job) })
	}
	for _, fetch := range work.Fetches {
		n.scheduleWork(func() { loadRows(fetch) }, func() { n.executor.FinishFetch(fetch) })
	}
	if work.NeedsRun {
		n.schedule(n.simulation.drawDuration(maxWorkDelay), n.runExecutor)
	}
}

func (n *node) scheduleWork(run, finish func()) {
	n.schedule(n.simulation.drawDuration(maxWorkDelay), func(txn.Time) {
		run()
		n.schedule(n.simulation.drawDuration(maxWorkDelay), func(now txn.Time) {
			finish()
			n.runExecutor(now)
		})
	})
}

func loadRows(fetch *shard.Fetch) {
	for index := range fetch.GetRowCount() {
		fetch.Load(index)
	}
}
