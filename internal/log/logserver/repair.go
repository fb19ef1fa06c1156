package logserver

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const (
	// pageBytes is the volume of batches after which ReadCopy returns.
	pageBytes = 2 << 20
	// repairRetryInterval is the time after which a RepairRequest without a reply is repeated.
	repairRetryInterval = time.Second
)

// CopyKind selects one of a node's copies of a stream.
type CopyKind uint8

// The kinds of copies.
const (
	SequencerCopy CopyKind = iota
	MirrorCopy
	SpoolCopy
)

// RepairSource is the mirror or spool from which StartRepair takes the batches from FirstSequence through LastSequence.
type RepairSource struct {
	Node          txn.NodeID `json:"node"`
	Kind          CopyKind   `json:"kind"`
	FirstSequence uint64     `json:"first_sequence"`
	LastSequence  uint64     `json:"last_sequence"`
}

// repair copies the batches that a log has lost from source.
type repair struct {
	*batchlog.Repair
	source       RepairSource
	nextSequence uint64
	// requestedAt is 0 until nextSequence has been requested.
	requestedAt txn.Time
	hasFailed   bool
}

func (p *repair) isRunning() bool {
	return p != nil && !p.hasFailed && p.nextSequence <= p.source.LastSequence && !p.IsObsolete()
}

func (s *Server) findLog(stream txn.Stream, kind CopyKind) (*replica, error) {
	if kind == MirrorCopy {
		return s.findMirror(stream)
	}
	return s.findSequencer(stream)
}

// ReadCopy returns consecutive batches, committed or not, from sequence on. It returns nil if the copy lacks that batch.
func (s *Server) ReadCopy(stream txn.Stream, kind CopyKind, sequence uint64) ([]feed.EncodedBatch, error) {
	if kind == SpoolCopy {
		if p := s.findSpool(stream); p != nil && p.file.GetSourceState().FirstSequence <= sequence && sequence <= p.file.tail.Sequence {
			return p.file.ReadBatches(sequence, pageBytes)
		}
		return nil, nil
	}
	r, err := s.findLog(stream, kind)
	if err != nil {
		return nil, err
	}
	return r.log.ReadStoredBatches(sequence, pageBytes)
}

// FindSequence is batchlog.Log.FindSequence. For a spool it returns the first batch.
func (s *Server) FindSequence(stream txn.Stream, kind CopyKind, sealTime txn.Time) (uint64, error) {
	if p := s.findSpool(stream); p != nil && kind == SpoolCopy {
		return p.file.GetSourceState().FirstSequence, nil
	}
	r, err := s.findLog(stream, kind)
	if err != nil {
		return 0, err
	}
	return r.log.FindSequence(sealTime), nil
}

// StartRepair is batchlog.Log.StartRepair for the log that sequences stream. It has no effect if that repair is in progress.
func (s *Server) StartRepair(stream txn.Stream, source RepairSource) error {
	r, err := s.findSequencer(stream)
	if err != nil || !s.config.Topology.HasNode(source.Node) || !s.canRepairFrom(r, source) {
		return fmt.Errorf("expected the log of stream %v on node %d and a mirror or spool of it on node %d", stream, s.config.Self, source.Node)
	}
	if r.repair.isRunning() && r.repair.source.Node == source.Node {
		return nil
	}
	started, err := r.log.StartRepair(r.holdsPersonal(s.region))
	if err == nil {
		r.repair = &repair{Repair: started, source: source, nextSequence: max(started.GetFirstSequence(), source.FirstSequence)}
	}
	return err
}

func (s *Server) canRepairFrom(r *replica, source RepairSource) bool {
	topology := s.config.Topology
	if region := topology.GetLocation(source.Node).Region; source.Kind == MirrorCopy {
		return region != r.stream.Home && slices.Contains(topology.ListReplicas(region, r.stream), source.Node)
	}
	return source.Kind == SpoolCopy && slices.ContainsFunc(r.voters, func(voter txn.NodeID) bool { return findSpoolNode(topology, voter) == source.Node })
}

func (s *Server) tickRepair(now txn.Time, r *replica) {
	p := r.repair
	if !p.isRunning() || p.IsBacklogged() || !now.HasElapsed(p.requestedAt, repairRetryInterval) {
		return
	}
	p.requestedAt = now
	var w codec.Writer
	r.stream.Encode(&w)
	w.PutByte(byte(p.source.Kind))
	w.PutUint(p.nextSequence)
	s.config.Send(message.Message{To: p.source.Node, Kind: message.RepairRequest, Public: w})
}

// handleRepairRequest answers with the request, followed by the public sections of the batches.
func (s *Server) handleRepairRequest(m message.Message) error {
	r := codec.NewReader(m.Public)
	stream, kind, sequence := txn.DecodeStream(&r), CopyKind(r.GetByte()), r.GetUint()
	if err := r.Finish(); err != nil {
		return err
	}
	batches, err := s.ReadCopy(stream, kind, sequence)
	if err == nil && len(batches) > 0 {
		w := codec.Writer(slices.Clone(m.Public))
		codec.PutList(&w, batches, func(batch feed.EncodedBatch, w *codec.Writer) { w.PutBytes(batch.Public) })
		s.config.Send(message.Message{To: m.From, Kind: message.RepairReply, Public: w})
	}
	return err
}

func (s *Server) handleRepairReply(m message.Message) error {
	reader := codec.NewReader(m.Public)
	stream, kind, sequence := txn.DecodeStream(&reader), CopyKind(reader.GetByte()), reader.GetUint()
	batches := codec.GetList(&reader, (*codec.Reader).GetBytes)
	if err := reader.Finish(); err != nil {
		return err
	}
	r, err := s.findSequencer(stream)
	if err != nil || !r.repair.isRunning() || r.repair.source.Node != m.From || r.repair.source.Kind != kind || r.repair.nextSequence != sequence {
		return err
	}
	if err := r.repair.AddBatches(batches); err != nil {
		r.repair.hasFailed, r.forkedSources = true, append(r.forkedSources, m.From)
		return err
	}
	r.repair.nextSequence, r.repair.requestedAt = sequence+uint64(len(batches)), 0
	return nil
}
