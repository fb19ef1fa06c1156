package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// ownership is what a node knows of the owners of its zone's buckets. It is immutable.
type ownership struct {
	maps *placement.BucketMaps
	// newest applies in the newest era. retained is the division before it while nodes retain the rows that they have given away, or nil.
	newest, retained *placement.ZoneMap
}

// SetBucketMaps takes the maps of the newest era. It must follow each new era before the next Append or Run.
func (e *Engine) SetBucketMaps(maps *placement.BucketMaps) error {
	if e.ownership.Load().maps != maps {
		e.storeOwnership(maps)
	}
	return e.routeDeferredRecords()
}

func (e *nodeState) storeOwnership(maps *placement.BucketMaps) {
	state := maps.GetState(e.region)
	o := &ownership{maps: maps, newest: maps.GetZoneMap(e.Self, state.SwitchEra)}
	if state.Phase == placement.Switched {
		o.retained = maps.GetZoneMap(e.Self, state.SwitchEra-1)
	}
	e.ownership.Store(o)
}

// getZoneMap returns the owners in era, which is known.
func (e *nodeState) getZoneMap(era txn.Era) *placement.ZoneMap {
	o := e.ownership.Load()
	if era >= o.newest.FirstEra {
		return o.newest
	}
	return o.maps.GetZoneMap(e.Self, era)
}

func (e *nodeState) ownsKey(era txn.Era, key txn.Key) bool {
	return e.getZoneMap(era).GetKeyOwner(key) == e.Self
}

func (e *nodeState) ownsAnyBucket(era txn.Era, buckets []txn.Bucket) bool {
	owners := e.getZoneMap(era)
	return slices.ContainsFunc(buckets, func(bucket txn.Bucket) bool { return owners.GetOwner(bucket) == e.Self })
}

// ownsPartOf reports whether any key of span belongs to localHomes, and to this node at the position of t.
func (e *scheduler) ownsPartOf(t *transaction, span txn.Span) bool {
	return e.localHomes.Contains(span.Start.GetHome()) && slices.Contains(e.getZoneMap(t.position.Era).ListSpanOwners(span), e.Self)
}

// rowFilter hides the foreign rows of a node, which it stores but does not own. The zero value hides none.
type rowFilter struct {
	owners *placement.ZoneMap
	self   txn.NodeID
}

func (f rowFilter) isForeign(key txn.Key) bool {
	return f.owners != nil && f.owners.GetKeyOwner(key) != f.self
}

// SetHasForeignRows says whether this node may store rows of home that it does not own in some readable era.
func (e *Engine) SetHasForeignRows(home txn.Home, hasForeignRows bool) {
	e.homes[home].hasForeignRows.Store(hasForeignRows && e.Defect != ScanForeignRows)
}

// SetLacksRetainedRows says whether this node has started to delete the rows of home that it has given away, although phase
// placement.Deleting has not begun.
func (e *Engine) SetLacksRetainedRows(home txn.Home, lacksRows bool) {
	e.homes[home].lacksRetainedRows.Store(lacksRows)
}

// buildRowFilter returns the filter of a scan in era. The caller holds the latch or takes a turn.
func (e *homeEngine) buildRowFilter(era txn.Era) rowFilter {
	if !e.hasForeignRows.Load() {
		return rowFilter{}
	}
	return rowFilter{owners: e.getZoneMap(era), self: e.Self}
}

// rowCurrency says how far a node's rows can answer a read. The era of the read's position selects the owners, in every mode.
type rowCurrency uint8

const (
	// rowsCurrent means that the node executes all writes to the rows.
	rowsCurrent rowCurrency = iota
	// rowsFrozen means that the home has passed a switch, after which other nodes may have written some of them.
	rowsFrozen
	// rowsGone means that the node lacks rows, or has missed erasures that the read must observe.
	rowsGone
)

func (e *homeEngine) classifyRows(request *ReadRequest) rowCurrency {
	o := e.ownership.Load()
	// Any node answers a probe, whose key belongs to no relation.
	if o.newest.FirstEra == 0 || request.Span.Start.GetRelation() == 0 {
		return rowsCurrent
	}
	owners := e.getZoneMap(request.Position.Era)
	bucket, isSingle := request.Span.GetSingleBucket()
	isKept := isSingle && o.newest.GetOwner(bucket) == e.Self
	switch {
	case isSingle && owners.GetOwner(bucket) != e.Self:
		return rowsGone
	case owners == o.newest || isKept && (owners == o.retained || request.Mode == ReadGuessing):
		return rowsCurrent
	case owners != o.retained || e.lacksRetainedRows.Load() || request.Barrier.Era >= o.newest.FirstEra:
		return rowsGone
	case e.frontier.Era >= o.newest.FirstEra:
		return rowsFrozen
	}
	return rowsCurrent
}
