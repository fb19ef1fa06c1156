package shard

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// Status says how a record ended. Only StatusCommitted changes data.
type Status uint8

// The statuses. The numbers are part of the wire format.
const (
	StatusCommitted Status = iota + 1
	// StatusFailed is a SQL error, which Outcome.Results holds.
	StatusFailed
	// StatusStaleGuess is kv.ErrStaleGuess.
	StatusStaleGuess
	// StatusTooLarge means that the rows in the footprint exceeded the record's txn.InputLimit.
	StatusTooLarge
	// StatusNotSequenced means that a home's seal passed the record's position or expiry without it,
	// or that a view or a fence excludes the record. The submitter infers it; no shard reports it.
	StatusNotSequenced
)

// Outcome is the result of one record.
type Outcome struct {
	ID       txn.ID
	Position txn.Position
	Status   Status
	// Results is the Evaluator's encoding.
	Results []byte
	// Values holds the personal values that the transaction read, if the record asked for them.
	Values personal.Values
	// IsResolved is set if the logs hold the write set of the record. No shard then has its Results.
	IsResolved bool
	// RepairedRecord is the encoding of that write set if the leader has computed it, and Results, instead of the gateway.
	RepairedRecord []byte
	// AreValuesTooLarge is set by the submitter if a home has answered with message.ValuesTooLarge.
	AreValuesTooLarge bool
}

// isResponder reports whether this node reports the outcome of t. One writer in the gateway's zone
// does. Unless that is the gateway's own node, so do its replicas in the other zones: only a responder
// encodes results, so they could not be requested once that writer has turned out to be down.
func (e *nodeState) isResponder(t *transaction) bool {
	return !t.record.IsResolved && (t.exchange == nil || t.exchange.responder == e.Self) && e.servesOrigin(t.record.ID.Origin)
}

func (e *nodeState) servesOrigin(origin txn.NodeID) bool {
	location, own := e.Topology.GetLocation(origin), e.Topology.GetLocation(e.Self)
	return origin == e.Self || e.sharesDivision(location) && location.Index != own.Index
}

// sharesDivision reports whether the zone of location divides the buckets as this node's does.
func (e *nodeState) sharesDivision(location placement.Location) bool {
	own := e.Topology.GetLocation(e.Self)
	return location.Region == own.Region && len(e.Topology.ListInitialZoneNodes(own.Region, location.Zone)) == len(e.Topology.ListInitialZoneNodes(own.Region, own.Zone))
}

// execution is what remains of a transaction that this node has executed.
type execution struct {
	header      txn.Header
	reported    txn.SerialRange
	outcome     Outcome
	isResponder bool
}

func (e *nodeState) buildExecution(t *transaction, status Status, results []byte) execution {
	executed := execution{
		header: t.record.Header, reported: t.record.Reported, isResponder: e.isResponder(t),
		outcome: Outcome{ID: t.record.ID, Position: t.position, Status: status, Results: results, IsResolved: t.isValidated},
	}
	executed.header.Buckets = nil // in the memory of t
	if executed.isResponder && t.record.ReturnsPersonal {
		executed.outcome.Values = t.collectValues()
	}
	return executed
}

func (e *Engine) recordExecution(executed *execution) {
	switch executed.outcome.Status {
	case StatusCommitted:
		e.statistics.CommittedCount++
	case StatusFailed:
		e.statistics.FailedCount++
	case StatusStaleGuess:
		e.statistics.StaleGuessCount++
	default:
	}
	if e.OnExecuted != nil {
		e.executedRecord.Header, e.executedRecord.Reported = executed.header, executed.reported
		e.OnExecuted(&e.executedRecord, executed.outcome.Position, executed.outcome.Status == StatusCommitted)
	}
	if executed.isResponder {
		e.reportOutcome(executed.outcome)
	}
}

func (e *exchanger) reportOutcome(outcome Outcome) {
	if outcome.ID.Origin == e.Self {
		e.OnOutcome(outcome)
		return
	}
	peer := e.openBatches(outcome.ID.Origin)
	pending := &peer.outcomes
	outcome.ID.Encode(&pending.public)
	outcome.Position.Encode(&pending.public)
	pending.public.PutByte(byte(outcome.Status))
	pending.public.PutBytes(outcome.Results)
	pending.public.PutBool(outcome.IsResolved)
	pending.personal.PutBytes(outcome.Values)
	if pending.isFull() {
		e.flushOutcomes(peer)
	}
}

func (e *exchanger) receiveOutcomes(m message.Message) error {
	retries := &e.getPeer(m.From).retries
	retries.received = append(retries.received, identifyOutcomes(m))
	return decodeItems(m, func(public *codec.Reader, values personal.Values) {
		outcome := Outcome{
			ID: txn.DecodeID(public), Position: txn.DecodePosition(public), Status: Status(public.GetByte()),
			Results: public.GetBytes(), IsResolved: public.GetBool(), Values: values,
		}
		if public.Err() == nil {
			e.OnOutcome(outcome)
		}
	})
}
