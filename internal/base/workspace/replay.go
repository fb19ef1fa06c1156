package workspace

import (
	"bytes"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/smallmap"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// ErrAmbiguousAdd stops an execution whose outcome depends on where in an interval a value lies.
// Replay.AmbiguousIndex names the key. The execution is repeated once the exact row is known.
var ErrAmbiguousAdd = errors.New("bounded add needs the exact row")

// KeyInput is the row at a declared key, just below the transaction's position. If High is not nil,
// earlier bounded adds are pending, and each integer field lies between its values in Row and High.
type KeyInput struct {
	Row, High row.Row
}

// Inputs is everything that a transaction may read outside the Global home.
type Inputs struct {
	// Keys is parallel to Footprint.Keys.
	Keys []KeyInput
	// SpanRows is the rows in Footprint.Spans, in key order, other than those of Streamed. A tail needs only its last row.
	SpanRows []Write
	// Streamed, if set, supplies rows in Footprint.Spans on demand.
	Streamed Source
}

func (in *Inputs) findSpanRow(key txn.Key) (int, bool) {
	return slices.BinarySearchFunc(in.SpanRows, key, func(input Write, key txn.Key) int {
		return bytes.Compare(input.Key, key)
	})
}

func (in *Inputs) getSpanRow(key txn.Key) row.Row {
	if index, exists := in.findSpanRow(key); exists {
		return in.SpanRows[index].Row
	}
	return nil
}

// Measure returns the size of the inputs of footprint, without the streamed ones.
func (in *Inputs) Measure(footprint *txn.Footprint) (size txn.InputSize) {
	for i, input := range in.Keys {
		size.AddKeyRow(footprint.Keys[i].Mode, len(input.Row))
	}
	for _, input := range in.SpanRows {
		if !footprint.IsInTail(input.Key) {
			size.AddSpanRow(input.Key, len(input.Row))
		}
	}
	return size
}

// Effect is what an execution did to one declared key.
type Effect struct {
	// IsWritten applies to a key with mode Write, and then Row is its new value.
	IsWritten bool
	Row       row.Row
	// Deltas applies to a key with mode Add, and holds the total for each field.
	Deltas []row.Delta
}

// Replay is the kv.Store of a shard. It fails with kv.ErrStaleGuess when an execution leaves its
// footprint. It can be reused through Reset.
type Replay struct {
	// Buffer holds the writes to keys that only a span declares, and to undeclared keys of txn.OrderedChangeRelation.
	Buffer
	declared declaredRows
	// writableBuckets is nil until mayWriteBucketOf needs it.
	writableBuckets map[homeBucket]bool
	// AmbiguousIndex is the index in Footprint.Keys that caused ErrAmbiguousAdd.
	AmbiguousIndex int
	// ErasedSpans lists the arguments of Erase.
	ErasedSpans []txn.Span
	// BlindSpanIndexes lists the elements of Footprint.Spans that TryEraseBlindly has accepted.
	BlindSpanIndexes []int
	// deltas holds the Deltas of the effects.
	deltas []row.Delta
	// remainingHolders is the number of further rows that may hold each value. Its keys are from hashReference.
	remainingHolders smallmap.Map[uint64, uint32]
}

// Reset prepares r to execute record on inputs and on global, the Global home in the record's era.
func (r *Replay) Reset(record *txn.Record, inputs *Inputs, global Source) {
	keyCount := len(record.Footprint.Keys)
	clear(r.declared.effects)
	effects := slices.Grow(r.declared.effects[:0], keyCount)[:keyCount]
	*r = Replay{declared: declaredRows{record: record, inputs: inputs, global: global, effects: effects}, deltas: r.deltas[:0]}
	r.source = &r.declared
}

// Release drops the references to the inputs and effects of the last execution.
func (r *Replay) Release() {
	clear(r.declared.effects)
	*r = Replay{declared: declaredRows{effects: r.declared.effects[:0]}, deltas: r.deltas}
}

// GetEffects returns the effects on Footprint.Keys. They are valid until the next Reset.
func (r *Replay) GetEffects() []Effect { return r.declared.effects }

// Scan implements kv.Store. Only the declared part of span is known, so a scan that does not stop
// inside that part has left the footprint.
func (r *Replay) Scan(span txn.Span, flags kv.Flags, visit Visitor) error {
	if span.IsEmpty() || span.Start.GetHome() == txn.Global {
		return r.Buffer.Scan(span, flags, visit)
	}
	known, err := r.declared.clipSpan(span, flags&kv.Reverse != 0)
	if err != nil {
		return err
	}
	proceed := true
	err = r.Buffer.Scan(known, flags, func(key txn.Key, value row.Row) (_ bool, err error) {
		proceed, err = visit(key, value)
		return proceed, err
	})
	if err == nil && proceed && (!bytes.Equal(known.Start, span.Start) || !bytes.Equal(known.End, span.End)) {
		return kv.ErrStaleGuess
	}
	return err
}

// areValuesLogged reports whether the home of key receives the value of each reference in written that
// record created. Only the gateway's own home receives the personal section.
func areValuesLogged(record *txn.Record, key txn.Key, written row.Row) bool {
	for reference := range written.IterateReferences() {
		if reference.Owner != record.ReferenceOwner {
			continue
		}
		if _, isLogged := slices.BinarySearch(record.PersonalSlots, reference.Slot); !isLogged || key.GetHome() != record.PersonalHome {
			return false
		}
	}
	return true
}

// Put implements kv.Store.
func (r *Replay) Put(key txn.Key, value row.Row) error {
	record := r.declared.record
	if !areValuesLogged(record, key, value) {
		return kv.ErrStaleGuess
	} else if err := r.countHolders(key, value); err != nil {
		return err
	}
	if index, isDeclared := record.Footprint.FindKey(key); isDeclared {
		if record.Footprint.Keys[index].Mode != txn.Write {
			return kv.ErrStaleGuess
		}
		r.declared.effects[index] = Effect{IsWritten: true, Row: value}
		if _, isInSpan := record.Footprint.FindSpan(key); isInSpan {
			r.declared.unsortedIndexes = append(r.declared.unsortedIndexes, index)
		}
		return nil
	}
	if err := r.declared.checkSpanAccess(key, txn.Write); err != nil && (!key.IsOrderedChange() || !r.mayWriteBucketOf(key)) {
		return err
	}
	return r.Buffer.Put(key, value)
}

// Add implements kv.Store.
func (r *Replay) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	footprint := &r.declared.record.Footprint
	index, isDeclared := footprint.FindKey(key)
	if !isDeclared || footprint.Keys[index].Mode != txn.Add {
		return addExactly(r, key, deltas, decide)
	}
	input, effect := r.declared.inputs.Keys[index], &r.declared.effects[index]
	low, high := input.Row, input.High
	if high == nil {
		high = low
	}
	if effect.Deltas != nil {
		// These sums fit: decide accepted each earlier add at both ends of the interval.
		low, _ = low.ApplyDeltas(effect.Deltas)
		high, _ = high.ApplyDeltas(effect.Deltas)
	}
	decision, err := decide(low, high)
	if err != nil || decision == kv.Skip {
		return err
	}
	if decision == kv.Ambiguous {
		r.AmbiguousIndex = index
		return ErrAmbiguousAdd
	}
	if effect.Deltas == nil && len(deltas) > 0 {
		start := len(r.deltas)
		r.deltas = append(r.deltas, deltas...)
		effect.Deltas = r.deltas[start:start:len(r.deltas)]
	}
	for _, delta := range deltas {
		var fits bool
		if effect.Deltas, fits = row.AccumulateDelta(effect.Deltas, delta); !fits {
			return kv.ErrStaleGuess
		}
	}
	for _, total := range effect.Deltas {
		isBoundOf := func(bound txn.AddBound) bool {
			return bound.Field == total.Field && bound.Min <= total.Amount && total.Amount <= bound.Max
		}
		if !slices.ContainsFunc(footprint.Keys[index].Bounds, isBoundOf) {
			return kv.ErrStaleGuess
		}
	}
	return nil
}

// Erase implements kv.Store.
func (r *Replay) Erase(span txn.Span) error {
	footprint := &r.declared.record.Footprint
	index, isDeclared := findInputSpan(footprint, span.Start)
	if !isDeclared || footprint.Spans[index].Mode != txn.Write || footprint.Spans[index].IsTail || bytes.Compare(footprint.Spans[index].End, span.End) < 0 {
		return kv.ErrStaleGuess
	}
	r.ErasedSpans = append(r.ErasedSpans, span)
	return nil
}

// Probe implements kv.Store. Only reconnaissance probes.
func (*Replay) Probe(func() error) error { panic("workspace: Probe during replay") }

// declaredRows is the Source of a Replay: the inputs, with the writes to declared keys applied.
type declaredRows struct {
	record  *txn.Record
	inputs  *Inputs
	global  Source
	effects []Effect
	// globalReads is what has been read from global.
	globalReads txn.GlobalBits
	// sorted holds the written effects for scans, except those at unsortedIndexes, which the next scan adds.
	sorted          Buffer
	unsortedIndexes []int
}

// Get implements Source.
func (d *declaredRows) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	if key.GetHome() == txn.Global {
		d.globalReads |= key.GetKeyBit()
		return d.global.Get(key, flags)
	}
	footprint := &d.record.Footprint
	if index, isDeclared := footprint.FindKey(key); isDeclared {
		switch {
		case footprint.Keys[index].Mode == txn.Add:
			return nil, kv.ErrStaleGuess
		case d.effects[index].IsWritten:
			return d.effects[index].Row, nil
		default:
			return d.inputs.Keys[index].Row, nil
		}
	}
	if err := d.checkSpanAccess(key, txn.Read); err != nil {
		return nil, err
	}
	if index, exists := d.inputs.findSpanRow(key); exists {
		return d.inputs.SpanRows[index].Row, nil
	}
	if d.inputs.Streamed != nil {
		return d.inputs.Streamed.Get(key, flags)
	}
	return nil, nil
}

// checkSpanAccess returns kv.ErrStaleGuess unless a span permits mode at key.
func (d *declaredRows) checkSpanAccess(key txn.Key, mode txn.Mode) error {
	footprint := &d.record.Footprint
	index, isDeclared := findInputSpan(footprint, key)
	if !isDeclared || footprint.Spans[index].Mode < mode {
		return kv.ErrStaleGuess
	}
	if !footprint.Spans[index].IsTail {
		return nil
	}
	known, err := d.clipTail(footprint.Spans[index].Span)
	if err == nil && !known.Contains(key) {
		return kv.ErrStaleGuess
	}
	return err
}

// clipTail returns the part of tail from its last input row.
func (d *declaredRows) clipTail(tail txn.Span) (txn.Span, error) {
	if end, _ := d.inputs.findSpanRow(tail.End); end > 0 && tail.Contains(d.inputs.SpanRows[end-1].Key) {
		tail.Start = d.inputs.SpanRows[end-1].Key
	}
	if d.inputs.Streamed == nil {
		return tail, nil
	}
	return trackScan(d.inputs.Streamed.Scan, tail, kv.Reverse, func(txn.Key, row.Row) (bool, error) { return false, nil })
}

// clipSpan returns the declared part of span at the end where a scan begins.
func (d *declaredRows) clipSpan(span txn.Span, isReverse bool) (txn.Span, error) {
	spans := d.record.Footprint.Spans
	index, isFound := d.record.Footprint.FindSpan(span.Start)
	if isReverse {
		index, _ = slices.BinarySearchFunc(spans, span.End, func(access txn.SpanAccess, end txn.Key) int {
			return bytes.Compare(access.End, end)
		})
		isFound = index < len(spans) && bytes.Compare(spans[index].Start, span.End) < 0
	}
	if !isFound || spans[index].IsBlind {
		return span, kv.ErrStaleGuess
	}
	if spans[index].IsTail {
		known, err := d.clipTail(spans[index].Span)
		if err == nil && (!known.Overlaps(span) || !isReverse && !known.Contains(span.Start)) {
			err = kv.ErrStaleGuess
		}
		return span.Intersect(known), err
	}
	hasAllRows := func(index int) bool { return !spans[index].IsBlind && !spans[index].IsTail }
	// Recorder.CoverDenseWrites divides a span into adjacent ones.
	firstIndex, lastIndex := index, index
	for firstIndex > 0 && hasAllRows(firstIndex-1) && bytes.Equal(spans[firstIndex-1].End, spans[firstIndex].Start) {
		firstIndex--
	}
	for lastIndex+1 < len(spans) && hasAllRows(lastIndex+1) && bytes.Equal(spans[lastIndex].End, spans[lastIndex+1].Start) {
		lastIndex++
	}
	return span.Intersect(txn.Span{Start: spans[firstIndex].Start, End: spans[lastIndex].End}), nil
}

// Scan implements Source for a span that lies inside a declared one.
func (d *declaredRows) Scan(span txn.Span, flags kv.Flags, visit Visitor) error {
	if span.Start.GetHome() == txn.Global {
		d.globalReads |= span.Start.GetRelationBit()
		return d.global.Scan(span, flags, visit)
	}
	for _, index := range d.unsortedIndexes {
		_ = d.sorted.Put(d.record.Footprint.Keys[index].Key, d.effects[index].Row) // a Buffer refuses no write
	}
	d.unsortedIndexes = d.unsortedIndexes[:0]
	return scanWithTree(d.scanInputs, d.sorted.writes, span, flags, visit)
}

func (d *declaredRows) scanInputs(span txn.Span, flags kv.Flags, visit Visitor) error {
	first, _ := d.inputs.findSpanRow(span.Start)
	end, _ := d.inputs.findSpanRow(span.End)
	if d.inputs.Streamed != nil {
		return scanWithWrites(d.inputs.Streamed.Scan, newListCursor(d.inputs.SpanRows[first:end], flags), span, flags, visit)
	}
	return SortedRows(d.inputs.SpanRows[first:end]).Scan(span, flags, visit)
}

// SortedRows is present rows in key order.
type SortedRows []Write

// Scan visits all of rows in the direction that flags give.
func (rows SortedRows) Scan(_ txn.Span, flags kv.Flags, visit Visitor) error {
	for index := range rows {
		if flags&kv.Reverse != 0 {
			index = len(rows) - 1 - index
		}
		if proceed, err := visit(rows[index].Key, rows[index].Row); err != nil || !proceed {
			return err
		}
	}
	return nil
}
