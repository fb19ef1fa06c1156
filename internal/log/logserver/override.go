package logserver

import "github.com/domicile-db/domicile/internal/base/txn"

// AcceptLoss calls raftlog.Group.AcceptLoss on the replicas of cross-region groups, and on all others if
// includesRegional is set.
func (r *Runner) AcceptLoss(abandoned []txn.NodeID, includesRegional bool) {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	for _, replica := range r.server.replicas {
		if replica.isCrossRegion || includesRegional {
			replica.log.AcceptLoss(abandoned)
		}
	}
}

// listCheckpointsBeyondLog returns the executors that have checkpointed a batch that this replica of their
// region's own log lacks.
func (r *replica) listCheckpointsBeyondLog() (executors []txn.NodeID) {
	if r.checkpoints == nil || r.sequencer == nil {
		return nil
	}
	// An entry of a region's own log holds at most one batch.
	status := r.log.GetGroupStatus()
	lastSequence := r.log.GetTail().Sequence + status.LastIndex - status.AppliedIndex
	for executor, sequence := range r.checkpoints.sequences {
		if sequence > lastSequence {
			executors = append(executors, executor)
		}
	}
	return executors
}

// ReplicaExtent is what an operator must know of a replica before accepting a loss.
type ReplicaExtent struct {
	ReplicaStatus
	Voters []txn.NodeID
	// AppendedSeal is batchlog.Log.GetHighestAppendedSeal.
	AppendedSeal txn.Seal
	// CheckpointsBeyondLog lists executors, in any order.
	CheckpointsBeyondLog []txn.NodeID
}

// ListExtents describes every replica.
func (r *Runner) ListExtents() (extents []ReplicaExtent) {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	for i, status := range r.server.GetStatus().Replicas {
		replica := r.server.replicas[i]
		extents = append(extents, ReplicaExtent{
			ReplicaStatus: status, Voters: replica.voters, AppendedSeal: replica.log.GetHighestAppendedSeal(),
			CheckpointsBeyondLog: replica.listCheckpointsBeyondLog(),
		})
	}
	return extents
}
