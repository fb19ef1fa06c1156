package commit

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// fence governs the records that are tagged with one view and name home.
type fence struct {
	home txn.Home
	// quorum is that of the view.
	quorum int
	// witnesses is those of the view when the fence opened, without home.
	witnesses  txn.HomeSet
	partitions []fencePartition
}

type fencePartition struct {
	// unreported is the witnesses whose report is missing.
	unreported txn.HomeSet
	// limit is the highest seal that the reports of a quorum of witnesses reached before the fence closed.
	limit txn.Seal
	// reports is in descending order of highest. Copies of Views share it, so it is never changed in place.
	reports []witnessReport
}

// witnessReport summarizes the reports of one witness.
type witnessReport struct {
	witness txn.Home
	// first is the seal of its first report, and so an upper bound on its certificates for the fenced view.
	first, highest txn.Seal
}

// isClosed reports whether, in every partition, fewer than f.quorum witnesses can have certified a seal above the limit.
func (f *fence) isClosed() bool {
	return !slices.ContainsFunc(f.partitions, func(p fencePartition) bool {
		return p.unreported.Count()+p.countFirstReportsAbove(p.limit) >= f.quorum
	})
}

// getLimit returns the seal through which the reports certify the home. It is final once f is closed.
func (f *fence) getLimit() txn.Seal {
	limit := f.partitions[0].limit
	for _, p := range f.partitions[1:] {
		limit = txn.MinSeal(limit, p.limit)
	}
	return limit
}

func (p *fencePartition) countFirstReportsAbove(seal txn.Seal) (count int) {
	for _, report := range p.reports {
		if seal.Less(report.first) {
			count++
		}
	}
	return count
}

func (p *fencePartition) findReportIndex(witness txn.Home) int {
	return slices.IndexFunc(p.reports, func(report witnessReport) bool { return report.witness == witness })
}

func (p *fencePartition) addReport(witness txn.Home, seal txn.Seal, quorum int) {
	p.unreported, p.reports = p.unreported.Without(witness), slices.Clone(p.reports)
	if index := p.findReportIndex(witness); index >= 0 {
		p.reports[index].highest = txn.MaxSeal(p.reports[index].highest, seal)
	} else {
		p.reports = append(p.reports, witnessReport{witness: witness, first: seal, highest: seal})
	}
	slices.SortStableFunc(p.reports, func(a, b witnessReport) int { return b.highest.Compare(a.highest) })
	if len(p.reports) >= quorum {
		p.limit = txn.MaxSeal(p.limit, p.reports[quorum-1].highest)
	}
}

// needsReport reports whether a report of seal by witness could help to certify a record below endEra, or to close the fence.
func (p *fencePartition) needsReport(witness txn.Home, seal txn.Seal, endEra txn.Era) bool {
	known := p.limit
	if index := p.findReportIndex(witness); index >= 0 {
		known = txn.MaxSeal(known, p.reports[index].highest)
	}
	return known.Less(seal) && (known.Era < endEra || p.countFirstReportsAbove(known) > 0)
}
