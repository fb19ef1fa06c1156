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
	keys keyList
	// roles is parallel to keys.accesses.
	roles []accessRole
	spans []txn.SpanAccess
	// lastRowScans repeats those of spans in which a reverse scan has ended at its first row or found none, up to maxTailCount.
	lastRowScans []txn.Span
	// isWindow has those of spans that AddWindows has declared.
	isWindow map[windowID]bool
	// takenHomes leaves out the homes that only a Probe has touched.
	homes, takenHomes txn.HomeSet
}

func (a *Accesses) hasKey(key txn.Key) bool { return a.keys.findKey(key) >= 0 }

func (a *Accesses) addHome(home txn.Home) {
	a.homes, a.takenHomes = a.homes.With(home), a.takenHomes.With(home)
}

// combineModes returns the weakest mode that permits both a and b.
func combineModes(a, b txn.Mode) txn.Mode {
	if a == b {
		return a
	}
	return txn.Write
}

func (a *Accesses) declareKey(key txn.Key, mode txn.Mode) {
	a.mergeKey(txn.KeyAccess{Key: key, Mode: mode}, roleRow, nil)
}

func (a *Accesses) declareAdd(key txn.Key, deltas []row.Delta) {
	access := txn.KeyAccess{Key: key, Mode: txn.Add}
	for _, delta := range deltas {
		access.Bounds = append(access.Bounds, newAddBound(delta))
	}
	a.mergeKey(access, roleRow, sumBounds)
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

// mergeKey keeps the first role of a key, unless the new one is roleDelete.
func (a *Accesses) mergeKey(access txn.KeyAccess, role accessRole, combine boundCombiner) {
	if access.Key.GetHome() == txn.Global {
		return
	}
	// A Probe may have declared the key without taking its home.
	a.addHome(access.Key.GetHome())
	keyIndex := a.keys.findKey(access.Key)
	if keyIndex < 0 {
		keyIndex, a.roles = a.keys.appendKey(access.Key, access.Mode), append(a.roles, role)
	} else if role == roleDelete {
		a.roles[keyIndex] = role
	}
	merged := &a.keys.accesses[keyIndex]
	if merged.Mode == txn.Write {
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
		a.spans = append(a.spans, txn.SpanAccess{Span: span, Mode: mode})
		a.addHome(span.Start.GetHome())
	}
}

// CollectHomes returns the homes that a touches.
func (a *Accesses) CollectHomes() txn.HomeSet { return a.homes }

// CollectTakenHomes returns the homes that the execution has touched outside a Probe.
func (a *Accesses) CollectTakenHomes() txn.HomeSet { return a.takenHomes }

// KeepHomes removes the accesses to all other homes.
func (a *Accesses) KeepHomes(homes txn.HomeSet) {
	if a.homes&^homes == 0 {
		return
	}
	all := *a
	*a = Accesses{lastRowScans: all.lastRowScans}
	for i, access := range all.keys.accesses {
		if homes.Contains(access.Key.GetHome()) {
			a.mergeKey(access, all.roles[i], uniteBounds)
		}
	}
	for _, access := range all.spans {
		if homes.Contains(access.Start.GetHome()) {
			a.declareSpan(access.Span, access.Mode)
		}
	}
}

// CountKeys returns the number of single keys in a.
func (a *Accesses) CountKeys() int { return len(a.keys.accesses) }

// Unite makes a cover everything that other covers.
func (a *Accesses) Unite(other *Accesses) {
	a.keys.accesses = slices.Grow(a.keys.accesses, max(other.CountKeys()-a.CountKeys(), 0))
	for i, access := range other.keys.accesses {
		a.mergeKey(access, other.roles[i], uniteBounds)
	}
	a.lastRowScans = append(a.lastRowScans, other.lastRowScans...)
	a.spans, a.homes = append(a.spans, other.spans...), a.homes|other.homes
}

func (a *Accesses) sortKeys() []txn.KeyAccess {
	keys := a.keys.copyAccesses(len(a.keys.accesses))
	if a.keys.isUnsorted {
		slices.SortFunc(keys, func(a, b txn.KeyAccess) int { return bytes.Compare(a.Key, b.Key) })
	}
	return keys
}

// BuildFootprint returns the accesses in the normal form that txn.Footprint requires. Spans that
// overlap are merged with the stronger of their modes.
func (a *Accesses) BuildFootprint() txn.Footprint {
	var footprint txn.Footprint
	spans := slices.Clone(a.spans)
	slices.SortFunc(spans, func(a, b txn.SpanAccess) int { return bytes.Compare(a.Start, b.Start) })
	footprint.Spans = spans[:0]
	for _, access := range spans {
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
