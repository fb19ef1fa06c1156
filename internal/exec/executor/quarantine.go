package executor

import (
	"cmp"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	quarantineInterval = 50 * time.Millisecond
	// quarantineLifetime is how long a peer's quarantine is used without being repeated.
	quarantineLifetime = time.Second
	// An undecided transaction is overdue this long after its position: silentOverdueAge while some home
	// is silent, and otherwise overdueAge, which no region that is merely slow reaches, because
	// gateways send it no records once it is 1 s away.
	silentOverdueAge = 500 * time.Millisecond
	overdueAge       = 3 * time.Second
)

// ZoneQuarantine is the quarantines of those nodes of a zone that have one. It is immutable.
type ZoneQuarantine struct {
	Parts []*shard.Quarantine
	// Since is the lowest Since of Parts.
	Since txn.Time
}

type peerQuarantine struct {
	quarantine *shard.Quarantine
	receivedAt txn.Time
}

// quarantineExchange sends no message and allocates nothing while no transaction is overdue.
type quarantineExchange struct {
	*nodeContext
	// publishStatus is Executor.publishStatus.
	publishStatus func()
	timer         periodicTimer
	// peers is indexed by the index in the zone, and ends at the last peer that has sent a quarantine.
	peers []peerQuarantine
	// sent is the last quarantine of this node that the peers have been sent, at sentAt.
	sent   *shard.Quarantine
	sentAt txn.Time
	zone   *ZoneQuarantine
}

// GetQuarantine returns the quarantine of this node's zone, or nil if it is empty.
func (x *Executor) GetQuarantine() *ZoneQuarantine { return x.quarantines.zone }

func (s *followerSet) getOverdueAge(now txn.Time) time.Duration {
	for _, f := range s.all {
		if f.stream.Home != txn.Global && now.Sub(f.heardAt) >= readmissionSilence {
			return silentOverdueAge
		}
	}
	return overdueAge
}

// getLogTime returns now, less the lag of the most current home log at this node. A transaction is not overdue merely because
// the node has yet to reach the batches that decide it.
func (s *followerSet) getLogTime(now txn.Time) (logTime txn.Time) {
	for _, f := range s.all {
		switch {
		case f.stream.Home == txn.Global || f.emptyBatchCount > minBacklogBatchCount:
		case len(f.queue.deliveries) > 0 || f.queue.hasBacklog:
			logTime = max(logTime, f.seal.Time.Add(now.Sub(f.heardAt)))
		default:
			return now
		}
	}
	return min(now, cmp.Or(logTime, now))
}

// replayTimes holds, by home, how far this node has replayed another home's log that is far behind, plus the silence of that log.
// It is 0 for any other home.
type replayTimes [txn.Global]txn.Time

func (x *quarantineExchange) measureReplayTimes(now txn.Time) (times replayTimes) {
	for home := range x.config.Topology.GetHomes().Without(x.location.Region).All() {
		replayTime := now
		for _, f := range x.followers.byHome[home] {
			replayTime = min(replayTime, f.seal.Time.Add(now.Sub(f.heardAt)))
		}
		if now.Sub(replayTime) > overdueAge {
			times[home] = replayTime
		}
	}
	return times
}

// limitLogTime returns the time against which a transaction of homes is overdue. If all of them are far behind, as after a cut, it
// is as old as their backlog. That is no reason to list it, and gateways send those homes no record.
func (times *replayTimes) limitLogTime(logTime txn.Time, homes txn.HomeSet) txn.Time {
	limited := logTime
	for home := range homes.All() {
		if times[home] == 0 {
			return logTime
		}
		limited = min(limited, times[home])
	}
	return limited
}

func (x *quarantineExchange) exchangeQuarantines(now txn.Time, overdueAge time.Duration) {
	if !x.timer.fire(now, quarantineInterval) {
		return
	}
	var parts []*shard.Quarantine
	for i := range x.peers {
		if peer := &x.peers[i]; peer.quarantine != nil && !now.HasElapsed(peer.receivedAt, quarantineLifetime) {
			parts = append(parts, peer.quarantine)
		} else {
			peer.quarantine = nil
		}
	}
	logTime, times := x.followers.getLogTime(now), x.measureReplayTimes(now)
	own := x.shards.BuildQuarantine(func(homes txn.HomeSet) txn.Time { return times.limitLogTime(logTime, homes).Add(-overdueAge) }, parts)
	if own != x.sent || own != nil && now.HasElapsed(x.sentAt, quarantineLifetime/4) {
		x.publishQuarantine(own)
		x.sent, x.sentAt = own, now
	}
	if own != nil {
		parts = append(parts, own)
	}
	previous := x.zone
	if x.zone = nil; parts != nil {
		x.zone = &ZoneQuarantine{Parts: parts, Since: txn.NoDeadline}
		for _, part := range parts {
			x.zone.Since = min(x.zone.Since, part.Since)
		}
	}
	if x.zone != previous {
		x.publishStatus()
	}
}

// publishQuarantine sends own to the other nodes of the zone. An empty message stands for nil.
func (x *quarantineExchange) publishQuarantine(own *shard.Quarantine) {
	var w codec.Writer
	for _, node := range x.config.Topology.ListZoneNodes(x.location.Region, x.location.Zone) {
		if node == x.config.Self {
			continue
		}
		if own != nil && w == nil {
			own.Encode(&w)
		}
		x.config.Send(message.Message{To: node, Kind: message.Quarantine, Public: w})
	}
}

func (x *quarantineExchange) receiveQuarantine(now txn.Time, m message.Message) error {
	sender := x.config.Topology.GetLocation(m.From)
	if sender.Region != x.location.Region || sender.Zone != x.location.Zone {
		return fmt.Errorf("quarantine from node %d, which is in another zone", m.From)
	}
	peer := peerQuarantine{receivedAt: now}
	if len(m.Public) > 0 {
		r := codec.NewReader(m.Public)
		peer.quarantine = shard.DecodeQuarantine(&r)
		if err := r.Finish(); err != nil {
			return err
		}
	}
	for len(x.peers) <= sender.Index {
		x.peers = append(x.peers, peerQuarantine{})
	}
	x.peers[sender.Index] = peer
	return nil
}
