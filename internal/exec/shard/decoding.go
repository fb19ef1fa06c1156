package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A large single-home record is decoded by a Job. Meanwhile its home is not released beyond it, since no placeholder can be
// installed for unknown keys. Other homes continue.

// encodedKeyBytes converts a number of keys to the size of a record.
const encodedKeyBytes = 64

// decoding is a record of which the Engine knows only the header.
type decoding struct {
	arrival
	header txn.Header
	home   txn.Home
}

// tryStartDecoding starts a Job for a record if it is large and has one home, and reports whether it has.
func (e *Engine) tryStartDecoding(home txn.Home, next arrival) bool {
	if len(next.encoded) <= encodedKeyBytes*e.InlineKeyCount {
		return false
	}
	header, err := txn.DecodeHeader(next.encoded)
	if err != nil || header.IsCrossBorder() || e.links[home].released.Covers(next.position) {
		return false
	}
	d := &decoding{arrival: next, header: header, home: home}
	var distributed, local *transaction
	job := &Job{node: e.nodeState, run: func() (err error) {
		distributed, local, err = e.decodeAndPlan(d)
		return err
	}}
	job.finish = func() {
		index := slices.Index(e.decodings, d)
		if index < 0 {
			return // discarded
		}
		e.decodings, e.failure = slices.Delete(e.decodings, index, index+1), cmp.Or(e.failure, job.err)
		if local != nil {
			e.sendDecoded(d, distributed, local)
		}
	}
	e.decodings, e.jobs = append(e.decodings, d), append(e.jobs, job)
	return true
}

// decodeAndPlan returns the transactions of d for the Engine and for its home. Either is nil if that needs none.
func (e *Engine) decodeAndPlan(d *decoding) (distributed, local *transaction, _ error) {
	local = &transaction{}
	if err := local.decoder.Decode(d.encoded, &local.record); err != nil {
		return nil, nil, fmt.Errorf("record at %v: %w", d.position, err)
	}
	local.position = d.position
	selected := e.planRoute(local)
	if selected == routeDistributed {
		distributed, local = local, &transaction{}
		local.shareRecord(distributed)
		local.position = d.position
	}
	if selected == routeNone || !e.homes[d.home].planArrival(local) {
		return nil, nil, nil
	}
	return distributed, local, nil
}

func (e *Engine) sendDecoded(d *decoding, distributed, local *transaction) {
	d.planned = local
	e.links[d.home].turnKeyCount += len(local.keys)
	if distributed != nil {
		distributed.encoded = d.encoded
		e.trackDistributed(distributed)
		e.accept(distributed, d.home, &d.arrival)
	}
	e.sendArrivals(d.home, arrivalBatch{floor: getPrecedingSeal(d.position), records: []arrival{d.arrival}})
}

// limitFrontierByDecodings returns the highest seal up to frontier that covers no undecoded record of home.
func (e *Engine) limitFrontierByDecodings(home txn.Home, frontier txn.Seal) txn.Seal {
	for _, d := range e.decodings {
		if d.home == home {
			frontier = txn.MinSeal(frontier, txn.MaxSeal(getPrecedingSeal(d.position), e.links[home].released))
		}
	}
	return frontier
}

// getPrecedingSeal returns the highest seal that does not cover position.
func getPrecedingSeal(position txn.Position) txn.Seal {
	return txn.Seal{Era: position.Era, Time: position.Time - 1}
}
