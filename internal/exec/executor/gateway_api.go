package executor

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// Handle is the gateway's access to an Executor. Any goroutine may call its methods, and none waits for execution.
type Handle struct {
	// localLoads is nil unless the Handle belongs to a Runner.
	localLoads chan *localLoad
	published  *atomic.Pointer[logStatus]
	submitter  *submitter
	readClock  func() txn.Time
}

// NewHandle returns a Handle of x that takes the current time from readClock.
func (x *Executor) NewHandle(readClock func() txn.Time) *Handle {
	return &Handle{published: x.published, submitter: x.submitter, readClock: readClock}
}

// GetQuarantine is Executor.GetQuarantine as of the last tick.
func (h *Handle) GetQuarantine() *ZoneQuarantine { return h.published.Load().quarantine }

// GetFrontier is Executor.GetFrontier.
func (h *Handle) GetFrontier(home txn.Home) txn.Seal {
	return h.published.Load().shards.GetFrontier(home)
}

// GetHomeEra returns the era of the frontier of this region's home.
func (h *Handle) GetHomeEra() txn.Era { return h.GetFrontier(h.submitter.region).Era }

// IsCaughtUp is Executor.IsCaughtUp.
func (h *Handle) IsCaughtUp() bool { return h.published.Load().isCaughtUp }

// IsReady is Executor.IsReady.
func (h *Handle) IsReady() bool { return h.published.Load().isReady }

// GetNewestEra is Executor.GetNewestEra.
func (h *Handle) GetNewestEra() txn.Era { return h.published.Load().history.GetNewestEra() }

// GetOldestEra returns the lowest era that has not been dropped. Every home has entered it.
func (h *Handle) GetOldestEra() txn.Era { return h.published.Load().history.GetOldestEra() }

// GetGlobalSnapshot is Executor.GetGlobalSnapshot.
func (h *Handle) GetGlobalSnapshot(era txn.Era) *globallog.Snapshot {
	return h.published.Load().history.GetSnapshot(era)
}

// GetHomeHealth is Executor.GetHomeHealth at the current time.
func (h *Handle) GetHomeHealth(home txn.Home) HomeHealth {
	return h.published.Load().getHomeHealth(h.readClock(), home)
}

// GetAdmittedHomes is Executor.GetAdmittedHomes at the current time.
func (h *Handle) GetAdmittedHomes() txn.HomeSet {
	return h.published.Load().getAdmittedHomes(h.readClock())
}

// GetRefusedHomes is digestcheck.Checker.GetRefusedHomes as of the last tick.
func (h *Handle) GetRefusedHomes() txn.HomeSet { return h.published.Load().refusedHomes }

// GetViewMembers returns the regions in the newest view.
func (h *Handle) GetViewMembers() txn.HomeSet {
	return h.published.Load().history.GetViews().GetNewest().Members
}

// HasGlobalLeader is Executor.HasGlobalLeader.
func (h *Handle) HasGlobalLeader() bool { return h.published.Load().global.leader != 0 }

// TryRead is shard.Engine.TryRead. It may read from storage.
func (h *Handle) TryRead(request *shard.ReadRequest) (result shard.ReadResult, isFinal bool) {
	return h.published.Load().shards.TryRead(request)
}

// ScanDeletions is shard.Engine.ScanDeletions. It may read from storage.
func (h *Handle) ScanDeletions(txn.Time) { h.published.Load().shards.ScanDeletions() }

// IsReadingDisk is storage.Reader.IsReadingDisk. A task of the event loop should then not call TryRead.
func (h *Handle) IsReadingDisk() bool { return h.published.Load().shards.Storage.IsReadingDisk() }

// localLoad is a read of this node's gateway that waits for the disk.
type localLoad struct {
	request shard.ReadRequest
	wake    func()
}

// TryReadOrPark is shard.Engine.TryReadOrPark. wake must not block. While IsReadingDisk, a read that needs storage is not final,
// unless wake is nil or h.localLoads is full. A read server then brings its rows into the caches, and calls wake.
func (h *Handle) TryReadOrPark(request *shard.ReadRequest, wake func()) (result shard.ReadResult, isFinal bool) {
	shards := h.published.Load().shards
	if wake != nil && h.IsReadingDisk() && shards.NeedsStorage(request) {
		load := localLoad{request: *request, wake: wake}
		load.request.RowBuffer = nil
		select {
		case h.localLoads <- &load:
			return shard.ReadResult{Status: shard.ReadBehind}, false
		default:
		}
	}
	return shards.TryReadOrPark(request, wake)
}

// Submit is Executor.Submit. It may call request.Done before it returns.
func (h *Handle) Submit(request *Submission) { h.submitter.submit(h.readClock(), request) }

// AbandonSubmission is Executor.AbandonSubmission for a request that was passed to Submit. When it returns,
// request.Done has been called.
func (h *Handle) AbandonSubmission(request *Submission) { h.submitter.abandon(request.Record.ID) }

// GetHomeLeader returns the leader of the first partition of this region's log, or 0 if none is known, and when this node learned of it.
func (h *Handle) GetHomeLeader() (leader txn.NodeID, learnedAt txn.Time) {
	stream := &h.published.Load().homes[h.submitter.region].streams[0]
	return stream.leader, stream.leaderLearnedAt
}
