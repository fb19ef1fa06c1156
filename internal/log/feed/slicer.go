package feed

import (
	"math"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// slicer divides batches among all their subscribers in one pass over the records. A slice has the records
// that its node has submitted, and those with a bucket that it owns or is about to own. A batch of an unknown era is not divided.
// Between calls it retains only indexes, so no personal value stays in memory.
type slicer struct {
	topology *placement.Topology
	// getKnownOwners is the argument of Publisher.SetOwnerSource.
	getKnownOwners func() (*placement.BucketMaps, txn.Era)
	// recipientIndexes maps a node to 1 + its index in selections, or to 0.
	recipientIndexes []int32
	zones            []slicedZone
	selections       []selection
	buckets          []txn.Bucket
}

// slicedZone is a zone that has a recipient.
type slicedZone struct {
	// location has Index 0.
	location placement.Location
	// These apply to the current batch. nextOwners is nil unless a move was copying.
	owners     *placement.ZoneMap
	nextOwners *placement.Owners
}

func newSlicer(topology *placement.Topology) slicer {
	getInitialMaps := sync.OnceValue(func() *placement.BucketMaps { return placement.NewBucketMaps(topology) })
	return slicer{topology: topology, getKnownOwners: func() (*placement.BucketMaps, txn.Era) { return getInitialMaps(), math.MaxUint32 }}
}

// SetOwnerSource makes p slice by the maps that getKnownOwners returns, with the last era that they cover. Any goroutine
// may call that. Without it, the buckets must never move.
func (p *Publisher) SetOwnerSource(getKnownOwners func() (*placement.BucketMaps, txn.Era)) {
	p.slicer.getKnownOwners = getKnownOwners
}

// The lists of a batch that a slice has a subset of.
const (
	entryList = iota
	verdictList
	repairedResultList
	listCount
)

// selection holds the ascending indexes of one recipient's elements in each list.
type selection [listCount][]int32

// replaceBatches gives each of responses, which have the same batches, its recipient's slices of them.
func (s *slicer) replaceBatches(responses []outgoingResponse) error {
	maps, knownEra := s.getKnownOwners()
	if !slices.ContainsFunc(responses, func(outgoing outgoingResponse) bool { return s.isInShardedZone(maps, outgoing.recipient) }) {
		return nil
	}
	s.setRecipients(responses)
	defer s.clearRecipients(responses)
	batches := responses[0].batches
	for i := range responses {
		responses[i].batches = slices.Clone(batches)
	}
	var entries []txn.Entry
	var sections [][]byte
	for batchIndex, encoded := range batches {
		if raftlog.IsPurged(encoded.Personal) {
			continue // The subscriber needs only the marker.
		}
		whole, err := encoded.decode(len(encoded.Personal) > 0)
		if err != nil {
			return err
		} else if whole.Batch.Seal.Era > knownEra {
			continue
		}
		if err := s.selectElements(&whole.Batch, maps); err != nil {
			return err
		}
		for i := 0; i < len(responses) && whole.Batch.HasRecords(); i++ {
			slice, selected := whole.Batch, &s.selections[i]
			entries = appendSelected(entries[:0], slice.Entries, selected[entryList])
			slice.Entries = entries
			slice.Verdicts = appendSelected(nil, slice.Verdicts, selected[verdictList])
			slice.RepairedResults = appendSelected(nil, slice.RepairedResults, selected[repairedResultList])
			if sections = sections[:0]; whole.Personal != nil {
				sections = appendSelected(sections, whole.Personal, selected[entryList])
			}
			responses[i].batches[batchIndex] = EncodeBatch(&slice, sections)
		}
	}
	return nil
}

func (s *slicer) isInShardedZone(maps *placement.BucketMaps, node txn.NodeID) bool {
	members := maps.GetZoneMap(node, math.MaxUint32).Members
	return len(members) > 1 || members[0] != node
}

func (s *slicer) setRecipients(responses []outgoingResponse) {
	if s.recipientIndexes == nil {
		s.recipientIndexes = make([]int32, s.topology.GetMaxNodeID()+1)
	}
	s.zones, s.selections = s.zones[:0], slices.Grow(s.selections[:0], len(responses))[:len(responses)]
	for i := range responses {
		s.recipientIndexes[responses[i].recipient] = int32(i + 1)
		location := s.topology.GetLocation(responses[i].recipient)
		if location.Index = 0; !slices.ContainsFunc(s.zones, func(zone slicedZone) bool { return zone.location == location }) {
			s.zones = append(s.zones, slicedZone{location: location})
		}
	}
}

func (s *slicer) clearRecipients(responses []outgoingResponse) {
	for i := range responses {
		s.recipientIndexes[responses[i].recipient] = 0
	}
}

func (s *slicer) selectElements(batch *txn.Batch, maps *placement.BucketMaps) (err error) {
	hasSwitched := false
	for i := range s.zones {
		zone := &s.zones[i]
		zone.owners, zone.nextOwners = maps.GetZoneMap(s.topology.GetNode(zone.location), batch.Seal.Era), maps.GetNextOwners(zone.location.Region, batch.Seal.Era)
		hasSwitched = hasSwitched || zone.owners.FirstEra > 0
	}
	for i := range s.selections {
		for list, indexes := range s.selections[i] {
			s.selections[i][list] = indexes[:0]
		}
	}
	for i := range batch.Entries {
		var origin txn.NodeID
		if origin, s.buckets, err = txn.PeekRouting(batch.Entries[i].Record, s.buckets[:0]); err != nil {
			return err
		}
		era := batch.Seal.Era
		if hasSwitched {
			// PeekRouting has read the same fields without an error.
			if header, _ := txn.PeekHeader(batch.Entries[i].Record); header.IsCrossBorder() {
				era = header.Position.Era
			}
		}
		s.selectForOwners(entryList, i, s.buckets, maps, era)
		s.selectForNode(entryList, i, origin)
	}
	for i := range batch.Verdicts {
		s.selectForOwners(verdictList, i, batch.Verdicts[i].Buckets, maps, batch.Verdicts[i].Position.Era)
	}
	for i := range batch.RepairedResults {
		s.selectForNode(repairedResultList, i, batch.RepairedResults[i].ID.Origin)
	}
	return nil
}

// selectForOwners takes an empty list for all buckets. era is that of the element, which for a cross-border record may lie on
// either side of the batch's.
func (s *slicer) selectForOwners(list, index int, buckets []txn.Bucket, maps *placement.BucketMaps, era txn.Era) {
	for i := 0; i < len(s.selections) && len(buckets) == 0; i++ {
		s.selections[i].addIndex(list, index)
	}
	for _, zone := range s.zones {
		if era < zone.owners.FirstEra {
			zone.owners = maps.GetZoneMap(zone.owners.Members[0], era)
		}
		for _, bucket := range buckets {
			s.selectForNode(list, index, zone.owners.GetOwner(bucket))
			if zone.nextOwners != nil {
				zone.location.Index = int(zone.nextOwners[bucket%txn.BucketCount])
				s.selectForNode(list, index, s.topology.GetNode(zone.location))
			}
		}
	}
}

func (s *slicer) selectForNode(list, index int, node txn.NodeID) {
	if int(node) < len(s.recipientIndexes) && s.recipientIndexes[node] != 0 {
		s.selections[s.recipientIndexes[node]-1].addIndex(list, index)
	}
}

func (s *selection) addIndex(list, index int) {
	if indexes := s[list]; len(indexes) == 0 || indexes[len(indexes)-1] != int32(index) {
		s[list] = append(indexes, int32(index))
	}
}

func appendSelected[T any](result, elements []T, indexes []int32) []T {
	result = slices.Grow(result, len(indexes))
	for _, index := range indexes {
		result = append(result, elements[index])
	}
	return result
}
