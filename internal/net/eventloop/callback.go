package eventloop

// NewCallback returns a task that has no coroutine. After each Wake it calls run, behind the tasks of its priority
// that are ready by then. So run can send together what those tasks have queued. It must not park.
func NewCallback(scheduler Scheduler, priority Priority, run func()) *Task {
	callback := &Task{scheduler: scheduler, priority: priority, step: func() bool {
		run()
		return false
	}}
	callback.state.Store(taskParked)
	return callback
}

// NewCallback returns a callback of Normal priority with the Scheduler of t.
func (t *Task) NewCallback(run func()) *Task { return NewCallback(t.scheduler, Normal, run) }
