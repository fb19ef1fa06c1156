package executor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

// verificationInterval is the time between requests to verify a checkpoint.
const verificationInterval = 20 * time.Millisecond

var errForkedCheckpoint = errors.New("the log has forked: this node's checkpoint is from a copy of the cluster, " +
	"or has commits that a recovery has given up and may be their only copy, so keep the data directory")

// checkpointVerification keeps a node from serving or replacing its restored checkpoint, and from announcing its eras, until the
// region's own log has confirmed it. That log seals batches even when it is idle, so it differs between any two histories.
type checkpointVerification struct {
	unverified []logserver.SealedBatch
	timer      periodicTimer
	// A node without a quorum must still execute and purge the erasures that it has. So it follows a log that is not
	// confirmed, until the first final result. The batches that it has reached by then need one too.
	hasProvisionalResult, hasFinalResult bool
	// snapshotCause is set if the node takes a snapshot after the verification.
	snapshotCause error
}

func (rr *replicaRecovery) isCheckpointVerified() bool { return len(rr.verification.unverified) == 0 }

func (rr *replicaRecovery) mayFollowLogs() bool {
	return rr.isCheckpointVerified() || rr.verification.hasProvisionalResult && !rr.verification.hasFinalResult
}

// requireVerification adds the last batch of each partition of the region's log to the unverified ones.
func (rr *replicaRecovery) requireVerification() {
	for _, f := range rr.followers.byHome[rr.location.Region] {
		batch := logserver.SealedBatch{StreamSequence: logserver.StreamSequence{Stream: f.stream, Sequence: f.sequence}, SealTime: f.seal.Time}
		if f.sequence > 0 && !rr.isAwaitingSnapshot() && !slices.Contains(rr.verification.unverified, batch) {
			rr.verification.unverified = append(rr.verification.unverified, batch)
		}
	}
}

// requireSnapshotAfterVerification also covers a node that was running, and unreachable, when a recovery gave it up.
func (rr *replicaRecovery) requireSnapshotAfterVerification(cause error) {
	if rr.verification.snapshotCause == nil {
		rr.verification.snapshotCause = cause
		rr.requireVerification()
	}
}

func (rr *replicaRecovery) requestVerification(now txn.Time) {
	if rr.isCheckpointVerified() || !rr.verification.timer.fire(now, verificationInterval) {
		return
	}
	for _, batch := range rr.verification.unverified {
		for _, replica := range rr.config.Topology.ListSequencers(batch.Stream) {
			rr.config.Send(logserver.NewBatchVerificationRequest(replica, batch))
		}
	}
}

func (rr *replicaRecovery) receiveVerification(m message.Message) error {
	result, err := logserver.DecodeBatchVerificationReply(m)
	v, batch := &rr.verification, result.Batch
	switch index := slices.Index(v.unverified, batch); {
	case err != nil:
		rr.config.Logger.Warn("dropped a malformed message", "kind", m.Kind, "from", m.From, "error", err)
	case index < 0:
	case !result.IsFinal || rr.config.Topology.GetLocation(m.From).Zone == rr.location.Zone:
		// A replica that was paused and given up with this node still knows its old leader.
		v.hasProvisionalResult = v.hasProvisionalResult || result.IsValid
	case !result.IsValid:
		return fmt.Errorf("the log on node %d has no batch %d with seal time %d in stream %v: %w", m.From, batch.Sequence, batch.SealTime, batch.Stream, errForkedCheckpoint)
	default:
		if !v.hasFinalResult {
			rr.requireVerification()
		}
		v.unverified, v.hasFinalResult = slices.Delete(v.unverified, index, index+1), true
	}
	return nil
}
