package executor

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	quarantineInterval = 50 * time.Millisecond
	// quarantineLifetime is how long a peer's quarantine is used without being confirmed.
	quarantineLifetime = time.Second
)

// From cluster version 6, a message.Quarantine starts with segmentsMarker and one of these. Before, it is empty or
// holds the rows of one segment, whose first byte is not segmentsMarker.
const (
	segmentsMarker = 0
	// segmentList is followed by the IDs of all the sender's segments, and by those of the segments that are new to the recipient.
	segmentList = 1
	// segmentRequest asks for a segmentList with all segments.
	segmentRequest = 2
)

// ZoneQuarantine is the segments of the quarantines of a zone's nodes. It is immutable.
type ZoneQuarantine struct {
	Parts []*shard.Quarantine
	// Since is the lowest Since of Parts.
	Since txn.Time
}

type peerQuarantine struct {
	segments   []*shard.Quarantine
	receivedAt txn.Time
	// lacksRoots is set if the peer uses cluster version 5, whose messages do not say why a transaction is blocked.
	lacksRoots bool
}

// quarantineExchange sends no message while no transaction is blocked.
type quarantineExchange struct {
	rootDetector
	// publishStatus is Executor.publishStatus.
	publishStatus func()
	timer         periodicTimer
	// peers is indexed by the index in the zone and then by the zone, and ends at the last index that has sent a quarantine.
	peers [][placement.ZonesPerRegion]peerQuarantine
	// sent is the last segments of this node that the peers have been sent, at sentAt.
	sent   []*shard.Quarantine
	sentAt txn.Time
	zone   *ZoneQuarantine
}

// GetQuarantine returns the quarantine of this node's zone, or nil if it is empty.
func (x *Executor) GetQuarantine() *ZoneQuarantine { return x.quarantines.zone }

// exchangeQuarantines updates the zone's quarantine. isDelayedHere is the argument of measureLogs.
func (x *quarantineExchange) exchangeQuarantines(now txn.Time, isDelayedHere func(*follower) bool) {
	if !x.timer.fire(now, quarantineInterval) {
		return
	}
	x.measureLogs(now, isDelayedHere)
	parts, adopted := x.listPeerSegments(now)
	own := x.shards.UpdateQuarantine(shard.QuarantineRequest{Now: now, IsRoot: x.isRoot, Peers: adopted, IsSingleSegment: clusterversion.GetActive() < 6})
	if !slices.Equal(own, x.sent) || len(own) > 0 && now.HasElapsed(x.sentAt, quarantineLifetime/4) {
		x.publishQuarantine(own)
		x.sent, x.sentAt = own, now
	}
	previous := x.zone
	if x.zone, parts = nil, append(parts, own...); len(parts) > 0 {
		x.zone = &ZoneQuarantine{Parts: parts, Since: txn.NoDeadline}
		for _, part := range parts {
			x.zone.Since = min(x.zone.Since, part.Since)
		}
	}
	if x.zone != previous {
		x.publishStatus()
	}
}

// listPeerSegments returns the current segments of the zone's other nodes, and those from which this node may derive blocked
// transactions. A replica in another zone stands in for a node that has none, if this node takes its inputs.
func (x *quarantineExchange) listPeerSegments(now txn.Time) (segments, adopted []*shard.Quarantine) {
	for index := range x.peers {
		var selected *peerQuarantine
		for zone := range x.peers[index] {
			if peer := &x.peers[index][zone]; len(peer.segments) == 0 || now.HasElapsed(peer.receivedAt, quarantineLifetime) {
				peer.segments = nil
			} else if selected == nil || zone == x.location.Zone {
				selected = peer
			}
		}
		if selected == nil {
			continue
		}
		segments = append(segments, selected.segments...)
		if !selected.lacksRoots || x.silent != 0 || slices.ContainsFunc(x.sent, (*shard.Quarantine).HasRoot) {
			adopted = append(adopted, selected.segments...)
		}
	}
	return segments, adopted
}

// publishQuarantine sends own to the other nodes of the zone, and to those that take this node's inputs. A release without cluster
// version 6 drops the message of another zone, and needs none, since it has no fixed bound on pending work.
func (x *quarantineExchange) publishQuarantine(own []*shard.Quarantine) {
	recipients := slices.Concat(x.config.Topology.ListZoneNodes(x.location.Region, x.location.Zone), x.shards.ListInputSubscribers())
	var w codec.Writer
	if clusterversion.GetActive() >= 6 {
		w = encodeSegments(own, x.sent)
	} else if len(own) > 0 {
		own[0].EncodeRows(&w)
	}
	for _, node := range recipients {
		if node != x.config.Self {
			x.config.Send(message.Message{To: node, Kind: message.Quarantine, Public: w})
		}
	}
}

// encodeSegments returns a segmentList for a recipient that has known.
func encodeSegments(segments, known []*shard.Quarantine) codec.Writer {
	w := codec.Writer{segmentsMarker, segmentList}
	codec.PutList(&w, segments, func(segment *shard.Quarantine, w *codec.Writer) { w.PutUint(segment.ID) })
	added := slices.DeleteFunc(slices.Clone(segments), func(segment *shard.Quarantine) bool { return slices.Contains(known, segment) })
	codec.PutList(&w, added, (*shard.Quarantine).Encode)
	return w
}

// decodeSegments consumes the content of a segmentList. isComplete is false if it names a segment that neither it nor known has.
func decodeSegments(r *codec.Reader, known []*shard.Quarantine) (segments []*shard.Quarantine, isComplete bool) {
	ids := codec.GetList(r, (*codec.Reader).GetUint)
	known = append(codec.GetList(r, shard.DecodeQuarantine), known...)
	for _, id := range ids {
		if index := slices.IndexFunc(known, func(segment *shard.Quarantine) bool { return segment.ID == id }); index >= 0 {
			segments = append(segments, known[index])
		}
	}
	return segments, len(segments) == len(ids)
}

// decodeVersion5Quarantine consumes the rows of a segment, whose lowest position stands for its unknown roots.
func decodeVersion5Quarantine(r *codec.Reader) *shard.Quarantine {
	segment := shard.DecodeQuarantineRows(r)
	for _, position := range segment.Positions {
		segment.Derivations = append(segment.Derivations, shard.Derivation{Position: position, Root: segment.Positions[0]})
	}
	return segment
}

func (x *quarantineExchange) receiveQuarantine(now txn.Time, m message.Message) error {
	sender := x.config.Topology.GetLocation(m.From)
	if sender.Region != x.location.Region {
		return fmt.Errorf("quarantine from node %d, which is in another region", m.From)
	}
	for len(x.peers) <= sender.Index {
		x.peers = append(x.peers, [placement.ZonesPerRegion]peerQuarantine{})
	}
	stored, peer, isComplete := &x.peers[sender.Index][sender.Zone], peerQuarantine{receivedAt: now}, true
	r := codec.NewReader(m.Public)
	switch {
	case len(m.Public) == 0:
	case m.Public[0] != segmentsMarker:
		peer.segments, peer.lacksRoots = []*shard.Quarantine{decodeVersion5Quarantine(&r)}, true
	case slices.Equal(m.Public, []byte{segmentsMarker, segmentRequest}):
		x.config.Send(message.Message{To: m.From, Kind: message.Quarantine, Public: encodeSegments(x.sent, nil)})
		return nil
	case slices.Equal(r.GetRaw(2), []byte{segmentsMarker, segmentList}):
		peer.segments, isComplete = decodeSegments(&r, stored.segments)
	default:
		r.Fail()
	}
	if err := r.Finish(); err != nil {
		return err
	}
	if !isComplete {
		// The missing segment may have absorbed stored ones, so those remain in use until the reply or their expiry.
		x.config.Send(message.Message{To: m.From, Kind: message.Quarantine, Public: []byte{segmentsMarker, segmentRequest}})
		return nil
	}
	*stored = peer
	return nil
}
