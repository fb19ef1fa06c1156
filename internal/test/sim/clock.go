package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

const (
	// maxClockOffset bounds how far a clock that is right is from simulated time.
	maxClockOffset = 20 * time.Millisecond
	// maxSealError allows for that, and for the error of a clock sample across regions.
	maxSealError      = 200 * time.Millisecond
	sealCheckInterval = time.Second
	// These exceed the batches that can be sealed but not yet committed at one check.
	minNewBatchCount, minNewWorldBatchCount = 50, 65
	// clockFaultGap lets the other zones learn that one clock is right again before another goes wrong.
	clockFaultGap = 1500 * time.Millisecond
)

// startClock gives the starting node a corrected clock.
func (n *node) startClock() {
	s := n.simulation
	bootOffset := n.clockOffset + n.clockError
	n.clock = clock.New(clock.Config{
		Self: n.id, Topology: s.topology, Send: func(m message.Message) { n.router.Send(m) }, Nonce: s.random.Uint64(),
		Source: func() (monotonic, wall txn.Time) {
			return s.now.Add(bootOffset), s.now.Add(n.clockOffset + n.clockError)
		},
	})
	n.schedule(0, n.tickClock)
}

func (n *node) tickClock(txn.Time) {
	if n.clock.Tick(); n.clock.GetState() == clock.StateGuessed {
		n.simulation.seals.guessedAt = n.simulation.now
	}
	if n.executor != nil && n.executor.IsCaughtUp() && !n.clock.IsUsable() {
		n.check(errors.New("it answers clients before another clock has confirmed its own"))
	}
	n.schedule(clock.TickInterval, n.tickClock)
}

// readClock returns the time of a node that is up, at simulated time now.
func (n *node) readClock(now txn.Time) txn.Time {
	if n.clock == nil || n.simulation.options.Defect == TrustOwnClock {
		return now.Add(n.clockOffset + n.clockError)
	}
	return n.clock.Read()
}

// injectClockFault makes the clocks of one zone of region wrong for a while, whatever other faults are
// under way, and schedules the next such fault.
func (s *simulation) injectClockFault(region txn.Home) {
	if s.isDraining {
		return
	}
	zoneIndex, duration := s.random.IntN(3), s.drawDuration(5*time.Second)
	clockError := []time.Duration{time.Hour, -time.Hour, 3 * time.Second, -3 * time.Second}[s.random.IntN(4)]
	isPlanted := s.options.Defect == TrustOwnClock
	if newest, _ := s.findNewestBatch(txn.Stream{Home: region}); newest.Leader != 0 && (isPlanted || s.random.IntN(2) == 0) {
		zoneIndex = s.topology.GetLocation(newest.Leader).Zone
	}
	if isPlanted {
		clockError = time.Hour
	}
	zone := s.topology.ListZoneNodes(region, zoneIndex)
	s.setClockError(zone, clockError)
	s.summary.ClockFaultCount++
	s.schedule(duration, func() {
		s.setClockError(zone, 0)
		s.schedule(clockFaultGap+s.drawDuration(time.Second), func() { s.injectClockFault(region) })
	})
}

func (s *simulation) setClockError(ids []txn.NodeID, clockError time.Duration) {
	for _, id := range ids {
		s.nodes[id-1].clockError = clockError
	}
}

// injectRegionClockFault steps all clocks of region, and later restarts it on those clocks.
func (s *simulation) injectRegionClockFault(region txn.Home) {
	ids := s.topology.ListRegionNodes(region)
	s.setClockError(ids, s.options.RegionClockError)
	s.summary.ClockFaultCount++
	s.schedule(slowDuration/2, func() { s.restartNodes(ids, s.drawDuration(time.Second)) })
	s.schedule(slowDuration, func() { s.setClockError(ids, 0) })
}

// sealChecker compares the seals of all logs with simulated time.
type sealChecker struct {
	// sequences holds the last committed batch of each stream at the last check, if that was known.
	sequences map[txn.Stream]uint64
	// guessedAt is when a node last had only two clocks that disagree, which may hold its log back.
	guessedAt txn.Time
}

func (s *simulation) startClockFaults() {
	s.seals.sequences = map[txn.Stream]uint64{}
	s.schedule(sealCheckInterval, s.checkSeals)
	if s.options.Scenario == SlowRegion {
		return
	}
	for region := range s.topology.GetRegions().All() {
		if s.random.IntN(3) == 0 {
			s.injectClockFault(region)
		} else {
			s.schedule(s.drawDuration(4*time.Second), func() { s.injectClockFault(region) })
		}
	}
}

func (s *simulation) checkSeals() {
	previousCheck := s.now.Add(-sealCheckInterval)
	for _, stream := range s.topology.ListStreams() {
		newest, isComplete := s.findNewestBatch(stream)
		sequence, sealTime := newest.LastSequence, newest.Seal.Time
		latest := s.now.Add(maxSealError)
		if stream == txn.GlobalStream {
			s.summary.MaxEraLead = max(s.summary.MaxEraLead, sealTime.Sub(s.now))
			// A measured round trip may include the delay of a reordered message in each direction.
			delay := s.network.wideAreaDelay + 110*time.Millisecond
			switch s.options.Scenario {
			case SlowLeaders, SlowGlobalLeaders:
				delay += maxDelayStepCount * delayStep
			case SlowRegion:
				delay = (maxRealRoundTrip + s.options.AddedRoundTrip) / 2
			case RestartedCut:
				delay += maxPauseDuration
			default:
			}
			latest = latest.Add(sequencer.ComputeEraLead(2 * delay))
		}
		previousSequence, isKnown := s.seals.sequences[stream]
		newSequence := previousSequence + minNewBatchCount
		if stream.Home == s.topology.GetWorld() {
			newSequence = previousSequence + minNewWorldBatchCount
		}
		isNew := isKnown && sequence >= newSequence && s.seals.guessedAt < previousCheck.Add(-sealCheckInterval)
		if sealTime > latest || (isNew && sealTime < previousCheck.Add(-maxSealError)) {
			s.check(fmt.Errorf("batch %d of stream %v is sealed %v from the true time", sequence, stream, sealTime.Sub(s.now)))
		}
		if delete(s.seals.sequences, stream); isComplete {
			s.seals.sequences[stream] = sequence
		}
	}
	s.schedule(sealCheckInterval, s.checkSeals)
}

// findNewestBatch returns the newest applied batch of stream. isComplete is set if no later one has
// committed: every sequencer is up, and the one with the highest term leads and has applied its commits.
func (s *simulation) findNewestBatch(stream txn.Stream) (newest logserver.ReplicaStatus, isComplete bool) {
	var highestTerm, leaderTerm uint64
	isComplete = true
	for _, id := range s.topology.ListSequencers(stream) {
		logs := s.nodes[id-1].logs
		if logs == nil {
			isComplete = false
			continue
		}
		for _, replica := range logs.GetStatus().Replicas {
			if replica.Stream != stream || replica.IsMirror {
				continue
			}
			if highestTerm = max(highestTerm, replica.Term); replica.HasAppliedCommits {
				leaderTerm = max(leaderTerm, replica.Term)
			}
			if replica.LastSequence > newest.LastSequence {
				newest = replica
			}
		}
	}
	return newest, isComplete && leaderTerm == highestTerm
}
