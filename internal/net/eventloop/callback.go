package eventloop

// NewCallback returns a task on the Scheduler of t that has no coroutine. After each Wake it calls run, behind the tasks
// that are ready by then. So run can send together what those tasks have queued. It must not block or park.
func (t *Task) NewCallback(run func()) *Task {
	callback := &Task{scheduler: t.scheduler}
	callback.state.Store(taskParked)
	callback.resume = func() (struct{}, bool) {
		callback.state.Swap(taskRunning)
		run()
		return struct{}{}, true
	}
	return callback
}
