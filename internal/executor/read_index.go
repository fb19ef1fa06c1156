package executor

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/logserver"
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/placement"
	"github.com/domicile-db/domicile/internal/txn"
)

const (
	// readIndexRetryInterval is how long a round waits for its two zones before it asks all three.
	readIndexRetryInterval = 15 * time.Millisecond
	// readIndexTimeout is how long a round waits in all. Its callers may then ask again.
	readIndexTimeout = 200 * time.Millisecond
)

// ReadIndex holds, for each requested home, a seal that covers every transaction that any gateway of
// this region had acknowledged when it was requested. It is nil if two zones did not answer in time.
// It is indexed by home and shared between callers.
type ReadIndex []txn.Seal

// readIndexer serves many reads with one round of messages. A gateway acknowledges only what its
// region's logs have committed, that is, stored in two of three zones. So the higher of the newest
// seals of any two zones covers it, and no leader needs to be asked.
type readIndexer struct {
	// waiting joined after the current round began, so that round is too old for it.
	waiting, current           []func(ReadIndex)
	waitingHomes, currentHomes txn.HomeSet
	round                      uint64
	startedAt, sentAt          txn.Time
	replies                    []streamReplies
	// partnerZone is the other zone that a round asks first.
	partnerZone int
}

type streamReplies struct {
	stream   txn.Stream
	zoneMask uint8
	highest  txn.Seal
}

func (r *streamReplies) hasQuorum() bool { return r.zoneMask&(r.zoneMask-1) != 0 }

// RequestReadIndex calls done exactly once with the read index of homes, which are regions.
func (x *Executor) RequestReadIndex(now txn.Time, homes txn.HomeSet, done func(ReadIndex)) {
	r := &x.readIndexes
	r.waiting, r.waitingHomes = append(r.waiting, done), r.waitingHomes|homes
	if len(r.current) == 0 {
		x.startReadIndexRound(now)
	}
}

func (x *Executor) startReadIndexRound(now txn.Time) {
	r := &x.readIndexes
	r.current, r.waiting, r.currentHomes, r.waitingHomes = r.waiting, r.current, r.waitingHomes, 0
	r.round, r.startedAt, r.replies = r.round+1, now, r.replies[:0]
	for home := range r.currentHomes.All() {
		for _, f := range x.followers.byHome[home] {
			r.replies = append(r.replies, streamReplies{stream: f.stream})
		}
	}
	x.sendReadIndexRequests(now, x.location.Zone, r.partnerZone)
}

func (x *Executor) sendReadIndexRequests(now txn.Time, zones ...int) {
	r := &x.readIndexes
	r.sentAt = now
	asked := make([]txn.NodeID, 0, 8)
	for _, replies := range r.replies {
		replicas := x.config.Topology.ListReplicas(x.location.Region, replies.stream)
		for _, zone := range zones {
			if node := replicas[zone]; replies.zoneMask&(1<<zone) == 0 && !slices.Contains(asked, node) {
				asked = append(asked, node)
				x.config.Send(logserver.NewReadIndexRequest(node, r.round, r.currentHomes))
			}
		}
	}
}

func (x *Executor) receiveReadIndex(now txn.Time, m message.Message) error {
	r := &x.readIndexes
	round, seals, err := logserver.DecodeReadIndexReply(m)
	if err != nil || round != r.round || len(r.current) == 0 {
		return err
	}
	zone := x.config.Topology.GetLocation(m.From).Zone
	isComplete := true
	for i := range r.replies {
		replies := &r.replies[i]
		for _, reply := range seals {
			if reply.Stream == replies.stream && !replies.hasQuorum() {
				replies.zoneMask, replies.highest = replies.zoneMask|1<<zone, txn.MaxSeal(replies.highest, reply.Seal)
			}
		}
		isComplete = isComplete && replies.hasQuorum()
	}
	if !isComplete {
		return nil
	}
	if zone != x.location.Zone {
		r.partnerZone = zone
	}
	// A transaction executes only when all partitions have passed it, so the lowest one bounds it.
	index := make(ReadIndex, len(x.delays.homes))
	for _, replies := range r.replies {
		if home := replies.stream.Home; replies.stream.Partition == 0 || replies.highest.Less(index[home]) {
			index[home] = replies.highest
		}
	}
	x.finishReadIndexRound(now, index)
	return nil
}

func (x *Executor) finishReadIndexRound(now txn.Time, index ReadIndex) {
	r := &x.readIndexes
	for _, done := range r.current {
		done(index)
	}
	clear(r.current)
	if r.current = r.current[:0]; len(r.waiting) > 0 {
		x.startReadIndexRound(now)
	}
}

func (x *Executor) tickReadIndex(now txn.Time) {
	switch r := &x.readIndexes; {
	case len(r.current) == 0:
	case now.Sub(r.startedAt).Abs() >= readIndexTimeout:
		x.finishReadIndexRound(now, nil)
	case now.Sub(r.sentAt) >= readIndexRetryInterval:
		x.sendReadIndexRequests(now, allZones[:]...)
	}
}

var allZones = [placement.ZonesPerRegion]int{0, 1, 2}
