package backup

import (
	"context"
	"maps"
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A backup that followed the restored one may hold subjects that the cluster lacks. Each sequence advances past the
// values that such backups have drawn, so that it gives none of their keys to another subject.

// maxCounterValue leaves room for further reservations below the overflow of a counter.
const maxCounterValue = 1<<63 - 1<<40

// sequenceState is the sequences of a backup or of the cluster, as one region has them.
type sequenceState struct {
	region      txn.Home
	regionCount int
	catalog     *catalog.Catalog
	// counters holds the rows of the sequences by key.
	counters map[string]row.Row
	// ignoresQueue omits the calls of setval that the region has yet to publish.
	ignoresQueue bool
}

func (a *Agent) newSequenceState(c *catalog.Catalog) *sequenceState {
	return &sequenceState{region: a.region, regionCount: a.Topology.GetRegions().Count(), catalog: c, counters: map[string]row.Row{}}
}

// readSequences reads the counters of the homes that satisfy isSelected.
func (a *Agent) readSequences(ctx context.Context, p *restorePoint, isSelected func(txn.Home) bool) (*sequenceState, error) {
	s := a.newSequenceState(p.catalog)
	return s, p.visitRows(ctx, isSelected, func(found *archive.Row) error {
		if sql.IsCounterRow(found.Key) {
			s.counters[string(found.Key)] = slices.Clone(found.Row)
		}
		return nil
	})
}

// readClusterSequences reads only the counters of home Global.
func (a *Agent) readClusterSequences() (*sequenceState, error) {
	global, c, err := a.loadFreshEra()
	if err != nil {
		return nil, err
	}
	s := a.newSequenceState(c)
	for _, sequence := range c.ListSequences() {
		key := sql.BuildCounterKey(txn.Global, sequence.CounterID)
		s.counters[string(key)], _ = global.Get(key, 0) // a snapshot is in memory
	}
	return s, nil
}

func (s *sequenceState) getCounter(home txn.Home, sequence *catalog.Sequence) row.Row {
	return s.counters[string(sql.BuildCounterKey(home, sequence.CounterID))]
}

// getReset returns the last setval of sequence, or else its start.
func (s *sequenceState) getReset(sequence *catalog.Sequence) sql.Reservation {
	var queues txn.HomeSet
	if !s.ignoresQueue {
		queues = txn.NewHomeSet(s.region)
	}
	// A queue that cannot be decoded counts as empty.
	reset, _ := sql.ReadCommittedReservation(sequence.CounterID, queues, func(key txn.Key) (row.Row, error) { return s.counters[string(key)], nil })
	if reset.Generation == 0 {
		reset.Base = sequence.First
	}
	return reset
}

// findLastValue returns the last of the first count values of the region, or false if there is none.
func (s *sequenceState) findLastValue(sequence *catalog.Sequence, count int64) (int64, bool) {
	reset := s.getReset(sequence)
	// A reservation may extend past the bounds of the sequence.
	if count = min(count, s.countValues(sequence, func(int64) bool { return true })); count == 0 {
		return 0, false
	}
	return sequence.FindValue(s.region, s.regionCount, reset.Base, reset.SkippedCount, count-1)
}

// countValues returns the length of the longest prefix of the region's values that satisfy isCounted.
func (s *sequenceState) countValues(sequence *catalog.Sequence, isCounted func(int64) bool) int64 {
	reset := s.getReset(sequence)
	return int64(sort.Search(maxCounterValue, func(index int) bool {
		drawn, exists := sequence.FindValue(s.region, s.regionCount, reset.Base, reset.SkippedCount, int64(index))
		return !exists || !isCounted(drawn)
	}))
}

// countSkippedValues returns the lowest counter of the region that satisfies bounds.
func (s *sequenceState) countSkippedValues(sequence *catalog.Sequence, bounds []SequenceBound) (count int64) {
	for _, bound := range bounds {
		if bound.CounterID == sequence.CounterID && (bound.Home == s.region || isGlobal(bound.Home)) {
			count = max(count, s.countValues(sequence, func(drawn int64) bool { return drawn == bound.Last || (drawn < bound.Last) == (sequence.Increment > 0) }))
		}
	}
	return count
}

// visitBounds calls visit with what the sequences of s must skip because of the counters in newer of the sequences that satisfy
// isSelected. last and home are as in SequenceBound.
func (s *sequenceState) visitBounds(newer *sequenceState, isSelected func(*catalog.Sequence) bool, visit func(_ *catalog.Sequence, last int64, home txn.Home)) {
	newerSequences := slices.DeleteFunc(newer.catalog.ListSequences(), func(other *catalog.Sequence) bool { return !isSelected(other) })
	for _, sequence := range s.catalog.ListSequences() {
		if isSelected(sequence) {
			if last, exists := s.findLastValue(sequence, s.getReset(sequence).CountReservedValues(s.region, newer.getCounter(s.region, sequence))); exists {
				visit(sequence, last, s.region)
			}
		}
		for _, other := range newerSequences {
			if !s.isSameSequence(sequence, newer, other) {
				continue
			}
			otherReset := newer.getReset(other)
			if other.CounterID == sequence.CounterID && otherReset == s.getReset(sequence) {
				continue
			}
			// A setval or RESTART skips the keys of loaded rows, and may have given values to other regions.
			usedCount := max(otherReset.CountReservedValues(s.region, newer.getCounter(s.region, other)), otherReset.FindFloorIndex(other, s.region, s.regionCount))
			last, exists := newer.findLastValue(other, usedCount)
			if !exists {
				last = otherReset.Base - (1-otherReset.SkippedCount)*other.Increment
				exists = last == otherReset.Base || (last < otherReset.Base) == (other.Increment > 0)
			}
			if exists {
				visit(sequence, last, txn.Global)
			}
		}
	}
}

// isSameSequence reports whether other, a sequence of newer, is sequence or has replaced it.
func (s *sequenceState) isSameSequence(sequence *catalog.Sequence, newer *sequenceState, other *catalog.Sequence) bool {
	owner, otherOwner := s.catalog.GetTable(sequence.OwnerTable), newer.catalog.GetTable(other.OwnerTable)
	switch {
	case (sequence.Increment > 0) != (other.Increment > 0):
		return false
	case sequence.CounterID == other.CounterID || sequence.Schema == other.Schema && sequence.Name == other.Name:
		return true
	case owner == nil || otherOwner == nil:
		return sequence.ID == other.ID
	}
	return sequence.OwnerField == other.OwnerField && (owner.GetIdentity() == otherOwner.GetIdentity() || owner.GetSummary().Name == otherOwner.GetSummary().Name)
}

// importCounters writes counters, the homed rows of the sequences of p, advanced past the bounds of the request.
func (m *importer) importCounters(ctx context.Context, p *restorePoint, counters map[string]row.Row) error {
	s, err := m.readSequences(ctx, p, isGlobal)
	if err != nil {
		return err
	}
	for _, sequence := range s.catalog.ListSequences() {
		key, reset := string(sql.BuildCounterKey(m.region, sequence.CounterID)), s.getReset(sequence)
		if count := s.countSkippedValues(sequence, m.job.request.SequenceBounds); count > reset.CountReservedValues(m.region, counters[key]) {
			counters[key] = reset.EncodeCounter(m.region, count)
		}
		if slices.ContainsFunc(m.job.request.SequenceBounds, func(bound SequenceBound) bool { return bound.CounterID == sequence.CounterID }) {
			// A setval that p has queued is published after the restore, and must not rewind past the bounds.
			queueKey := string(sql.BuildCounterBacklogKey(m.region, sequence.CounterID))
			if counters[queueKey], err = sql.RemoveQueuedRewinds(counters[queueKey]); err != nil {
				return err
			} else if counters[queueKey] == nil {
				delete(counters, queueKey)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(counters)) {
		if err := m.prepareBatch(ctx, txn.Key(key).GetHome()); err != nil {
			return err
		}
		m.Put(txn.Key(key), counters[key])
	}
	return nil
}

// advanceSequences reserves the values up to bounds, which is safe while clients draw values.
func (a *Agent) advanceSequences(bounds []SequenceBound) error {
	s, err := a.readClusterSequences()
	if err != nil {
		return err
	}
	for _, sequence := range s.catalog.ListSequences() {
		// The first reservation is empty, and reads the counter.
		for skippedCount, count := s.countSkippedValues(sequence, bounds), int64(0); skippedCount > 0; {
			result, _, err := a.Gateway.WriteWithValues(txn.Position{}, sql.NewReservation(sequence.CounterID, count), nil)
			if err != nil {
				return err
			}
			if count = skippedCount - sql.DecodeReservation(result.GetBytes()).Index - count; count <= 0 {
				break
			}
		}
	}
	return nil
}
