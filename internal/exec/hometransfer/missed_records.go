package hometransfer

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxRangeCount bounds a timeRanges. Beyond it, the two oldest ranges merge.
const maxRangeCount = 32

// timeRange is the times from first through last.
type timeRange struct{ first, last txn.Time }

func (r *timeRange) extend(other timeRange) {
	r.first, r.last = min(r.first, other.first), max(r.last, other.last)
}

func (r timeRange) encode(w *codec.Writer) {
	putTime(r.first, w)
	putTime(r.last, w)
}

func decodeTimeRange(r *codec.Reader) timeRange {
	return timeRange{first: getTime(r), last: getTime(r)}
}

// timeRanges is a superset of the ranges that were added. It has about one element for each copy.
type timeRanges []timeRange

func (s *timeRanges) addRange(added timeRange) {
	if last := len(*s) - 1; last >= 0 && added.first <= (*s)[last].last.Add(txn.MaxRecordLifetime) {
		(*s)[last].extend(added)
	} else if *s = append(*s, added); len(*s) > maxRangeCount {
		(*s)[1].extend((*s)[0])
		*s = (*s)[1:]
	}
}

// findMissedExpiries returns the element of e.missed for the records of homes that a gateway of origin has submitted, or nil if
// this region keeps none of their outcomes that a copy can replace.
func (e *Endpoint) findMissedExpiries(origin txn.Home, homes txn.HomeSet) *timeRanges {
	if origin != e.region && homes != txn.NewHomeSet(e.Topology.GetWorld()) {
		return nil
	}
	return &e.missed[origin]
}

// MayHaveMissed reports whether a record may have executed without this node,
// because a copy took the place of its replay. That never happens to one that names the region's home.
func (e *Endpoint) MayHaveMissed(header *txn.Header) bool {
	missed := e.findMissedExpiries(e.Topology.GetLocation(header.ID.Origin).Region, header.Homes)
	return missed != nil && header.Homes&^e.Topology.GetHomes().Without(e.region) == 0 &&
		slices.ContainsFunc(*missed, func(r timeRange) bool { return r.first <= header.Expiry && header.Expiry <= r.last })
}

func (e *Endpoint) noteDiscarded(header *txn.Header) {
	if missed := e.findMissedExpiries(e.Topology.GetLocation(header.ID.Origin).Region, header.Homes); missed != nil {
		missed.addRange(timeRange{first: header.Expiry, last: header.Expiry})
	}
}

// noteSkipped notes the records that the log of home has after executedTime, which expire after it too. lastExpiries is
// links.expiries of the copy.
func (e *Endpoint) noteSkipped(home txn.Home, executedTime txn.Time, lastExpiries []txn.Time) {
	for origin, last := range lastExpiries {
		if missed := e.findMissedExpiries(txn.Home(origin), txn.NewHomeSet(home)); missed != nil && last > executedTime {
			missed.addRange(timeRange{first: executedTime, last: last})
		}
	}
}

func (e *Endpoint) encodeMissed(w *codec.Writer) {
	codec.PutList(w, e.missed, func(missed timeRanges, w *codec.Writer) { codec.PutList(w, missed, timeRange.encode) })
}

// restoreMissed runs once e.importedSeals is restored.
func (e *Endpoint) restoreMissed(r *codec.Reader, stateVersion byte) {
	if stateVersion >= 3 {
		e.missed = e.decodeMissed(r)
		return
	}
	// Earlier versions kept no outcome of another region's write to home world, and no ticket of theirs asks for one.
	e.missed = make([]timeRanges, e.homeCount)
	e.missed[e.region] = timeRanges{decodeTimeRange(r)}
}

// ExportHistory appends what a later owner of this node's buckets must know of the records that this node has executed or missed.
func (e *Endpoint) ExportHistory(w *codec.Writer) {
	e.encodeMissed(w)
	codec.PutList(w, e.links, links.encode)
}

// InheritHistory consumes what ExportHistory appended at another node of the region, and adds it to this node's.
func (e *Endpoint) InheritHistory(r *codec.Reader) {
	for origin, inherited := range e.decodeMissed(r) {
		ranges := slices.Concat(e.missed[origin], inherited)
		slices.SortFunc(ranges, func(a, b timeRange) int { return cmp.Compare(a.first, b.first) })
		e.missed[origin] = nil
		for _, added := range ranges {
			e.missed[origin].addRange(added)
		}
	}
	for home, inherited := range e.decodeLinksByHome(r) {
		e.links[home].merge(inherited)
	}
}

func (e *Endpoint) decodeMissed(r *codec.Reader) []timeRanges {
	return getFixedList(r, e.homeCount, func(r *codec.Reader) timeRanges { return codec.GetList(r, decodeTimeRange) })
}

func (e *Endpoint) decodeLinksByHome(r *codec.Reader) []links {
	return getFixedList(r, e.homeCount, func(r *codec.Reader) links { return decodeLinks(r, e.homeCount) })
}
