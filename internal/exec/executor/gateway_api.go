package executor

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// These methods of a Runner are for the gateway. Any goroutine may call them, and none waits for execution.

// GetFrontier is Executor.GetFrontier.
func (r *Runner) GetFrontier(home txn.Home) txn.Seal {
	return r.published.Load().shards.GetFrontier(home)
}

// GetHomeEra returns the era of the frontier of this region's home.
func (r *Runner) GetHomeEra() txn.Era { return r.GetFrontier(r.submitter.region).Era }

// IsCaughtUp is Executor.IsCaughtUp.
func (r *Runner) IsCaughtUp() bool { return r.published.Load().isCaughtUp }

// GetNewestEra is Executor.GetNewestEra.
func (r *Runner) GetNewestEra() txn.Era { return r.published.Load().history.GetNewestEra() }

// GetGlobalSnapshot is Executor.GetGlobalSnapshot.
func (r *Runner) GetGlobalSnapshot(era txn.Era) *globallog.Snapshot {
	return r.published.Load().history.GetSnapshot(era)
}

// GetHomeHealth is Executor.GetHomeHealth at the current time.
func (r *Runner) GetHomeHealth(home txn.Home) HomeHealth {
	return r.published.Load().getHomeHealth(ReadClock(), home)
}

// GetAdmittedHomes is Executor.GetAdmittedHomes at the current time.
func (r *Runner) GetAdmittedHomes() txn.HomeSet {
	return r.published.Load().getAdmittedHomes(ReadClock())
}

// GetViewMembers returns the regions in the newest view.
func (r *Runner) GetViewMembers() txn.HomeSet {
	return r.published.Load().history.GetViews().GetNewest().Members
}

// HasGlobalLeader is Executor.HasGlobalLeader.
func (r *Runner) HasGlobalLeader() bool { return r.published.Load().global.leader != 0 }

// TryRead is shard.Engine.TryRead. It may read from storage.
func (r *Runner) TryRead(request *shard.ReadRequest) (result shard.ReadResult, isFinal bool) {
	return r.published.Load().shards.TryRead(request)
}

// TryReadOrPark is shard.Engine.TryReadOrPark. It may read from storage. wake must not block.
func (r *Runner) TryReadOrPark(request *shard.ReadRequest, wake func()) (result shard.ReadResult, isFinal bool) {
	return r.published.Load().shards.TryReadOrPark(request, wake)
}

// Submit is Executor.Submit. It may call request.Done before it returns.
func (r *Runner) Submit(request *Submission) { r.submitter.submit(ReadClock(), request) }

// AbandonSubmission is Executor.AbandonSubmission for a request that was passed to Submit. When it returns,
// request.Done has been called.
func (r *Runner) AbandonSubmission(request *Submission) { r.submitter.abandon(request.Record.ID) }
