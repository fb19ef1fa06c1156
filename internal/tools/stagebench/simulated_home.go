package stagebench

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// simulatedHome is the leader of one home's log. Those of different homes run in parallel.
type simulatedHome struct {
	simulation *simulation
	home       txn.Home
	log        *logWriter
	inTransit  []*attempt
	// unexecuted holds the local attempts that the log has received.
	unexecuted map[txn.ID]*attempt
	// hasVerdict covers the cross-border attempts that have not executed.
	hasVerdict map[txn.Position]bool
	// sealed is the last batch until it has executed. frontier is the seal of the last one that has.
	sealed   txn.Batch
	frontier txn.Seal
	counts   phase

	keepsSamples bool
	samples      []submission
}

// sealBatch submits the attempts and the certificates that have arrived.
func (h *simulatedHome) sealBatch() (err error) {
	s := h.simulation
	h.inTransit = slices.DeleteFunc(h.inTransit, func(a *attempt) bool {
		sent := a.submission
		if a.record.PersonalHome != h.home {
			if sent.Section = nil; a.sentAt.Add(getOneWayDelay(a.record.PersonalHome, h.home)) > s.now {
				return false
			}
		} else if len(sent.Section) > 0 {
			s.database.homes[h.home].sections[a.record.ID] = sent.Section
		}
		if !a.record.IsCrossBorder() {
			h.unexecuted[a.record.ID] = a
		} else {
			sent.Resolution = a.homeResolutions[h.home]
		}
		if h.keepsSamples {
			h.samples = append(h.samples, sent)
		}
		err = errors.Join(err, h.log.SubmitResolvable(a.record.ID.Origin, sent.Record, sent.Section, sent.Resolution))
		return true
	})
	if regions := s.topology.GetRegions(); regions.Contains(h.home) {
		// Readers keep the log of a region from being dormant.
		h.log.NoteDemand()
		for witness := range regions.Without(h.home).All() {
			mirrored := s.database.findSeal(s.now.Add(-2*getOneWayDelay(witness, h.home) - txn.LoadedAppendInterval))
			h.log.ReportMirroredTime(witness, mirrored.Time)
			err = errors.Join(err, h.log.Certify(s.topology.ListZoneNodes(witness, 0)[0], txn.Certificate{Witness: witness, Seal: mirrored}))
		}
	}
	if err == nil {
		h.sealed, err = h.log.sealBatch(s.now)
	}
	h.counts.RepairedCount += int64(len(h.sealed.RepairedResults))
	for _, verdict := range h.sealed.Verdicts {
		h.hasVerdict[verdict.Position] = true
	}
	return err
}

// executeBatch executes the local records of the last batch.
func (h *simulatedHome) executeBatch() (err error) {
	var decoder txn.RecordDecoder
	var record txn.Record
	var replay workspace.Replay
	for _, entry := range h.sealed.Entries {
		if err := decoder.Decode(entry.Record, &record); err != nil {
			return err
		}
		if record.IsCrossBorder() {
			continue
		}
		a, position := h.unexecuted[record.ID], txn.NewLocalPosition(h.sealed.Seal, txn.Stream{Home: h.home}, entry.Index)
		delete(h.unexecuted, record.ID)
		if a.isCommitted, err = h.simulation.database.executeRecord(&replay, &record, position); err != nil {
			return err
		}
		if a.answeredAt = h.simulation.now; record.IsResolved {
			h.counts.ResolvedCount++
		} else if h.counts.ReplayedCount++; !a.isCommitted {
			h.counts.StaleCount++
		}
	}
	if len(h.unexecuted) > 0 {
		// A fragment could then be late, which the simulation does not model.
		return errors.New("the rate exceeds what the batches of one log can hold")
	}
	h.frontier, h.sealed = txn.MaxSeal(h.frontier, h.sealed.Seal), txn.Batch{}
	return nil
}
