package sim

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
)

// statusPollInterval is the time between a client's questions about a ticket.
const statusPollInterval = 300 * time.Millisecond

// ticketHistory is a ticket and the distinct answers that the nodes have given for it.
type ticketHistory struct {
	ticket  txnstatus.Ticket
	answers map[txnstatus.Answer]bool
}

// scheduleTimeout makes the client of some records give up, at about the time that outcomes arrive.
func (s *simulation) scheduleTimeout(n *node, id txn.ID) {
	if s.options.HasClientTimeouts && s.random.IntN(10) == 0 {
		n.schedule(s.drawDuration(20*time.Millisecond), func(txn.Time) { n.executor.AbandonSubmission(id) })
	}
}

// followTicket asks every node that keeps the outcome of record, repeatedly until the load ends.
func (s *simulation) followTicket(record *txn.Record) {
	history := &ticketHistory{ticket: executor.NewTicket(record, s.topology.GetLocation(record.ID.Origin).Region), answers: map[txnstatus.Answer]bool{}}
	s.tickets = append(s.tickets, history)
	var poll func()
	poll = func() {
		if s.collectAnswers(history); !s.isDraining {
			s.schedule(statusPollInterval, poll)
		}
	}
	s.schedule(0, poll)
}

// collectAnswers adds the running nodes' answers to history, and returns the highest state.
func (s *simulation) collectAnswers(history *ticketHistory) (best txnstatus.State) {
	origin := s.topology.GetLocation(history.ticket.ID.Origin).Region
	for region := range history.ticket.ListOtherKeepers(s.topology.GetRegions()).With(origin).All() {
		best = max(best, s.collectRegionAnswers(history, region))
	}
	return best
}

func (s *simulation) collectRegionAnswers(history *ticketHistory, region txn.Home) (best txnstatus.State) {
	for _, id := range s.topology.ListRegionNodes(region) {
		if x := s.nodes[id-1].executor; x != nil && x.GetBucketMaps().GetZoneMap(id, x.GetNewestEra()).GetOwner(history.ticket.GetBucket()) == id {
			answer, err := x.GetTransactionStatus(&history.ticket)
			s.check(err)
			history.answers[answer], best = true, max(best, answer.State)
		}
	}
	return best
}

// checkTickets requires every final answer ever given to equal serial execution, and none to be pending
// in the healed cluster. A lost global record is exempt from that, because it takes a later era.
func (s *simulation) checkTickets(serial *serialState) error {
	for _, history := range s.tickets {
		id, expected := history.ticket.ID, txnstatus.Answer{State: txnstatus.Aborted}
		outcome, wasExecuted := serial.outcomes[id]
		if outcome.Status == shard.StatusCommitted {
			expected = txnstatus.Answer{State: txnstatus.Committed, Position: outcome.Position}
		}
		state := s.collectAnswers(history)
		if state == txnstatus.Pending && (wasExecuted || !history.ticket.Homes.Contains(txn.Global)) {
			return fmt.Errorf("the status of record %v is still pending", id)
		}
		if state == txnstatus.Forgotten {
			return fmt.Errorf("no region keeps the outcome of record %v", id)
		}
		for answer := range history.answers {
			if answer.IsFinal() && answer != expected {
				return fmt.Errorf("the status of record %v contradicts serial execution, which gives %+v", id, expected)
			}
		}
		s.summary.TicketCounts[state]++
	}
	return nil
}
