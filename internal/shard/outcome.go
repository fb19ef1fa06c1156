package shard

import (
	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/personal"
	"github.com/domicile-db/domicile/internal/txn"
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
	// StatusTooLarge means that the spans held more than MaxSpanRowCount rows.
	StatusTooLarge
	// StatusNotSequenced means that a home's seal passed the record's position or expiry without it.
	// The submitter infers it; no shard reports it.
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
}

func (e *Engine) reportOutcome(outcome Outcome) {
	if outcome.ID.Origin == e.Self {
		e.OnOutcome(outcome)
		return
	}
	pending := &e.getOutgoing(outcome.ID.Origin).outcomes
	outcome.ID.Encode(&pending.public)
	outcome.Position.Encode(&pending.public)
	pending.public.PutByte(byte(outcome.Status))
	pending.public.PutBytes(outcome.Results)
	pending.personal.PutBytes(outcome.Values)
}

func (e *Engine) receiveOutcomes(m message.Message) error {
	return decodeItems(m, func(public *codec.Reader, values personal.Values) {
		outcome := Outcome{
			ID: txn.DecodeID(public), Position: txn.DecodePosition(public), Status: Status(public.GetByte()),
			Results: public.GetBytes(), Values: values,
		}
		if public.Err() == nil {
			e.OnOutcome(outcome)
		}
	})
}
