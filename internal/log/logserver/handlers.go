package logserver

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

func (s *Server) findReplica(id raftlog.GroupID) *replica {
	for _, r := range s.replicas {
		if r.id == id {
			return r
		}
	}
	return nil
}

// findSequencer returns the replica of the group that sequences stream.
func (s *Server) findSequencer(stream txn.Stream) (*replica, error) {
	if r := s.findReplica(newGroupID(stream, s.config.Topology.IsCrossRegion(stream.Home))); r != nil && r.sequencer != nil {
		return r, nil
	}
	return nil, fmt.Errorf("node %d is not a sequencer of stream %v", s.config.Self, stream)
}

// findMirror returns the replica of this region's mirror of stream.
func (s *Server) findMirror(stream txn.Stream) (*replica, error) {
	if r := s.findReplica(newGroupID(stream, false)); r != nil && r.mirror != nil {
		return r, nil
	}
	return nil, fmt.Errorf("node %d does not mirror stream %v", s.config.Self, stream)
}

func (s *Server) dispatchMessage(now txn.Time, m message.Message) error {
	switch m.Kind {
	case message.Raft, message.ReplicaQuery, message.ReplicaReply, message.StallNotice,
		message.DistanceProbe, message.DistanceReply, message.HandoverNotice, message.CommitQuery, message.CommitReply, message.ExclusionReply:
		return s.handleRaft(now, m)
	case message.ExclusionRequest:
		return s.handleExclusionRequest(m)
	case message.PromiseReport:
		return s.handlePromiseReport(m)
	case message.PromiseReply:
		return s.handlePromiseReply(m)
	case message.Submit, message.ProvisionalSubmit:
		return s.handleSubmit(m)
	case message.Certify:
		return s.handleCertify(m)
	case message.Subscribe:
		return s.handleSubscribe(now, m)
	case message.MirrorBatches:
		return s.handleMirrorBatches(now, m)
	case message.RepairRequest:
		return s.handleRepairRequest(m)
	case message.RepairReply:
		return s.handleRepairReply(m)
	case message.ReplicaHeartbeat:
		return s.handleReplicaHeartbeat(now, m)
	case message.SpoolRequest:
		return s.handleSpoolRequest(now, m)
	case message.Progress:
		return s.handleProgress(m)
	case message.BatchVerificationRequest:
		return s.handleBatchVerificationRequest(m)
	case message.ReadIndexRequest:
		return s.handleReadIndexRequest(m)
	case message.ClockProbe:
		return s.handleClockProbe(now, m)
	case message.ReplayProgress:
		return s.handleReplayProgress(now, m)
	case message.Freeze:
		return s.handleFreeze(m)
	case message.EraSchedule, message.WorldEraSchedule:
		return s.handleEraSchedule(now, m)
	default:
		return errors.New("the log server does not handle this kind")
	}
}

func (s *Server) handleRaft(now txn.Time, m message.Message) error {
	id, err := raftlog.PeekGroup(m)
	if err != nil {
		return err
	}
	r := s.findReplica(id)
	if r == nil {
		return fmt.Errorf("node %d is not a replica of group %#x", s.config.Self, id)
	}
	if len(m.Personal) > 0 && !s.config.Topology.MayHoldPersonal(s.config.Self, r.stream.Home) {
		return fmt.Errorf("node %d may not hold personal sections of stream %v", s.config.Self, r.stream)
	}
	return r.log.Step(now, m)
}

func (s *Server) handleSubmit(m message.Message) error {
	record, err := s.prepareRecord(m)
	if err == nil {
		record.Enqueue()
	}
	return err
}

// prepareRecord may run concurrently with any method.
func (s *Server) prepareRecord(m message.Message) (sequencer.PreparedRecord, error) {
	stream, record, resolution, err := DecodeSubmit(m)
	if err != nil {
		return sequencer.PreparedRecord{}, err
	}
	r, err := s.findSequencer(stream)
	if err != nil {
		return sequencer.PreparedRecord{}, err
	}
	return r.sequencer.PrepareRecord(m.From, record, m.Personal, resolution)
}

func (s *Server) handleCertify(m message.Message) error {
	stream, certificate, err := DecodeCertificate(m)
	if err != nil {
		return err
	}
	r, err := s.findSequencer(stream)
	if err != nil {
		return err
	}
	return r.sequencer.Certify(m.From, certificate)
}

// handleSubscribe serves slices from the region's own group. Whole batches of a stream with a
// cross-region group come from that group, since the region's group is one of its mirrors.
func (s *Server) handleSubscribe(now txn.Time, m message.Message) error {
	request, err := feed.DecodeRequest(m)
	if err != nil {
		return err
	}
	r := s.findReplica(newGroupID(request.Stream, s.config.Topology.IsCrossRegion(request.Stream.Home) && !request.IsSliced))
	if r == nil {
		return fmt.Errorf("node %d does not store stream %v", s.config.Self, request.Stream)
	}
	r.publisher.Receive(now, request)
	return nil
}

func (s *Server) handleMirrorBatches(now txn.Time, m message.Message) error {
	stream, err := feed.PeekStream(m)
	if err != nil {
		return err
	}
	if p := s.findSpool(stream); p != nil {
		return p.receiveBatches(now, m, cmp.Or(s.config.Retention.MaxBytes, defaultSpoolBytes))
	}
	r, err := s.findMirror(stream)
	if err != nil {
		return err
	}
	return r.mirror.Receive(now, m)
}

func (s *Server) handleProgress(m message.Message) error {
	progress, err := decodeProgress(m)
	if err != nil {
		return err
	}
	if !progress.isFromMirror {
		return s.recordCheckpoints(m.From, progress.sequences)
	}
	for _, report := range progress.sequences {
		r, err := s.findSequencer(report.Stream)
		if err != nil {
			return err
		}
		region := s.config.Topology.GetLocation(m.From).Region
		r.sequencer.ReportMirrored(region, min(report.Sequence, progress.releasedSequence))
		r.sequencer.ReportMirroredTime(region, r.log.FindSealTime(report.Sequence))
	}
	return nil
}

func (s *Server) recordCheckpoints(executor txn.NodeID, reports []StreamSequence) error {
	if err := s.checkSameRegion(executor); err != nil {
		return err
	}
	for _, report := range reports {
		if r := s.findReplica(newGroupID(report.Stream, false)); r != nil {
			// A node that has lost its checkpoint reports less than it did before.
			r.checkpoints.sequences[executor] = report.Sequence
		}
	}
	return nil
}

func (s *Server) handleClockProbe(now txn.Time, m message.Message) error {
	sentAt, err := decodeClockProbe(m)
	if err == nil && s.config.IsClockUsable() {
		s.config.Send(newClockReply(m.From, sentAt, now))
	}
	return err
}

func (s *Server) handleEraSchedule(now txn.Time, m message.Message) error {
	starts, err := decodeEraSchedule(m)
	if err != nil {
		return err
	}
	starts = s.dropLostEras(now, m.From, starts)
	// Home world takes any region's schedule, since its leader's region may be the one that cannot mirror.
	if m.Kind == message.WorldEraSchedule {
		r, err := s.findSequencer(txn.Stream{Home: s.config.Topology.GetWorld()})
		if err == nil {
			r.sequencer.ScheduleEras(starts)
		}
		return err
	}
	// Another region's schedule could name an era that this region has not mirrored and cannot execute.
	if err := s.checkSameRegion(m.From); err != nil {
		return err
	}
	s.eraSchedule.hasReceivedSchedule = true
	for _, r := range s.replicas {
		if r.sequencer != nil && r.stream != txn.GlobalStream {
			r.sequencer.ScheduleEras(starts)
		}
	}
	return nil
}

func (s *Server) checkSameRegion(node txn.NodeID) error {
	if region := s.config.Topology.GetLocation(node).Region; region != s.region {
		return fmt.Errorf("the sender is in region %d, expected region %d", region, s.region)
	}
	return nil
}
