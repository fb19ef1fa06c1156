package shard

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A large single-home record is decoded by a Job. Meanwhile it is a pending transaction with only its header, and its
// home's frontier stays below it, since no placeholder can be installed for unknown keys. Other homes continue.

// encodedKeyBytes converts WorkLimits.InlineKeyCount to the size of a record.
const encodedKeyBytes = 64

// decoding is a transaction that has only its header, and the Job that fills decoded.
type decoding struct {
	job     *Job
	decoded *transaction
	// hasPart is the result of planTransaction.
	hasPart bool
}

// startDecoding tracks a record, and returns it, if it is large and has one home. Otherwise it returns nil.
func (e *Engine) startDecoding(encoded []byte, position txn.Position) *transaction {
	if len(encoded) <= encodedKeyBytes*e.InlineKeyCount {
		return nil
	}
	header, err := txn.DecodeHeader(encoded)
	if err != nil || header.IsCrossBorder() {
		return nil
	}
	t := &transaction{record: txn.Record{Header: header}}
	t.position, t.encoded = position, encoded
	if e.homes[t.getLowestHome()].frontier.Covers(position) {
		return nil
	}
	t.suspend()
	e.track(t)
	d := &decoding{decoded: &transaction{}}
	d.job = &Job{engine: e, transaction: t, run: func() error {
		if err := d.decoded.decoder.Decode(encoded, &d.decoded.record); err != nil {
			return fmt.Errorf("record at %v: %w", position, err)
		}
		d.hasPart = e.planTransaction(d.decoded)
		return nil
	}}
	e.decodings, e.work.Jobs = append(e.decodings, d), append(e.work.Jobs, d.job)
	return t
}

// finishDecodings completes the transactions whose records have been decoded.
func (e *Engine) finishDecodings() {
	e.decodings = slices.DeleteFunc(e.decodings, func(d *decoding) bool {
		switch t := d.job.transaction; {
		case t.isFinished:
		case t.isSuspended:
			return false
		case d.job.err != nil:
			e.decodingError = d.job.err
		case !d.hasPart:
			e.finish(t)
		default:
			t.record, t.keys, t.inputs, t.exchange = d.decoded.record, d.decoded.keys, d.decoded.inputs, d.decoded.exchange
			if t.isNamedElsewhere() {
				e.transactions[t.position] = t
			}
			e.claimEarlyInputs(t)
			e.noteUncheckedKeys(t)
		}
		return true
	})
}

// limitFrontierByDecodings returns the highest seal up to frontier that covers no undecoded record of home.
func (e *Engine) limitFrontierByDecodings(home txn.Home, frontier txn.Seal) txn.Seal {
	for _, d := range e.decodings {
		if t := d.job.transaction; t.record.Homes.Contains(home) {
			frontier = txn.MinSeal(frontier, txn.MaxSeal(t.getPrecedingSeal(), e.homes[home].frontier))
		}
	}
	return frontier
}

// getPrecedingSeal returns the highest seal that does not cover t.
func (t *transaction) getPrecedingSeal() txn.Seal {
	return txn.Seal{Era: t.position.Era, Time: t.position.Time - 1}
}
