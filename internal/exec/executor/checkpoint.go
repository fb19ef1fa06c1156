package executor

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// stateVersion is the format version of Checkpoint.State and Checkpoint.PersonalState.
	stateVersion = 4
	// progressInterval is the time between reports of the durable checkpoint to the logs.
	progressInterval = time.Second
	// earlyCheckpointRowCount is the number of changed rows that starts a checkpoint ahead of time.
	earlyCheckpointRowCount = 300_000
	// maxDirtyRowCount is the number of changed rows at which the node stops taking batches until the
	// checkpoint in progress is durable.
	maxDirtyRowCount = 4 * earlyCheckpointRowCount
)

type checkpointState struct {
	// durable is the batches that the durable checkpoint covers.
	durable []logserver.StreamSequence
	// durableDependencies is those that it has inherited.
	durableDependencies []shard.Dependency
	progressTimer       periodicTimer
}

// Checkpoint is the state of an Executor on its way to storage.
type Checkpoint struct {
	header         codec.Writer
	sequences      []logserver.StreamSequence
	dependencies   []shard.Dependency
	encodeHistory  func(*codec.Writer)
	encodeOutcomes func(*codec.Writer)
	snapshot       *shard.Snapshot
	// droppedSpans is the rows to delete from stored. Build leaves those that did not fit.
	droppedSpans []txn.Span
	stored       storage.Reader
	joinedRound  uint64
}

// IsCheckpointUrgent reports whether so many rows have changed, or await deletion, that a checkpoint
// should start now.
func (x *Executor) IsCheckpointUrgent() bool {
	return x.shards.GetStatistics().DirtyCount >= earlyCheckpointRowCount || x.shards.IsCheckpointUrgent() || len(x.dropped.spans) > 0 || x.backlog.transfers.IsCheckpointAwaited()
}

func (x *Executor) isCheckpointOverdue() bool {
	return x.shards.CountUnslicedChanges() >= maxDirtyRowCount || x.shards.IsCheckpointOverdue()
}

// describeLayout returns the facts of the topology that this node's stored data depends on. They are
// the same on every replica of its buckets, so a checkpoint can be copied between them.
func (x *Executor) describeLayout() string {
	topology := x.config.Topology
	return fmt.Sprintf("regions %s, %d partitions a home, node %d of %d in a zone of region %d",
		strings.Join(topology.GetRegionNames(), ","), topology.GetPartitionCount(0), x.location.Index+1,
		len(topology.ListZoneNodes(x.location.Region, x.location.Zone)), x.location.Region)
}

// TakeCheckpoint captures the state. The caller stores the result of
// Build and then calls FinishCheckpoint, before it takes another. If the result is nil, the caller must try again soon.
func (x *Executor) TakeCheckpoint() *Checkpoint {
	x.queueDroppedRelations()
	snapshot := x.shards.TakeSnapshot()
	if snapshot == nil {
		return nil
	}
	c := &Checkpoint{
		sequences: x.listSequences(), encodeHistory: x.history.Capture(), snapshot: snapshot,
		encodeOutcomes: x.captureOutcomes(), droppedSpans: x.dropped.spans, stored: x.config.Storage,
	}
	c.header.PutByte(stateVersion)
	c.header.PutString(x.describeLayout())
	for _, f := range x.followers.all {
		c.header.PutUint(f.sequence)
		f.seal.Encode(&c.header)
		c.header.PutUint(uint64(f.leader))
	}
	x.backlog.transfers.Encode(&c.header)
	c.header.PutUint(uint64(x.digests.GetRefusedHomes()))
	c.dependencies = x.shards.Dependencies.ListInherited()
	for _, dependency := range c.dependencies {
		dependency.Encode(&c.header)
	}
	c.joinedRound = x.backlog.transfers.GetJoinedRound()
	return c
}

func (x *Executor) listSequences() []logserver.StreamSequence {
	var sequences []logserver.StreamSequence
	for _, f := range x.followers.all {
		sequences = append(sequences, logserver.StreamSequence{Stream: f.stream, Sequence: f.sequence})
	}
	return sequences
}

// Build encodes the checkpoint. It does not touch the Executor, so it may run on another goroutine.
func (c *Checkpoint) Build() (built storage.Checkpoint, err error) {
	state := slices.Clone(c.header)
	c.encodeOutcomes(&state)
	c.encodeHistory(&state)
	built.PersonalState = c.snapshot.Encode(&state)
	built.State = state
	built.Rows, c.droppedSpans, err = deleteDroppedRows(c.stored, c.snapshot.ListRows(), c.droppedSpans)
	return built, err
}

// FinishCheckpoint records that c is durable, which lets logs and versions before it be dropped.
func (x *Executor) FinishCheckpoint(c *Checkpoint) {
	if !x.isAwaitingSnapshot() {
		x.shards.FinishCheckpoint(c.snapshot)
		x.backlog.transfers.FinishCheckpoint(c.joinedRound)
		x.checkpoints.durable, x.checkpoints.durableDependencies, x.dropped.spans = c.sequences, c.dependencies, c.droppedSpans
	}
}

func (x *Executor) restore() error {
	r := codec.NewReader(x.config.State)
	if err := x.restoreProgress(&r); err != nil {
		return err
	}
	if err := x.shards.Restore(&r, x.config.PersonalState); errors.Is(err, storage.ErrCorrupt) {
		return x.RequireSnapshot(err)
	} else if err != nil {
		return err
	}
	return r.Finish()
}

// restoreProgress consumes the part of the state that precedes that of the shards.
func (x *Executor) restoreProgress(r *codec.Reader) error {
	version := r.GetByte()
	if version < 1 || version > stateVersion {
		return fmt.Errorf("checkpoint has format version %d, and this release reads versions 1 to %d", version, stateVersion)
	}
	if stored, configured := r.GetString(), x.describeLayout(); stored != configured {
		return fmt.Errorf("the data was written for %s, but the configuration gives %s", stored, configured)
	}
	for _, f := range x.followers.all {
		f.sequence, f.seal, f.leader = r.GetUint(), txn.DecodeSeal(r), txn.NodeID(r.GetUint())
		x.shards.Dependencies.ObserveBatch(f.stream, f.seal, true)
	}
	x.checkpoints.durable = x.listSequences()
	x.backlog.transfers.Restore(r, version)
	if version >= 4 {
		x.digests.AddRefusedHomes(txn.HomeSet(r.GetUint()))
		x.shards.Dependencies.Restore(r)
		x.checkpoints.durableDependencies = x.shards.Dependencies.ListInherited()
	}
	x.restoreOutcomes(r)
	x.history = globallog.DecodeHistory(r)
	return nil
}

// reportProgress tells every log replica in the region what the durable checkpoint covers.
func (x *Executor) reportProgress(now txn.Time) {
	if !x.checkpoints.progressTimer.fire(now, progressInterval) {
		return
	}
	var replicas []txn.NodeID
	for _, f := range x.followers.all {
		replicas = append(replicas, x.config.Topology.ListReplicas(x.location.Region, f.stream)...)
	}
	slices.Sort(replicas)
	for _, replica := range slices.Compact(replicas) {
		x.config.Send(logserver.NewProgress(replica, x.checkpoints.durable))
	}
}
