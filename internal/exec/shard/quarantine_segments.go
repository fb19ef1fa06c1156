package shard

import "slices"

// quarantineSegments divides the entries of a blockedSet into segments of decreasing size. A new entry is merged only with the
// smaller ones, so it is sorted and sent a logarithmic number of times.
type quarantineSegments struct {
	// entries is parallel to published, which is immutable.
	entries   [][]*blockedEntry
	published []*Quarantine
	lastID    uint64
}

// update replaces the segments of which an entry has changed or ended, and adds the new entries.
func (q *quarantineSegments) update(s *blockedSet, request *QuarantineRequest) []*Quarantine {
	// Only the segment of a bulk write tells which of the listed adds are behind it.
	isSingle := request.IsSingleSegment
	for _, entry := range s.reached {
		if blocksPeers := entry.peerRound == s.round; blocksPeers != entry.blocksPeers {
			entry.blocksPeers, entry.isPublished = blocksPeers, false
		}
		isSingle = isSingle || entry.writes.bulkSpans != nil
	}
	kept := quarantineSegments{lastID: q.lastID}
	for i, entries := range q.entries {
		if slices.ContainsFunc(entries, func(entry *blockedEntry) bool { return entry.round != s.round || !entry.isPublished }) {
			for _, entry := range entries {
				entry.isPublished = false
			}
		} else {
			kept.entries, kept.published = append(kept.entries, entries), append(kept.published, q.published[i])
		}
	}
	var added []*blockedEntry
	for _, entry := range s.reached {
		if !entry.isPublished {
			entry.isPublished, added = true, append(added, entry)
		}
	}
	if added != nil {
		for last := len(kept.entries) - 1; last >= 0 && (isSingle || len(kept.entries[last]) <= 2*len(added)); last-- {
			added, kept.entries, kept.published = append(added, kept.entries[last]...), kept.entries[:last], kept.published[:last]
		}
		kept.lastID = max(q.lastID+1, uint64(request.Now))
		kept.entries, kept.published = append(kept.entries, added), append(kept.published, buildQuarantine(kept.lastID, added))
	}
	*q = kept
	return q.published
}
