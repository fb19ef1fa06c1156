package readclient

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/logserver"
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/placement"
	"github.com/domicile-db/domicile/internal/txn"
)

const (
	// indexRetryInterval is how long a round waits for its two zones before it asks all three.
	indexRetryInterval = 15 * time.Millisecond
	// indexTimeout is how long a round waits in all. Its callers may then ask again.
	indexTimeout = 200 * time.Millisecond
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
	// The current round is too old for waiting, or lacks one of its homes.
	waiting, current           []func(ReadIndex)
	waitingHomes, currentHomes txn.HomeSet
	// round and currentHomes describe the newest round. index is its result, or nil until it has one.
	round             uint64
	index             ReadIndex
	startedAt, sentAt txn.Time
	streams           []streamRound
	// mirroredEra is the newest era that the region is known to have mirrored.
	mirroredEra txn.Era
}

// streamRound is the current round of one stream.
type streamRound struct {
	stream   txn.Stream
	replicas []txn.NodeID
	// partnerZone is the other zone that a round asks first: the leader's, where that is known.
	partnerZone int
	// first is the reply of firstZone, if replyCount > 0. bound is set once replyCount is 2.
	replyCount int
	firstZone  int
	first      logserver.ReplicaProgress
	bound      txn.Seal
}

func newIndexRounds(topology *placement.Topology, location placement.Location, homes txn.HomeSet) indexRounds {
	var rounds indexRounds
	for _, stream := range topology.ListStreams() {
		if !homes.Contains(stream.Home) {
			continue
		}
		rounds.streams = append(rounds.streams, streamRound{
			stream: stream, replicas: topology.ListReplicas(location.Region, stream), partnerZone: (location.Zone + 1) % placement.ZonesPerRegion,
		})
	}
	return rounds
}

// computeBound returns a seal at or above every batch that was committed before two replicas replied.
func computeBound(a, b logserver.ReplicaProgress) txn.Seal {
	// A later term could have committed nothing without one of the two knowing of that term.
	if a.IsCommitKnown && b.Term <= a.Term {
		return a.Committed
	}
	if b.IsCommitKnown && a.Term <= b.Term {
		return b.Committed
	}
	// One of any two replicas holds each committed batch. This bound needs no leader, but a read has
	// to wait until the batches up to it have committed too.
	return txn.MaxSeal(a.Appended, b.Appended)
}

// TakeMark returns a number, never 0, that is below those of exactly the rounds that start later.
func (c *Client) TakeMark() uint64 { return c.lastRound.Load() }

// RequestIndex calls done exactly once with the read index of homes, which exclude txn.Global.
func (c *Client) RequestIndex(now txn.Time, homes txn.HomeSet, done func(ReadIndex)) {
	c.RequestIndexSince(now, c.TakeMark(), homes, done)
}

// RequestIndexSince is RequestIndex for a read that began before mark was taken. So the requests that a
// gateway receives together share one round, in whatever order their sessions run.
func (c *Client) RequestIndexSince(now txn.Time, mark uint64, homes txn.HomeSet, done func(ReadIndex)) {
	c.mutex.Lock()
	defer c.unlockAndSend()
	r := &c.rounds[ownHomeRounds]
	if homes != txn.NewHomeSet(c.location.Region) {
		r = &c.rounds[anyHomeRounds]
	}
	switch isSufficient := r.round > mark && homes&^r.currentHomes == 0; {
	case isSufficient && r.index != nil:
		done(r.index)
	case isSufficient && len(r.current) > 0:
		r.current = append(r.current, done)
	default:
		r.waiting, r.waitingHomes = append(r.waiting, done), r.waitingHomes|homes
		if len(r.current) == 0 {
			c.startRoundLocked(now, r)
		}
	}
}

func (c *Client) startRoundLocked(now txn.Time, r *indexRounds) {
	r.current, r.waiting, r.currentHomes, r.waitingHomes = r.waiting, r.current, r.waitingHomes, 0
	r.round, r.index, r.startedAt = c.lastRound.Add(1), nil, now
	for i := range r.streams {
		r.streams[i].replyCount = 0
	}
	c.sendRequestsLocked(now, r, false)
}

func (r *indexRounds) isAwaited(s *streamRound) bool {
	return r.currentHomes.Contains(s.stream.Home) && s.replyCount < 2
}

func (c *Client) sendRequestsLocked(now txn.Time, r *indexRounds, asksAllZones bool) {
	r.sentAt = now
	asked := make([]txn.NodeID, 0, 8)
	for i := range r.streams {
		s := &r.streams[i]
		for zone, node := range s.replicas {
			if r.isAwaited(s) && (asksAllZones || zone == c.location.Zone || zone == s.partnerZone) && !slices.Contains(asked, node) {
				asked = append(asked, node)
				c.outgoing = append(c.outgoing, logserver.NewReadIndexRequest(node, r.round, r.currentHomes))
			}
		}
	}
}

func (c *Client) receiveIndexLocked(now txn.Time, m message.Message) error {
	round, replies, err := logserver.DecodeReadIndexReply(m)
	r := &c.rounds[ownHomeRounds]
	if round != r.round {
		r = &c.rounds[anyHomeRounds]
	}
	if err != nil || round != r.round || len(r.current) == 0 {
		return err
	}
	isComplete := true
	for i := range r.streams {
		s := &r.streams[i]
		index := slices.IndexFunc(replies, func(reply logserver.ReplicaProgress) bool { return reply.Stream == s.stream })
		if zone := slices.Index(s.replicas, m.From); r.isAwaited(s) && index >= 0 && zone >= 0 {
			s.addReply(c.location.Zone, zone, replies[index])
		}
		isComplete = isComplete && !r.isAwaited(s)
	}
	if !isComplete {
		return nil
	}
	// A transaction executes only when all partitions have passed it, so the lowest one bounds it.
	index := make(ReadIndex, c.topology.Homes().Count())
	for _, s := range r.streams {
		switch home := s.stream.Home; {
		case !r.currentHomes.Contains(home):
		case home == txn.Global:
			r.mirroredEra = max(r.mirroredEra, s.bound.Era)
		case s.stream.Partition == 0 || s.bound.Less(index[home]):
			index[home] = s.bound
		}
	}
	r.mirroredEra = max(r.mirroredEra, index[c.location.Region].Era)
	c.limitErasLocked(now, r, index)
	return nil
}

// limitErasLocked finishes the round with no seal in an era that the region has not mirrored. A cut-off
// region could not read there, and has acknowledged nothing there. Times never decrease across eras, so the
// same time in the newest mirrored era covers as much. Only the global log's read index proves an era absent.
func (c *Client) limitErasLocked(now txn.Time, r *indexRounds, index ReadIndex) {
	for home := range index {
		if index[home].Era > r.mirroredEra && !r.currentHomes.Contains(txn.Global) {
			r.currentHomes = r.currentHomes.With(txn.Global)
			c.sendRequestsLocked(now, r, false)
			return
		}
		index[home].Era = min(index[home].Era, r.mirroredEra)
	}
	c.finishRoundLocked(now, r, index)
}

func (s *streamRound) addReply(ownZone, zone int, reply logserver.ReplicaProgress) {
	if leaderZone := slices.Index(s.replicas, reply.Leader); leaderZone >= 0 && leaderZone != ownZone {
		s.partnerZone = leaderZone
	} else if zone != ownZone {
		s.partnerZone = zone
	}
	if s.replyCount == 0 {
		s.replyCount, s.firstZone, s.first = 1, zone, reply
	} else if zone != s.firstZone {
		s.replyCount, s.bound = 2, computeBound(s.first, reply)
	}
}

func (c *Client) finishRoundLocked(now txn.Time, r *indexRounds, index ReadIndex) {
	r.index = index
	for _, done := range r.current {
		done(index)
	}
	clear(r.current)
	if r.current = r.current[:0]; len(r.waiting) > 0 {
		c.startRoundLocked(now, r)
	}
}

func (c *Client) tickIndexLocked(now txn.Time, r *indexRounds) {
	switch {
	case len(r.current) == 0:
	case now.HasElapsed(r.startedAt, indexTimeout):
		c.finishRoundLocked(now, r, nil)
	case now.HasElapsed(r.sentAt, indexRetryInterval):
		c.sendRequestsLocked(now, r, true)
	}
}
