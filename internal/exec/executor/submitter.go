package executor

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/confirmation"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/log/sequencer"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

const (
	// localLifetime is the expiry of a single-home record. It outlasts a leader election.
	localLifetime = 3 * time.Second
	// globalLifetime is the expiry of a global record. It outlasts an election across regions.
	globalLifetime = 8 * time.Second
	// resubmitInterval is how long a record may be missing from its log before it is sent again.
	resubmitInterval = 500 * time.Millisecond
	// positionMargin is added to the measured delay when reserving a position. A late fragment costs a
	// second wide-area attempt, and a larger margin costs every cross-border commit as much.
	positionMargin = 5 * time.Millisecond
	// transferTimePerMiB allows for large records.
	transferTimePerMiB = 40 * time.Millisecond
	// submissionLifetime is how long a submission is tracked before its outcome counts as unknown.
	submissionLifetime = 60 * time.Second
)

// MaxRecordBytes bounds the encoded record and the personal section of a Submission together.
const MaxRecordBytes = sequencer.MaxRecordBytes

// StatusUnknown is the status of a submission whose outcome did not arrive. It may have committed.
const StatusUnknown shard.Status = 0

// Submission is one attempt of a transaction.
type Submission struct {
	// Record needs no Header, except that Homes is only txn.Global for a global transaction.
	Record txn.Record
	// Section is the personal section. It goes only to the log of this node's region.
	Section personal.Values
	// Copies lists the values that other homes measure, or add to the record as their own personal sections.
	Copies []txn.ValueCopy
	// Speculation, if set, lets the leaders log the write set of the record. It excludes IsHomeSequenced and Copies outside this region's home.
	Speculation *workspace.Speculation
	// Gates is set if no second replica has confirmed the Checksums of Speculation yet. It has the requirements of BoundEra.
	Gates *confirmation.Selector
	// Token is the session token, which the position will exceed. Its era must be known to this node.
	Token txn.Position
	// MaxExpiry, unless it is 0, makes a record that needs a later Expiry end with shard.StatusNotSequenced.
	MaxExpiry txn.Time
	// IsHomeSequenced lets the record's one home assign the position even if it is another region.
	IsHomeSequenced bool
	// BoundEra is txn.Resolution.BoundEra. It requires cluster version 6, and this region as the record's only home.
	BoundEra txn.Era
	// LateCount is the number of earlier attempts that ended with shard.StatusNotSequenced.
	LateCount int
	// Done is called exactly once, on any goroutine. It must not block or call back.
	Done func(shard.Outcome)
}

// SetPersonalValues sets Section and Record.PersonalSlots from the values that the record stores.
func (s *Submission) SetPersonalValues(values iter.Seq2[txn.Reference, []byte]) {
	s.Section, s.Record.PersonalSlots = personal.BuildSection(values)
}

type submission struct {
	header  txn.Header
	encoded []byte
	section personal.Values
	copies  []txn.ValueCopy
	// areValuesTooLarge is set once a home has answered with message.ValuesTooLarge.
	areValuesTooLarge bool
	// resolution and results are from Submission.Speculation, unless isRepaired is set.
	resolution txn.Resolution
	results    []byte
	isRepaired bool
	// checksums is nil unless a gate must confirm resolution. gates has then chosen that of gateNode.
	checksums []byte
	gates     *confirmation.Selector
	gateNode  txn.NodeID
	// homeResolutions replaces resolution in a cross-border record.
	homeResolutions map[txn.Home]txn.Resolution
	// missing is the homes whose logs have not shown the record yet.
	missing             txn.HomeSet
	submittedAt, sentAt txn.Time
	sentTo              txn.NodeID
	done                func(shard.Outcome)
}

// submitter sends the records of this node's gateway to the logs, and reports their outcomes. Its methods are
// goroutine-safe, and never wait for execution. It outlives Executor.Reload.
type submitter struct {
	self          txn.NodeID
	region, world txn.Home
	send          message.Sender
	published     *atomic.Pointer[logStatus]

	// mutex guards the other fields and the submissions.
	mutex      sync.Mutex
	nextSerial uint64
	byID       map[txn.ID]*submission
	// unaccepted is the submissions that some log has not shown, and awaiting those that all have.
	unaccepted, awaiting []*submission
	// reported is the newest run of serials that all ended with a known outcome.
	reported txn.SerialRange
	// unknownSerials holds the serials from reported.End up whose outcome is StatusUnknown.
	unknownSerials map[uint64]struct{}
	expiryTimer    periodicTimer
}

func newSubmitter(config *Config, published *atomic.Pointer[logStatus]) *submitter {
	serial := config.Random.Uint64()
	return &submitter{
		self: config.Self, region: config.Topology.GetLocation(config.Self).Region, world: config.Topology.GetWorld(),
		send: config.Send, published: published, nextSerial: serial, byID: map[txn.ID]*submission{},
		reported: txn.SerialRange{Start: serial + 1, End: serial + 1}, unknownSerials: map[uint64]struct{}{},
	}
}

// Submit sends a record to the logs of its homes and returns its ID.
func (x *Executor) Submit(now txn.Time, request *Submission) txn.ID {
	return x.submitter.submit(now, request)
}

// AbandonSubmission completes a submission with StatusUnknown, unless it is complete already. Only a
// submission that ended with that status has a ticket that the journals can answer.
func (x *Executor) AbandonSubmission(id txn.ID) { x.submitter.abandon(id) }

// submit encodes and sends without the mutex, because a record may be large.
func (u *submitter) submit(now txn.Time, request *Submission) txn.ID {
	record, s := &request.Record, &submission{section: request.Section, copies: request.Copies, submittedAt: now, done: request.Done}
	id, reported := u.register(s)
	record.ID, record.Reported = id, reported
	if u.completeHeader(now, request) && (request.MaxExpiry == 0 || record.Expiry <= request.MaxExpiry) {
		s.header, s.encoded, s.missing = record.Header, record.Encode(), record.Homes
		s.attachResolution(request)
		s.resolution.BoundEra = request.BoundEra
		if transmission, isTracked := u.track(now, s); isTracked {
			u.transmit(&transmission)
			return id
		}
	}
	u.complete(shard.Outcome{ID: id, Status: shard.StatusNotSequenced})
	return id
}

// register returns the ID and the Reported range of s.
func (u *submitter) register(s *submission) (txn.ID, txn.SerialRange) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	id, reported := u.allocateIDLocked(), &u.reported
	u.byID[id] = s
	for ; u.byID[txn.ID{Origin: u.self, Serial: reported.End}] == nil; reported.End++ {
		if _, isUnknown := u.unknownSerials[reported.End]; isUnknown {
			delete(u.unknownSerials, reported.End)
			reported.Start = reported.End + 1
		}
	}
	return id, *reported
}

func (u *submitter) allocateID() txn.ID {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.allocateIDLocked()
}

func (u *submitter) allocateIDLocked() txn.ID {
	u.nextSerial++
	return txn.ID{Origin: u.self, Serial: u.nextSerial}
}

// completeHeader sets the homes, position and expiry of request's record. It returns false if the view excludes a home.
func (u *submitter) completeHeader(now txn.Time, request *Submission) bool {
	record, status := &request.Record, u.published.Load()
	record.Position, record.PersonalHome = request.Token, u.region
	if record.Homes.Contains(txn.Global) {
		record.Expiry = now.Add(globalLifetime)
		return true
	}
	record.Homes, record.Buckets = record.Footprint.CollectHomes(), record.Footprint.CollectBuckets()
	transferTime := transferTimePerMiB * time.Duration(record.MeasureMaxLength()+len(request.Section)) >> 20
	arrival := status.estimateArrival(now, record.Homes).Add(transferTime + request.estimateCopyTime())
	record.Expiry = arrival.Add(localLifetime)
	if request.IsHomeSequenced || record.Homes == txn.NewHomeSet(u.region) {
		return true
	}
	seal := status.reserveSeal(arrival.Add(positionMargin<<min(request.LateCount, 6)), record.Homes, request.Token)
	view, admitted := status.history.GetViews().SelectTag(seal.Era)
	if record.Homes&^admitted.With(u.world) != 0 {
		return false
	}
	record.View, record.Position = view, txn.NewCrossBorderPosition(seal, record.ID)
	record.Expiry = max(record.Expiry, seal.Time)
	return true
}

// track makes later batches and fences decide s, and returns its first transmission, unless an earlier fence aborts it.
func (u *submitter) track(now txn.Time, s *submission) (_ transmission, isTracked bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if s.isFencedOff(u.published.Load().history.GetViews()) {
		return transmission{}, false
	}
	u.unaccepted = append(u.unaccepted, s)
	return u.startTransmissionLocked(now, s), true
}

func (s *submission) isFencedOff(views *commit.Views) bool {
	return s.header.IsCrossBorder() && views.IsFencedOff(&s.header)
}

// transmission is a copy of a submission, for the leaders in status.
type transmission struct {
	submission
	status *logStatus
}

func (u *submitter) startTransmissionLocked(now txn.Time, s *submission) transmission {
	status := u.published.Load()
	s.sentAt = now
	for home := range s.missing.All() {
		s.sentTo = status.findStream(home, s.header.ID).leader
	}
	if s.gateNode = s.sentTo; s.checksums != nil && s.sentTo != 0 {
		s.gateNode = s.gates.SelectNode(now, s.sentTo)
	}
	return transmission{*s, status}
}

func (u *submitter) transmit(t *transmission) {
	for home := range t.missing.All() {
		var section []byte
		if home == u.region {
			section = t.section
		}
		if target := t.status.findStream(home, t.header.ID); target.leader != 0 {
			submit := logserver.NewResolvableSubmit(target.leader, target.stream, t.encoded, section, t.getResolution(home))
			if t.checksums != nil {
				submit = confirmation.WrapSubmit(submit, t.gateNode, t.checksums)
			}
			u.send(attachCopies(submit, home, t.copies))
		}
	}
}

func (u *submitter) resendLocked(now txn.Time, s *submission) {
	transmission := u.startTransmissionLocked(now, s)
	u.transmit(&transmission)
}

// observeBatch notes which of this node's records a batch accepts, and which it proves absent.
func (u *submitter) observeBatch(now txn.Time, stream txn.Stream, batch *txn.Batch) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(u.unaccepted) == 0 {
		return
	}
	u.takeRepairedResultsLocked(batch)
	for _, entry := range batch.Entries {
		r := codec.NewReader(entry.Record)
		if id := txn.DecodeID(&r); id.Origin == u.self {
			if s := u.byID[id]; s != nil {
				s.missing = s.missing.Without(stream.Home)
				if txn.IsResolvedRecord(entry.Record) {
					u.completeLocked(s.buildResolvedOutcome(entry.Record, txn.NewLocalPosition(batch.Seal, stream, entry.Index)))
				}
			}
		}
	}
	u.unaccepted = slices.DeleteFunc(u.unaccepted, func(s *submission) bool {
		if s.missing == 0 || s.done == nil {
			s.encoded, s.section, s.resolution, s.homeResolutions, s.checksums = nil, nil, txn.Resolution{}, nil, nil
			u.awaiting = append(u.awaiting, s)
			return true
		}
		if !s.missing.Contains(stream.Home) || u.published.Load().findStream(stream.Home, s.header.ID).stream != stream {
			return false
		}
		// The global log's seals lie in the future, so they prove nothing about an expiry.
		isAbsent := stream.Home != txn.Global && batch.Seal.Time > s.header.Expiry
		hasOutdatedSchema := s.resolution.BoundEra != 0 && s.resolution.BoundEra < batch.SchemaEra
		if isAbsent || hasOutdatedSchema || s.header.IsCrossBorder() && batch.Seal.Covers(s.header.Position) {
			u.completeLocked(shard.Outcome{ID: s.header.ID, Status: shard.StatusNotSequenced})
			return true
		}
		if !s.header.IsCrossBorder() && (batch.Leader != s.sentTo || batch.StartsTerm) {
			u.resendLocked(now, s)
		}
		return false
	})
}

func (u *submitter) complete(outcome shard.Outcome) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.completeLocked(outcome)
}

func (u *submitter) abandon(id txn.ID) { u.complete(shard.Outcome{ID: id, Status: StatusUnknown}) }

func (u *submitter) completeLocked(outcome shard.Outcome) {
	if s := u.byID[outcome.ID]; s != nil {
		if delete(u.byID, outcome.ID); outcome.Status == StatusUnknown {
			u.unknownSerials[outcome.ID.Serial] = struct{}{}
		}
		if outcome.AreValuesTooLarge = s.areValuesTooLarge; outcome.IsResolved {
			outcome.Results = s.results
		}
		s.done(outcome)
		s.done = nil
	}
}

// completeSelected ends the selected submissions with status, whether or not their homes' logs have shown them.
func (u *submitter) completeSelected(status shard.Status, isSelected func(*submission) bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, s := range slices.Concat(u.unaccepted, u.awaiting) {
		if isSelected(s) {
			u.completeLocked(shard.Outcome{ID: s.header.ID, Status: status})
		}
	}
}

func (u *submitter) tickSubmissions(now txn.Time) {
	u.bypassAvoidedGate(now)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.expiryTimer.fire(now, resubmitInterval/5) {
		return
	}
	isOver := func(s *submission) bool {
		if now.Sub(s.submittedAt) > submissionLifetime {
			u.completeLocked(shard.Outcome{ID: s.header.ID, Status: StatusUnknown})
		}
		return s.done == nil
	}
	u.awaiting = slices.DeleteFunc(u.awaiting, isOver)
	u.unaccepted = slices.DeleteFunc(u.unaccepted, isOver)
	for _, s := range u.unaccepted {
		// A fragment that is sent again would be late.
		interval := resubmitInterval + transferTimePerMiB*time.Duration(len(s.encoded)+s.resolution.GetByteCount())>>20
		if s.missing != 0 && !s.header.IsCrossBorder() && now <= s.header.Expiry && now.Sub(s.sentAt) >= interval {
			s.withdrawUnconfirmedWriteSet(now)
			u.resendLocked(now, s)
		}
	}
}
