package logserver

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// minRetentionAge overrides Retention.MaxBytes. A node that installs the newest checkpoint of a peer
// needs that long to report it, or it could find the log truncated again.
const minRetentionAge = 10 * time.Second

// Retention bounds what each log keeps for an executor that is down or slow, which otherwise takes a
// snapshot. Both limits count from when the two other zones had checkpointed a batch. A zero field
// takes its default. Whatever the limits, the logs keep only what raftlog.Store.FindExcessIndexes leaves.
type Retention struct {
	// MaxAge is 2 minutes by default.
	MaxAge time.Duration
	// MaxPersonalAge applies to personal sections, and counts from the seal of their batch. The default
	// is 2 minutes.
	MaxPersonalAge time.Duration
	// MaxBytes is how much the log may grow. By default only the disk bounds that.
	MaxBytes uint64
	// MaxRegionBytes is how much of each log is kept for other regions, which otherwise copy the home's
	// rows. By default only the disk bounds that.
	MaxRegionBytes uint64
}

// checkpointSample says that at time, when the log had applied byteCount bytes, each bucket had a
// checkpoint through sequence in two zones.
type checkpointSample struct {
	time                txn.Time
	byteCount, sequence uint64
}

// checkpointTracker decides which batches the executors of a region no longer need from one log.
type checkpointTracker struct {
	limits   Retention
	topology *placement.Topology
	region   txn.Home
	// sequences has the last batch that each executor has reported durable since this node started, or 0.
	sequences map[txn.NodeID]uint64
	// samples is in order of time. Each is within the limits, so it has at most one for each call of
	// findUnneededSequence during MaxAge.
	samples []checkpointSample
	// expiredSequence is the sequence of the last sample that exceeded a limit.
	expiredSequence uint64
	// unneededSequence is the last result of findUnneededSequence.
	unneededSequence uint64
	// zoneExecutors is from listRetainedExecutors. zoneByteCount is the log's volume when they last delayed no truncation.
	zoneExecutors []txn.NodeID
	zoneByteCount uint64
}

func newCheckpointTracker(topology *placement.Topology, region txn.Home, limits Retention) *checkpointTracker {
	limits.MaxAge = cmp.Or(limits.MaxAge, 2*time.Minute)
	t := &checkpointTracker{limits: limits, topology: topology, region: region, sequences: map[txn.NodeID]uint64{}}
	for _, executor := range topology.ListRegionNodes(region) {
		t.sequences[executor] = 0
	}
	return t
}

// findUnneededSequence returns the batch through which the log may be truncated. byteCount is the
// volume that the log has applied since the start. The disk has no room for the batches through excessSequence.
func (t *checkpointTracker) findUnneededSequence(now txn.Time, byteCount, excessSequence uint64) uint64 {
	lowest, recoverable := t.findCheckpointedSequences()
	t.samples = append(t.samples, checkpointSample{time: now, byteCount: byteCount, sequence: recoverable})
	t.samples = slices.DeleteFunc(t.samples, func(sample checkpointSample) bool {
		age := now.Sub(sample.time)
		isOversized := byteCount-sample.byteCount > cmp.Or(t.limits.MaxBytes, math.MaxUint64) || excessSequence > 0 && sample.sequence <= excessSequence
		isExpired := age >= t.limits.MaxAge || age >= minRetentionAge && isOversized
		if isExpired {
			t.expiredSequence = sample.sequence
		}
		return isExpired || age < 0
	})
	// A node that has lost its checkpoint since the sample lowers recoverable again.
	t.unneededSequence = t.limitToZoneCheckpoints(max(lowest, min(t.expiredSequence, recoverable)), byteCount, excessSequence)
	return t.unneededSequence
}

// listRetainedExecutors returns the nodes for which the logs on self ignore Retention.MaxAge: those of its zone, if that has spools.
// A node with a replica of the home log has none. It must purge that log's personal sections, and its mirrors would retain that log's segments.
func listRetainedExecutors(topology *placement.Topology, self txn.NodeID) []txn.NodeID {
	location := topology.GetLocation(self)
	if findSpoolNode(topology, self) == 0 || slices.ContainsFunc(listReplicas(topology, self), func(r *replica) bool { return r.holdsPersonal(location.Region) }) {
		return nil
	}
	return topology.ListInitialZoneNodes(location.Region, location.Zone)
}

// limitToZoneCheckpoints lowers sequence to the checkpoints of zoneExecutors, within the bounds of a spool and of the disk. A spool is
// useless once the zone's other logs have dropped the batches that its absent node needs.
func (t *checkpointTracker) limitToZoneCheckpoints(sequence, byteCount, excessSequence uint64) uint64 {
	zoneSequence := sequence
	for _, executor := range t.zoneExecutors {
		zoneSequence = min(zoneSequence, t.sequences[executor])
	}
	if zoneSequence == sequence {
		t.zoneByteCount = t.samples[0].byteCount
	}
	if zoneSequence < excessSequence || sequence-zoneSequence > maxSpooledBatchCount || byteCount-t.zoneByteCount > cmp.Or(t.limits.MaxBytes, defaultSpoolBytes) {
		return sequence
	}
	return zoneSequence
}

// getReleasedSequence returns the batch above which the other regions must keep the stream. Each keeps what any keeps for a
// zone that lags, so that this zone's copy can be completed if it is the only one of its region to survive.
func (r *replica) getReleasedSequence() uint64 {
	if r.isCrossRegion {
		return math.MaxUint64
	}
	return r.checkpoints.unneededSequence
}

// findCheckpointedSequences returns the batch that every executor has checkpointed, and the batch through
// which every executor can do without the log.
func (t *checkpointTracker) findCheckpointedSequences() (lowest, recoverable uint64) {
	lowest, recoverable = math.MaxUint64, math.MaxUint64
	for _, executor := range t.topology.ListRegionNodes(t.region) {
		lowest, recoverable = min(lowest, t.sequences[executor]), min(recoverable, t.findRecoverableSequence(executor))
	}
	return lowest, recoverable
}

// findRecoverableSequence returns the batch through which executor can do without the log: from its own
// checkpoint, or from a snapshot that survives the loss of either other zone.
func (t *checkpointTracker) findRecoverableSequence(executor txn.NodeID) uint64 {
	replicas := t.topology.ListBucketReplicas(executor)
	if len(replicas) < 2 {
		return t.sequences[executor]
	}
	return max(t.sequences[executor], min(t.sequences[replicas[0]], t.sequences[replicas[1]]))
}

// minUnreplayedDuration is the span of batches that a mirror keeps for its executors on any disk. It exceeds the time between checkpoints.
const minUnreplayedDuration = time.Minute

// exceedsDisk reports whether the executors are far behind, and need batches through excessSequence, for which the disk has no room.
// An executor that can take a snapshot instead does not count. The global log is small, and settles the transactions in doubt.
func (r *replica) exceedsDisk(excessSequence uint64) bool {
	_, recoverable := r.checkpoints.findCheckpointedSequences()
	neededSequence := max(recoverable+1, r.log.GetSourceState().FirstSequence)
	return r.stream != txn.GlobalStream && neededSequence <= excessSequence &&
		r.log.GetTail().Seal.Time.Sub(r.log.FindSealTime(neededSequence)) > minUnreplayedDuration
}
