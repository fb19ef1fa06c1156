package shard

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/storage"
)

// One goroutine runs all transactions of a scheduler, so no step on it may be long. A transaction with a long step is
// suspended behind its placeholders, and only those that need its rows wait. A range read or a program then runs as a
// Job on another goroutine, and a long list of keys or writes is handled in slices, each after a Fetch of its rows.

// WorkLimits bounds the steps on the goroutine of a scheduler. A field that is 0 has its default. No result depends on them.
type WorkLimits struct {
	// InlineKeyCount bounds the declared keys of a transaction that is handled in one step. One turn also stops releasing
	// the records of a home after that many keys.
	InlineKeyCount int
	// InlineTurnKeyCount bounds the estimated work of a turn that Run takes itself.
	InlineTurnKeyCount int
	// InlineScanKeyCount bounds the keys that a transaction's range reads examine without a Job.
	InlineScanKeyCount int
	// SliceKeyCount is the number of keys or writes in a slice.
	SliceKeyCount int
	// InlineEvaluationCount bounds the programs of distributed transactions that one Run evaluates itself. A Job takes twice as many.
	InlineEvaluationCount int
}

func (l WorkLimits) applyDefaults() WorkLimits {
	return WorkLimits{
		InlineKeyCount: cmp.Or(l.InlineKeyCount, maxListedKeyCount), InlineScanKeyCount: cmp.Or(l.InlineScanKeyCount, 512),
		SliceKeyCount: cmp.Or(l.SliceKeyCount, 1024), InlineTurnKeyCount: cmp.Or(l.InlineTurnKeyCount, 256),
		InlineEvaluationCount: cmp.Or(l.InlineEvaluationCount, 16),
	}
}

// MaxOffloadLevel leaves Run only the turns with almost no work.
const MaxOffloadLevel = 6

// SetOffloadLevel makes Run leave more work to other goroutines. Above level 0 it evaluates no program, and each level
// halves WorkLimits.InlineTurnKeyCount.
func (e *Engine) SetOffloadLevel(level int) { e.offloadLevel = level }

// Job is a long step of one transaction.
type Job struct {
	node *nodeState
	run  func() error
	// finish runs in FinishJob.
	finish func()
	err    error
}

// Run does the work. It may run on any goroutine, at the same time as the Engine and other jobs.
func (j *Job) Run() { j.err = j.run() }

// Work is what the caller of Run must do for the Engine to continue.
type Work struct {
	// Each of Jobs must be run and passed to FinishJob.
	Jobs []*Job
	// NeedsRun is set if Run stopped early, so that the caller could handle its messages.
	NeedsRun bool
}

// TakeWork returns the work that has arisen since the last call.
func (e *Engine) TakeWork() Work {
	work := Work{Jobs: e.jobs}
	e.jobs = nil
	for home := range e.links {
		work.NeedsRun = work.NeedsRun || e.links[home].hasRemainingWork
	}
	return work
}

// AddJob makes run a Job of the next Work. FinishJob then calls finish.
func (e *Engine) AddJob(run, finish func()) {
	e.jobs = append(e.jobs, &Job{node: e.nodeState, finish: finish, run: func() error {
		run()
		return nil
	}})
}

// FinishJob takes a Job that has run. Run then executes what has become possible.
func (e *Engine) FinishJob(job *Job) {
	if job.node == e.nodeState {
		job.finish()
	}
}

// reportJobs passes the new jobs of a home to the Engine, and has their ends sent back.
func (e *homeEngine) reportJobs() {
	for _, job := range e.jobs {
		finishInHome := job.finish
		e.report(true, func(engine *Engine) {
			job.finish = func() {
				engine.sendCommand(e.home, e.SliceKeyCount, func(*homeEngine) error {
					finishInHome()
					return nil
				})
			}
			engine.jobs = append(engine.jobs, job)
		})
	}
	e.jobs = nil
}

func (t *transaction) suspend(reason pause) {
	t.setPause(reason)
	t.hasWaited = true
}

func (e *scheduler) resume(t *transaction) {
	t.setPause(notPaused)
	e.schedule(t)
}

// startJob suspends t, which has a slot, while run works on a copy of it. finish is then the next step of t.
// run may use the nodeState and a streamedRows, and nothing else of e.
func (e *scheduler) startJob(t *transaction, run, finish func(copied *transaction) error) {
	copied := &transaction{record: t.record, transactionState: t.transactionState}
	if t.exchange != nil {
		copied.exchange = t.exchange.copyInputs()
	}
	job := &Job{node: e.nodeState, run: func() error { return run(copied) }, finish: func() { e.resume(t) }}
	t.nextStep = func() error {
		if job.err != nil {
			return job.err
		}
		return finish(copied)
	}
	t.suspend(pausedForWork)
	e.jobs = append(e.jobs, job)
	e.statistics.JobCount++
}

// awaitSlice suspends t until the rows of missing have been loaded, and at least until the next turn.
func (e *homeEngine) awaitSlice(t *transaction, missing []storage.KeyVersion) {
	t.suspend(pausedForWork)
	e.statistics.SliceCount++
	if len(missing) == 0 || e.LoadRows == nil {
		e.yielded = append(e.yielded, t)
		return
	}
	e.startFetch(&Fetch{rows: missing, waiter: t})
}

func (e *homeEngine) resumeYielded() {
	for _, t := range e.yielded {
		e.resume(t)
	}
	e.yielded = nil
}

// SetStorageSlow says whether storage reads have been waiting for the disk. Every range read is then a Job.
func (e *Engine) SetStorageSlow(isSlow bool) { e.isStorageSlow.Store(isSlow) }
