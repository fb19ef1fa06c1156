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

// checkpointVerification keeps a node from extending, serving or replacing its restored checkpoint until the region's own
// log has confirmed it. That log seals batches even when it is idle, so it differs between any two histories.
type checkpointVerification struct {
	unverified []logserver.SealedBatch
	timer      periodicTimer
}

func (x *Executor) isCheckpointVerified() bool { return len(x.verification.unverified) == 0 }

func (x *Executor) startVerification() {
	for _, f := range x.followers.byHome[x.location.Region] {
		if f.sequence > 0 && !x.isAwaitingSnapshot() {
			batch := logserver.SealedBatch{StreamSequence: logserver.StreamSequence{Stream: f.stream, Sequence: f.sequence}, SealTime: f.seal.Time}
			x.verification.unverified = append(x.verification.unverified, batch)
		}
	}
}

func (x *Executor) requestVerification(now txn.Time) {
	if x.isCheckpointVerified() || !x.verification.timer.fire(now, verificationInterval) {
		return
	}
	for _, batch := range x.verification.unverified {
		for _, replica := range x.config.Topology.ListSequencers(batch.Stream) {
			x.config.Send(logserver.NewBatchVerificationRequest(replica, batch))
		}
	}
}

func (x *Executor) receiveVerification(m message.Message) error {
	batch, isValid, err := logserver.DecodeBatchVerificationReply(m)
	switch index := slices.Index(x.verification.unverified, batch); {
	case err != nil:
		x.config.Logger.Warn("dropped a malformed message", "kind", m.Kind, "from", m.From, "error", err)
	case index >= 0 && isValid:
		x.verification.unverified = slices.Delete(x.verification.unverified, index, index+1)
	case index >= 0:
		return fmt.Errorf("the log on node %d has no batch %d with seal time %d in stream %v: %w", m.From, batch.Sequence, batch.SealTime, batch.Stream, errForkedCheckpoint)
	}
	return nil
}
