package workspace

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Accesses accumulates a footprint. The zero value is empty. Keys of the Global home are left out,
// because they are constant within an era.
type Accesses struct {
	keys  keyList
	spans []txn.SpanAccess
	homes txn.HomeSet
}

// combineModes returns the weakest mode that permits both a and b.
func combineModes(a, b txn.Mode) txn.Mode {
	if a == b {
		return a
	}
	return txn.Write
}

func (a *Accesses) declareKey(key txn.Key, mode txn.Mode) {
	a.mergeKey(txn.KeyAccess{Key: key, Mode: mode}, nil)
}

func (a *Accesses) declareAdd(key txn.Key, deltas []row.Delta) {
	access := txn.KeyAccess{Key: key, Mode: txn.Add}
	for _, delta := range deltas {
		access.Bounds = append(access.Bounds, newAddBound(delta))
	}
	a.mergeKey(access, sumBounds)
}

func newAddBound(delta row.Delta) txn.AddBound {
	return txn.AddBound{Field: delta.Field, Min: min(delta.Amount, 0), Max: max(delta.Amount, 0)}
}

// boundCombiner merges two bounds on one field. It returns false if the result overflows.
type boundCombiner func(a, b txn.AddBound) (txn.AddBound, bool)

// sumBounds covers two adds of one execution.
func sumBounds(a, b txn.AddBound) (txn.AddBound, bool) {
	low, lowFits := row.AddChecked(a.Min, b.Min)
	high, highFits := row.AddChecked(a.Max, b.Max)
	return txn.AddBound{Field: a.Field, Min: low, Max: high}, lowFits && highFits
}

// uniteBounds covers the adds of either of two executions.
func uniteBounds(a, b txn.AddBound) (txn.AddBound, bool) {
	return txn.AddBound{Field: a.Field, Min: min(a.Min, b.Min), Max: max(a.Max, b.Max)}, true
}

func (a *Accesses) mergeKey(access txn.KeyAccess, combine boundCombiner) {
	if access.Key.GetHome() == txn.Global {
		return
	}
	merged := a.keys.findKey(access.Key)
	if merged == nil {
		merged, a.homes = a.keys.appendKey(access.Key, access.Mode), a.homes.With(access.Key.GetHome())
	} else if merged.Mode == txn.Write {
		return
	}
	merged.Mode = combineModes(merged.Mode, access.Mode)
	for _, bound := range access.Bounds {
		index := slices.IndexFunc(merged.Bounds, func(other txn.AddBound) bool { return other.Field == bound.Field })
		if index < 0 {
			merged.Bounds = append(merged.Bounds, bound)
			continue
		}
		var fits bool
		if merged.Bounds[index], fits = combine(merged.Bounds[index], bound); !fits {
			merged.Mode = txn.Write
		}
	}
	if merged.Mode != txn.Add {
		merged.Bounds = nil
	}
}

func (a *Accesses) declareSpan(span txn.Span, mode txn.Mode) {
	if span.Start.GetHome() != txn.Global && !span.IsEmpty() {
		a.spans, a.homes = append(a.spans, txn.SpanAccess{Span: span, Mode: mode}), a.homes.With(span.Start.GetHome())
	}
}

// CollectHomes returns the homes that a touches.
func (a *Accesses) CollectHomes() txn.HomeSet { return a.homes }

// CountKeys returns the number of single keys in a.
func (a *Accesses) CountKeys() int { return len(a.keys.accesses) }

// Unite makes a cover everything that other covers.
func (a *Accesses) Unite(other *Accesses) {
	a.keys.accesses = slices.Grow(a.keys.accesses, max(other.CountKeys()-a.CountKeys(), 0))
	for _, access := range other.sortKeys() {
		a.mergeKey(access, uniteBounds)
	}
	a.spans, a.homes = append(a.spans, other.spans...), a.homes|other.homes
}

func (a *Accesses) sortKeys() []txn.KeyAccess {
	keys := append([]txn.KeyAccess{}, a.keys.accesses...)
	if a.keys.isUnsorted {
		slices.SortFunc(keys, func(a, b txn.KeyAccess) int { return bytes.Compare(a.Key, b.Key) })
	}
	return keys
}

// BuildFootprint returns the accesses in the normal form that txn.Footprint requires. Spans that
// overlap are merged with the stronger of their modes.
func (a *Accesses) BuildFootprint() txn.Footprint {
	var footprint txn.Footprint
	slices.SortFunc(a.spans, func(a, b txn.SpanAccess) int { return bytes.Compare(a.Start, b.Start) })
	for _, access := range a.spans {
		last := len(footprint.Spans) - 1
		if last < 0 || bytes.Compare(footprint.Spans[last].End, access.Start) < 0 {
			footprint.Spans = append(footprint.Spans, access)
			continue
		}
		merged := &footprint.Spans[last]
		merged.Mode = combineModes(merged.Mode, access.Mode)
		if bytes.Compare(merged.End, access.End) < 0 {
			merged.End = access.End
		}
	}
	keys := a.sortKeys()
	footprint.Keys = keys[:0]
	for _, access := range keys {
		if index, isCovered := footprint.FindSpan(access.Key); isCovered {
			if access.Mode == txn.Read || footprint.Spans[index].Mode == txn.Write {
				continue
			}
			access.Mode, access.Bounds = txn.Write, nil
		}
		footprint.Keys = append(footprint.Keys, access)
	}
	return footprint
}
