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

// outcomeState is the evidence for domicile.transaction_status.
type outcomeState struct {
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
func (x *Executor) releaseGlobalOutcomes() {
	x.outcomes.global = slices.DeleteFunc(x.outcomes.global, func(outcome shard.Outcome) bool {
		isVisible := outcome.Position.Era <= x.shards.GetFrontier(x.location.Region).Era
		if isVisible {
			x.submitter.complete(outcome)
		}
		return isVisible
	})
}

func (x *Executor) isOwnRegion(origin txn.NodeID) bool {
	topology := x.config.Topology
	return topology.HasNode(origin) && topology.GetLocation(origin).Region == x.location.Region
}

func (x *Executor) keepsOutcome(header *txn.Header) bool {
	topology, origin := x.config.Topology, header.ID.Origin
	if !topology.HasNode(origin) {
		return false
	}
	region := topology.GetLocation(origin).Region
	return region == x.location.Region || header.Homes.Contains(x.location.Region) && !header.Homes.Contains(region) ||
		header.Homes == txn.NewHomeSet(topology.GetWorld())
}

func (x *Executor) recordOutcome(record *txn.Record, position txn.Position, isCommitted bool) {
	x.backlog.transfers.ObserveExecution(&record.Header)
	if x.keepsOutcome(&record.Header) {
		x.outcomes.journal.Record(record, position, isCommitted)
	}
}

// GetOutcomeCount returns the number of outcomes that this node keeps.
func (x *Executor) GetOutcomeCount() int { return x.outcomes.journal.GetEntryCount() }

// GetTransactionStatus returns what this node knows of ticket.
func (x *Executor) GetTransactionStatus(ticket *txnstatus.Ticket) (txnstatus.Answer, error) {
	topology := x.config.Topology
	hasValidHomes := ticket.Homes == txn.NewHomeSet(txn.Global) || ticket.Homes != 0 && ticket.Homes&^topology.GetHomes() == 0
	if !hasValidHomes || !x.keepsOutcome(&ticket.Header) || topology.GetBucketOwner(x.config.Self, ticket.GetBucket()) != x.config.Self {
		return txnstatus.Answer{}, fmt.Errorf("node %d does not keep the outcome of record %v", x.config.Self, ticket.ID)
	}
	answer := x.outcomes.journal.Find(ticket, func() bool { return x.isAwaitingSnapshot() || x.mayExecute(&ticket.Header) })
	if answer.State == txnstatus.Aborted && x.backlog.transfers.MayHaveMissed(&ticket.Header) {
		answer.State = txnstatus.Forgotten
	}
	return answer, nil
}

// mayExecute reports whether a record may yet arrive, or has arrived and is unfinished. It uses seals
// and no clock.
func (x *Executor) mayExecute(header *txn.Header) bool {
	if header.IsCrossBorder() && x.history.GetViews().IsFencedOff(header) {
		return false
	}
	if x.isDetachedFrom(header.Homes) {
		return true
	}
	for home := range header.Homes.All() {
		seal := x.findFollower(home, header.ID).seal
		switch {
		case home == txn.Global:
			return seal.Time.Add(-sequencer.GlobalExpirySlack) <= header.Expiry
		case header.IsCrossBorder() && seal.Covers(header.Position), !header.IsCrossBorder() && seal.Time > header.Expiry:
			// This home has delivered the record if it ever accepts it.
			return x.shards.IsPending(header)
		}
	}
	return true
}

func (x *Executor) serveStatusRequest(m message.Message) error {
	requestID, ticket, err := txnstatus.DecodeRequest(m)
	if err != nil {
		return err
	}
	answer, err := x.GetTransactionStatus(&ticket)
	if err == nil {
		x.config.Send(txnstatus.NewReply(m.From, requestID, answer))
	}
	return err
}

func (x *Executor) forgetOldOutcomes() {
	x.outcomes.journal.Forget(x.shards.GetFrontier(x.location.Region).Time.Add(-txnstatus.Retention))
}

// describeJournalScope identifies the set of records that this node's journal covers.
func (x *Executor) describeJournalScope() string {
	zoneSize := len(x.config.Topology.ListZoneNodes(x.location.Region, x.location.Zone))
	return fmt.Sprintf("%d/%d/%d", x.location.Region, x.location.Index, zoneSize)
}

// captureOutcomes returns a function that appends the journal, and may run on another goroutine.
func (x *Executor) captureOutcomes() func(*codec.Writer) {
	scope, encodeJournal := x.describeJournalScope(), x.outcomes.journal.Capture()
	return func(w *codec.Writer) {
		w.PutString(scope)
		encodeJournal(w)
	}
}

// restoreOutcomes runs once the followers' seals are restored. The checkpoint of a node with another
// scope lacks the outcomes that this node is asked about, and a missing outcome must not count as an abort.
func (x *Executor) restoreOutcomes(r *codec.Reader) {
	scope := r.GetString()
	x.outcomes.journal = txnstatus.NewJournal(txnstatus.MaxEntryCount)
	if x.outcomes.journal.Restore(r); scope != x.describeJournalScope() {
		for _, f := range x.followers.all {
			x.outcomes.journal.Forget(f.seal.Time.Add(txn.MaxRecordLifetime))
		}
	}
}
