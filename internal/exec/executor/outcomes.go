package executor

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

// outcomeTracker keeps the evidence for domicile.transaction_status.
type outcomeTracker struct {
	*nodeContext
	backlog *backlogMonitor
	// journal covers the records that this region's gateways submitted and this node executed, and those of
	// txnstatus.Ticket.IsKeptAtHomes and IsKeptEverywhere.
	journal *txnstatus.Journal
	// global holds the outcomes of global transactions until this node's home has entered their eras.
	global []shard.Outcome
}

// NewTicket returns the ticket of a record that was passed to Submit in region.
func NewTicket(record *txn.Record, region txn.Home) txnstatus.Ticket {
	isForeign := !record.Homes.Contains(region)
	ticket := txnstatus.Ticket{Header: record.Header, IsKeptAtHomes: isForeign, IsKeptEverywhere: isForeign}
	if ticket.Buckets = []txn.Bucket{shard.SelectExecutingBucket(&record.Footprint)}; !record.IsCrossBorder() {
		ticket.Position = txn.Position{}
	}
	return ticket
}

// releaseGlobalOutcomes acknowledges a global transaction once this region's home is in its era, so
// that every later transaction of the region sees it.
func (o *outcomeTracker) releaseGlobalOutcomes() {
	o.global = slices.DeleteFunc(o.global, func(outcome shard.Outcome) bool {
		isVisible := outcome.Position.Era <= o.shards.GetFrontier(o.location.Region).Era
		if isVisible {
			o.submitter.complete(outcome)
		}
		return isVisible
	})
}

func (x *nodeContext) isOwnRegion(origin txn.NodeID) bool {
	topology := x.config.Topology
	return topology.HasNode(origin) && topology.GetLocation(origin).Region == x.location.Region
}

func (o *outcomeTracker) keepsOutcome(header *txn.Header) bool {
	topology, origin := o.config.Topology, header.ID.Origin
	if !topology.HasNode(origin) {
		return false
	}
	region := topology.GetLocation(origin).Region
	return region == o.location.Region || header.Homes.Contains(o.location.Region) && !header.Homes.Contains(region) ||
		header.Homes == txn.NewHomeSet(topology.GetWorld())
}

func (o *outcomeTracker) recordOutcome(record *txn.Record, position txn.Position, isCommitted bool) {
	o.backlog.transfers.ObserveExecution(&record.Header)
	if o.keepsOutcome(&record.Header) {
		o.journal.Record(record, position, isCommitted)
	}
}

// GetOutcomeCount returns the number of outcomes that this node keeps.
func (x *Executor) GetOutcomeCount() int { return x.outcomes.journal.GetEntryCount() }

// GetTransactionStatus returns what this node knows of ticket.
func (x *Executor) GetTransactionStatus(ticket *txnstatus.Ticket) (txnstatus.Answer, error) {
	return x.outcomes.getTransactionStatus(ticket)
}

func (o *outcomeTracker) getTransactionStatus(ticket *txnstatus.Ticket) (txnstatus.Answer, error) {
	topology := o.config.Topology
	hasValidHomes := ticket.Homes == txn.NewHomeSet(txn.Global) || ticket.Homes != 0 && ticket.Homes&^topology.GetHomes() == 0
	if !hasValidHomes || !o.keepsOutcome(&ticket.Header) || o.GetBucketMaps().GetZoneMap(o.config.Self, o.history.GetNewestEra()).GetOwner(ticket.GetBucket()) != o.config.Self {
		return txnstatus.Answer{}, fmt.Errorf("node %d does not keep the outcome of record %v", o.config.Self, ticket.ID)
	}
	answer := o.journal.Find(ticket, func() bool {
		return o.isAwaitingSnapshot() || o.moves.IsAwaitingHandoff(ticket.Homes, ticket.GetBucket()) || o.mayExecute(&ticket.Header)
	})
	if answer.State == txnstatus.Aborted && o.backlog.transfers.MayHaveMissed(&ticket.Header) {
		answer.State = txnstatus.Forgotten
	}
	return answer, nil
}

// mayExecute reports whether a record may yet arrive, or has arrived and is unfinished. It uses seals
// and no clock.
func (o *outcomeTracker) mayExecute(header *txn.Header) bool {
	if header.IsCrossBorder() && o.history.GetViews().IsFencedOff(header) {
		return false
	}
	if o.backlog.isDetachedFrom(header.Homes) {
		return true
	}
	for home := range header.Homes.All() {
		seal := o.findFollower(home, header.ID).seal
		switch {
		case home == txn.Global:
			return seal.Time.Add(-sequencer.GlobalExpirySlack) <= header.Expiry
		case header.IsCrossBorder() && seal.Covers(header.Position), !header.IsCrossBorder() && seal.Time > header.Expiry:
			// This home has delivered the record if it ever accepts it.
			return o.shards.IsPending(header) || o.mayHaveOtherOwner(header, home, seal)
		}
	}
	return true
}

// mayHaveOtherOwner reports whether a record that home has delivered by seal may lie in an unknown era. This node's slice lacks it if
// its bucket has moved by then.
func (o *outcomeTracker) mayHaveOtherOwner(header *txn.Header, home txn.Home, seal txn.Seal) bool {
	if header.IsCrossBorder() {
		return header.Position.Era > o.history.GetNewestEra()
	}
	return seal.Era > o.history.GetNewestEra() && o.shards.GetFrontier(home).Time <= header.Expiry
}

func (o *outcomeTracker) exportOutcomes() []byte {
	w := codec.Writer(o.journal.Export())
	o.backlog.transfers.ExportHistory(&w)
	return w
}

// inheritOutcomes takes the result of exportOutcomes at an earlier owner of this node's buckets. If that is
// malformed, it gives up the missing outcomes of all records so far.
func (o *outcomeTracker) inheritOutcomes(exported []byte) {
	r := codec.NewReader(exported)
	o.journal.Restore(&r)
	if o.backlog.transfers.InheritHistory(&r); r.Finish() != nil {
		o.forgetMissingOutcomes()
	}
}

func (o *outcomeTracker) forgetMissingOutcomes() {
	for _, f := range o.followers.all {
		o.journal.Forget(f.seal.Time.Add(txn.MaxRecordLifetime))
	}
}

func (o *outcomeTracker) serveStatusRequest(m message.Message) error {
	requestID, ticket, err := txnstatus.DecodeRequest(m)
	if err != nil {
		return err
	}
	answer, err := o.getTransactionStatus(&ticket)
	// A node that has not caught up since its start may lack an outcome that it has already reported.
	if err == nil && (answer.State != txnstatus.Pending || o.IsCaughtUp()) {
		o.config.Send(txnstatus.NewReply(m.From, requestID, answer))
	}
	return err
}

func (o *outcomeTracker) forgetOldOutcomes() {
	o.journal.Forget(o.shards.GetFrontier(o.location.Region).Time.Add(-txnstatus.Retention))
}

// describeJournalScope identifies the set of records that the journal of the replica set at setIndex covers.
func (o *outcomeTracker) describeJournalScope(setIndex int) string {
	zoneSize := len(o.config.Topology.ListInitialZoneNodes(o.location.Region, o.location.Zone))
	return fmt.Sprintf("%d/%d/%d", o.location.Region, setIndex, zoneSize)
}

// captureOutcomes returns a function that appends the journal, and may run on another goroutine.
func (o *outcomeTracker) captureOutcomes(setIndex int) func(*codec.Writer) {
	scope, encodeJournal := o.describeJournalScope(setIndex), o.journal.Capture()
	return func(w *codec.Writer) {
		w.PutString(scope)
		encodeJournal(w)
	}
}

// restoreOutcomes runs once the followers' seals are restored. The checkpoint of a node with another
// scope lacks the outcomes that this node is asked about, and a missing outcome must not count as an abort.
func (o *outcomeTracker) restoreOutcomes(r *codec.Reader) {
	scope := r.GetString()
	o.journal = txnstatus.NewJournal(txnstatus.MaxEntryCount)
	if o.journal.Restore(r); scope != o.describeJournalScope(o.location.Index) {
		o.forgetMissingOutcomes()
	}
}
