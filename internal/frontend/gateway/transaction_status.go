package gateway

import (
	"cmp"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/sql"
)

const (
	// statusRoundTimeout exceeds any round trip between regions.
	statusRoundTimeout = 750 * time.Millisecond
	statusRoundCount   = 2
)

// newLostResultsError is the 40003 of a transaction that has committed.
func newLostResultsError(outcome shard.Outcome, message string) error {
	ticket := txnstatus.Ticket{Header: txn.Header{ID: outcome.ID, Position: outcome.Position}, IsCommitted: true}
	return ticket.NewError(message)
}

// fetchTransactionStatus implements domicile.transaction_status. After 'committed', the session's
// reads and the fresh reads of its region include the transaction.
func (s *session) fetchTransactionStatus(id string) (string, error) {
	topology := s.gateway.Topology
	ticket, isValid := txnstatus.ParseTicket(id)
	if !isValid || !topology.HasNode(ticket.ID.Origin) {
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "id is not the DETAIL of a 40003 error of this cluster")
	}
	if ticket.IsCommitted {
		// The position comes from the client, so it is checked like a token.
		if err := s.raiseToken(ticket.Position); err != nil {
			return "", err
		}
		return s.acknowledgeCommit(&ticket, ticket.Position)
	}
	answer, err := s.fetchAnswer(&ticket)
	if err != nil {
		return "", err
	}
	switch answer.State {
	case txnstatus.Committed:
		return s.acknowledgeCommit(&ticket, answer.Position)
	case txnstatus.Aborted:
		return "aborted", nil
	case txnstatus.Pending:
		s.advanceGlobalLog(&ticket)
		return "pending", nil
	}
	return "", sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "the outcome of this transaction is no longer kept").
		WithHint("Outcomes are kept for %v, or less if a node holds more than %d.", txnstatus.Retention, txnstatus.MaxEntryCount)
}

// acknowledgeCommit returns the status of a transaction that has committed at position. That is 'pending' until its own
// gateway could have acknowledged it.
func (s *session) acknowledgeCommit(ticket *txnstatus.Ticket, position txn.Position) (string, error) {
	waiter := s.startNestedCall(statusRoundTimeout)
	position, isEffective := waiter.findEffectivePosition(ticket, position)
	// isClassificationPending needs the era of position, which this node has only after awaitOwnFrontier.
	if !isEffective || waiter.awaitOwnFrontier(position) != nil || s.gateway.isClassificationPending(ticket, position) {
		return s.confirmPending()
	}
	if isConfirmed, err := s.confirmErasures(ticket, position); !isConfirmed {
		return "pending", err
	}
	if ticket.QueuesResets {
		region := s.gateway.Topology.GetLocation(ticket.ID.Origin).Region
		var failure error
		if position, failure = s.confirmResets(region, position, func(sql.CounterReset) bool { return true }); failure != nil {
			return s.confirmPending()
		}
	}
	if s.observe(position); ticket.IsSideEffect {
		return "aborted", nil
	}
	return "committed", s.advanceSnapshot(position, true)
}

// confirmPending returns the status of a commit whose effects this node does not know to be complete. It returns 55R01 if the node
// is cut off from its region, whose other gateways may have answered 'committed'.
func (s *session) confirmPending() (string, error) {
	nested := s.startNestedCall(internalTimeout)
	_, err := nested.reader.fetchReadIndex(txn.NewHomeSet(s.gateway.region))
	return "pending", err
}

// fetchAnswer asks the region of ticket's origin, and the other regions that keep its outcome if that one has none.
func (c *requestContext) fetchAnswer(ticket *txnstatus.Ticket) (txnstatus.Answer, error) {
	topology := c.gateway.Topology
	answer, err := c.fetchRegionAnswer(ticket, topology.GetLocation(ticket.ID.Origin).Region)
	if answer.State != txnstatus.Forgotten {
		return answer, err
	}
	for region := range ticket.ListOtherKeepers(topology.GetRegions()).All() {
		kept, regionError := c.fetchRegionAnswer(ticket, region)
		if kept.State > txnstatus.Forgotten {
			return kept, nil
		}
		// A region that cannot be reached may still keep the outcome.
		err = cmp.Or(err, regionError)
	}
	return answer, err
}

// fetchRegionAnswer returns the most useful answer of region's zones. Any one zone's final answer is right.
func (c *requestContext) fetchRegionAnswer(ticket *txnstatus.Ticket, region txn.Home) (txnstatus.Answer, error) {
	for range statusRoundCount {
		if answer := c.runStatusRound(ticket, region); answer.State != 0 {
			return answer, nil
		}
		if err := c.checkDeadline(); err != nil {
			return txnstatus.Answer{}, err
		}
	}
	return txnstatus.Answer{}, c.gateway.newUnavailableError(region)
}

// runStatusRound returns the zero Answer if no zone replies, or only one, with Pending. That one may be cut off from the
// two that have committed the record.
func (c *requestContext) runStatusRound(ticket *txnstatus.Ticket, region txn.Home) (best txnstatus.Answer) {
	answers := make(chan txnstatus.Answer, placement.ZonesPerRegion)
	defer c.gateway.Reads.RequestStatus(ticket, region, c.gateway.Executor.GetBucketMaps(), func(answer txnstatus.Answer) {
		select {
		case answers <- answer:
			c.wake()
		default:
		}
	})()
	deadline := c.getWaitDeadline(statusRoundTimeout)
	for count := 0; count < placement.ZonesPerRegion && !best.IsFinal(); {
		select {
		case answer := <-answers:
			count++
			if answer.State > best.State {
				best = answer
			}
		default:
			if c.parkUntil(deadline) {
				continue
			} else if count == 1 && best.State == txnstatus.Pending {
				return txnstatus.Answer{}
			}
			return best
		}
	}
	return best
}

// advanceGlobalLog lets a later call find that a global record was lost. Only a later batch proves
// that, and an idle global log has none, so it sequences an empty global transaction.
func (s *session) advanceGlobalLog(ticket *txnstatus.Ticket) {
	if !ticket.IsExpiredGlobalRecord(s.gateway.ReadClock()) || !s.gateway.isGlobalLogReachable() {
		return
	}
	writer := s.newNestedSession(0)
	writer.deadline = s.deadline
	if t, err := writer.newInternalTransaction(sql.InternalCall{Text: "SELECT"}); err == nil {
		t.isGlobal = true
		_, _ = writer.writer.write(t) // after a failure the status is still 'pending', and the next call tries again
	}
}
