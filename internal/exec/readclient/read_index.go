package readclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/latency"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const (
	// indexRetryInterval is how long a round waits for its two zones before it asks all three.
	indexRetryInterval = 15 * time.Millisecond
	// indexTimeout is how long a round waits in all. Its callers may then ask again.
	indexTimeout = 200 * time.Millisecond
	// slowIndexTimeout replaces it while replies take longer, so that a zone behind slow links still serves. The callers
	// then get nil at each indexTimeout, and rejoin the round by asking with the same mark.
	slowIndexTimeout = 800 * time.Millisecond
	// A round starts before the previous one has ended if that is cadence.Intervals.IndexRound old, so that a slow round
	// does not also delay the next.
	maxOpenRoundCount = 8
)

// The indexes of Client.rounds. Most reads need only the region's own home, and never wait for a mirror.
const (
	ownHomeRounds = iota
	anyHomeRounds
	roundKindCount
)

// ReadIndex holds, for each requested home, a seal that covers every transaction that any gateway of
// this region had acknowledged when it was requested. It is nil if two zones did not answer in time.
// It is indexed by home and shared between callers.
type ReadIndex []txn.Seal

// indexRounds serves many reads with one round of messages, which takes one round trip between zones.
// A gateway acknowledges only what its region's logs have committed, so a read index is a bound on
// that, from the replicas of any two zones. A round serves every request that arrived before it started.
type indexRounds struct {
	streams []streamReplicas
	// open is the unfinished rounds, oldest first. All are too old for next, or lack one of its homes.
	open []*indexRound
	next *indexRound
	// finished is the newest round with an index, if any.
	finished *indexRound
	// mirroredEra is the newest era that the region is known to have mirrored.
	mirroredEra txn.Era
	// timedOutNumber is the first round that has timed out since one had an index or a late reply, or 0. isSlow is set
	// from a reply to that or a later closed round until a round is fast again, or times out.
	timedOutNumber uint64
	isSlow         bool
	releasedAt     txn.Time
}

// streamReplicas is whom to ask about one stream.
type streamReplicas struct {
	stream   txn.Stream
	replicas []txn.NodeID
	// partnerZone is the other zone that a round asks first: the leader's, where that is known.
	partnerZone int
	// leader is that of the last reply.
	leader txn.NodeID
}

// indexRound is one round of messages.
type indexRound struct {
	number            uint64
	homes             txn.HomeSet
	receivers         []func(ReadIndex)
	startedAt, sentAt txn.Time
	// replies is parallel to indexRounds.streams.
	replies []streamReplies
	index   ReadIndex
}

// streamReplies holds the reply of firstZone in first, if count > 0. bound is set once count is 2.
type streamReplies struct {
	count, firstZone int
	first            logserver.ReplicaProgress
	bound            txn.Seal
}

func newIndexRounds(topology *placement.Topology, location placement.Location, homes txn.HomeSet) indexRounds {
	var rounds indexRounds
	for _, stream := range topology.ListStreams() {
		if homes.Contains(stream.Home) {
			rounds.streams = append(rounds.streams, streamReplicas{
				stream: stream, replicas: topology.ListReplicas(location.Region, stream), partnerZone: (location.Zone + 1) % placement.ZonesPerRegion,
			})
		}
	}
	return rounds
}

// computeBound returns a seal at or above every batch that was committed before two replicas replied.
func computeBound(a, b logserver.ReplicaProgress) txn.Seal {
	// A later term could have committed nothing without one of the two knowing of that term.
	// Both followers take part in a commit without the leader, so either one covers that.
	if a.IsCommitKnown && b.Term <= a.Term || b.IsCommitKnown && a.Term <= b.Term {
		return txn.MaxSeal(a.Committed, b.Committed)
	}
	// One of any two replicas holds each committed batch. This bound needs no leader, but a read has
	// to wait until the batches up to it have committed too.
	return txn.MaxSeal(a.Appended, b.Appended)
}

// TakeMark returns a number, never 0, that is below those of exactly the rounds that start later.
func (c *Client) TakeMark() uint64 { return c.lastRound.Load() }

// GetNewestIndex returns the last read index of the region's own home, or a zero seal.
func (c *Client) GetNewestIndex() txn.Seal {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getNewestIndexLocked()
}

func (c *Client) getNewestIndexLocked() (newest txn.Seal) {
	for i := range c.rounds {
		if finished := c.rounds[i].finished; finished != nil {
			newest = txn.MaxSeal(newest, finished.index[c.location.Region])
		}
	}
	return newest
}

// RequestIndex calls done exactly once with the read index of homes, which exclude txn.Global.
func (c *Client) RequestIndex(now txn.Time, homes txn.HomeSet, done func(ReadIndex)) {
	c.RequestIndexSince(now, c.TakeMark(), homes, done)
}

// RequestIndexSince is RequestIndex for a read that began before mark was taken. So the requests that a
// gateway receives together share one round, in whatever order their sessions run.
func (c *Client) RequestIndexSince(now txn.Time, mark uint64, homes txn.HomeSet, done func(ReadIndex)) {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.requestIndexLocked(now, mark, homes, done)
}

func (c *Client) requestIndexLocked(now txn.Time, mark uint64, homes txn.HomeSet, done func(ReadIndex)) {
	r := &c.rounds[ownHomeRounds]
	if homes != txn.NewHomeSet(c.location.Region) {
		r = &c.rounds[anyHomeRounds]
	}
	if r.finished != nil && r.finished.isSufficient(mark, homes) {
		done(r.finished.index)
		return
	}
	for _, round := range r.open {
		if round.isSufficient(mark, homes) {
			round.receivers = append(round.receivers, done)
			return
		}
	}
	if r.next == nil {
		const typicalReceiverCount = 16
		r.next = &indexRound{receivers: make([]func(ReadIndex), 0, typicalReceiverCount), replies: make([]streamReplies, len(r.streams))}
	}
	r.next.receivers, r.next.homes = append(r.next.receivers, done), r.next.homes|homes
	c.startRoundIfDueLocked(now, r)
}

func (round *indexRound) isSufficient(mark uint64, homes txn.HomeSet) bool {
	return round.number > mark && homes&^round.homes == 0
}

func (c *Client) startRoundIfDueLocked(now txn.Time, r *indexRounds) {
	round, openCount := r.next, len(r.open)
	if round == nil || openCount == maxOpenRoundCount || openCount > 0 && !now.HasElapsed(r.open[openCount-1].startedAt, c.Cadence.GetIntervals().IndexRound) {
		return
	}
	round.number, round.startedAt = c.lastRound.Add(1), now
	r.open, r.next = append(r.open, round), nil
	if !c.tryDelegateLocked(now, round) {
		c.sendRequestsLocked(now, r, round, false)
	}
}

func (r *indexRounds) isAwaited(round *indexRound, streamIndex int) bool {
	return round.homes.Contains(r.streams[streamIndex].stream.Home) && round.replies[streamIndex].count < 2
}

// selectOmittedZoneLocked returns the zone that a round need not ask about s, or -1. It omits the leader's never, and
// a follower's whenever it can, because the bound of two followers makes reads wait for the next commit.
func (c *Client) selectOmittedZoneLocked(now txn.Time, s *streamReplicas) (omittedZone int) {
	omittedZone = slices.IndexFunc(s.replicas, func(node txn.NodeID) bool { return node != s.leader && c.peers[node].isAvoided() })
	for zone := 0; omittedZone < 0; zone++ {
		if zone != c.location.Zone && zone != s.partnerZone {
			omittedZone = zone
		}
	}
	for zone, node := range s.replicas {
		if p := c.peers[node]; zone != omittedZone && (p.hasFailed || p.indexAwaitedSince != 0 && now.HasElapsed(p.indexAwaitedSince, latency.OutlierMargin)) {
			return -1
		}
	}
	return omittedZone
}

func (c *Client) sendRequestsLocked(now txn.Time, r *indexRounds, round *indexRound, asksAllZones bool) {
	round.sentAt = now
	asked := make([]txn.NodeID, 0, 8)
	for i, s := range r.streams {
		if !r.isAwaited(round, i) {
			continue
		}
		omittedZone := c.selectOmittedZoneLocked(now, &s)
		for zone, node := range s.replicas {
			if (asksAllZones || zone != omittedZone) && !slices.Contains(asked, node) {
				asked, c.peers[node].indexAwaitedSince = append(asked, node), cmp.Or(c.peers[node].indexAwaitedSince, now)
				c.outgoing = append(c.outgoing, logserver.NewReadIndexRequest(node, round.number, round.homes))
			}
		}
	}
}

func (c *Client) receiveIndexLocked(now txn.Time, m message.Message) error {
	number, replies, err := logserver.DecodeReadIndexReply(m)
	if len(replies) > 0 {
		c.peers[m.From].indexAwaitedSince = 0
	}
	for kind := 0; kind < roundKindCount && err == nil; kind++ {
		r := &c.rounds[kind]
		index := slices.IndexFunc(r.open, func(round *indexRound) bool { return round.number == number })
		if index < 0 && r.timedOutNumber != 0 && number >= r.timedOutNumber {
			r.isSlow, r.timedOutNumber = true, 0
		}
		if index >= 0 && r.addReplies(r.open[index], c.location.Zone, m.From, replies) {
			c.completeRoundLocked(now, r, r.open[index])
		}
	}
	return err
}

// addReplies reports whether round has all the replies that it needs.
func (r *indexRounds) addReplies(round *indexRound, ownZone int, sender txn.NodeID, replies []logserver.ReplicaProgress) bool {
	isComplete := true
	for i := range r.streams {
		s := &r.streams[i]
		index := slices.IndexFunc(replies, func(reply logserver.ReplicaProgress) bool { return reply.Stream == s.stream })
		if zone := slices.Index(s.replicas, sender); r.isAwaited(round, i) && index >= 0 && zone >= 0 {
			s.selectPartner(ownZone, zone, replies[index].Leader)
			round.replies[i].add(zone, replies[index])
		}
		isComplete = isComplete && !r.isAwaited(round, i)
	}
	return isComplete
}

func (s *streamReplicas) selectPartner(ownZone, replyZone int, leader txn.NodeID) {
	s.leader = leader
	if leaderZone := slices.Index(s.replicas, leader); leaderZone >= 0 && leaderZone != ownZone {
		s.partnerZone = leaderZone
	} else if replyZone != ownZone {
		s.partnerZone = replyZone
	}
}

func (s *streamReplies) add(zone int, reply logserver.ReplicaProgress) {
	if s.count == 0 {
		s.count, s.firstZone, s.first = 1, zone, reply
	} else if zone != s.firstZone {
		s.count, s.bound = 2, computeBound(s.first, reply)
	}
}

func (c *Client) completeRoundLocked(now txn.Time, r *indexRounds, round *indexRound) {
	// A transaction executes only when all partitions have passed it, so the lowest one bounds it.
	index := make(ReadIndex, c.topology.GetHomes().Count())
	for i, s := range r.streams {
		switch home, bound := s.stream.Home, round.replies[i].bound; {
		case !round.homes.Contains(home):
		case home == txn.Global:
			r.mirroredEra = max(r.mirroredEra, bound.Era)
		case s.stream.Partition == 0 || bound.Less(index[home]):
			index[home] = bound
		}
	}
	r.mirroredEra = max(r.mirroredEra, index[c.location.Region].Era)
	// No seal may be in an era that the region has not mirrored. A cut-off region could not read there, and
	// has acknowledged nothing there. Times never decrease across eras, so the same time in the newest
	// mirrored era covers as much. Only the global log's read index proves an era absent.
	for home := range index {
		if index[home].Era > r.mirroredEra && !round.homes.Contains(txn.Global) {
			round.homes = round.homes.With(txn.Global)
			c.sendRequestsLocked(now, r, round, false)
			return
		}
		index[home].Era = min(index[home].Era, r.mirroredEra)
	}
	c.publishIndexLocked(now, r, round, index)
}

func (c *Client) publishIndexLocked(now txn.Time, r *indexRounds, round *indexRound, index ReadIndex) {
	round.index, r.finished = index, round
	r.isSlow, r.timedOutNumber = r.isSlow && now.HasElapsed(round.startedAt, indexTimeout/2), 0
	// An earlier round may have lost a message.
	r.closeRounds(index, func(earlier *indexRound) bool { return round.isSufficient(earlier.number-1, earlier.homes) })
	c.startRoundIfDueLocked(now, r)
}

// closeRounds passes index to the receivers of the open rounds that isSelected accepts.
func (r *indexRounds) closeRounds(index ReadIndex, isSelected func(*indexRound) bool) {
	r.open = slices.DeleteFunc(r.open, func(round *indexRound) bool {
		if !isSelected(round) {
			return false
		}
		round.notifyReceivers(index)
		return true
	})
}

// releaseReceiversIfDue lets the callers of slow rounds check their deadlines.
func (r *indexRounds) releaseReceiversIfDue(now txn.Time) {
	if !now.HasElapsed(r.releasedAt, indexTimeout) {
		return
	}
	r.releasedAt = now
	for _, round := range append(slices.Clip(r.open), r.next) {
		if round != nil {
			round.notifyReceivers(nil)
		}
	}
}

func (round *indexRound) notifyReceivers(index ReadIndex) {
	for _, done := range round.receivers {
		done(index)
	}
	round.receivers = nil
}

func (c *Client) suspectAwaitedNodesLocked(now txn.Time, r *indexRounds, round *indexRound) {
	if c.isDelegateResponsiveLocked(now) {
		c.suspectNodeLocked(now, c.delegation.node, round.startedAt)
		return
	}
	for i, s := range r.streams {
		if r.isAwaited(round, i) {
			c.suspectNodeLocked(now, s.replicas[s.partnerZone], round.startedAt)
		}
	}
}

func (c *Client) tickIndexLocked(now txn.Time, r *indexRounds) {
	timeout := indexTimeout
	if r.isSlow {
		timeout = slowIndexTimeout
		r.releaseReceiversIfDue(now)
	}
	if len(r.open) > 0 && now.HasElapsed(r.open[0].startedAt, timeout) {
		r.isSlow, r.timedOutNumber = false, cmp.Or(r.timedOutNumber, r.open[0].number)
		r.closeRounds(nil, func(round *indexRound) bool { return now.HasElapsed(round.startedAt, timeout) })
	}
	if len(r.open) > 0 && now.HasElapsed(r.open[0].startedAt, latency.OutlierMargin) {
		c.suspectAwaitedNodesLocked(now, r, r.open[0])
	}
	for _, round := range r.open {
		if now.HasElapsed(round.sentAt, c.getRetryIntervalLocked(now)) {
			c.sendRequestsLocked(now, r, round, true)
		}
	}
	c.startRoundIfDueLocked(now, r)
}
