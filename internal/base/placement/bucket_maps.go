package placement

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Phase is the stage of a region's move of buckets. The numbers are part of the log's format.
type Phase uint8

// A move passes through the phases in this order, and then returns to Stable. A canceled one skips Switched.
const (
	// Stable means that no move is in progress.
	Stable Phase = iota
	// Copying means that the destinations copy rows, and follow their changes.
	Copying
	// Switched means that the destinations own the buckets, and the sources retain the rows as of the switch.
	Switched
	// Deleting means that nodes delete the rows that they do not own.
	Deleting
)

// String returns the name of p in lower case.
func (p Phase) String() string { return [...]string{"stable", "copying", "switched", "deleting"}[p] }

// MapState is one version of a region's bucket map.
type MapState struct {
	// Version counts the steps that have taken effect.
	Version uint64
	Phase   Phase
	// Owners applies from SwitchEra on.
	Owners    *Owners
	SwitchEra txn.Era
	// Origin and Target are the owners before and after the move, which started in CopyEra. They are nil in phase Stable.
	Origin, Target *Owners
	CopyEra        txn.Era
}

// GetSetCount returns the number of replica sets up to the last that has a part in the move. The phase is not Stable.
func (s *MapState) GetSetCount() int {
	return int(max(slices.Max(s.Origin[:]), slices.Max(s.Target[:]))) + 1
}

// MapStep is a record of the global log that takes the map of its origin's region to the next phase.
type MapStep struct {
	// Version is the MapState.Version that the step replaces. It has no effect on any other.
	Version uint64
	Phase   Phase
	// Target is set only if Phase is Copying.
	Target *Owners
}

// ownership is one element of a region's history of owners.
type ownership struct {
	copyEra txn.Era
	owners  *Owners
	zones   [ZonesPerRegion]*ZoneMap
}

type regionMaps struct {
	state MapState
	// history is in ascending order of eras, and starts with the initial division.
	history []ownership
}

// BucketMaps is the owners of the buckets in every region and era, as far as a prefix of the global log determines
// them. It is immutable. Owners change only between eras, so all nodes and homes switch at one position.
type BucketMaps struct {
	topology *Topology
	regions  []regionMaps
}

// NewBucketMaps returns the maps of a cluster that has never moved a bucket.
func NewBucketMaps(topology *Topology) *BucketMaps {
	m := &BucketMaps{topology: topology}
	for region := range topology.GetRegions().All() {
		var initial ownership
		for zone := range initial.zones {
			nodes := topology.ListInitialZoneNodes(region, zone)
			initial.owners = NewModuloOwners(len(nodes))
			initial.zones[zone] = newZoneMap(0, nodes, initial.owners)
		}
		m.regions = append(m.regions, regionMaps{state: MapState{Owners: initial.owners}, history: []ownership{initial}})
	}
	return m
}

// GetState returns the newest version of the map of region.
func (m *BucketMaps) GetState(region txn.Home) *MapState { return &m.regions[region].state }

// IsInitial reports whether no region has ever started a move.
func (m *BucketMaps) IsInitial() bool {
	return !slices.ContainsFunc(m.regions, func(region regionMaps) bool { return region.state.Version > 0 })
}

// findOwnership returns the index in r.history that applies in era.
func (r *regionMaps) findOwnership(era txn.Era) int {
	index := len(r.history) - 1
	for era < r.history[index].zones[0].FirstEra {
		index--
	}
	return index
}

// GetZoneMap returns the owners in the zone of node during era. The result is final only if m covers that era.
func (m *BucketMaps) GetZoneMap(node txn.NodeID, era txn.Era) *ZoneMap {
	location := m.topology.GetLocation(node)
	region := &m.regions[location.Region]
	return region.history[region.findOwnership(era)].zones[location.Zone]
}

// GetNextOwners returns the owners in region to which a move was copying during era, or nil. A move switches only after
// every home has entered its CopyEra. So the records of a batch in era that lie in a later one belong to the owners of era
// or to these, however far ahead their positions are.
func (m *BucketMaps) GetNextOwners(region txn.Home, era txn.Era) *Owners {
	r := &m.regions[region]
	if next := r.findOwnership(era) + 1; next < len(r.history) && r.history[next].copyEra <= era {
		return r.history[next].owners
	}
	if r.state.Phase == Copying && r.state.CopyEra <= era {
		return r.state.Target
	}
	return nil
}

// ApplyStep returns the maps after a step that origin has submitted, and that opens era. It returns m if the step is outdated or invalid.
func (m *BucketMaps) ApplyStep(origin txn.NodeID, era txn.Era, step MapStep) *BucketMaps {
	if !m.topology.HasNode(origin) {
		return m
	}
	region := m.topology.GetLocation(origin).Region
	next := m.regions[region]
	state := &next.state
	switch {
	case step.Version != state.Version:
		return m
	case state.Phase == Stable && step.Phase == Copying && m.isValid(region, step.Target):
		state.Origin, state.Target, state.CopyEra = state.Owners, step.Target, era
	case state.Phase == Copying && step.Phase == Switched && era > state.CopyEra:
		state.Owners, state.SwitchEra = state.Target, era
		next.history = append(slices.Clip(next.history), m.newOwnership(region, state.CopyEra, era, state.Target))
	case (state.Phase == Copying || state.Phase == Switched) && step.Phase == Deleting:
	case state.Phase == Deleting && step.Phase == Stable:
		state.Origin, state.Target = nil, nil
	default:
		return m
	}
	state.Version, state.Phase = state.Version+1, step.Phase
	applied := &BucketMaps{topology: m.topology, regions: slices.Clone(m.regions)}
	applied.regions[region] = next
	return applied
}

// isValid reports whether region has a replica set, with a node in each zone, for every owner.
func (m *BucketMaps) isValid(region txn.Home, owners *Owners) bool {
	zones := &m.topology.zones[region]
	return owners != nil && int(slices.Max(owners[:])) < len(zones[0]) &&
		!slices.ContainsFunc(zones[:], func(nodes []txn.NodeID) bool { return len(nodes) != len(zones[0]) })
}

func (m *BucketMaps) newOwnership(region txn.Home, copyEra, firstEra txn.Era, owners *Owners) ownership {
	o := ownership{copyEra: copyEra, owners: owners}
	for zone, nodes := range m.topology.zones[region] {
		o.zones[zone] = newZoneMap(firstEra, nodes, owners)
	}
	return o
}

func encodeOwners(w *codec.Writer, owners *Owners) {
	if w.PutBool(owners != nil); owners != nil {
		for _, index := range owners {
			w.PutUint(uint64(index))
		}
	}
}

func decodeOwners(r *codec.Reader) *Owners {
	if !r.GetBool() {
		return nil
	}
	owners := new(Owners)
	for bucket := range owners {
		owners[bucket] = uint16(r.GetUint())
	}
	return owners
}

// Encode appends s.
func (s MapStep) Encode(w *codec.Writer) {
	w.PutUint(s.Version)
	w.PutByte(byte(s.Phase))
	encodeOwners(w, s.Target)
}

// DecodeMapStep consumes a MapStep.
func DecodeMapStep(r *codec.Reader) MapStep {
	step := MapStep{Version: r.GetUint(), Phase: Phase(r.GetByte()), Target: decodeOwners(r)}
	if step.Phase > Deleting {
		r.Fail()
	}
	return step
}

// Encode appends m.
func (m *BucketMaps) Encode(w *codec.Writer) {
	for _, region := range m.regions {
		MapStep{Version: region.state.Version, Phase: region.state.Phase, Target: region.state.Target}.Encode(w)
		encodeOwners(w, region.state.Origin)
		w.PutUint(uint64(region.state.CopyEra))
		codec.PutList(w, region.history[1:], func(o ownership, w *codec.Writer) {
			w.PutUint(uint64(o.copyEra))
			w.PutUint(uint64(o.zones[0].FirstEra))
			encodeOwners(w, o.owners)
		})
	}
}

// DecodeBucketMaps consumes the BucketMaps of a cluster with topology.
func DecodeBucketMaps(r *codec.Reader, topology *Topology) *BucketMaps {
	m := NewBucketMaps(topology)
	for region := range topology.GetRegions().All() {
		maps, step := &m.regions[region], DecodeMapStep(r)
		state := &maps.state
		state.Version, state.Phase, state.Target, state.Origin, state.CopyEra = step.Version, step.Phase, step.Target, decodeOwners(r), txn.Era(r.GetUint())
		for range r.GetCount() {
			copyEra, firstEra, owners := txn.Era(r.GetUint()), txn.Era(r.GetUint()), decodeOwners(r)
			if !m.isValid(region, owners) {
				r.Fail()
				break
			}
			state.Owners, state.SwitchEra, maps.history = owners, firstEra, append(maps.history, m.newOwnership(region, copyEra, firstEra, owners))
		}
	}
	return m
}
