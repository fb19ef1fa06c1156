package sim

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/commit"
)

// fenceOracle evaluates the fences of the complete global log for one record at a time, in the way of
// models/commit_rule. It shares only the encoding of proposals with package commit, and knows nothing
// of certificates: whatever the nodes commit on a certificate must also lie below every fence.
type fenceOracle struct {
	topology *placement.Topology
	// members holds the members of view txn.InitialView + index.
	members []txn.HomeSet
	// log holds the reports and the effective view changes, in order.
	log []commit.Proposal
	// raisedView is the first view whose quorum exceeds 1, or 0.
	raisedView txn.ViewNumber
}

func (o *fenceOracle) getNewestView() txn.ViewNumber {
	return txn.InitialView + txn.ViewNumber(len(o.members)-1)
}

// countMemberChanges returns the number of removals and readmissions.
func (o *fenceOracle) countMemberChanges() int {
	return len(slices.Compact(slices.Clone(o.members))) - 1
}

func (o *fenceOracle) observe(record *txn.Record) error {
	p, err := commit.DecodeProposal(record)
	switch members := o.members[len(o.members)-1]; {
	case err != nil:
		return err
	case p.Kind == commit.Report:
		o.log = append(o.log, p)
	case p.View != o.getNewestView():
	case p.Kind == commit.RaiseQuorum && o.raisedView == 0:
		o.members, o.raisedView = append(o.members, members), p.View+1
	case p.Kind == commit.Readmit && !members.Contains(p.Home):
		o.members, o.log = append(o.members, members.With(p.Home)), append(o.log, p)
	case p.Kind == commit.Remove && members.Contains(p.Home) && members.Count() > 2:
		o.members, o.log = append(o.members, members.Without(p.Home)), append(o.log, p)
	}
	return nil
}

// checkTag requires a cross-border record to name only home world and members of its view.
func (o *fenceOracle) checkTag(header *txn.Header) error {
	if header.View > o.getNewestView() || header.Homes.Without(o.topology.GetWorld())&^o.members[header.View-txn.InitialView] != 0 {
		return fmt.Errorf("record %v names homes %b, which are not all in its view %d", header.ID, header.Homes, header.View)
	}
	return nil
}

// isFencedOff reports whether the fence of one of a record's homes closed below it.
func (o *fenceOracle) isFencedOff(header *txn.Header) bool {
	for home := range header.Homes.All() {
		if header.IsCrossBorder() && o.isFencedOffAt(home, header) {
			return true
		}
	}
	return false
}

func (o *fenceOracle) isFencedOffAt(home txn.Home, header *txn.Header) bool {
	if o.raisedView != 0 && header.View >= o.raisedView {
		return o.isFencedOffByMajority(home, header)
	}
	type mirror struct {
		region    txn.Home
		partition uint8
	}
	witnesses, partitionCount := o.members[header.View-txn.InitialView].Without(home), o.topology.GetPartitionCount(home)
	isOpen, reported, covered := false, map[mirror]bool{}, map[uint8]bool{}
	for _, p := range o.log {
		switch {
		case p.Kind == commit.Readmit:
			if !isOpen {
				witnesses = witnesses.With(p.Home).Without(home)
			}
		case p.Home != home:
		case p.Kind == commit.Remove:
			isOpen = isOpen || p.View >= header.View
		case isOpen && p.View > header.View && witnesses.Contains(p.Witness):
			if reported[mirror{p.Witness, p.Partition}] = true; p.Seal.Covers(header.Position) {
				covered[p.Partition] = true
			}
			if len(reported) == witnesses.Count()*partitionCount {
				return len(covered) < partitionCount
			}
		}
	}
	return false
}

// isFencedOffByMajority is isFencedOffAt for the views from raisedView on.
func (o *fenceOracle) isFencedOffByMajority(home txn.Home, header *txn.Header) bool {
	regionCount := o.topology.GetRegions().Count()
	majorityCount := regionCount/2 + 1
	// reports holds the reported seals by partition and witness.
	isOpen, reports := false, map[uint8]map[txn.Home][]txn.Seal{}
	for _, p := range o.log {
		isOpen = isOpen || p.Kind == commit.Remove && p.Home == home && p.View >= header.View
		if !isOpen || p.Kind != commit.Report || p.Home != home || p.View <= header.View {
			continue
		}
		if reports[p.Partition] == nil {
			reports[p.Partition] = map[txn.Home][]txn.Seal{}
		}
		reports[p.Partition][p.Witness] = append(reports[p.Partition][p.Witness], p.Seal)
		closedCount, isCovered := 0, true
		for _, byWitness := range reports {
			var first, highest []txn.Seal
			for _, seals := range byWitness {
				first, highest = append(first, seals[0]), append(highest, slices.MaxFunc(seals, txn.Seal.Compare))
			}
			if len(first) < majorityCount {
				continue
			}
			slices.SortFunc(first, txn.Seal.Compare)
			slices.SortFunc(highest, txn.Seal.Compare)
			// A partition is closed once a majority of the regions froze at or below its limit.
			if limit := highest[len(highest)-(regionCount-majorityCount)]; !limit.Less(first[majorityCount-1]) {
				closedCount, isCovered = closedCount+1, isCovered && limit.Covers(header.Position)
			}
		}
		if closedCount == o.topology.GetPartitionCount(home) {
			return !isCovered
		}
	}
	return false
}

// checkFencedOutcomes requires that no fenced record was acknowledged, and that every gateway that
// stayed up has learned of its fenced records, unless it had abandoned them.
func (s *simulation) checkFencedOutcomes() error {
	statuses := map[txn.ID]shard.Status{}
	for _, a := range s.attempts {
		statuses[a.outcome.ID] = a.outcome.Status
	}
	for _, logged := range s.observer.listRecords() {
		id := logged.record.ID
		switch status, isComplete := statuses[id]; {
		case status == shard.StatusNotSequenced || !s.observer.fences.isFencedOff(&logged.record.Header):
		case status != executor.StatusUnknown:
			return fmt.Errorf("record %v was acknowledged with status %d, but a fence aborts it", id, status)
		case !isComplete && s.nodes[id.Origin-1].bootCount == 0:
			return fmt.Errorf("the gateway of record %v did not learn of its fence", id)
		}
	}
	return nil
}
