package logserver

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// repair copies the batches that a home's log has lost from one replica of a mirror, or from a spool.
type repair struct {
	*batchlog.Repair
	source     txn.NodeID
	subscriber *feed.Subscriber
	hasFailed  bool
}

func (p *repair) isRunning() bool { return p != nil && !p.hasFailed && !p.IsObsolete() }

// StartRepair is batchlog.Log.StartRepair with the mirror or spool of stream on node source, which has the batches from
// sourceFirstSequence on. It has no effect if that repair is in progress.
func (s *Server) StartRepair(stream txn.Stream, source txn.NodeID, sourceFirstSequence uint64) error {
	r, err := s.findSequencer(stream)
	if err != nil || !s.config.Topology.HasNode(source) || !s.canRepairFrom(r, source) {
		return fmt.Errorf("expected the log of stream %v on node %d and a mirror or spool of it on node %d", stream, s.config.Self, source)
	}
	if r.repair.isRunning() && r.repair.source == source {
		return nil
	}
	started, err := r.log.StartRepair(r.holdsPersonal(s.region))
	if err == nil {
		r.repair = &repair{Repair: started, source: source, subscriber: feed.NewSubscriber(feed.SubscriberConfig{
			Self: s.config.Self, Stream: stream, Sources: []txn.NodeID{source}, Send: s.config.Send,
			NextSequence: max(started.GetFirstSequence(), sourceFirstSequence),
		})}
	}
	return err
}

func (s *Server) canRepairFrom(r *replica, source txn.NodeID) bool {
	topology := s.config.Topology
	if region := topology.GetLocation(source).Region; region != s.region {
		return !r.isCrossRegion && slices.Contains(topology.ListReplicas(region, r.stream), source)
	}
	return slices.ContainsFunc(r.voters, func(voter txn.NodeID) bool { return findSpoolNode(topology, voter) == source })
}

func (r *replica) tickRepair(now txn.Time) {
	if r.repair.isRunning() {
		r.repair.subscriber.SetPaused(now, r.repair.IsBacklogged())
		r.repair.subscriber.Tick(now)
	}
}

// receiveRepairBatches ignores the messages that follow the end of a repair until its subscription expires.
func (r *replica) receiveRepairBatches(now txn.Time, m message.Message) error {
	if !r.repair.isRunning() {
		return nil
	}
	deliveries, err := r.repair.subscriber.Receive(now, m)
	if err == nil {
		if err = r.repair.AddBatches(deliveries); err != nil {
			r.forkedSources = append(r.forkedSources, m.From)
		}
	}
	r.repair.hasFailed = err != nil
	return err
}
