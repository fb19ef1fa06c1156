package logserver

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// While a log replica is down, the other nodes of its zone execute batches that the zone does not store. If the other zones then lose
// their disks, those nodes match no position of the remaining log. A cluster of one region has no mirror that could return the
// batches. So there the next node of the zone spools them, until the replica has caught up. Only a repair reads a spool.

const (
	replicaHeartbeatInterval = promiseReportInterval
	// spoolDelay is the silence of the replica at which a spool starts without a SpoolRequest, and how long such a request lasts.
	spoolDelay = time.Second
	// maxSpooledBatchCount bounds the index of a spool in memory. Retention.MaxBytes, or else defaultSpoolBytes, bounds its file.
	maxSpooledBatchCount = 1 << 20
	defaultSpoolBytes    = 1 << 30
)

type spool struct {
	stream txn.Stream
	// replica is the sequencer of stream in this zone.
	replica txn.NodeID
	file    spoolFile
	// subscriber is set while the replica is silent or an executor bypasses it, unless isStopped is.
	subscriber *feed.Subscriber
	isStopped  bool
	// replicaSequence is from the heartbeat that arrived at heardAt.
	replicaSequence uint64
	heardAt         txn.Time
	// requestedAt is when the last SpoolRequest arrived.
	requestedAt txn.Time
}

// findSpoolNode returns the node that spools the streams that replica sequences, or 0.
func findSpoolNode(topology *placement.Topology, replica txn.NodeID) txn.NodeID {
	location := topology.GetLocation(replica)
	nodes := topology.ListInitialZoneNodes(location.Region, location.Zone)
	if topology.GetRegions().Count() > 1 || len(nodes) == 1 {
		return 0
	}
	return nodes[(location.Index+1)%len(nodes)]
}

func (s *Server) openSpools(now txn.Time) error {
	config := &s.config
	for _, stream := range config.Topology.ListStreams() {
		for _, replica := range config.Topology.ListSequencers(stream) {
			if findSpoolNode(config.Topology, replica) != config.Self {
				continue
			}
			path := getSpoolPath(config, stream)
			p := &spool{stream: stream, replica: replica, file: spoolFile{fs: config.FS, path: path}, heardAt: now}
			s.spools = append(s.spools, p)
			if err := p.file.loadBatches(); err != nil {
				return fmt.Errorf("read %s: %w", path, err)
			}
			// Without a heartbeat, only a file says where to continue.
			p.isStopped = len(p.file.offsets) == 0
		}
	}
	return nil
}

func (s *Server) findSpool(stream txn.Stream) *spool {
	if index := slices.IndexFunc(s.spools, func(p *spool) bool { return p.stream == stream }); index >= 0 {
		return s.spools[index]
	}
	return nil
}

// sendReplicaHeartbeats names each replica's last batch as of the previous heartbeat, which leaves it time to be synced.
func (s *Server) sendReplicaHeartbeats(now txn.Time) {
	to := findSpoolNode(s.config.Topology, s.config.Self)
	if to == 0 || !now.HasReachedMultiple(s.heartbeatsSentAt, replicaHeartbeatInterval) {
		return
	}
	s.heartbeatsSentAt = now
	for _, r := range s.replicas {
		if r.sequencer != nil && r.log.GetGroupStatus().Leader != 0 {
			var w codec.Writer
			r.stream.Encode(&w)
			w.PutUint(r.heartbeatSequence)
			s.config.Send(message.Message{To: to, Kind: message.ReplicaHeartbeat, Public: w})
			r.heartbeatSequence = r.log.GetTail().Sequence
		}
	}
}

func (s *Server) handleReplicaHeartbeat(now txn.Time, m message.Message) error {
	r := codec.NewReader(m.Public)
	p, sequence := s.findSpool(txn.DecodeStream(&r)), r.GetUint()
	if r.Finish() != nil || p == nil || p.replica != m.From {
		return codec.ErrCorrupt
	}
	if p.replicaSequence, p.heardAt = sequence, now; now.HasElapsed(p.requestedAt, spoolDelay) {
		p.subscriber, p.isStopped = nil, false
	}
	if sequence < p.file.tail.Sequence {
		return nil
	}
	return p.file.removeBatches()
}

// NewSpoolRequest returns the message with which the executor on self reports that it takes stream from the replica source.
// isNeeded is false if source is in the zone of self, or that zone has no spool.
func NewSpoolRequest(topology *placement.Topology, self, source txn.NodeID, stream txn.Stream) (_ message.Message, isNeeded bool) {
	location := topology.GetLocation(self)
	if topology.GetLocation(source).Zone == location.Zone || findSpoolNode(topology, self) == 0 {
		return message.Message{}, false
	}
	var w codec.Writer
	stream.Encode(&w)
	w.PutUint(uint64(source))
	return message.Message{To: findSpoolNode(topology, topology.ListReplicas(location.Region, stream)[location.Zone]), Kind: message.SpoolRequest, Public: w}, true
}

func (s *Server) handleSpoolRequest(now txn.Time, m message.Message) error {
	r := codec.NewReader(m.Public)
	p, source := s.findSpool(txn.DecodeStream(&r)), txn.NodeID(r.GetUint())
	if r.Finish() != nil || p == nil {
		return codec.ErrCorrupt
	}
	p.requestedAt = now
	s.startSpool(p, source)
	return nil
}

// startSpool has no effect if p is running or stopped. firstSource may be 0.
func (s *Server) startSpool(p *spool, firstSource txn.NodeID) {
	if p.subscriber != nil || p.isStopped {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(s.config.Topology.ListSequencers(p.stream)), func(id txn.NodeID) bool { return id == p.replica })
	firstIndex := max(slices.Index(sources, firstSource), 0)
	p.subscriber = feed.NewSubscriber(feed.SubscriberConfig{
		Self: s.config.Self, Stream: p.stream, NextSequence: cmp.Or(p.file.tail.Sequence, p.replicaSequence) + 1, Send: s.config.Send,
		Sources: slices.Concat(sources[firstIndex:], sources[:firstIndex]),
	})
}

func (s *Server) tickSpools(now txn.Time) {
	s.sendReplicaHeartbeats(now)
	for _, p := range s.spools {
		if now.HasElapsed(p.heardAt, spoolDelay) {
			s.startSpool(p, 0)
		}
		if p.subscriber != nil {
			p.subscriber.Tick(now)
		}
	}
}

// receiveBatches stops the spool until the next heartbeat if it fails, or has reached a bound.
func (p *spool) receiveBatches(now txn.Time, m message.Message, maxBytes uint64) error {
	if p.subscriber == nil {
		return nil
	}
	deliveries, err := p.subscriber.Receive(now, m)
	for i := 0; i < len(deliveries) && err == nil; i++ {
		err = p.file.appendBatch(deliveries[i].Encoded)
	}
	if err != nil || uint64(p.file.byteCount) >= maxBytes || len(p.file.offsets) >= maxSpooledBatchCount {
		p.subscriber, p.isStopped = nil, true
	}
	return err
}
