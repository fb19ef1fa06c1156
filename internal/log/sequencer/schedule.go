package sequencer

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// idleSealInterval is the longest time between the seals of a home log that is not dormant.
	idleSealInterval = txn.LoadedAppendInterval
	// An interval above txn.BusyAppendInterval saves a log with small batches little, so it applies only to the
	// loadedSealCount seals after a batch of loadedRecordCount records.
	loadedRecordCount, loadedSealCount = 8, 3
	// sealIntervalPerNode times the nodes of a zone is the shortest interval, since a replica sends each of them a slice of each batch.
	sealIntervalPerNode = 250 * time.Microsecond
	// A home log seals early for waiting work while fewer than maxEarlyInFlight batches are uncommitted, or fewer than
	// it may seal in txn.BusyAppendInterval.
	maxEarlyInFlight = 2
	// maxInFlight stops all sealing while appends do not commit.
	maxInFlight = 16
	// gridInterval spaces the seals of a home with several partitions. A record executes only when
	// all of them have sealed past it, so all seal at the same multiples of it.
	gridInterval = txn.BusyAppendInterval

	// worldIdleSealInterval keeps an unused log of home world cheap: each batch costs a sync on every voter
	// and mirror replica. A read above its frontier waits that much longer.
	worldIdleSealInterval = 100 * time.Millisecond
	// A commit in that log takes a wide-area round trip, which maxWorldInFlight seals at
	// worldMinSealInterval must outlast.
	worldMinSealInterval = 2 * txn.BusyAppendInterval
	maxWorldInFlight     = 64

	// minEraInterval is the shortest time between batches of the global log.
	minEraInterval = 50 * time.Millisecond
	maxEraLead     = 30 * time.Second

	maxScheduledEras    = 1024
	maxTrackedFragments = 1 << 14
)

// ComputeEraLead returns how far ahead the global log must schedule an era, so that it commits, is
// mirrored and is known to every gateway before any of them picks a position inside it.
func ComputeEraLead(highestRoundTrip time.Duration) time.Duration {
	return highestRoundTrip*5/2 + 60*time.Millisecond
}

func (s *Sequencer) usesGrid() bool {
	return s.config.Topology.GetPartitionCount(s.config.Stream.Home) > 1
}

// isWideAreaHome reports whether the log is that of home world in a cluster of several regions.
func (s *Sequencer) isWideAreaHome() bool {
	return s.isWorld() && s.config.Topology.GetRegions().Count() > 1
}

func (s *Sequencer) getMaxInFlight() int {
	if s.isWideAreaHome() {
		return maxWorldInFlight
	}
	return maxInFlight
}

// findNextMultiple returns the first time above t at which the region's logs that use interval append.
func (s *Sequencer) findNextMultiple(t txn.Time, interval time.Duration) txn.Time {
	return t.NextShiftedMultiple(interval, s.config.Topology.GetPhase(s.config.Stream.Home, txn.BusyAppendInterval))
}

// GetNextDeadline implements batchlog.Writer.
func (s *Sequencer) GetNextDeadline() txn.Time {
	if s.leader.hasBuiltBatch() {
		return 0
	}
	return s.getSealTime()
}

// getSealTime returns the time of the next seal, or txn.NoDeadline if that waits for the worker, a commit, a record, a handover or the clock.
func (s *Sequencer) getSealTime() txn.Time {
	leader := s.leader
	switch {
	case len(leader.sealed) == maxSealedCount, !leader.log.CanAppend(s.getMaxInFlight() - len(leader.sealed)):
		return txn.NoDeadline
	case leader.sealedAt == 0 && s.config.IsClockUsable != nil && !s.config.IsClockUsable():
		// A seal by a clock that is far ahead could never be taken back.
		return txn.NoDeadline
	case s.isGlobal() && leader.log.IsHandoverPending():
		// The era's lead would follow this node's slow links, and every later era must start after it.
		return txn.NoDeadline
	case leader.sealedAt == 0:
		// The first batch of a leadership tells gateways where to submit.
		return 0
	case s.isGlobal() && len(leader.ready) == 0:
		return txn.NoDeadline
	case s.isGlobal():
		return leader.sealedAt.Add(minEraInterval)
	case s.isWideAreaHome():
		return min(leader.sealedAt.GetNextMultiple(worldIdleSealInterval), max(s.getWorkTime(), leader.sealedAt.GetNextMultiple(worldMinSealInterval)))
	case s.usesGrid():
		return s.findNextMultiple(leader.sealedAt, gridInterval)
	}
	idleDeadline := s.findNextMultiple(leader.sealedAt, idleSealInterval)
	if leader.sealedAt.Sub(leader.demandedAt) >= txn.DormancyDelay {
		idleDeadline = s.findNextMultiple(leader.sealedAt, txn.DormantAppendInterval)
	}
	interval := s.getSealInterval()
	if !leader.log.CanAppend(max(maxEarlyInFlight, int(txn.BusyAppendInterval/interval))) {
		return idleDeadline
	}
	if len(leader.ready) == 0 {
		// Each cross-border position would otherwise cause an append, and the mirrors would not get it sooner.
		interval = max(interval, txn.BusyAppendInterval)
	}
	return min(idleDeadline, max(s.getWorkTime(), s.findNextMultiple(leader.sealedAt, interval)))
}

// getSealInterval returns the length of the consecutive intervals in each of which a home log seals at most once. So a record
// is sealed on arrival, unless its interval has had a seal.
func (s *Sequencer) getSealInterval() time.Duration {
	interval := s.config.Cadence.GetIntervals().Seal
	if s.leader.loadedCountdown == 0 || s.leader.queueBytes >= maxBatchBytes {
		interval = min(interval, txn.BusyAppendInterval)
	}
	zoneSize := s.config.Topology.GetZoneSize(s.config.Topology.GetLocation(s.config.Self).Region)
	for interval < min(time.Duration(zoneSize)*sealIntervalPerNode, txn.BusyAppendInterval) {
		interval *= 2
	}
	return interval
}

// updateLoad follows the seal of a batch with recordCount records.
func (leader *leaderState) updateLoad(recordCount int) {
	if leader.loadedCountdown = max(leader.loadedCountdown-1, 0); recordCount >= loadedRecordCount {
		leader.loadedCountdown = loadedSealCount
	}
}

// IsSealScheduled reports whether the replica leads a log of its region whose next seal no further record would advance.
func (s *Sequencer) IsSealScheduled() bool {
	return s.leader != nil && len(s.leader.ready) > 0 && !s.isGlobal() && !s.isWideAreaHome()
}

// NoteDemand keeps the log from being dormant. A reader may be about to wait for its frontier.
func (s *Sequencer) NoteDemand() {
	if s.leader != nil {
		s.leader.demandedAt = s.leader.sealedAt
	}
}

// getWorkTime returns the earliest clock reading at which a seal would let a transaction advance.
func (s *Sequencer) getWorkTime() txn.Time {
	leader := s.leader
	if len(leader.ready) > 0 {
		return 0
	}
	workTime := txn.NoDeadline
	if len(leader.held) > 0 {
		token := leader.held[0].header.Position.GetSeal()
		token.Time++
		workTime = s.getTimeToReach(token)
	}
	for _, start := range s.eras {
		if start.Era > leader.tail.Seal.Era {
			workTime = min(workTime, start.Time)
			break
		}
	}
	if position, exists := leader.fragments.getFirstUnsealed(); exists {
		workTime = min(workTime, s.getTimeToReach(position))
	}
	return workTime
}

// getTimeToReach returns the clock reading from which a new seal is at or above target, or
// txn.NoDeadline if target lies in a later era. The idle seals enter that era.
func (s *Sequencer) getTimeToReach(target txn.Seal) txn.Time {
	if target.Era > s.leader.tail.Seal.Era {
		return txn.NoDeadline
	}
	return target.Time
}

// computeSeal returns the seal of the batch after the leader's tail.
func (s *Sequencer) computeSeal(now txn.Time) txn.Seal {
	previous := s.leader.tail.Seal
	if s.isGlobal() {
		lead := min(max(s.config.GetEraLead(), 0), maxEraLead)
		return txn.Seal{Era: previous.Era + 1, Time: max(previous.Time+1, now.Add(lead))}
	}
	if s.usesGrid() {
		now = s.findNextMultiple(now, gridInterval).Add(-gridInterval)
	} else {
		now = s.leader.selectSealTime(now)
	}
	sealTime := max(previous.Time+1, now)
	return txn.Seal{Era: max(previous.Era, s.eras.findEra(sealTime)), Time: sealTime}
}

// eraSchedule holds the starts of the eras that the log has not entered, in ascending order.
type eraSchedule []txn.Seal

func (schedule *eraSchedule) merge(starts []txn.Seal, currentEra txn.Era) {
	merged := slices.DeleteFunc(append(*schedule, starts...), func(start txn.Seal) bool { return start.Era <= currentEra })
	slices.SortFunc(merged, txn.Seal.Compare)
	merged = slices.Compact(merged)
	*schedule = merged[max(len(merged)-maxScheduledEras, 0):]
}

// findEra returns the highest era that has started at t, or 0.
func (schedule *eraSchedule) findEra(t txn.Time) txn.Era {
	for _, start := range slices.Backward(*schedule) {
		if start.Time <= t {
			return start.Era
		}
	}
	return 0
}

// fragmentTracker finds the seals and certificates that shorten a cross-border commit. It affects only
// latency: a fragment that it does not know of advances with the idle seals.
type fragmentTracker struct {
	// uncertified holds the positions of accepted fragments in ascending order. The first sealedCount
	// are at or below the last seal.
	uncertified []txn.Seal
	sealedCount int
}

// add tracks a position above the last seal.
func (t *fragmentTracker) add(position txn.Seal) {
	if len(t.uncertified) < maxTrackedFragments {
		index, _ := slices.BinarySearchFunc(t.uncertified, position, txn.Seal.Compare)
		t.uncertified = slices.Insert(t.uncertified, index, position)
	}
}

func (t *fragmentTracker) getFirstUnsealed() (position txn.Seal, exists bool) {
	if t.sealedCount == len(t.uncertified) {
		return txn.Seal{}, false
	}
	return t.uncertified[t.sealedCount], true
}

func (t *fragmentTracker) observeSeal(seal txn.Seal) {
	for t.sealedCount < len(t.uncertified) && !seal.Less(t.uncertified[t.sealedCount]) {
		t.sealedCount++
	}
}

// observeCertificate reports whether seal covers a fragment that no earlier certificate did.
func (t *fragmentTracker) observeCertificate(seal txn.Seal) (coversFragment bool) {
	for t.sealedCount > 0 && !seal.Less(t.uncertified[0]) {
		t.uncertified, t.sealedCount, coversFragment = t.uncertified[1:], t.sealedCount-1, true
	}
	return coversFragment
}
