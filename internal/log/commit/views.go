package commit

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// MinMemberCount is the size of the smallest view: a home and one witness.
const MinMemberCount = 2

// View is a numbered set of live regions. A cross-border record is tagged with the view of its
// position's era, so a partition that has entered a later view's era drops its fragments as late.
type View struct {
	Number   txn.ViewNumber
	Members  txn.HomeSet
	FirstEra txn.Era
	// Quorum is the number of witnesses that must certify each home of a record.
	Quorum int
}

type viewState struct {
	View
	// witnesses is Members and the regions readmitted since. Without the latter, the cut of one member of a view
	// of two would leave the records of the other in doubt, although it is in a majority. If Quorum exceeds 1
	// it is all regions, so that every majority can close every fence.
	witnesses txn.HomeSet
	fences    []fence
}

func (v *viewState) findFence(home txn.Home) *fence {
	for i := range v.fences {
		if v.fences[i].home == home {
			return &v.fences[i]
		}
	}
	return nil
}

// removal is the latest removal of one home. It outlives the views that it fenced, because another
// node may hold those views longer than this one and still await this region's reports.
type removal struct {
	// view is the view that the removal installed, or 0.
	view txn.ViewNumber
	// reported holds, by partition, the regions that have reported since.
	reported []txn.HomeSet
}

// Views is the views and fences that a prefix of the global log defines. It is immutable.
type Views struct {
	// views is consecutive and never empty.
	views    []viewState
	removals []removal // by home
}

// NewViews returns the state before any proposal.
func NewViews(topology *placement.Topology) *Views {
	v := &Views{views: []viewState{{View: View{Number: txn.InitialView, Members: topology.GetRegions(), Quorum: 1}, witnesses: topology.GetRegions()}}}
	for home := range topology.GetRegions().All() {
		v.removals = append(v.removals, removal{reported: make([]txn.HomeSet, topology.GetPartitionCount(home))})
	}
	return v
}

// GetNewest returns the last view installed. Its first era may not have started yet.
func (v *Views) GetNewest() View { return v.views[len(v.views)-1].View }

// SelectTag returns the tag of a record whose position lies in era, and the homes that it may name:
// those that neither that view nor a later one excludes. It may name none until RaiseQuorum has taken effect.
func (v *Views) SelectTag(era txn.Era) (txn.ViewNumber, txn.HomeSet) {
	homes := v.GetNewest().Members
	for i := len(v.views) - 1; i >= 0; i-- {
		if homes &= v.views[i].Members; v.views[i].FirstEra <= era {
			if v.views[i].Quorum < placement.ComputeWitnessQuorum(len(v.removals)) {
				homes = 0
			}
			return v.views[i].Number, homes
		}
	}
	return v.views[0].Number, 0
}

// findView returns nil if the view is not installed yet or has been dropped.
func (v *Views) findView(number txn.ViewNumber) *viewState {
	if first := v.views[0].Number; number >= first && number <= v.GetNewest().Number {
		return &v.views[number-first]
	}
	return nil
}

// IsFencedOff reports whether a closed fence aborts a cross-border record.
func (v *Views) IsFencedOff(header *txn.Header) bool {
	view := v.findView(header.View)
	return view != nil && slices.ContainsFunc(view.fences, func(f fence) bool {
		return header.Homes.Contains(f.home) && f.isClosed() && !f.getLimit().Covers(header.Position)
	})
}

// Apply returns the state after a proposal in the batch that opens era. It returns v itself if the
// proposal is void.
func (v *Views) Apply(era txn.Era, p Proposal) *Views {
	if int(p.Home) >= len(v.removals) {
		return v
	}
	if p.Kind == Report {
		return v.applyReport(p)
	}
	newest := v.GetNewest()
	installed := View{Number: newest.Number + 1, Members: newest.Members, FirstEra: era, Quorum: newest.Quorum}
	switch p.Kind {
	case Remove:
		installed.Members = newest.Members.Without(p.Home)
	case RaiseQuorum:
		installed.Quorum = placement.ComputeWitnessQuorum(len(v.removals))
	default:
		installed.Members = newest.Members.With(p.Home)
	}
	isUnchanged := installed.Members == newest.Members && installed.Quorum == newest.Quorum
	if p.View != newest.Number || isUnchanged || installed.Members.Count() < MinMemberCount {
		return v
	}
	next := v.clone()
	if p.Kind == Remove {
		next.openFences(p.Home, installed.Number)
	}
	if p.Kind == Readmit {
		for i := range next.views {
			next.views[i].witnesses = next.views[i].witnesses.With(p.Home)
		}
	}
	witnesses := installed.Members
	if installed.Quorum > 1 {
		witnesses = 1<<len(v.removals) - 1
	}
	next.views = append(next.views, viewState{View: installed, witnesses: witnesses})
	return next
}

func (v *Views) openFences(home txn.Home, installed txn.ViewNumber) {
	removed := &v.removals[home]
	removed.view = installed
	clear(removed.reported)
	for i := range v.views {
		if view := &v.views[i]; view.Members.Contains(home) && view.findFence(home) == nil {
			witnesses := view.witnesses.Without(home)
			partitions := slices.Repeat([]fencePartition{{unreported: witnesses}}, len(removed.reported))
			view.fences = append(view.fences, fence{home: home, quorum: view.Quorum, witnesses: witnesses, partitions: partitions})
		}
	}
}

func (v *Views) applyReport(p Proposal) *Views {
	if p.Witness == p.Home || int(p.Witness) >= len(v.removals) || int(p.Partition) >= len(v.removals[p.Home].reported) {
		return v
	}
	next := v.clone()
	if removed := &next.removals[p.Home]; p.View >= removed.view {
		removed.reported[p.Partition] = removed.reported[p.Partition].With(p.Witness)
	}
	for i := range next.views {
		view := &next.views[i]
		if f := view.findFence(p.Home); f != nil && !f.isClosed() && view.Number < p.View && f.witnesses.Contains(p.Witness) {
			f.partitions[p.Partition].addReport(p.Witness, p.Seal, f.quorum)
		}
	}
	return next
}

// GetFreeze returns the view below which every mirror of home must be frozen.
func (v *Views) GetFreeze(home txn.Home) txn.ViewNumber { return v.removals[home].view }

// NeedsReport reports whether witness should report that its mirror of stream has reached seal: it has
// not reported since the home's latest removal, or seal would certify more under an open fence.
func (v *Views) NeedsReport(witness txn.Home, stream txn.Stream, seal txn.Seal) bool {
	removed := &v.removals[stream.Home]
	if removed.view == 0 || witness == stream.Home {
		return false
	}
	if !removed.reported[stream.Partition].Contains(witness) {
		return true
	}
	for i := range v.views {
		if f := v.views[i].findFence(stream.Home); f != nil && f.witnesses.Contains(witness) && !v.isSettled(i, f) {
			if f.partitions[stream.Partition].needsReport(witness, seal, v.views[i+1].FirstEra) {
				return true
			}
		}
	}
	return false
}

// isSettled reports whether no further report can matter to f, a fence of v.views[index]: it is closed,
// or its reports cover every era of the view. A fenced view is never the newest.
func (v *Views) isSettled(index int, f *fence) bool {
	return f.isClosed() || f.getLimit().Era >= v.views[index+1].FirstEra
}

// DropBefore returns the state without the views that ended before oldestEra and whose fences are
// settled. Nodes drop at different times, which is safe because no view's fences depend on another view.
func (v *Views) DropBefore(oldestEra txn.Era) *Views {
	count := 0
	for count+1 < len(v.views) && v.views[count+1].FirstEra <= oldestEra &&
		!slices.ContainsFunc(v.views[count].fences, func(f fence) bool { return !v.isSettled(count, &f) }) {
		count++
	}
	if count == 0 {
		return v
	}
	return &Views{views: slices.Clone(v.views[count:]), removals: v.removals}
}

func (v *Views) clone() *Views {
	next := &Views{views: slices.Clone(v.views), removals: slices.Clone(v.removals)}
	for i := range next.views {
		fences := slices.Clone(next.views[i].fences)
		for j := range fences {
			fences[j].partitions = slices.Clone(fences[j].partitions)
		}
		next.views[i].fences = fences
	}
	for i := range next.removals {
		next.removals[i].reported = slices.Clone(next.removals[i].reported)
	}
	return next
}
