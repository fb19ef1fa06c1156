package shard

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/storage"
)

// One goroutine runs the Engine for all homes, so no step on it may be long. A transaction with a long step is
// suspended behind its placeholders, and only those that need its rows wait. A range read or a program then runs as a
// Job on another goroutine, and a long list of keys or writes is handled in slices, each after a Fetch of its rows.

// WorkLimits bounds the steps on the Engine's goroutine. A field that is 0 has its default. No result depends on them.
type WorkLimits struct {
	// InlineKeyCount bounds the declared keys of a transaction that is handled in one step. One Run also stops releasing
	// the records of a home after that many keys.
	InlineKeyCount int
	// InlineScanKeyCount bounds the keys that a transaction's range reads examine without a Job.
	InlineScanKeyCount int
	// SliceKeyCount is the number of keys or writes in a slice.
	SliceKeyCount int
}

func (l WorkLimits) applyDefaults() WorkLimits {
	return WorkLimits{
		InlineKeyCount: cmp.Or(l.InlineKeyCount, maxListedKeyCount), InlineScanKeyCount: cmp.Or(l.InlineScanKeyCount, 512),
		SliceKeyCount: cmp.Or(l.SliceKeyCount, 1024),
	}
}

// Job is a long step of one transaction.
type Job struct {
	engine      *Engine
	transaction *transaction
	run         func() error
	err         error
}

// Run does the work. It may run on any goroutine, at the same time as the Engine and other jobs.
func (j *Job) Run() { j.err = j.run() }

// Work is what the caller of Run must do for the Engine to continue.
type Work struct {
	// Each of Jobs must be run and passed to FinishJob, and each of Fetches loaded and passed to FinishFetch.
	Jobs    []*Job
	Fetches []*Fetch
	// NeedsRun is set if Run stopped early, so that the caller could handle its messages.
	NeedsRun bool
}

// TakeWork returns the work that has arisen since the last call.
func (e *Engine) TakeWork() Work {
	work := e.work
	e.work = Work{}
	return work
}

// FinishJob takes a Job that has run. Run then executes what has become possible.
func (e *Engine) FinishJob(job *Job) {
	if job.engine == e {
		e.resume(job.transaction)
		e.finishDecodings()
	}
}

func (t *transaction) suspend() { t.isSuspended, t.hasWaited = true, true }

func (e *Engine) resume(t *transaction) {
	t.isSuspended = false
	e.schedule(t)
}

// startJob suspends t, which has a slot, while run works on a copy of it. finish is then the next step of t.
// run may use the Engine's Config and a streamedRows, and nothing else of the Engine.
func (e *Engine) startJob(t *transaction, run, finish func(copied *transaction) error) {
	copied := &transaction{record: t.record, transactionState: t.transactionState}
	if t.exchange != nil {
		copied.exchange = t.exchange.copyInputs()
	}
	job := &Job{engine: e, transaction: t, run: func() error { return run(copied) }}
	t.nextStep = func() error {
		if job.err != nil {
			return job.err
		}
		return finish(copied)
	}
	t.suspend()
	e.work.Jobs = append(e.work.Jobs, job)
	e.statistics.JobCount++
}

// awaitSlice suspends t until the rows of missing have been loaded, and at least until the next Run.
func (e *Engine) awaitSlice(t *transaction, missing []storage.KeyVersion) {
	t.suspend()
	e.statistics.SliceCount++
	if len(missing) == 0 {
		e.yielded, e.work.NeedsRun = append(e.yielded, t), true
		return
	}
	e.work.Fetches = append(e.work.Fetches, &Fetch{store: e.rows, rows: missing, epoch: e.rows.log.GetEpoch(), waiter: t})
}

func (e *Engine) resumeYielded() {
	for _, t := range e.yielded {
		e.resume(t)
	}
	e.yielded = nil
}

// SetStorageSlow says whether storage reads have been waiting for the disk. Every range read is then a Job.
func (e *Engine) SetStorageSlow(isSlow bool) { e.isStorageSlow = isSlow }
