package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// logStatus is what a node knew of the logs at one time. It is immutable, so the gateway and the submitter use it
// without waiting for execution.
type logStatus struct {
	history *globallog.History
	// homes is indexed by home, and leaves out txn.Global.
	homes  []homeStatus
	global streamStatus
	// shards is replaced when the node loads a snapshot. Only its goroutine-safe methods may be called.
	shards       *shard.Engine
	tickedAt     txn.Time
	isCaughtUp   bool
	isReady      bool
	quarantine   *ZoneQuarantine
	refusedHomes txn.HomeSet
	// postponed is lateEraState.postponed.
	postponed []txn.Seal
	// durableGlobal is that of the checkpointer.
	durableGlobal *globallog.Snapshot
}

type homeStatus struct {
	streams []streamStatus // by partition
	delaySummary
}

// publishStatus must follow a new era or view before the shards or the submitter act on it.
func (x *Executor) publishStatus() {
	status := &logStatus{
		history: x.publishedHistory, homes: make([]homeStatus, x.config.Topology.GetHomes().Count()), postponed: x.logs.lateEra.postponed,
		global: x.followers.find(txn.GlobalStream).streamStatus, shards: x.shards, tickedAt: x.followers.tickedAt, isCaughtUp: x.IsCaughtUp(),
		isReady: x.IsReady(), quarantine: x.GetQuarantine(), refusedHomes: x.digests.GetRefusedHomes(), durableGlobal: x.checkpoints.durableGlobal,
	}
	streams := make([]streamStatus, 0, len(x.followers.all))
	for home := range status.homes {
		first := len(streams)
		for _, f := range x.followers.byHome[home] {
			streams = append(streams, f.streamStatus)
		}
		status.homes[home] = homeStatus{streams[first:], x.delays.summarizeDelay(txn.Home(home))}
	}
	x.published.Store(status)
}

// publishHistory is publishStatus after a change of x.history.
func (x *Executor) publishHistory() {
	x.publishedHistory = x.history.CopyReadOnly()
	x.publishStatus()
}

// findStream returns the stream of home that takes the record with id.
func (s *logStatus) findStream(home txn.Home, id txn.ID) *streamStatus {
	if home == txn.Global {
		return &s.global
	}
	streams := s.homes[home].streams
	return &streams[id.SelectPartition(len(streams))]
}

// HomeHealth describes how current this node's copy of a home's log is.
type HomeHealth struct {
	// IsKnown is false until the node has caught up, heard from every partition and measured the delay to
	// the home.
	IsKnown bool
	// Silence is the longest time since a partition delivered a batch, without this node's own stalls.
	Silence time.Duration
	// Lag is the age of the frontier by the home's own clock.
	Lag time.Duration
	// IsPaused is set while this node takes no batches of the home because it is overloaded.
	IsPaused bool
}

// GetHomeHealth returns the health of a home other than txn.Global. It may ignore the batches since the last tick.
func (x *nodeContext) GetHomeHealth(now txn.Time, home txn.Home) HomeHealth {
	return x.published.Load().getHomeHealth(now, home)
}

func (s *logStatus) getHomeHealth(now txn.Time, home txn.Home) HomeHealth {
	status := &s.homes[home]
	health := HomeHealth{IsKnown: status.sampleCount > 0 && s.isCaughtUp}
	for _, stream := range status.streams {
		health.IsKnown = health.IsKnown && stream.isHeard
		health.IsPaused = health.IsPaused || stream.isPaused
		health.Silence = max(health.Silence, now.Sub(stream.heardAt)-measureStall(now, s.tickedAt))
	}
	if health.IsKnown {
		health.Lag = now.Add(status.clockOffset).Sub(s.shards.GetFrontier(home).Time)
	}
	return health
}

func (s *logStatus) getAdmittedHomes(now txn.Time) txn.HomeSet {
	_, homes := s.history.GetViews().SelectTag(s.history.ListStarts(now)[0].Era)
	return homes
}

// estimateArrival returns the highest clock that a leader of homes will show when a message sent now
// reaches it.
func (s *logStatus) estimateArrival(now txn.Time, homes txn.HomeSet) txn.Time {
	var arrival txn.Time
	for home := range homes.All() {
		arrival = max(arrival, now.Add(s.homes[home].arrival))
		for _, stream := range s.homes[home].streams {
			arrival = max(arrival, stream.seal.Time+1)
		}
	}
	return arrival
}

// reserveSeal returns the seal of a cross-border position: time, in the era scheduled for it, and
// above token. A postponement does not apply to an era that one of homes has entered.
func (s *logStatus) reserveSeal(time txn.Time, homes txn.HomeSet, token txn.Position) txn.Seal {
	time = max(time, token.Time+1)
	scheduledEra := s.history.ListStarts(time)[0].Era
	era := scheduledEra
	for _, postponed := range s.postponed {
		if time < postponed.Time {
			era = min(era, postponed.Era-1)
		}
	}
	for home := range homes.All() {
		for _, stream := range s.homes[home].streams {
			era = max(era, min(stream.seal.Era, scheduledEra))
		}
	}
	return txn.Seal{Era: max(era, token.Era), Time: time}
}
