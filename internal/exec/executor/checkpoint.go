package executor

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/bucketmove"
	"github.com/domicile-db/domicile/internal/exec/digestcheck"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// maxStateVersion is the highest format version of Checkpoint.State and Checkpoint.PersonalState. New ones have the active cluster version.
	maxStateVersion = byte(clusterversion.Max)
	// progressInterval is the time between reports of the durable checkpoint to the logs.
	progressInterval = time.Second
	// A checkpoint starts ahead of time at minEarlyRowCount changed rows, or one for each cacheBytesPerDirtyRow of the row cache if
	// that is more. A longer one stores a hot row less often, and causes fewer compactions.
	minEarlyRowCount, cacheBytesPerDirtyRow = 300_000, 4096
	// maxEarlyRowCount keeps a checkpoint within a few seconds. That many further rows make the node stop taking batches until the
	// checkpoint in progress is durable.
	maxEarlyRowCount = 900_000
)

// checkpointer captures and restores the state of an Executor, and tracks what the durable checkpoint covers.
type checkpointer struct {
	*nodeContext
	backlog  *backlogMonitor
	outcomes *outcomeTracker
	digests  *digestcheck.Checker

	dropped droppedRelations
	// movedValues and droppedValues remove the personal values of retained rows. discardFailure is their last error.
	movedValues, droppedValues valueDiscard
	discardFailure             error
	// isRequested is set from RequestCheckpoint until the next checkpoint starts.
	isRequested bool
	// isBootstrapUnsaved is set from a bootstrap until the first durable checkpoint. The node does not count as caught up meanwhile.
	isBootstrapUnsaved bool
	// durable is the batches that the durable checkpoint covers.
	durable []logserver.StreamSequence
	// durableDependencies is those that it has inherited.
	durableDependencies []shard.Dependency
	// durableGlobal is the oldestGlobal of the durable checkpoint. It is nil until this process has taken one.
	durableGlobal *globallog.Snapshot
	progressTimer periodicTimer
}

// Checkpoint is the state of an Executor on its way to storage.
type Checkpoint struct {
	header, moves  codec.Writer
	sequences      []logserver.StreamSequence
	dependencies   []shard.Dependency
	encodeHistory  func(*codec.Writer)
	encodeOutcomes func(*codec.Writer)
	snapshot       *shard.Snapshot
	// oldestGlobal is the Global home of the oldest era in which a restart from this checkpoint executes a transaction.
	oldestGlobal *globallog.Snapshot
	// droppedSpans is the rows to delete from stored. Build leaves those that did not fit.
	droppedSpans []txn.Span
	// valuelessDrops is the retained rows of dropped relations that have no personal value.
	valuelessDrops []txn.Span
	stored         storage.Reader
	joinedRound    uint64
	moveProgress   bucketmove.Progress
}

// IsCheckpointUrgent reports whether so many rows have changed, or await deletion, that a checkpoint
// should start now.
func (x *Executor) IsCheckpointUrgent() bool {
	return x.checkpoints.isCheckpointUrgent()
}

func (cp *checkpointer) isCheckpointUrgent() bool {
	return cp.isBootstrapUnsaved || cp.hasManyChanges() || len(cp.dropped.spans) > 0 || cp.backlog.transfers.IsCheckpointAwaited() || cp.moves.IsCheckpointAwaited()
}

func (cp *checkpointer) hasManyChanges() bool {
	return cp.shards.GetStatistics().DirtyCount >= cp.getEarlyRowCount() || cp.shards.IsCheckpointUrgent()
}

func (cp *checkpointer) getEarlyRowCount() int {
	return min(max(cp.shards.CacheBytes/cacheBytesPerDirtyRow, minEarlyRowCount), maxEarlyRowCount)
}

func (cp *checkpointer) isCheckpointOverdue() bool {
	return cp.shards.CountUnslicedChanges() >= cp.getEarlyRowCount()+maxEarlyRowCount || cp.shards.IsCheckpointOverdue()
}

// describeLayout returns the facts of the topology that the stored data of the replica set at setIndex depends on. They are
// the same on every replica of its buckets, so a checkpoint can be copied between them.
func (x *nodeContext) describeLayout(setIndex int) string {
	topology := x.config.Topology
	return fmt.Sprintf("regions %s, %d partitions a home, node %d of %d in a zone of region %d",
		strings.Join(topology.GetRegionNames(), ","), topology.GetPartitionCount(0), setIndex+1,
		len(topology.ListInitialZoneNodes(x.location.Region, x.location.Zone)), x.location.Region)
}

// TakeCheckpoint captures the state. The caller stores the result of
// Build and then calls FinishCheckpoint, before it takes another. If the result is nil, the caller must try again soon.
func (x *Executor) TakeCheckpoint() *Checkpoint {
	if x.bootstrap != nil {
		return nil
	}
	return x.checkpoints.takeCheckpoint()
}

func (cp *checkpointer) takeCheckpoint() *Checkpoint {
	cp.queueDroppedRelations()
	valuelessDrops := cp.updateDiscards()
	cp.shards.SetPurgeLimit(cp.moves.FindPurgeLimit())
	snapshot := cp.shards.TakeSnapshot()
	if snapshot == nil {
		return nil
	}
	cp.globalRecorder.MarkCheckpoint()
	c := cp.captureProgress(cp.location.Index)
	c.snapshot, c.droppedSpans, c.stored, c.moveProgress = snapshot, cp.dropped.spans, cp.config.Storage, cp.moves.CaptureProgress()
	c.valuelessDrops, c.oldestGlobal = valuelessDrops, cp.history.GetSnapshot(cp.shards.FindOldestEra())
	cp.moves.Encode(&c.moves)
	return c
}

// captureProgress returns the part of a checkpoint that depends on no bucket, for the replica set at setIndex.
func (cp *checkpointer) captureProgress(setIndex int) *Checkpoint {
	c := &Checkpoint{sequences: cp.listSequences(), encodeHistory: cp.history.Capture(), encodeOutcomes: cp.outcomes.captureOutcomes(setIndex)}
	version := clusterversion.GetActive()
	c.header.PutByte(byte(version))
	c.header.PutString(cp.describeLayout(setIndex))
	for _, f := range cp.followers.all {
		c.header.PutUint(f.sequence)
		f.seal.Encode(&c.header)
		c.header.PutUint(uint64(f.leader))
	}
	cp.backlog.transfers.Encode(&c.header)
	c.header.PutUint(uint64(cp.digests.GetRefusedHomes()))
	c.dependencies = cp.shards.Dependencies.ListInherited()
	for _, dependency := range c.dependencies {
		dependency.Encode(&c.header)
	}
	if version >= 5 {
		codec.PutList(&c.header, cp.dropped.unpurged, personalDrop.encode)
	}
	c.joinedRound = cp.backlog.transfers.GetJoinedRound()
	return c
}

func (x *nodeContext) listSequences() []logserver.StreamSequence {
	var sequences []logserver.StreamSequence
	for _, f := range x.followers.all {
		sequences = append(sequences, logserver.StreamSequence{Stream: f.stream, Sequence: f.sequence})
	}
	return sequences
}

// Build encodes the checkpoint. It does not touch the Executor, so it may run on another goroutine.
func (c *Checkpoint) Build() (built storage.Checkpoint, err error) {
	built.State, built.PersonalState = c.encodeState()
	built.Rows, c.droppedSpans, err = deleteDroppedRows(c.stored, c.snapshot.ListRows(), c.droppedSpans)
	built.IsInserted = c.snapshot.ListInsertions()
	return built, err
}

func (c *Checkpoint) encodeState() (_, personalState []byte) {
	state := slices.Clone(c.header)
	c.encodeOutcomes(&state)
	c.encodeHistory(&state)
	state.PutBytes(c.moves)
	personalState = c.snapshot.Encode(&state)
	return state, personalState
}

// FinishCheckpoint records that c is durable, which lets logs and versions before it be dropped.
func (x *Executor) FinishCheckpoint(c *Checkpoint) {
	x.checkpoints.finishCheckpoint(c)
}

func (cp *checkpointer) finishCheckpoint(c *Checkpoint) {
	if !cp.isAwaitingSnapshot() {
		cp.shards.FinishCheckpoint(c.snapshot)
		cp.backlog.transfers.FinishCheckpoint(c.joinedRound)
		cp.moves.FinishCheckpoint(c.moveProgress)
		cp.durable, cp.durableDependencies, cp.dropped.spans = c.sequences, c.dependencies, c.droppedSpans
		cp.isBootstrapUnsaved, cp.dropped.valuelessSpans, cp.durableGlobal = false, c.valuelessDrops, c.oldestGlobal
	}
}

// retractProgress makes the logs retain all that their limits allow, which covers a snapshot.
func (cp *checkpointer) retractProgress() {
	cp.durable = cp.listSequences()
	for i := range cp.durable {
		cp.durable[i].Sequence = 0
	}
}

func (x *Executor) restore() error {
	r := codec.NewReader(x.config.State)
	if err := x.checkpoints.restoreProgress(&r); err != nil {
		return err
	}
	x.publishHistory()
	if err := x.shards.Restore(&r, x.config.PersonalState); errors.Is(err, storage.ErrCorrupt) {
		return x.RequireSnapshot(err)
	} else if err != nil {
		return err
	}
	return r.Finish()
}

// restoreProgress consumes the part of the state that precedes that of the shards.
func (cp *checkpointer) restoreProgress(r *codec.Reader) error {
	version := r.GetByte()
	if version < 1 || version > maxStateVersion {
		return fmt.Errorf("checkpoint has format version %d, and this release reads versions 1 to %d", version, maxStateVersion)
	}
	if stored, configured := r.GetString(), cp.describeLayout(cp.location.Index); stored != configured {
		return fmt.Errorf("the data was written for %s, but the configuration gives %s", stored, configured)
	}
	for _, f := range cp.followers.all {
		f.sequence, f.seal, f.leader = r.GetUint(), txn.DecodeSeal(r), txn.NodeID(r.GetUint())
		cp.shards.Dependencies.ObserveBatch(f.stream, f.seal, true)
	}
	cp.durable = cp.listSequences()
	cp.backlog.transfers.Restore(r, version)
	if version >= 4 {
		cp.digests.AddRefusedHomes(txn.HomeSet(r.GetUint()))
		cp.shards.Dependencies.Restore(r)
		cp.durableDependencies = cp.shards.Dependencies.ListInherited()
	}
	if version >= 5 {
		cp.dropped.unpurged = codec.GetList(r, decodePersonalDrop)
	}
	cp.outcomes.restoreOutcomes(r)
	cp.history = globallog.DecodeHistory(r, cp.config.Topology)
	var moves codec.Reader
	if version >= 4 {
		moves = codec.NewReader(r.GetBytes())
	}
	cp.moves.Restore(&moves, cp.getMapState())
	cp.shards.SetPurgeLimit(cp.moves.FindPurgeLimit())
	return errors.Join(moves.Finish(), cp.shards.SetBucketMaps(cp.GetBucketMaps()))
}

// reportProgress tells every log replica in the region what the durable checkpoint covers.
func (cp *checkpointer) reportProgress(now txn.Time) {
	if !cp.progressTimer.fire(now, progressInterval) {
		return
	}
	var replicas []txn.NodeID
	for _, f := range cp.followers.all {
		replicas = append(replicas, cp.config.Topology.ListReplicas(cp.location.Region, f.stream)...)
	}
	slices.Sort(replicas)
	for _, replica := range slices.Compact(replicas) {
		cp.config.Send(logserver.NewProgress(replica, cp.durable))
	}
}
