package sequencer

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A region executes a cross-border record of its own log only by replaying the logs of the record's other
// homes, and those keep just an excerpt for a region that is too far behind. So a home log drops the
// fragments that its region might never replay, which aborts their records.

const (
	// MaxReplayLag is how far a fragment's position may lie above the region's copy of one of its homes.
	// It is well below batchlog.ExcerptDuration, and above what gateways tolerate.
	MaxReplayLag = 4 * time.Second
	// blockLifetime is how long a home stays blocked after the last report that says so.
	blockLifetime = time.Second
)

// ReplayProgress is one executor's report to the logs of its region's home. One that awaits a snapshot sends the zero value.
type ReplayProgress struct {
	// Frontiers holds the time of each home's frontier, or an earlier one. They assume that only the members of View commit
	// with other homes.
	Frontiers []txn.Time
	View      txn.ViewNumber
	NewestEra txn.Era
	// CommonLimit is the time through which every member of View can replay the logs of the other homes.
	CommonLimit txn.Time
	// Blocked is the homes whose replay waits for a copy of rows.
	Blocked txn.HomeSet
	// Waiting is the homes with a record that waits for one of Lagging, whose logs the executor is far behind.
	Waiting, Lagging txn.HomeSet
}

// replayGate merges the reports. It is open until the first one.
type replayGate struct {
	// These are indexed by home. closedAt is when its frontier was last too old for a fragment.
	frontiers, blockedAt, closedAt []txn.Time
	commonLimit                    txn.Time
	view                           txn.ViewNumber
	newestEra                      txn.Era
	// reportedAt is the time of the last report with frontiers.
	reportedAt txn.Time
	// isAwaitingSnapshots is set once only executors that await a snapshot have reported for MaxReplayLag. It drops every
	// fragment, because a rebuild needs a checkpoint of another region that has finished all records of this log.
	isAwaitingSnapshots bool
}

// ReportReplay takes the report of an executor of this region.
func (s *Sequencer) ReportReplay(now txn.Time, progress ReplayProgress) {
	g, homes := &s.gate, s.config.Topology.GetHomes()
	g.isAwaitingSnapshots = len(progress.Frontiers) == 0 && now.HasElapsed(g.reportedAt, MaxReplayLag)
	if len(progress.Frontiers) != homes.Count() {
		return
	}
	g.reportedAt = now
	if g.frontiers == nil {
		g.frontiers, g.blockedAt, g.closedAt = make([]txn.Time, homes.Count()), make([]txn.Time, homes.Count()), make([]txn.Time, homes.Count())
	}
	g.newestEra = max(g.newestEra, progress.NewestEra)
	for home := range homes.All() {
		if now.Sub(g.frontiers[home]) > MaxReplayLag {
			g.closedAt[home] = now
		}
	}
	if progress.View > g.view {
		g.view, g.commonLimit = progress.View, 0
		clear(g.frontiers)
	}
	if progress.View == g.view {
		g.commonLimit = max(g.commonLimit, progress.CommonLimit)
		for home, frontier := range progress.Frontiers {
			g.frontiers[home] = max(g.frontiers[home], frontier)
		}
	}
	for home := range (g.selectBlockedHomes(now, progress) & homes).All() {
		g.blockedAt[home] = now
	}
}

// selectBlockedHomes omits progress.Waiting if other executors are current with all of progress.Lagging. The region then has
// those logs, and only the reporting node is behind.
func (g *replayGate) selectBlockedHomes(now txn.Time, progress ReplayProgress) txn.HomeSet {
	for home, frontier := range g.frontiers {
		if progress.Lagging.Contains(txn.Home(home)) && now.Sub(frontier) > MaxReplayLag {
			return progress.Blocked | progress.Waiting
		}
	}
	return progress.Blocked
}

// isReplayable reports whether this region can count on replaying the other homes of a fragment.
func (s *Sequencer) isReplayable(now txn.Time, header *txn.Header) bool {
	g := &s.gate
	if g.isAwaitingSnapshots {
		return false
	}
	if g.frontiers == nil {
		return true
	}
	// A position in an unknown era sorts above everything that the region would commit during a cut.
	if header.Position.Era > max(g.newestEra, s.leader.tail.Seal.Era) {
		return false
	}
	for home := range (header.Homes & s.config.Topology.GetHomes()).Without(s.config.Stream.Home).All() {
		if header.Position.Time.Sub(g.frontiers[home]) > MaxReplayLag || !now.HasElapsed(g.blockedAt[home], blockLifetime) {
			return false
		}
		// Another region that has seen this one far behind home accepts fragments with it for MaxReplayLag more. None
		// of those may come to depend on a batch of home that it cannot get.
		if header.Position.Time.Sub(g.closedAt[home]) <= MaxReplayLag && header.Position.Time > g.commonLimit {
			return false
		}
	}
	return true
}

// ReportMirroredTime records the seal time of a batch that region durably stores.
func (s *Sequencer) ReportMirroredTime(region txn.Home, sealTime txn.Time) {
	s.mirroredTimes[region] = max(s.mirroredTimes[region], sealTime)
}

// listMirroredTimes returns txn.Batch.MirroredTimes of the batch with seal.
func (s *Sequencer) listMirroredTimes(seal txn.Seal) []txn.Time {
	if s.isGlobal() {
		return nil
	}
	times := slices.Clone(s.mirroredTimes)
	for region, previous := range s.leader.tail.MirroredTimes {
		times[region] = max(times[region], previous)
	}
	if !s.isWorld() {
		times[s.config.Stream.Home] = seal.Time
	}
	return times
}
