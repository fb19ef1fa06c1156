package workspace

import (
	"bytes"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// maxObservedBytes bounds the memory of one Observations.
	maxObservedBytes = 16 << 20
	// observationOverheadBytes approximates the memory of one observed row beyond its key and fields.
	observationOverheadBytes = 96
	// memoryFactor allows for the inputs, effects and encodings that a Speculation derives from each observed row.
	memoryFactor = 3
)

// Provenance says how the rows of one read of a reconnaissance relate to the log of their home.
type Provenance struct {
	// Frontier is a seal such that each write at or below it is either reflected in the rows or pending.
	Frontier txn.Seal
	// Version is the position of the row of a point read, or the zero Position if that is unknown.
	Version txn.Position
	// HasPendingWrite is set if the read ignored a pending assignment, add, range write or erasure.
	HasPendingWrite bool
	// Interval bounds the row of a point read if only bounded adds are pending. Otherwise its High is nil.
	Interval KeyInput
	// PendingPrograms is those of the newest pending writers of the row, if the read has asked for them.
	PendingPrograms [][]byte
	// Checksum is the zero value if another page covers the rows.
	Checksum PageChecksum
}

// Observations is the rows that a reconnaissance has read from their owners. The zero value is empty.
type Observations struct {
	// Memory, if set, is charged as long as it has memory to spare. It must not shrink during the reads.
	Memory *memory.Account
	// ColdRowAge, unless 0, replaces defaultColdRowAge.
	ColdRowAge time.Duration
	// Two reads of one row can differ only by a write above its home's frontier, so it does not matter which of them is used.
	frontiers homeFrontiers
	checksums []PageChecksum
	keys      []observedKey
	// spanRows is the rows in the spans of scanned, in any order and possibly repeated.
	scanned   Accesses
	spanRows  []Write
	byteCount int
	// isDiscarded is set once no Speculation can follow.
	isDiscarded bool
	// store is empty outside Speculate.
	store speculativeStore
}

type observedKey struct {
	key     txn.Key
	input   KeyInput
	version txn.Position
}

// Discard drops all observations, and ignores later ones.
func (o *Observations) Discard() {
	_ = o.Memory.Grow(-memoryFactor * o.byteCount)
	*o = Observations{isDiscarded: true}
}

// Reset empties o, and keeps its short lists for reuse. The Checksums of its Speculation become invalid.
func (o *Observations) Reset() {
	const maxRetainedCount = 32
	clear(o.keys)
	clear(o.checksums)
	keys, checksums, store := o.keys[:0], o.checksums[:0], o.store
	if *o = (Observations{}); cap(keys) <= maxRetainedCount && cap(checksums) <= maxRetainedCount && cap(store.uses) <= maxRetainedCount {
		o.keys, o.checksums, o.store = keys, checksums, store
	}
}

// reserveRow reports whether o can retain one more row of byteCount bytes.
func (o *Observations) reserveRow(byteCount int) bool {
	byteCount += observationOverheadBytes
	if o.isDiscarded || o.byteCount+byteCount > maxObservedBytes || !o.Memory.TryGrowOptional(memoryFactor*byteCount) {
		o.Discard()
		return false
	}
	o.byteCount += byteCount
	return true
}

// AddPointRead takes an owner's answer for key. value is nil for an absent row.
func (o *Observations) AddPointRead(key txn.Key, value row.Row, provenance *Provenance) {
	input := KeyInput{Row: value}
	if provenance.HasPendingWrite {
		input = provenance.Interval
		if input.High == nil {
			return
		}
	}
	if o.reserveRow(len(key) + len(input.Row) + len(input.High)) {
		provenance.Checksum.Span = txn.Span{Start: key}
		o.addPage(key.GetHome(), provenance)
		o.keys = append(slices.Grow(o.keys, max(4-len(o.keys), 0)), observedKey{key: key, input: input, version: provenance.Version})
	}
}

// AddScanPage must be called for each page that the scan of an ObserveScan uses.
func (o *Observations) AddScanPage(home txn.Home, provenance *Provenance) {
	o.addPage(home, provenance)
	if provenance.HasPendingWrite {
		o.Discard()
	}
}

// ObserveScan calls scan, and retains the part of span that it visits.
func (o *Observations) ObserveScan(scan ScanFunc, span txn.Span, flags kv.Flags, visit Visitor) error {
	visited, err := trackScan(scan, span, flags, func(key txn.Key, value row.Row) (bool, error) {
		if o.reserveRow(len(key) + len(value)) {
			o.spanRows = append(o.spanRows, Write{Key: key, Row: value})
		}
		return visit(key, value)
	})
	if err != nil {
		o.Discard()
	} else if o.reserveRow(len(visited.Start) + len(visited.End)) {
		o.scanned.declareSpan(visited, txn.Read)
	}
	return err
}

// ListUnobservedKeys returns the keys that footprint may write, and that neither a point read nor its spans cover.
func (o *Observations) ListUnobservedKeys(footprint *txn.Footprint) (keys []txn.Key) {
	isObserved := make([]bool, len(footprint.Keys))
	for _, observed := range o.keys {
		if index, isDeclared := footprint.FindKey(observed.key); isDeclared {
			isObserved[index] = true
		}
	}
	for i, access := range footprint.Keys {
		if isObserved[i] || access.Mode != txn.Write {
			continue
		}
		if _, isInSpan := footprint.FindSpan(access.Key); !isInSpan {
			keys = append(keys, access.Key)
		}
	}
	return keys
}

// buildInputs returns the inputs of footprint, and which of its keys have one. It fails unless all its spans were scanned.
func (o *Observations) buildInputs(footprint *txn.Footprint) (inputs Inputs, uses []keyUse, isComplete bool) {
	keyCount := len(footprint.Keys)
	inputs.Keys, uses = slices.Grow(o.store.inputs.Keys, keyCount)[:keyCount], slices.Grow(o.store.uses, keyCount)[:keyCount]
	for _, observed := range o.keys {
		if index, isDeclared := footprint.FindKey(observed.key); isDeclared && (observed.input.High == nil || footprint.Keys[index].Mode == txn.Add) {
			inputs.Keys[index], uses[index] = observed.input, keyUse{isObserved: true, version: observed.version}
		}
	}
	if len(footprint.Spans) == 0 {
		return inputs, uses, true
	}
	scanned := o.scanned.BuildFootprint()
	for _, access := range footprint.Spans {
		if index, isScanned := scanned.FindSpan(access.Start); !isScanned || bytes.Compare(scanned.Spans[index].End, access.End) < 0 {
			return inputs, uses, false
		}
	}
	slices.SortFunc(o.spanRows, func(a, b Write) int { return bytes.Compare(a.Key, b.Key) })
	o.spanRows = slices.CompactFunc(o.spanRows, func(a, b Write) bool { return bytes.Equal(a.Key, b.Key) })
	inputs.SpanRows = o.spanRows
	for i, access := range footprint.Keys {
		if _, isInSpan := footprint.FindSpan(access.Key); isInSpan {
			inputs.Keys[i], uses[i] = KeyInput{Row: inputs.getSpanRow(access.Key)}, keyUse{isObserved: true, isInSpan: true}
		}
	}
	return inputs, uses, true
}
