package feed

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// slicer divides batches among all their subscribers in one pass over the records, by the rule of placement.Topology.IsInSlice.
// Between calls it retains only indexes, so no personal value stays in memory.
type slicer struct {
	topology *placement.Topology
	// recipientIndexes maps a node to 1 + its index in selections, or to 0.
	recipientIndexes []int32
	// zoneNodes has one node of each zone that has a recipient.
	zoneNodes  []txn.NodeID
	selections []selection
	buckets    []txn.Bucket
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
	if !slices.ContainsFunc(responses, s.isInShardedZone) {
		return nil
	}
	s.setRecipients(responses)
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
		if err == nil {
			err = s.selectElements(&whole.Batch)
		}
		if err != nil {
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

func (s *slicer) isInShardedZone(outgoing outgoingResponse) bool {
	location := s.topology.GetLocation(outgoing.recipient)
	return len(s.topology.ListZoneNodes(location.Region, location.Zone)) > 1
}

func (s *slicer) setRecipients(responses []outgoingResponse) {
	if s.recipientIndexes == nil {
		s.recipientIndexes = make([]int32, s.topology.GetNodeCount()+1)
	}
	clear(s.recipientIndexes)
	s.zoneNodes, s.selections = s.zoneNodes[:0], slices.Grow(s.selections[:0], len(responses))[:len(responses)]
	for i := range responses {
		s.recipientIndexes[responses[i].recipient] = int32(i + 1)
		if zoneNode := s.topology.GetBucketOwner(responses[i].recipient, 0); !slices.Contains(s.zoneNodes, zoneNode) {
			s.zoneNodes = append(s.zoneNodes, zoneNode)
		}
	}
}

func (s *slicer) selectElements(batch *txn.Batch) (err error) {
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
		s.selectForOwners(entryList, i, s.buckets)
		s.selectForNode(entryList, i, origin)
	}
	for i := range batch.Verdicts {
		s.selectForOwners(verdictList, i, batch.Verdicts[i].Buckets)
	}
	for i := range batch.RepairedResults {
		s.selectForNode(repairedResultList, i, batch.RepairedResults[i].ID.Origin)
	}
	return nil
}

// selectForOwners takes an empty list for all buckets.
func (s *slicer) selectForOwners(list, index int, buckets []txn.Bucket) {
	for i := 0; i < len(s.selections) && len(buckets) == 0; i++ {
		s.selections[i].addIndex(list, index)
	}
	for _, zoneNode := range s.zoneNodes {
		for _, bucket := range buckets {
			s.selectForNode(list, index, s.topology.GetBucketOwner(zoneNode, bucket))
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
