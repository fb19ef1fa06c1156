// Package sequencer gathers submitted records into the sealed batches of a home log or of the global
// log. A Sequencer is the batchlog.Writer of one replica, and a deterministic state machine.
package sequencer

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const (
	// MaxRecordBytes bounds the two sections of one record together.
	MaxRecordBytes = 72 << 20
	// maxBatchBytes bounds a batch that has more than one record.
	maxBatchBytes = 1 << 20
	// maxQueueBytes is the volume of waiting records from which further ones are dropped.
	maxQueueBytes = 96 << 20
	// recordOverheadBytes is the cost of a waiting record beyond its sections.
	recordOverheadBytes = 256
)

// Config configures a Sequencer.
type Config struct {
	// AnnounceCertificate tells the region's executors of a certificate ahead of the log. That is safe
	// because the witness holds it durably, and it saves a cross-border commit one seal and one sync.
	AnnounceCertificate func(txn.Certificate)
	Self                txn.NodeID
	Topology            *placement.Topology
	Stream              txn.Stream
	// GetEraLead returns how far ahead the global log schedules an era; see ComputeEraLead. Home logs
	// do not use it.
	GetEraLead func() time.Duration
	// FindSchemaEra, unless nil, returns txn.Batch.SchemaEra for a batch in era.
	FindSchemaEra func(era txn.Era) txn.Era
	// IsClockUsable may be nil. A leader seals its first batch only once it returns true.
	IsClockUsable func() bool
	// GetReleasedSequence, unless nil, returns the batch above which the mirrors must not truncate.
	GetReleasedSequence func() uint64
	// Cadence spaces the seals of a region's log. It may be nil.
	Cadence *cadence.Controller
	// GetGlobalChanges is that of resolver.Resolver. It must be goroutine-safe.
	GetGlobalChanges func(txn.Era) *txn.GlobalChanges
	// Repairer may be nil. Every stale record is then replayed.
	Repairer Repairer
	// ConfirmReads gets the cross-border records of other regions that have read this home.
	ConfirmReads ReadConfirmer
}

// submission is a record that waits for a batch.
type submission struct {
	header           txn.Header
	record, personal []byte
	resolution       txn.Resolution
	// isConfirmed is that of resolver.Fragment.
	isConfirmed *atomic.Bool
	// deferralCount is the number of batches that have returned it to the queue. deferralLimit is set by the first.
	deferralCount, deferralLimit int
}

func (item *submission) computeCost() int {
	return recordOverheadBytes + len(item.record) + len(item.personal) + item.resolution.GetByteCount()
}

// measureEntry returns an upper bound on what item adds to a batch, which holds only one of its two records.
func (item *submission) measureEntry() int {
	const framingBytes = 16
	return framingBytes + max(len(item.record), len(item.resolution.Record)) + len(item.personal)
}

// leaderState is what a leader knows beyond the committed log. It ends with the leadership.
type leaderState struct {
	log batchlog.Appender
	// tail is the header of the last sealed batch, and builtHash the hash of the last built one.
	tail      txn.Batch
	builtHash uint64
	// sealed is in order of sequence.
	sealed []*sealedBatch
	// sealedAt is the clock at the last seal of this leadership, or 0.
	sealedAt txn.Time
	// demandedAt is sealedAt as of the last record or reader.
	demandedAt txn.Time
	// loadedCountdown is the number of following seals for which the log counts as loaded.
	loadedCountdown int

	// ready is in order of arrival. held has the records whose token the seal had not passed, in
	// order of token.
	ready, held []*submission
	queueBytes  int
	// uncommittedIDs has the records that are waiting or in an uncommitted batch.
	uncommittedIDs idBitmap

	// certificates is ordered by witness. It is replaced on change, because batches share it.
	certificates []txn.Certificate
	fragments    fragmentTracker
	unconfirmed  []unconfirmedFragment
	// resolver is nil if the stream logs only programs.
	resolver Resolver
}

// Sequencer is one replica's sequencer of a stream.
type Sequencer struct {
	config Config
	eras   eraSchedule
	// committedIDs has the records of committed batches that could still be accepted again.
	committedIDs idSet
	// committedSeal and committedSequence describe the last batch given to ObserveCommit.
	committedSeal     txn.Seal
	committedSequence uint64
	// highestFragment is the highest position of a cross-border record in those batches.
	highestFragment txn.Seal
	// mirroredSequences is indexed by region. It holds the reports since the start.
	mirroredSequences []uint64
	mirroredTimes     []txn.Time
	gate              replayGate
	// resolverFactory is nil outside tests.
	resolverFactory ResolverFactory
	// worker is nil if Tick builds the batches.
	worker feed.Worker
	// leader is nil unless the replica leads.
	leader *leaderState
}

// New returns a sequencer that is not leading.
func New(config Config) *Sequencer {
	regionCount := config.Topology.GetRegions().Count()
	return &Sequencer{config: config, mirroredSequences: make([]uint64, regionCount), mirroredTimes: make([]txn.Time, regionCount)}
}

func (s *Sequencer) isGlobal() bool { return s.config.Stream.Home == txn.Global }

func (s *Sequencer) isWorld() bool { return s.config.Stream.Home == s.config.Topology.GetWorld() }

// ObserveCommit implements batchlog.Writer.
func (s *Sequencer) ObserveCommit(batch *txn.Batch) error {
	for _, entry := range batch.Entries {
		header, err := txn.PeekHeader(entry.Record)
		if err != nil {
			return fmt.Errorf("record %d of batch %d: %w", entry.Index, batch.Sequence, err)
		}
		s.committedIDs.add(header.ID, header.Expiry)
		if header.IsCrossBorder() {
			s.highestFragment = txn.MaxSeal(s.highestFragment, header.Position.GetSeal())
		}
		if s.leader != nil {
			s.leader.uncommittedIDs.remove(header.ID)
		}
	}
	s.committedSeal, s.committedSequence = batch.Seal, batch.Sequence
	s.committedIDs.removeExpired(s.getExpiryHorizon(batch.Seal))
	return nil
}

// NeedsRecords implements batchlog.Writer.
func (*Sequencer) NeedsRecords() bool { return true }

// StartLeading implements batchlog.Writer.
func (s *Sequencer) StartLeading(now txn.Time, log batchlog.Appender, tail batchlog.Tail) {
	s.leader = &leaderState{log: log, tail: tail.Batch, builtHash: tail.Hash, demandedAt: now, certificates: tail.Certificates, uncommittedIDs: idBitmap{}}
	s.leader.resolver = s.createResolver(tail.Seal)
}

// StopLeading implements batchlog.Writer.
func (s *Sequencer) StopLeading() { s.leader = nil }

// Submit queues a record from node from for the next batch. It returns an error for a record that no
// correct gateway sends. It drops a record silently if the replica does not lead, the record is a
// duplicate, or the queue is full: gateways resubmit until the record appears or expires.
func (s *Sequencer) Submit(from txn.NodeID, record, personal []byte) error {
	return s.SubmitResolvable(from, record, personal, txn.Resolution{})
}

// SubmitResolvable is Submit for a record that resolution may replace.
func (s *Sequencer) SubmitResolvable(from txn.NodeID, record, personal []byte, resolution txn.Resolution) error {
	prepared, err := s.PrepareRecord(from, record, personal, resolution)
	if err == nil {
		prepared.Enqueue()
	}
	return err
}

// PreparedRecord is a record that Sequencer has decoded and checked.
type PreparedRecord struct {
	Sequencer *Sequencer
	item      *submission
}

// PrepareRecord is the part of SubmitResolvable that may run concurrently with any method.
func (s *Sequencer) PrepareRecord(from txn.NodeID, record, personal []byte, resolution txn.Resolution) (PreparedRecord, error) {
	header, err := txn.DecodeHeader(record)
	if err != nil {
		return PreparedRecord{}, fmt.Errorf("submitted record: %w", err)
	}
	item := &submission{header: header, record: record, personal: personal, resolution: resolution}
	if err := s.checkSubmission(from, item); err != nil {
		return PreparedRecord{}, err
	}
	s.startConfirmation(item)
	return PreparedRecord{Sequencer: s, item: item}, nil
}

// Enqueue is the rest of SubmitResolvable.
func (p PreparedRecord) Enqueue() {
	leader, id := p.Sequencer.leader, p.item.header.ID
	if leader != nil && leader.queueBytes < maxQueueBytes && !p.Sequencer.committedIDs.contains(id) && leader.uncommittedIDs.tryAdd(id) {
		leader.ready = append(leader.ready, p.item)
		leader.queueBytes += p.item.computeCost()
		if p.item.isConfirmed != nil && leader.resolver != nil && len(leader.unconfirmed) < maxTrackedFragments {
			leader.unconfirmed = append(leader.unconfirmed, unconfirmedFragment{p.item.header.Position.Time, p.item.isConfirmed})
		}
	}
}

func (s *Sequencer) checkSubmission(from txn.NodeID, item *submission) error {
	topology, stream, id := s.config.Topology, s.config.Stream, item.header.ID
	switch {
	case !item.header.Homes.Contains(stream.Home):
		return fmt.Errorf("record %v does not touch home %d", id, stream.Home)
	case id.SelectPartition(topology.GetPartitionCount(stream.Home)) != stream.Partition:
		return fmt.Errorf("record %v does not belong to partition %d", id, stream.Partition)
	case len(item.personal) > 0 && !topology.MayHoldPersonal(from, stream.Home):
		return fmt.Errorf("record %v has a personal section, but node %d is outside home %d", id, from, stream.Home)
	case len(item.record)+len(item.personal) > MaxRecordBytes:
		return fmt.Errorf("record %v exceeds %d bytes", id, MaxRecordBytes)
	}
	return nil
}

// Certify passes on a certificate from node from in the following batches. If it covers a
// fragment for the first time, Config.AnnounceCertificate gets it at once.
func (s *Sequencer) Certify(from txn.NodeID, certificate txn.Certificate) error {
	if s.isGlobal() || s.isWorld() || certificate.Witness == s.config.Stream.Home || certificate.Witness != s.config.Topology.GetLocation(from).Region {
		return fmt.Errorf("node %d cannot certify stream %v for region %d", from, s.config.Stream, certificate.Witness)
	}
	leader := s.leader
	// A certificate beyond the tail describes batches of a newer leader, so this one cannot commit.
	if leader == nil || leader.tail.Seal.Less(certificate.Seal) {
		return nil
	}
	index, isKnown := slices.BinarySearchFunc(leader.certificates, certificate.Witness,
		func(known txn.Certificate, witness txn.Home) int { return cmp.Compare(known.Witness, witness) })
	if isKnown && !leader.certificates[index].Seal.Less(certificate.Seal) {
		return nil
	}
	certificates := slices.Clone(leader.certificates)
	if isKnown {
		certificates[index] = certificate
	} else {
		certificates = slices.Insert(certificates, index, certificate)
	}
	leader.certificates = certificates
	if leader.fragments.observeCertificate(certificate.Seal) {
		s.config.AnnounceCertificate(certificate)
	}
	return nil
}

// ReportMirrored records that region durably stores the stream through sequence.
func (s *Sequencer) ReportMirrored(region txn.Home, sequence uint64) {
	s.mirroredSequences[region] = max(s.mirroredSequences[region], sequence)
}

// GetMirroredSequence returns the highest committed batch that every region other than the home has
// reported since this replica started, and at most the result of Config.GetReleasedSequence.
func (s *Sequencer) GetMirroredSequence() uint64 {
	sequence := s.committedSequence
	if s.config.GetReleasedSequence != nil {
		sequence = min(sequence, s.config.GetReleasedSequence())
	}
	for region := range s.config.Topology.GetRegions().Without(s.config.Stream.Home).All() {
		sequence = min(sequence, s.mirroredSequences[region])
	}
	return sequence
}

// GetRetentionTime returns the seal time from which batches must stay in the log, because a restarted
// replica needs their IDs to recognize duplicates.
func (s *Sequencer) GetRetentionTime() txn.Time {
	return s.getExpiryHorizon(s.committedSeal).Add(-txn.MaxRecordLifetime)
}

// ScheduleEras tells a home log the start times of eras that its region has mirrored.
func (s *Sequencer) ScheduleEras(starts []txn.Seal) { s.eras.merge(starts, s.committedSeal.Era) }
