package executor

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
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
	// Speculation, if set, lets the leader log the write set of a record of this region's home.
	Speculation *workspace.Speculation
	// Token is the session token, which the position will exceed. Its era must be known to this node.
	Token txn.Position
	// IsHomeSequenced lets the record's one home assign the position even if it is another region.
	IsHomeSequenced bool
	// LateCount is the number of earlier attempts that ended with shard.StatusNotSequenced.
	LateCount int
	// Done is called exactly once.
	Done func(shard.Outcome)
}

type submission struct {
	header  txn.Header
	encoded []byte
	section personal.Values
	// resolution and results are from Submission.Speculation.
	resolution txn.Resolution
	results    []byte
	// missing is the homes whose logs have not shown the record yet.
	missing             txn.HomeSet
	submittedAt, sentAt txn.Time
	sentTo              txn.NodeID
	done                func(shard.Outcome)
}

type submitter struct {
	nextSerial uint64
	byID       map[txn.ID]*submission
	// unaccepted is the submissions that some log has not shown, and awaiting those that all have.
	unaccepted, awaiting []*submission
	// globalOutcomes waits for this node's home to enter their eras.
	globalOutcomes []shard.Outcome
	expiryTimer    periodicTimer
}

// Submit sends a record to the logs of its homes and returns its ID.
func (x *Executor) Submit(now txn.Time, request *Submission) txn.ID {
	record := &request.Record
	transferTime := transferTimePerMiB * time.Duration(len(record.Program)+len(request.Section)) >> 20
	record.ID = x.allocateID()
	record.Position, record.PersonalHome = request.Token, x.location.Region
	record.Reported = x.advanceReportedRange(record.ID.Serial)
	if record.Homes.Contains(txn.Global) {
		record.Expiry = now.Add(globalLifetime)
	} else {
		record.Homes, record.Buckets = record.Footprint.CollectHomes(), record.Footprint.CollectBuckets()
		arrival := x.estimateArrival(now, record.Homes).Add(transferTime)
		record.Expiry = arrival.Add(localLifetime)
		if !request.IsHomeSequenced && record.Homes != txn.NewHomeSet(x.location.Region) {
			seal := x.reserveSeal(arrival.Add(positionMargin<<min(request.LateCount, 6)), request.Token)
			view, admitted := x.history.GetViews().SelectTag(seal.Era)
			if record.Homes&^admitted.With(x.config.Topology.GetWorld()) != 0 {
				request.Done(shard.Outcome{ID: record.ID, Status: shard.StatusNotSequenced})
				return record.ID
			}
			record.View, record.Position = view, txn.NewCrossBorderPosition(seal, record.ID)
			record.Expiry = max(record.Expiry, seal.Time)
		}
	}
	s := &submission{
		header: record.Header, encoded: record.Encode(), section: request.Section,
		missing: record.Homes, submittedAt: now, done: request.Done,
	}
	s.attachResolution(request)
	x.submissions.byID[record.ID] = s
	x.submissions.unaccepted = append(x.submissions.unaccepted, s)
	x.sendSubmission(now, s)
	return record.ID
}

func (x *Executor) allocateID() txn.ID {
	x.submissions.nextSerial++
	return txn.ID{Origin: x.config.Self, Serial: x.submissions.nextSerial}
}

// estimateArrival returns the highest clock that a leader of homes will show when a message sent now
// reaches it.
func (x *Executor) estimateArrival(now txn.Time, homes txn.HomeSet) txn.Time {
	var arrival txn.Time
	for home := range homes.All() {
		arrival = max(arrival, now.Add(x.getDelay(home).arrival))
		for _, f := range x.followers.byHome[home] {
			arrival = max(arrival, f.seal.Time+1)
		}
	}
	return arrival
}

// reserveSeal returns the seal of a cross-border position: time, in the era scheduled for it, and
// above token.
func (x *Executor) reserveSeal(time txn.Time, token txn.Position) txn.Seal {
	time = max(time, token.Time+1)
	return txn.Seal{Era: max(x.history.ListStarts(time)[0].Era, token.Era), Time: time}
}

func (x *Executor) findFollower(home txn.Home, id txn.ID) *follower {
	followers := x.followers.byHome[home]
	return followers[id.SelectPartition(len(followers))]
}

func (x *Executor) sendSubmission(now txn.Time, s *submission) {
	s.sentAt = now
	for home := range s.missing.All() {
		f := x.findFollower(home, s.header.ID)
		if s.sentTo = f.leader; f.leader == 0 {
			continue
		}
		var section []byte
		if home == x.location.Region {
			section = s.section
		}
		x.config.Send(logserver.NewResolvableSubmit(f.leader, f.stream, s.encoded, section, s.resolution))
	}
}

// observeBatch notes which of this node's records a batch accepts, and which it proves absent.
func (x *Executor) observeBatch(now txn.Time, stream txn.Stream, batch *txn.Batch) {
	if len(x.submissions.unaccepted) == 0 {
		return
	}
	for _, entry := range batch.Entries {
		r := codec.NewReader(entry.Record)
		if id := txn.DecodeID(&r); id.Origin == x.config.Self {
			if s := x.submissions.byID[id]; s != nil {
				s.missing = s.missing.Without(stream.Home)
				if txn.IsResolvedRecord(entry.Record) {
					x.completeSubmission(s.buildResolvedOutcome(txn.NewLocalPosition(batch.Seal, stream, entry.Index)))
				}
			}
		}
	}
	x.submissions.unaccepted = slices.DeleteFunc(x.submissions.unaccepted, func(s *submission) bool {
		if s.missing == 0 || s.done == nil {
			s.encoded, s.section, s.resolution, s.results = nil, nil, txn.Resolution{}, nil
			x.submissions.awaiting = append(x.submissions.awaiting, s)
			return true
		}
		if !s.missing.Contains(stream.Home) || x.findFollower(stream.Home, s.header.ID).stream != stream {
			return false
		}
		// The global log's seals lie in the future, so they prove nothing about an expiry.
		isAbsent := stream.Home != txn.Global && batch.Seal.Time > s.header.Expiry
		if isAbsent || s.header.IsCrossBorder() && batch.Seal.Covers(s.header.Position) {
			x.completeSubmission(shard.Outcome{ID: s.header.ID, Status: shard.StatusNotSequenced})
			return true
		}
		if !s.header.IsCrossBorder() && (batch.Leader != s.sentTo || batch.StartsTerm) {
			x.sendSubmission(now, s)
		}
		return false
	})
}

func (x *Executor) completeSubmission(outcome shard.Outcome) {
	if s := x.submissions.byID[outcome.ID]; s != nil {
		if delete(x.submissions.byID, outcome.ID); outcome.Status == StatusUnknown {
			x.outcomes.unknownSerials[outcome.ID.Serial] = struct{}{}
		}
		s.done(outcome)
		s.done = nil
	}
}

// abortFencedSubmissions completes the submissions that a fence aborts, whether or not their homes'
// logs have shown them.
func (x *Executor) abortFencedSubmissions(views *commit.Views) {
	for _, s := range slices.Concat(x.submissions.unaccepted, x.submissions.awaiting) {
		if s.header.IsCrossBorder() && views.IsFencedOff(&s.header) {
			x.completeSubmission(shard.Outcome{ID: s.header.ID, Status: shard.StatusNotSequenced})
		}
	}
}

// releaseGlobalOutcomes acknowledges a global transaction once this region's home is in its era, so
// that every later transaction of the region sees it.
func (x *Executor) releaseGlobalOutcomes() {
	x.submissions.globalOutcomes = slices.DeleteFunc(x.submissions.globalOutcomes, func(outcome shard.Outcome) bool {
		isVisible := outcome.Position.Era <= x.shards.GetFrontier(x.location.Region).Era
		if isVisible {
			x.completeSubmission(outcome)
		}
		return isVisible
	})
}

func (x *Executor) tickSubmissions(now txn.Time) {
	if !x.submissions.expiryTimer.fire(now, resubmitInterval/5) {
		return
	}
	isOver := func(s *submission) bool {
		if now.Sub(s.submittedAt) > submissionLifetime {
			x.completeSubmission(shard.Outcome{ID: s.header.ID, Status: StatusUnknown})
		}
		return s.done == nil
	}
	x.submissions.awaiting = slices.DeleteFunc(x.submissions.awaiting, isOver)
	x.submissions.unaccepted = slices.DeleteFunc(x.submissions.unaccepted, isOver)
	for _, s := range x.submissions.unaccepted {
		// A fragment that is sent again would be late.
		interval := resubmitInterval + transferTimePerMiB*time.Duration(len(s.encoded)+s.resolution.GetByteCount())>>20
		if s.missing != 0 && !s.header.IsCrossBorder() && now <= s.header.Expiry && now.Sub(s.sentAt) >= interval {
			x.sendSubmission(now, s)
		}
	}
}
