package executor

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

const (
	// catchUpTargetLifetime is how long a node has to reach a read index before it takes a newer one. It
	// bounds how far behind the node is when it starts to answer.
	catchUpTargetLifetime = time.Second
	// catchUpStallTimeout is how long no transaction below the read index may finish or run before the node serves
	// other nodes, for which the rest may be waiting. It does not make the node ready for clients.
	catchUpStallTimeout = 500 * time.Millisecond
	// A node that has reached a read index keeps replaying until its own home's frontier is at most
	// maxStartingLag old, for at most startingLagTimeout. Clients would slow that replay, and get 53000 for its lag.
	maxStartingLag     = 100 * time.Millisecond
	startingLagTimeout = 3 * time.Second
)

var (
	errIncompleteCheckpoint = errors.New("the stored checkpoint is corrupt or has lost its key, or a snapshot transfer was interrupted")
	errLostInputs           = errors.New("the other nodes have discarded inputs that this node needs")
)

// replicaRecovery takes a node from its checkpoint to the present, and so sets nodeContext.role.
type replicaRecovery struct {
	*nodeContext
	backlog     *backlogMonitor
	checkpoints *checkpointer
	// publishStatus is the method of Executor.
	publishStatus func()

	progress     catchUpProgress
	verification checkpointVerification
}

// catchUpProgress is reset when the role changes.
type catchUpProgress struct {
	// reply receives the requested read index, on another goroutine. It is nil if none is requested.
	reply *atomic.Pointer[readclient.ReadIndex]
	// target is the read index that arrived at targetAt, or nil.
	target   readclient.ReadIndex
	targetAt txn.Time
	// pendingCount is the unfinished transactions below target since advancedAt, or -1 if it is unknown.
	pendingCount int
	advancedAt   txn.Time
	// hasExecuted is set once a long transaction below target has run. The node then keeps target until it has reached it.
	// previousDuration is how long it took for the last such target, or 0.
	hasExecuted      bool
	previousDuration time.Duration
	// firstReachedAt is when the node first reached a target, or 0.
	firstReachedAt txn.Time
	scope          targetScope
	// backlogLimit is the target with which the node has caught up.
	backlogLimit   []txn.Seal
	readinessTimer periodicTimer
	isReady        bool
}

// GetSnapshotRole returns this node's role in snapshot transfers. While it is snapshot.Receiver, the
// Executor does not use its storage and must not be checkpointed.
func (x *Executor) GetSnapshotRole() snapshot.Role { return x.role }

// IsCaughtUp reports whether the node has executed what its region's logs held at some time since it
// started, as far as it can alone, and can continue. Otherwise it answers no read.
func (x *nodeContext) IsCaughtUp() bool { return x.role == snapshot.Source }

func (x *nodeContext) isAwaitingSnapshot() bool { return x.role == snapshot.Receiver }

// RequireSnapshot stops execution until Reload, because of cause. It returns an error if no other node
// stores this node's buckets.
func (x *Executor) RequireSnapshot(cause error) error {
	return x.recovery.requireSnapshot(cause)
}

func (rr *replicaRecovery) requireSnapshot(cause error) error {
	if rr.isAwaitingSnapshot() {
		return nil
	}
	if len(rr.config.Topology.ListBucketReplicas(rr.config.Self)) == 0 {
		return fmt.Errorf("this node needs a snapshot, but no other zone of its region has as many nodes as its own: %w", cause)
	}
	rr.config.Logger.Warn("this node needs a snapshot, and answers no client until it has one", "cause", cause)
	wasCaughtUp := rr.IsCaughtUp()
	rr.role, rr.progress, rr.verification = snapshot.Receiver, catchUpProgress{}, checkpointVerification{}
	if wasCaughtUp {
		rr.publishStatus()
	}
	rr.shards.Stop()
	rr.abandonSubmissions()
	rr.checkpoints.retractProgress()
	return nil
}

// Reload replaces the whole state with that of the snapshot that is now in the storage.
func (x *Executor) Reload(now txn.Time, state, personalState []byte) error {
	x.shards.Stop()
	x.recovery.abandonSubmissions()
	x.inherited = inheritedCounters{shards: x.GetStatistics().Counters, homeTransferCount: x.GetHomeTransferCount()}
	config := x.config
	config.State, config.PersonalState = state, personalState
	return x.initialize(now, config)
}

func (rr *replicaRecovery) abandonSubmissions() {
	rr.submitter.completeSelected(StatusUnknown, func(*submission) bool { return true })
}

// tickRecovery notices that the node has caught up, or that it cannot.
func (rr *replicaRecovery) tickRecovery(now txn.Time) error {
	r := &rr.progress
	isReached := r.target != nil && rr.hasReachedTarget(now)
	switch {
	case !rr.isCheckpointVerified():
		rr.requestVerification(now)
	case rr.verification.snapshotCause != nil:
		return rr.requireSnapshot(rr.verification.snapshotCause)
	case rr.shards.HasLostInputs():
		rr.requireSnapshotAfterVerification(errLostInputs)
	case rr.role == snapshot.Source:
		rr.tickReadiness(now)
	case rr.role != snapshot.Idle || !rr.isClockUsable() || rr.checkpoints.isBootstrapUnsaved:
	case isReached && r.isTargetRecent(now) && rr.isHomeLagAcceptable(now):
		rr.role, rr.progress = snapshot.Source, catchUpProgress{backlogLimit: r.target}
		rr.tickReadiness(now)
		rr.shards.SetReadable(true)
		rr.config.Logger.Info("this node has caught up")
	case r.target != nil && (!now.HasElapsed(r.targetAt, catchUpTargetLifetime) || r.hasExecuted && !isReached):
	case r.reply == nil:
		if r.hasExecuted {
			r.previousDuration = now.Sub(r.targetAt)
		}
		reply := new(atomic.Pointer[readclient.ReadIndex])
		r.reply, r.target = reply, nil
		mark, homes := r.scope.selectMark(rr.config.Reads.TakeMark()), r.scope.selectHomes(rr.config.Topology, rr.location.Region)
		rr.config.Reads.RequestIndexSince(now, mark, homes, func(index readclient.ReadIndex) { reply.Store(&index) })
	case r.reply.Load() != nil:
		target := r.scope.acceptIndex(now, *r.reply.Load())
		*r = catchUpProgress{target: target, targetAt: now, pendingCount: -1, firstReachedAt: r.firstReachedAt, previousDuration: r.previousDuration, scope: r.scope}
	}
	return nil
}

// isTargetRecent reports whether a newer target would bring the node no closer to its region. While long transactions
// keep arriving, no replica reaches a target within catchUpTargetLifetime.
func (r *catchUpProgress) isTargetRecent(now txn.Time) bool {
	return !r.hasExecuted || !now.HasElapsed(r.targetAt, catchUpTargetLifetime) || r.previousDuration > 0 && now.HasElapsed(r.targetAt, r.previousDuration)
}

// isHomeLagAcceptable is called while the node has reached its target.
func (rr *replicaRecovery) isHomeLagAcceptable(now txn.Time) bool {
	r := &rr.progress
	r.firstReachedAt = cmp.Or(r.firstReachedAt, now)
	return now.Sub(rr.shards.GetFrontier(rr.location.Region).Time) <= maxStartingLag || now.HasElapsed(r.firstReachedAt, startingLagTimeout)
}

func (rr *replicaRecovery) hasReachedTarget(now txn.Time) bool {
	r := &rr.progress
	// The own home's frontier also shows that the node knows the era. Another home may be in an era that
	// this region has not mirrored, so its batches only have to be here.
	if rr.shards.GetFrontier(rr.location.Region).Less(r.target[rr.location.Region]) {
		return false
	}
	for _, f := range rr.followers.all {
		// The pending transactions that delay a queue this long await an era or other nodes.
		isStalled := len(f.queue.deliveries) > 0 && now.HasElapsed(f.heardAt, catchUpStallTimeout)
		if int(f.stream.Home) < len(r.target) && f.seal.Less(r.target[f.stream.Home]) && !isStalled && !rr.backlog.isReplayDeferred(f) {
			return false
		}
	}
	if count := rr.shards.CountPendingThrough(r.target); count != r.pendingCount {
		r.pendingCount, r.advancedAt = count, now
	}
	if rr.shards.IsExecutingThrough(r.target) {
		r.hasExecuted, r.advancedAt = true, now
		return false
	}
	return r.pendingCount == 0 || now.HasElapsed(r.advancedAt, catchUpStallTimeout)
}
