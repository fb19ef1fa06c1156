package readclient

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/latency"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// A long wait does not show that a node is slow: a read may wait for a pending row, or all machines may be busy. So it only
// starts a round of probes, which gives all members of that node's replicaSet the same empty read. A healthy region sends none.

const (
	// slowProbeInterval is the time between the rounds of a set with a slow or silent member. It divides no common period of stalls.
	slowProbeInterval = 30 * time.Millisecond
	// probeInterval applies to failed members, and to a suspect that answers other requests.
	probeInterval = 100 * time.Millisecond
	// maxBackoffExponent bounds how often the rounds that find no late member double probeInterval for such a suspect.
	maxBackoffExponent = 2
	// Each late probe doubles the time for which a member remains slow, by a step within these bounds, up to maxSlowDuration.
	// So a single stall is soon forgotten, and a slow member stays slow while it is late in 6% of the rounds.
	minLatePenalty, maxLatePenalty = 100 * time.Millisecond, 500 * time.Millisecond
	maxSlowDuration                = 10 * time.Second
	// probeSampleLifetime keeps the samples of an earlier overload from hiding a new outlier.
	probeSampleLifetime = time.Second
	// maxProbeLag is how far a member's log may be behind the newest read index without delaying its probe.
	maxProbeLag = 2 * txn.LoadedAppendInterval
	// maxSuspicionsPerTick bounds the rounds for new suspects, however many nodes a zone has.
	maxSuspicionsPerTick = 2
	// maxTickGap is the time between ticks beyond which this node has stalled itself.
	maxTickGap = 4 * TickInterval
)

// probeRound is one probe of each member of a replicaSet. Its arrays are parallel to the members.
type probeRound struct {
	sentAt txn.Time
	// latencies is 0 until the member has served its probe.
	latencies [placement.ZonesPerRegion]time.Duration
	isLate    [placement.ZonesPerRegion]bool
}

// newProbe returns a read of a key of home that belongs to no relation.
func newProbe(home txn.Home) shard.ReadRequest {
	return shard.ReadRequest{Span: txn.Span{Start: txn.NewKey(home, 0)}, Mode: shard.ReadGuessing, Limit: 1}
}

// SuspectNode reports that the caller has awaited a message of node, which is in this region, since awaitedSince.
func (c *Client) SuspectNode(now txn.Time, node txn.NodeID, awaitedSince txn.Time) {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.suspectNodeLocked(now, node, awaitedSince)
}

func (c *Client) suspectNodeLocked(now txn.Time, node txn.NodeID, awaitedSince txn.Time) {
	p, interval := c.peers[node], slowProbeInterval
	if p.answeredBatchTime >= awaitedSince || c.isOverloadedLocked() {
		interval = probeInterval << p.set.backoffExponent
	}
	if c.suspicionCount < maxSuspicionsPerTick && p.set.canCompareMembers() && now.HasElapsed(p.set.probedAt, interval) {
		c.suspicionCount++
		c.watchSetLocked(p.set)
		c.startProbeRoundLocked(now, p.set)
	}
}

func (s *replicaSet) hasFailedMember() bool {
	return slices.ContainsFunc(s.members, func(member *peer) bool { return member.hasFailed })
}

func (s *replicaSet) canCompareMembers() bool {
	return len(s.members) == placement.ZonesPerRegion && !s.hasFailedMember()
}

func (c *Client) watchSetLocked(set *replicaSet) {
	if !slices.Contains(c.watchedSets, set) {
		c.watchedSets = append(c.watchedSets, set)
	}
}

func (c *Client) startProbeRoundLocked(now txn.Time, set *replicaSet) {
	round, probe := &probeRound{sentAt: now}, newProbe(c.location.Region)
	set.backoffExponent = min(set.backoffExponent+1, maxBackoffExponent)
	if now.HasElapsed(set.probedAt, probeSampleLifetime) {
		set.backoffExponent = 0
		for _, member := range set.members {
			member.probeLatencies = latency.NewWindow(probeSampleCount)
		}
	}
	set.rounds, set.probedAt = append(set.rounds, round), now
	newest := c.getNewestIndexLocked()
	probe.Position = txn.Position{Era: newest.Era, Time: max(newest.Time.Add(-maxProbeLag), 0)}
	for i, member := range set.members {
		c.sendProbeLocked(now, member.node, &probe, func(result shard.ReadResult) {
			if result.Status != shard.ReadFailed && result.Status != shard.ReadBehind {
				round.latencies[i] = max(c.now.Sub(now), time.Microsecond)
				member.probeLatencies.AddSample(round.latencies[i])
			}
		})
	}
}

func (c *Client) sendProbeLocked(now txn.Time, node txn.NodeID, probe *shard.ReadRequest, done func(shard.ReadResult)) {
	c.queueReadLocked(now, pendingRead{node: node, isDirect: true, done: done}, probe)
	// The batches of sessions stay for the Flush that their caller has arranged.
	c.flushSelectedLocked(func(batch *readBatch) bool { return batch.isDirect })
	c.probeCount.Add(1)
}

// judgeRound penalizes the member that is an outlier in round, if the others have answered. It reports whether the round is over.
func (s *replicaSet) judgeRound(now txn.Time, round *probeRound) (isOver bool) {
	isOver = true
	for i, member := range s.members {
		if round.isLate[i] {
			continue
		}
		elapsed := round.latencies[i]
		if elapsed == 0 {
			elapsed, isOver = now.Sub(round.sentAt), false
		}
		if reference := s.findReference(round, member); reference > 0 && latency.IsOutlier(elapsed, reference) {
			penalty := min(max(member.slowUntil.Sub(now), minLatePenalty), maxLatePenalty)
			round.isLate[i], member.slowUntil = true, max(member.slowUntil, now).Add(penalty)
			s.backoffExponent = 0
		}
	}
	return isOver || now.HasElapsed(round.sentAt, readTimeout)
}

// findReference returns the highest latency, in round or recently, of the members besides judged and the outlier. It is 0 until they have answered.
func (s *replicaSet) findReference(round *probeRound, judged *peer) (reference time.Duration) {
	for i, member := range s.members {
		if member == judged || member == s.outlier {
			continue
		}
		if round.latencies[i] == 0 {
			return 0
		}
		reference = max(reference, round.latencies[i], member.getTailLatency())
	}
	return reference
}

// judgeProbesLocked updates the outlier of each watched set.
func (c *Client) judgeProbesLocked(now txn.Time) {
	// The missing replies may be in this node's socket buffers.
	hasStalled := now.HasElapsed(c.tickedAt, maxTickGap)
	for _, set := range c.watchedSets {
		set.rounds = slices.DeleteFunc(set.rounds, func(round *probeRound) bool { return hasStalled || set.judgeRound(now, round) })
		for _, member := range set.members {
			member.slowUntil = min(member.slowUntil, now.Add(maxSlowDuration))
		}
		set.selectOutlier(now)
	}
}

// tickProbesLocked keeps probing each set until it avoids no member.
func (c *Client) tickProbesLocked(now txn.Time) {
	c.tickedAt, c.suspicionCount = now, 0
	c.watchedSets = slices.DeleteFunc(c.watchedSets, func(set *replicaSet) bool {
		return set.outlier == nil && len(set.rounds) == 0 && !set.hasFailedMember()
	})
	for _, set := range c.watchedSets {
		if set.hasFailedMember() {
			c.probeFailedMembersLocked(now, set)
		} else if set.outlier != nil && now.HasElapsed(set.probedAt, slowProbeInterval) {
			c.startProbeRoundLocked(now, set)
		}
	}
}

func (c *Client) probeFailedMembersLocked(now txn.Time, set *replicaSet) {
	if !now.HasElapsed(set.probedAt, probeInterval) {
		return
	}
	set.probedAt = now
	for _, member := range set.members {
		if probe := member.lagProbe; member.hasFailed {
			if probe == nil {
				probe = new(newProbe(c.location.Region))
			}
			c.sendProbeLocked(now, member.node, probe, func(shard.ReadResult) {})
		}
	}
}

// GetProbeCount returns the number of probes that have been sent.
func (c *Client) GetProbeCount() uint64 { return c.probeCount.Load() }
