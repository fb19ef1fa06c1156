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
func (n *node) hasLongSteps() bool {
	return !n.simulation.options.HasDefaultLimits && (uint64(n.id)+n.simulation.options.Seed)%5 < 3
}

func (n *node) getWorkLimits() shard.WorkLimits {
	if n.simulation.options.HasDefaultLimits {
		return shard.WorkLimits{}
	}
	if !n.hasLongSteps() {
		return shard.WorkLimits{InlineTurnKeyCount: 1 + int(n.id)%2, InlineEvaluationCount: 1}
	}
	return shard.WorkLimits{InlineTurnKeyCount: 1, InlineEvaluationCount: 1, InlineKeyCount: 1 + int(n.id)%3, InlineScanKeyCount: 1 + int(n.id)%4, SliceKeyCount: 1 + int(n.id)%2}
}

// estimateStepCount gives a third of the programs a cost in any class.
func (n *node) estimateStepCount(program []byte) int {
	const maxExponent = 23
	if hash := xxhash.Sum64(program) + uint64(n.id); n.hasLongSteps() && hash%3 == 0 {
		return 1 << (maxExponent - hash%11)
	}
	return 0
}

// buildDriver lets two in three nodes run their homes as events of their own. Every fourth node fetches no rows ahead.
func (n *node) buildDriver() (driver shard.Driver) {
	if n.simulation.options.HasDefaultLimits {
		return driver
	}
	if (uint64(n.id)+n.simulation.options.Seed)%3 != 0 {
		driver.StartHome = n.scheduleHomeTurn
	}
	if n.id%4 != 1 {
		driver.LoadRows = n.fetchRows
	}
	return driver
}

// scheduleHomeTurn lets the seed order a turn of home, and the executor's notice of it, among all other events.
func (n *node) scheduleHomeTurn(home txn.Home) {
	n.schedule(n.simulation.drawDuration(maxWorkDelay), func(txn.Time) {
		turn := n.executor.RunHome(home)
		if turn.NeedsRun {
			n.schedule(n.simulation.drawDuration(maxWorkDelay), n.runExecutor)
		}
		if turn.HasMoreWork {
			n.scheduleHomeTurn(home)
		}
	})
}

func (n *node) runExecutor(now txn.Time) {
	n.check(n.executor.Run(now))
	n.startWork()
}

// startWork schedules the executor's jobs, so that other events come before and after each of them runs.
func (n *node) startWork() {
	work := n.executor.TakeWork()
	n.simulation.summary.JobCount += len(work.Jobs)
	for _, job := range work.Jobs {
		n.scheduleWork(job.Run, func() { n.executor.FinishJob(job) })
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
