package executor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/digestcheck"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	statusInterval = 500 * time.Millisecond
	// statusLifetime is how long a silent peer's snapshots stay protected.
	statusLifetime = 5 * time.Second
)

// ErrDiverged reports that this node's writes differ from those of both other replicas of its buckets.
var ErrDiverged = errors.New("this replica has diverged")

// peerStatus is the newest status from another node of the region.
type peerStatus struct {
	receivedAt     txn.Time
	oldestSnapshot txn.Time
	// completedVersion is its bucketmove.Mover.GetCompletedVersion, and durableVersion its GetDurableVersion, or 0 below cluster version 5.
	completedVersion, durableVersion uint64
	// digests holds, by home, the sum of the peer's writes below a window. It is empty unless the peer
	// stores the same buckets.
	digests []shard.DigestWindow
	// unchecked holds digests that this node has not caught up with yet.
	unchecked []shard.DigestWindow
	// differing is the homes whose digests were found to differ.
	differing txn.HomeSet
}

// statusExchange tells the nodes of this region which versions this gateway's snapshots need, and lets
// the replicas of the same buckets compare digests.
type statusExchange struct {
	*nodeContext
	timer periodicTimer
	// startedAt is the time of the first exchange.
	startedAt txn.Time
	peers     map[txn.NodeID]*peerStatus
	// oldestSnapshot is the time of the oldest snapshot open in this region, or 0.
	oldestSnapshot txn.Time
}

func (x *statusExchange) exchangeStatus(now txn.Time) error {
	if !x.timer.fire(now, statusInterval) {
		return nil
	}
	x.startedAt = cmp.Or(x.startedAt, now)
	ownSnapshot, completedVersion := x.config.FindOldestSnapshot(), x.moves.GetCompletedVersion()
	send := func(to txn.NodeID, digests []shard.DigestWindow) {
		var w codec.Writer
		w.PutInt(int64(ownSnapshot))
		codec.PutList(&w, digests, shard.DigestWindow.Encode)
		if w.PutUint(completedVersion); clusterversion.GetActive() >= 5 {
			w.PutUint(x.moves.GetDurableVersion())
		}
		x.config.Send(message.Message{To: to, Kind: message.ShardStatus, Public: w})
	}

	x.oldestSnapshot = ownSnapshot
	replicaPeers := x.config.Topology.ListBucketReplicas(x.config.Self)
	// A gateway reads from another zone while a node of its own is down.
	for _, node := range x.config.Topology.ListRegionNodes(x.location.Region) {
		if node != x.config.Self && !slices.Contains(replicaPeers, node) {
			send(node, nil)
		}
		if peer := x.peers[node]; peer != nil && peer.oldestSnapshot != 0 && now.Sub(peer.receivedAt) < statusLifetime &&
			(x.oldestSnapshot == 0 || peer.oldestSnapshot < x.oldestSnapshot) {
			x.oldestSnapshot = peer.oldestSnapshot
		}
	}

	digests := x.collectComparedDigests()
	sums := make([]shard.DigestWindow, len(digests))
	for home := range digests {
		sums[home].Start = digests[home].FinalBelow
		sums[home].Sum, _ = digests[home].SumBelow(sums[home].Start)
	}
	differing := x.config.Topology.GetHomes().With(txn.Global)
	for _, node := range replicaPeers {
		send(node, sums)
		differing &= x.compareDigests(node, digests)
	}
	// One differing peer may itself be the replica at fault.
	if len(replicaPeers) > 1 && differing != 0 {
		return fmt.Errorf("digests of homes %v differ from those of nodes %v: %w", slices.Collect(differing.All()), replicaPeers, ErrDiverged)
	}
	return nil
}

func (x *nodeContext) collectComparedDigests() []shard.Digest {
	return digestcheck.AppendGlobalDigest(x.shards.CollectDigests(), x.history)
}

// compareDigests returns the homes in which node is known to have written something else.
func (x *statusExchange) compareDigests(node txn.NodeID, own []shard.Digest) txn.HomeSet {
	peer := x.peers[node]
	if peer == nil || len(peer.digests) != len(own) {
		return 0
	}
	if peer.unchecked == nil {
		peer.unchecked = slices.Clone(peer.digests)
	}
	for home, theirs := range peer.unchecked {
		if own[home].FinalBelow.Less(theirs.Start) {
			continue
		}
		if sum, isKnown := own[home].SumBelow(theirs.Start); isKnown && sum != theirs.Sum {
			peer.differing = peer.differing.With(digestcheck.GetDigestHome(x.config.Topology, home))
		}
		peer.unchecked[home] = peer.digests[home]
	}
	return peer.differing
}

func (x *statusExchange) receiveStatus(now txn.Time, m message.Message) error {
	r := codec.NewReader(m.Public)
	oldestSnapshot, digests, completedVersion := txn.Time(r.GetInt()), codec.GetList(&r, shard.DecodeDigestWindow), r.GetUint()
	var durableVersion uint64
	if len(r.GetRemaining()) > 0 {
		durableVersion = r.GetUint()
	}
	if err := r.Finish(); err != nil {
		return err
	}
	peer := x.peers[m.From]
	if peer == nil {
		peer = &peerStatus{}
		x.peers[m.From] = peer
	}
	peer.receivedAt, peer.oldestSnapshot, peer.digests, peer.completedVersion = now, oldestSnapshot, digests, completedVersion
	peer.durableVersion = durableVersion
	return nil
}
