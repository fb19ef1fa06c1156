package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A backup that followed the restored one may hold subjects that the cluster lacks. Each sequence advances past the
// values that such backups have drawn, so that it gives none of their keys to another subject.

// sequenceState is the sequences of a backup or of the cluster, as one region has them.
type sequenceState struct {
	region      txn.Home
	regionCount int
	catalog     *catalog.Catalog
	// counters holds the rows of the sequences by key.
	counters map[string]row.Row
	// ignoresQueue omits the calls of setval that the region has yet to publish.
	ignoresQueue bool
	// versions holds the result of catalog.Catalog.ReadSequenceVersion by CounterID. Only readClusterSequences sets it.
	versions map[int64]catalog.Version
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
	s.versions = map[int64]catalog.Version{}
	for _, sequence := range c.ListSequences() {
		key := sql.BuildCounterKey(txn.Global, sequence.CounterID)
		s.counters[string(key)], _ = global.Get(key, 0) // a snapshot is in memory
		if s.versions[sequence.CounterID], err = c.ReadSequenceVersion(workspace.NewBuffer(global), sequence); err != nil {
			return nil, err
		}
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
	return s.getReset(sequence).CountValues(sequence, s.region, s.regionCount, isCounted)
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

// findResetBound returns the last value that the current setval or RESTART of sequence has skipped, or that the region has drawn
// since. Such a reset skips the keys of loaded rows, and may have given values to other regions.
func (s *sequenceState) findResetBound(sequence *catalog.Sequence) (last int64, exists bool) {
	reset := s.getReset(sequence)
	drawnCount := reset.CountReservedValues(s.region, s.getCounter(s.region, sequence))
	if !s.leavesValues(sequence, reset) {
		// The reset may have been a mistake, so boundReader.addKeyBounds reads the keys that it has skipped.
		return s.findLastValue(sequence, drawnCount)
	} else if last, exists = s.findLastValue(sequence, max(drawnCount, reset.FindFloorIndex(sequence, s.region, s.regionCount))); exists {
		return last, true
	}
	last = reset.Base - (1-reset.SkippedCount)*sequence.Increment
	return last, last == reset.Base || (last < reset.Base) == (sequence.Increment > 0)
}

// leavesValues reports whether any region has a value of sequence after reset.
func (s *sequenceState) leavesValues(sequence *catalog.Sequence, reset sql.Reservation) bool {
	for region := range txn.Home(s.regionCount) {
		if _, exists := sequence.FindValue(region, s.regionCount, reset.Base, max(reset.SkippedCount, reset.GetFloor(region)), 0); exists {
			return true
		}
	}
	return false
}

// listExhaustedSequences returns the names of the sequences in which bounds skip all values of the region.
func (s *sequenceState) listExhaustedSequences(bounds []SequenceBound) (names []string) {
	for _, sequence := range s.catalog.ListSequences() {
		if count := s.countSkippedValues(sequence, bounds); count > 0 && count == s.countValues(sequence, func(int64) bool { return true }) {
			names = append(names, catalog.FormatName(sequence.Schema, sequence.Name))
		}
	}
	return names
}

// isSameSequence reports whether other, a sequence of a newer catalog, is sequence or has replaced it.
func isSameSequence(sequence, other *catalog.SequenceEntry) bool {
	switch {
	case (sequence.Increment > 0) != (other.Increment > 0):
		return false
	case sequence.CounterID == other.CounterID || sequence.Name == other.Name && sequence.Schema == other.Schema:
		return true
	case sequence.OwnerName == "" || other.OwnerName == "":
		return sequence.ID == other.ID
	}
	return sequence.OwnerField == other.OwnerField && (sequence.OwnerIdentity == other.OwnerIdentity || sequence.OwnerName == other.OwnerName)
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
		// Every node of a recovery makes this call, so it sets a minimum instead of adding a distance.
		skip := sql.CounterSkip{Generation: s.getReset(sequence).GetCounterGeneration(s.region), Index: s.countSkippedValues(sequence, bounds)}
		if skip.Index == 0 {
			continue
		} else if _, _, err := a.Gateway.WriteWithValues(txn.Position{}, sql.NewAllocation(sql.AllocateNext, sequence.CounterID, 0, skip), nil); err != nil {
			return err
		}
	}
	return nil
}
