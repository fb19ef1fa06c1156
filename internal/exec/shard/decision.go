package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
)

// uncertifiedTransaction copies the fields that Evidence.IsCertified reads, so that each Run can check it without a
// cache miss on the transaction.
type uncertifiedTransaction struct {
	view        txn.ViewNumber
	position    txn.Position
	transaction *transaction
}

// AddCertificate takes a certificate of a region's stream ahead of the batch that will carry it.
func (e *Engine) AddCertificate(stream txn.Stream, certificate txn.Certificate) {
	e.evidence.AddCertificate(stream, certificate)
	e.links[stream.Home].hasNewEvidence = true
}

// SetViews takes the views of a longer prefix of the global log. The next Run decides the records that their
// reports and fences settle.
func (e *Engine) SetViews(views *commit.Views) {
	e.evidence.SetViews(views)
	for home := range e.links {
		e.links[home].hasNewEvidence = true
	}
	e.needsDecisions = true
}

// decidePending applies the commit rule to all pending transactions, if that is due.
func (e *Engine) decidePending() {
	if e.needsDecisions {
		e.needsDecisions = false
		for t := range e.iteratePending {
			e.decide(t)
		}
	}
}

// findFrontierInKnownEra returns the frontier of home's batches, or an earlier one if only the era of that is known.
func (e *Engine) findFrontierInKnownEra(home txn.Home) txn.Seal {
	link, frontier, newestEra := &e.links[home], e.evidence.GetFrontier(home), e.Eras.GetNewestEra()
	if frontier.Era <= newestEra || len(link.eraEnds) == 0 {
		link.eraEnds = nil
		return frontier
	}
	for len(link.eraEnds) > 1 && link.eraEnds[1].Era <= newestEra {
		link.eraEnds = link.eraEnds[1:]
	}
	return link.eraEnds[0]
}

// releaseCovered lets home advance as far as its batches and the known eras allow, and decides the distributed
// transactions that this or a new certificate settles.
func (e *Engine) releaseCovered(home txn.Home) {
	link := &e.links[home]
	frontier := e.limitFrontierByDecodings(home, e.findFrontierInKnownEra(home))
	if link.released.Less(frontier) && frontier.Era <= e.Eras.GetNewestEra() {
		parts := arrivalBatch{floor: link.released}
		link.released, link.needsTurn = frontier, true
		for len(link.held) > 0 && frontier.Covers(link.held[0].position) {
			e.release(link.held.pop(), home, &parts)
		}
		e.sendArrivals(home, parts)
	}
	link.unreleasedCount = link.accepted.count
	hasConcluded := link.hasConcludedUncertified
	if !hasConcluded && !link.hasNewEvidence {
		return
	}
	link.hasConcludedUncertified, link.hasNewEvidence = false, false
	// A certificate that does not reach one position reaches no higher one of the same view.
	lowest := uncertifiedTransaction{position: noPosition}
	link.uncertified = slices.DeleteFunc(link.uncertified, func(entry uncertifiedTransaction) bool {
		if !hasConcluded && entry.view == lowest.view && lowest.position.Less(entry.position) {
			return false
		}
		t := entry.transaction
		isSettled := hasConcluded && t.isConcluded() || e.evidence.IsCertified(home, &txn.Header{View: entry.view, Position: entry.position})
		if isSettled {
			t.uncertified = t.uncertified.Without(home)
			e.decide(t)
		} else {
			lowest = entry
		}
		return isSettled
	})
}

// release handles a distributed transaction whose position home has been released to. It adds a new part to parts.
func (e *Engine) release(t *transaction, home txn.Home, parts *arrivalBatch) {
	if t.accepted.Contains(home) && !t.isConcluded() {
		if e.markReleased(t, home); t.record.IsCrossBorder() {
			parts.records = append(parts.records, arrival{position: t.position, encoded: t.encoded, part: t.addPart(home)})
		}
	}
	e.decide(t)
}

func (e *Engine) markReleased(t *transaction, home txn.Home) {
	if t.released = t.released.With(home); !t.record.IsCrossBorder() {
		return
	}
	if e.chargeAccepted(t, txn.NewHomeSet(home), -1); !e.evidence.IsCertified(home, &t.record.Header) {
		entry := uncertifiedTransaction{view: t.record.View, position: t.record.Position, transaction: t}
		e.links[home].uncertified, t.uncertified = append(e.links[home].uncertified, entry), t.uncertified.With(home)
	}
}

// markConcluded makes t.isConcluded hold, and has the next Run remove t from each homeLink.uncertified.
func (e *Engine) markConcluded(t *transaction) {
	switch t.phase {
	case phaseHeld:
		t.setPhase(phaseCanceled)
	case phaseExecuting:
		t.setPhase(phaseConcluded)
	default:
	}
	for home := range t.uncertified.All() {
		e.links[home].hasConcludedUncertified = true
	}
}

// decide aborts t, or lets its parts gather their inputs once it is committed and released in all its homes.
func (e *Engine) decide(t *transaction) {
	if t.phase != phaseHeld {
		return
	}
	if !t.record.IsCrossBorder() {
		if t.released != 0 {
			e.markCommitted(t)
		}
		return
	}
	switch decision := e.evidence.Decide(&t.record.Header, t.accepted); {
	case decision == commit.Abort:
		e.statistics.AbortedCount++
		e.conclude(t, evaluation{})
	case decision == commit.Commit && t.released == t.record.Homes:
		t.isValidated = t.verdicts.Homes == t.record.Homes || t.verdicts.Homes != 0 && e.Defect == AcceptOneVerdict
		if e.markCommitted(t); t.isValidated && clusterversion.GetActive() >= detachedPartVersion {
			e.detachParts(t)
			return
		}
		for _, p := range t.parts {
			p.isValidated = t.isValidated
			e.sendPartCommand(p, len(t.keys), p.commit)
		}
	}
}
