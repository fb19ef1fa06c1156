package executor

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// These methods of a Runner are for the gateway. Any goroutine may call them.

// GetFrontier is Executor.GetFrontier.
func (r *Runner) GetFrontier(home txn.Home) txn.Seal { return r.shards.Load().GetFrontier(home) }

// GetNewestEra is Executor.GetNewestEra.
func (r *Runner) GetNewestEra() (era txn.Era) {
	r.View(func(x *Executor) { era = x.GetNewestEra() })
	return era
}

// GetGlobalSnapshot is Executor.GetGlobalSnapshot.
func (r *Runner) GetGlobalSnapshot(era txn.Era) (global *globallog.Snapshot) {
	r.View(func(x *Executor) { global = x.GetGlobalSnapshot(era) })
	return global
}

// GetHomeHealth is Executor.GetHomeHealth at the current time.
func (r *Runner) GetHomeHealth(home txn.Home) (health HomeHealth) {
	r.View(func(x *Executor) { health = x.GetHomeHealth(ReadClock(), home) })
	return health
}

// GetAdmittedHomes is Executor.GetAdmittedHomes at the current time.
func (r *Runner) GetAdmittedHomes() (homes txn.HomeSet) {
	r.View(func(x *Executor) { homes = x.GetAdmittedHomes(ReadClock()) })
	return homes
}

// GetViewMembers returns the regions in the newest view.
func (r *Runner) GetViewMembers() (members txn.HomeSet) {
	r.View(func(x *Executor) { members = x.GetNewestView().Members })
	return members
}

// HasGlobalLeader is Executor.HasGlobalLeader.
func (r *Runner) HasGlobalLeader() (hasLeader bool) {
	r.View(func(x *Executor) { hasLeader = x.HasGlobalLeader() })
	return hasLeader
}

// TryRead is Executor.TryRead. It may read from storage.
func (r *Runner) TryRead(request *shard.ReadRequest) (result shard.ReadResult, isFinal bool) {
	return r.shards.Load().TryRead(request)
}

// TryReadOrPark is Executor.TryReadOrPark. It may read from storage. wake must not block.
func (r *Runner) TryReadOrPark(request *shard.ReadRequest, wake func()) (result shard.ReadResult, isFinal bool) {
	return r.shards.Load().TryReadOrPark(request, wake)
}

// AbandonSubmission makes request, which was passed to Submit, end soon: with StatusUnknown, unless its
// outcome arrives first. The caller then waits for request.Done.
func (r *Runner) AbandonSubmission(request *Submission) {
	r.Update(func(x *Executor, _ txn.Time) { x.AbandonSubmission(request.Record.ID) })
}
