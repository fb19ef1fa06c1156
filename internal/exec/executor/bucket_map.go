package executor

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/bucketmove"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/hometransfer"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/storage"
)

// maxMoveAbsenceTimeout outlasts a restart, because a node that a move leaves behind must copy a snapshot.
const maxMoveAbsenceTimeout = time.Minute

// MoveProgress is one node's part in the moves of its region's buckets.
type MoveProgress struct {
	bucketmove.Counters
	// AwaitedNodes is the nodes of the region for which the next step waits.
	AwaitedNodes []txn.NodeID
}

// GetBucketMaps returns the owners of all buckets through the newest era that this node knows.
func (x *nodeContext) GetBucketMaps() *placement.BucketMaps { return x.history.GetBucketMaps() }

// GetBucketMaps is Executor.GetBucketMaps.
func (h *Handle) GetBucketMaps() *placement.BucketMaps {
	return h.published.Load().history.GetBucketMaps()
}

// GetKnownOwners returns the results of GetBucketMaps and GetNewestEra at one instant.
func (h *Handle) GetKnownOwners() (*placement.BucketMaps, txn.Era) {
	history := h.published.Load().history
	return history.GetBucketMaps(), history.GetNewestEra()
}

// RequestBucketMap is Executor.RequestBucketMap.
func (r *Runner) RequestBucketMap(target *placement.Owners) {
	r.Update(func(x *Executor, now txn.Time) { x.RequestBucketMap(now, target) })
}

// GetMoveProgress is Executor.GetMoveProgress.
func (r *Runner) GetMoveProgress() (progress MoveProgress) {
	r.Update(func(x *Executor, now txn.Time) { progress = x.GetMoveProgress(now) })
	return progress
}

// GetMoveProgress returns what this node has copied and deleted since it loaded its checkpoint.
func (x *Executor) GetMoveProgress(now txn.Time) MoveProgress {
	return MoveProgress{Counters: x.moves.Counters, AwaitedNodes: x.listAwaitedNodes(now)}
}

func (x *nodeContext) getMapState() *placement.MapState {
	return x.GetBucketMaps().GetState(x.location.Region)
}

// RequestBucketMap proposes the next step toward target, if the region is ready for it. The caller repeats the call
// until the map is stable with those owners. Another target cancels a move that has not switched.
func (x *Executor) RequestBucketMap(now txn.Time, target *placement.Owners) {
	state, leader := x.getMapState(), x.followers.find(txn.GlobalStream).leader
	step := placement.MapStep{Version: state.Version, Phase: (state.Phase + 1) % (placement.Deleting + 1)}
	switch {
	case !x.IsCaughtUp() || leader == 0 || state.Phase == placement.Stable && *state.Owners == *target:
		return
	case state.Phase == placement.Stable:
		step.Target = target
	case state.Phase == placement.Copying && *state.Target != *target:
		step.Phase = placement.Deleting
	case x.listAwaitedNodes(now) != nil || state.Phase == placement.Copying && x.hasSilentHome(now):
		return
	}
	if x.proposedVersion != state.Version+1 || now.HasElapsed(x.proposedAt, proposalLifetime) {
		x.proposedVersion, x.proposedAt = state.Version+1, now
		record := globallog.BuildMapStepRecord(step, x.submitter.allocateID(), x.views.computeProposalExpiry(now, leader))
		x.config.Send(logserver.NewSubmit(leader, txn.GlobalStream, record.Encode(), nil))
	}
}

// hasSilentHome reports whether a home might not enter a new era soon. The sources could then not delete their rows after a switch.
func (x *Executor) hasSilentHome(now txn.Time) bool {
	for home := range x.config.Topology.GetHomes().All() {
		if x.GetHomeHealth(now, home).Silence > readmissionSilence {
			return true
		}
	}
	return false
}

// listAwaitedNodes returns the nodes that have not completed the current phase. It leaves out one that has
// been silent for Config.MoveAbsenceTimeout, if both other nodes of its replica set have.
func (x *Executor) listAwaitedNodes(now txn.Time) (awaited []txn.NodeID) {
	state, topology := x.getMapState(), x.config.Topology
	if state.Phase == placement.Stable {
		return nil
	}
	for index := range state.GetSetCount() {
		var incomplete []txn.NodeID
		for zone := range placement.ZonesPerRegion {
			node := topology.GetNode(placement.Location{Region: x.location.Region, Zone: zone, Index: index})
			if x.status.findCompletedVersion(now, node) != state.Version {
				incomplete = append(incomplete, node)
			}
		}
		if len(incomplete) != 1 || !x.status.isSilent(now, incomplete[0], x.moves.AbsenceTimeout) {
			awaited = append(awaited, incomplete...)
		}
	}
	return awaited
}

// findCompletedVersion returns bucketmove.Mover.GetCompletedVersion of node, or 0 if it has not reported lately.
func (x *statusExchange) findCompletedVersion(now txn.Time, node txn.NodeID) uint64 {
	if node == x.config.Self {
		return x.moves.GetCompletedVersion()
	}
	if peer := x.peers[node]; peer != nil && !x.isSilent(now, node, statusLifetime) {
		return peer.completedVersion
	}
	return 0
}

func (x *statusExchange) isSilent(now txn.Time, node txn.NodeID, timeout time.Duration) bool {
	heardAt := x.startedAt
	if peer := x.peers[node]; peer != nil {
		heardAt = peer.receivedAt
	}
	return node != x.config.Self && now.Sub(heardAt) >= timeout
}

// findDurableVersion returns bucketmove.Mover.GetDurableVersion of node, or 0 if it has not reported lately.
func (x *statusExchange) findDurableVersion(now txn.Time, node txn.NodeID) uint64 {
	if node == x.config.Self {
		return x.moves.GetDurableVersion()
	}
	if peer := x.peers[node]; peer != nil && !x.isSilent(now, node, statusLifetime) {
		return peer.durableVersion
	}
	return 0
}

// awaitsSwitch reports whether batch, the next of the global log, must wait because it ends a switch that no node of some replica
// set is known to have made. Two of each set had, so they have lost their checkpoints or are down. A node that applied batch would
// need a snapshot that nobody has, or would delete the rows that the third has yet to copy.
func (x *statusExchange) awaitsSwitch(now txn.Time, batch *txn.Batch) bool {
	state, topology := x.getMapState(), x.config.Topology
	hasSwitched := func(node txn.NodeID) bool { return x.findDurableVersion(now, node) >= state.Version }
	hasDeleted := func(node txn.NodeID) bool { return x.findDurableVersion(now, node) > state.Version }
	if state.Phase != placement.Switched || clusterversion.GetActive() < 5 {
		return false
	}
	zoneNodes := topology.ListZoneNodes(x.location.Region, x.location.Zone)
	if slices.ContainsFunc(topology.ListBucketReplicas(x.config.Self), hasDeleted) || !hasSwitched(x.config.Self) && slices.ContainsFunc(zoneNodes, hasDeleted) {
		return false
	}
	// zoneNodes lacks a set that the move has drained, once that is dropped.
	return slices.ContainsFunc(zoneNodes[:min(len(zoneNodes), state.GetSetCount())], func(node txn.NodeID) bool {
		return !hasSwitched(node) && !slices.ContainsFunc(topology.ListBucketReplicas(node), hasSwitched)
	}) && x.history.HasMapStep(batch, x.location.Region)
}

// mayServeBucketPages is false for a node that is catching up, unless it cannot do so until the pages are copied: because of
// awaitsSwitch, or because transactions that await moved rows on a peer fill its bound on pending transactions.
func (x *Executor) mayServeBucketPages(now txn.Time) bool {
	if x.IsCaughtUp() {
		return true
	}
	if x.isAwaitingSnapshot() || !x.recovery.isCheckpointVerified() {
		return false
	}
	queue := x.followers.globalReplay.queue
	return len(queue) > 0 && x.status.awaitsSwitch(now, &queue[0].Batch) ||
		x.getMapState().Phase == placement.Switched && x.shards.IsDelayingAnyLog()
}

// applyBucketMaps follows each new era, once that is published.
func (s *logSubscriber) applyBucketMaps() error {
	if err := s.shards.SetBucketMaps(s.GetBucketMaps()); err != nil {
		return err
	}
	if err := s.moves.ApplyState(s.getMapState()); err != nil {
		return s.recovery.requireSnapshot(err)
	}
	return nil
}

func (x *Executor) newMover() *bucketmove.Mover {
	config := &x.config
	return bucketmove.NewMover(bucketmove.Config{
		Self: config.Self, Topology: config.Topology, Shards: x.shards, Send: config.Send, Random: config.Random, Logger: config.Logger,
		AbsenceTimeout:     min(cmp.Or(config.MoveAbsenceTimeout, maxMoveAbsenceTimeout), maxMoveAbsenceTimeout),
		PageKeyCount:       config.MovePageKeyCount,
		IsCheckpointUrgent: func() bool { return x.checkpoints.hasManyChanges() },
		ExportOutcomes:     func() []byte { return x.outcomes.exportOutcomes() },
		OnHandoff:          func(outcomes []byte) { x.outcomes.inheritOutcomes(outcomes) },
		IsDiscarded:        func(key txn.Key) bool { return x.checkpoints.dropped.isDiscarded(key) },
	})
}

// awaitsOwners reports whether batch has rows of a copy between regions, whose owners depend on an era that this node does not know yet.
func (s *logSubscriber) awaitsOwners(batch *txn.Batch) bool {
	return batch.Seal.Era > s.history.GetNewestEra() && s.isOwnRegion(batch.Leader) &&
		slices.ContainsFunc(batch.Entries, func(entry txn.Entry) bool { return hometransfer.IsCommand(entry.Record) })
}

func (x *Executor) tickMoves(now txn.Time) error {
	if x.isAwaitingSnapshot() || !x.recovery.mayFollowLogs() {
		return nil
	}
	err := errors.Join(x.moves.Tick(now), x.checkpoints.tickDiscards())
	if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, bucketmove.ErrMissedSwitch) {
		return x.RequireSnapshot(err)
	}
	return err
}

// hasSameBuckets reports whether the loaded checkpoint, which is that of source, has exactly this node's buckets.
func (x *Executor) hasSameBuckets(source txn.NodeID) bool {
	maps, era, self := x.GetBucketMaps(), x.history.GetNewestEra(), x.config.Self
	return maps.GetState(x.config.Topology.GetLocation(source).Region).Phase == placement.Stable && x.getMapState().Phase == placement.Stable &&
		maps.GetZoneMap(source, era).CollectBuckets(source) == maps.GetZoneMap(self, era).CollectBuckets(self)
}
