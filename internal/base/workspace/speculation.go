package workspace

import (
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxSlackExponent bounds the slack of an add, in either direction, to 1<<maxSlackExponent - 1.
const maxSlackExponent = 56

// MaxCopyingKeyCount bounds the keys of a write set that copies a reference between two of its rows.
const MaxCopyingKeyCount = 32

// Speculation is the outcome of a record that commits, at any position at which ReadSet holds.
type Speculation struct {
	// ReadSet has the frontier of the record's PersonalHome.
	ReadSet txn.ReadSet
	Writes  txn.WriteSet
	// Inputs encodes the rows of ReadSet for RestoreObservations. It is empty if they are large or include a span.
	Inputs []byte
	// Results stays at the gateway.
	Results []byte
	// Checksums covers the rows of ReadSet.
	Checksums []PageChecksum
	frontiers homeFrontiers
	coldAdds  []coldAdd
}

// Evaluator runs the program of one record on store, exactly as a shard does.
type Evaluator func(store kv.Store) (results []byte, isCommit bool, err error)

// keyUse is what a speculation knows about one declared key, and what it depends on.
type keyUse struct {
	// version is Provenance.Version.
	version                      txn.Position
	isObserved, isInSpan, isRead bool
	// isColdAdd is set if the write set assigns the sum of its bounded add.
	isColdAdd bool
	// The slack of a key with mode Add is 1<<exponent - 1 in each direction.
	lowSlackExponent, highSlackExponent uint8
}

// speculativeStore is a Replay that notes which inputs the execution depends on, and refuses those that were not observed.
type speculativeStore struct {
	Replay
	inputs Inputs
	uses   []keyUse
	// These are the buffers of widenRow.
	lowRow, highRow row.Row
	shifts          []row.Delta
}

// MaySpeculate is false if Speculate returns nil whatever else is observed. Only a shard can write a span, as an erasure
// does, or return the personal values at a record's position.
func (o *Observations) MaySpeculate(record *txn.Record) bool {
	return !o.isDiscarded && !record.ReturnsPersonal &&
		!slices.ContainsFunc(record.Footprint.Spans, func(access txn.SpanAccess) bool { return access.Mode != txn.Read })
}

// Speculate replays record on the observed rows, and on global, the Global home in era. It returns
// nil unless the record commits and its owners could install its writes.
func (o *Observations) Speculate(record *txn.Record, era txn.Era, global Source, evaluate Evaluator) *Speculation {
	if !o.MaySpeculate(record) {
		return nil
	}
	inputs, uses, isComplete := o.buildInputs(&record.Footprint)
	store := &o.store
	store.inputs, store.uses = inputs, uses
	defer store.clearExecution()
	if !isComplete || record.InputLimit.IsExceededBy(inputs.Measure(&record.Footprint)) {
		return nil
	}
	store.Reset(record, &store.inputs, global)
	results, isCommit, err := evaluate(store)
	// A write set has only declared keys.
	if err != nil || !isCommit || store.HasWrites() {
		return nil
	}
	for i, effect := range store.GetEffects() {
		// The write set describes the row that it supersedes, so that row must still be current.
		uses[i].isRead = uses[i].isRead || uses[i].isObserved && effect.IsWritten
	}
	if store.hasCopiedReference() {
		return nil
	}
	coldAdds := store.assignColdAdds(o)
	return &Speculation{
		ReadSet: txn.ReadSet{Era: era, UnreadGlobalBits: ^store.declared.globalReads, Frontier: o.frontiers.getFrontier(record.PersonalHome), Reads: store.listReads()},
		Results: results, frontiers: o.frontiers, coldAdds: coldAdds,
		Writes: store.buildWriteSet(store.buildAssignment), Inputs: store.encodeInputs(), Checksums: o.checksums,
	}
}

// clearExecution drops the references of s to rows, and keeps the capacity of its lists.
func (s *speculativeStore) clearExecution() {
	s.Release()
	clear(s.inputs.Keys)
	clear(s.uses)
	s.inputs, s.uses = Inputs{Keys: s.inputs.Keys[:0]}, s.uses[:0]
}

// buildAssignment describes the write of value to the declared key with index.
func (s *speculativeStore) buildAssignment(index int, value row.Row) txn.Assignment {
	use, previous := &s.uses[index], s.inputs.Keys[index].Row
	assignment := txn.Assignment{Row: value, WasAbsent: use.isRead && previous == nil}
	if previous != nil && use.version != (txn.Position{}) {
		assignment.Undo = txn.NewUndo(use.version, previous, value)
	}
	return assignment
}

// markRead fails if the declared key with index has no input.
func (s *speculativeStore) markRead(index int) error {
	use := &s.uses[index]
	if !use.isObserved {
		return kv.ErrStaleGuess
	}
	if !use.isRead {
		use.isRead, use.lowSlackExponent, use.highSlackExponent = true, maxSlackExponent, maxSlackExponent
	}
	return nil
}

// Get implements kv.Store.
func (s *speculativeStore) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	if index, isDeclared := s.declared.record.Footprint.FindKey(key); isDeclared {
		if err := s.markRead(index); err != nil {
			return nil, err
		}
	}
	return s.Replay.Get(key, flags)
}

// Add implements kv.Store.
func (s *speculativeStore) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	footprint := &s.declared.record.Footprint
	index, isDeclared := footprint.FindKey(key)
	if !isDeclared {
		return kv.ErrStaleGuess
	}
	if err := s.markRead(index); err != nil {
		return err
	}
	if footprint.Keys[index].Mode != txn.Add {
		return s.Replay.Add(key, deltas, decide)
	}
	return s.Replay.Add(key, deltas, func(low, high row.Row) (kv.Decision, error) {
		s.limitSlack(index, low, high, decide)
		return decide(low, high)
	})
}

// limitSlack lowers the slack of the key with index until decide gives one answer over the widened interval.
func (s *speculativeStore) limitSlack(index int, low, high row.Row, decide func(low, high row.Row) (kv.Decision, error)) {
	use, bounds := &s.uses[index], s.declared.record.Footprint.Keys[index].Bounds
	isDecided := func(lowExponent, highExponent uint8) bool {
		lowest, lowestFits := s.widenRow(&s.lowRow, low, bounds, -computeSlack(lowExponent))
		highest, highestFits := s.widenRow(&s.highRow, high, bounds, computeSlack(highExponent))
		if !lowestFits || !highestFits {
			return false
		}
		decision, err := decide(lowest, highest)
		return err == nil && decision != kv.Ambiguous
	}
	if !isDecided(use.lowSlackExponent, use.highSlackExponent) {
		use.lowSlackExponent = findHighestExponent(use.lowSlackExponent, func(exponent uint8) bool { return isDecided(exponent, 0) })
		use.highSlackExponent = findHighestExponent(use.highSlackExponent, func(exponent uint8) bool { return isDecided(use.lowSlackExponent, exponent) })
	}
}

func computeSlack(exponent uint8) int64 { return 1<<exponent - 1 }

// findHighestExponent returns the highest exponent from 1 to limit that satisfies isValid, or 0.
func findHighestExponent(limit uint8, isValid func(uint8) bool) uint8 {
	if isValid(limit) {
		return limit
	}
	return uint8(sort.Search(int(limit), func(exponent int) bool { return !isValid(uint8(exponent + 1)) }))
}

// widenRow returns base with amount added to each field of bounds, in the memory of buffer.
func (s *speculativeStore) widenRow(buffer *row.Row, base row.Row, bounds []txn.AddBound, amount int64) (_ row.Row, fits bool) {
	if base == nil {
		return nil, true
	}
	s.shifts = s.shifts[:0]
	for _, bound := range bounds {
		s.shifts = append(s.shifts, row.Delta{Field: bound.Field, Amount: amount})
	}
	const maxGrowthBytes = 9
	*buffer, fits = base.AppendWithDeltas(slices.Grow((*buffer)[:0], len(base)+maxGrowthBytes*len(bounds)), s.shifts)
	return *buffer, fits
}

// hasCopiedReference reports whether a written row has a reference whose value is neither in the record's personal
// section nor in a row that it replaces in the same bucket. Those are the only values that an owner has when it installs a write set.
func (s *speculativeStore) hasCopiedReference() bool {
	for i, effect := range s.GetEffects() {
		for reference := range effect.Row.IterateReferences() {
			if reference.Owner != s.declared.record.ReferenceOwner && !s.inputs.Keys[i].Row.RefersTo(reference) && !s.replacesHolder(i, reference) {
				return true
			}
		}
	}
	return false
}

// replacesHolder reports whether a row with reference is replaced in the bucket of the declared key with index.
func (s *speculativeStore) replacesHolder(index int, reference txn.Reference) bool {
	keys := s.declared.record.Footprint.Keys
	if len(keys) > MaxCopyingKeyCount || clusterversion.GetActive() < 6 {
		return false
	}
	target := keys[index].Key
	for i, effect := range s.GetEffects() {
		if key := keys[i].Key; effect.IsWritten && s.inputs.Keys[i].Row.RefersTo(reference) && key.GetHome() == target.GetHome() && key.GetBucket() == target.GetBucket() {
			return true
		}
	}
	return false
}

func (s *speculativeStore) listReads() txn.Footprint {
	footprint := &s.declared.record.Footprint
	reads := txn.Footprint{Spans: footprint.Spans}
	for i, use := range s.uses {
		if !use.isRead || use.isInSpan {
			continue
		}
		access := txn.KeyAccess{Key: footprint.Keys[i].Key}
		for _, bound := range footprint.Keys[i].Bounds {
			slack := txn.AddBound{Field: bound.Field, Min: -computeSlack(use.lowSlackExponent), Max: computeSlack(use.highSlackExponent)}
			if !use.isColdAdd {
				access.Mode, access.Bounds = txn.Add, append(access.Bounds, slack)
			}
		}
		if reads.Keys == nil {
			reads.Keys = make([]txn.KeyAccess, 0, len(s.uses)-i)
		}
		reads.Keys = append(reads.Keys, access)
	}
	return reads
}

// buildWriteSet returns the effects on the declared keys.
func (r *Replay) buildWriteSet(buildAssignment func(index int, value row.Row) txn.Assignment) txn.WriteSet {
	const typicalHeaderBytes = 16
	effects, byteCount := r.GetEffects(), 0
	for i := range effects {
		byteCount += typicalHeaderBytes + len(effects[i].Row)
	}
	writes := txn.WriteSet{Keys: make([]txn.KeyAccess, 0, len(effects)), Assignments: make(codec.Writer, 0, byteCount)}
	for i, effect := range effects {
		access := txn.KeyAccess{Key: r.declared.record.Footprint.Keys[i].Key}
		if effect.IsWritten {
			access.Mode = txn.Write
			buildAssignment(i, effect.Row).Encode(&writes.Assignments)
		}
		for _, delta := range effect.Deltas {
			access.Mode, access.Bounds = txn.Add, append(access.Bounds, newAddBound(delta))
		}
		if access.Mode != txn.Read {
			writes.Keys = append(writes.Keys, access)
		}
	}
	return writes
}

// LoadWriteSet replaces the execution of a resolved record: it makes the record's write set the effects.
func (r *Replay) LoadWriteSet() error {
	assignments := codec.NewReader(r.declared.record.Program)
	for i, access := range r.declared.record.Footprint.Keys {
		if access.Mode == txn.Write {
			r.declared.effects[i] = Effect{IsWritten: true, Row: txn.DecodeAssignment(&assignments).Row}
			continue
		}
		start := len(r.deltas)
		r.deltas = appendDeltas(r.deltas, access.Bounds)
		r.declared.effects[i].Deltas = slices.Clip(r.deltas[start:])
	}
	return assignments.Finish()
}

// appendDeltas appends the amounts that the bounds of a write set stand for.
func appendDeltas(deltas []row.Delta, bounds []txn.AddBound) []row.Delta {
	for _, bound := range bounds {
		deltas = append(deltas, row.Delta{Field: bound.Field, Amount: bound.Min + bound.Max})
	}
	return deltas
}
