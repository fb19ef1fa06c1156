package txn

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
)

// Mode says what a transaction may do with a key or span.
type Mode uint8

const (
	// Read permits reading.
	Read Mode = iota
	// Add permits only bounded adds within KeyAccess.Bounds. It does not apply to spans.
	Add
	// Write permits reading, writing, deleting and unbounded adds.
	Write
)

// AddBound limits the total that a transaction adds to one integer field: Min <= 0 <= Max.
type AddBound struct {
	Field    int
	Min, Max int64
}

// KeyAccess declares access to one key.
type KeyAccess struct {
	Key    Key
	Mode   Mode
	Bounds []AddBound
}

// SpanAccess declares access to every key in a span, absent ones included.
type SpanAccess struct {
	Span
	Mode Mode
	// IsBlind restricts mode Write to kv.BlindEraser. The rows of the span are then no inputs, and no declared key lies in it.
	IsBlind bool
	// IsTail restricts the access to the span's last row at the record's position, and the keys above that row. That row is then
	// its only input, however many have been appended since the reconnaissance. Each owner supplies its own last row, so
	// InputSize, which must not depend on the placement, counts none of them.
	IsTail bool
}

// These are added to the encoded mode of a span with IsBlind or IsTail.
const blindSpanFlag, tailSpanFlag = 0x80, 0x40

// Footprint is everything that a transaction may touch outside the Global home. Keys is sorted and
// has no duplicates. Spans is sorted and disjoint, and no key with mode Add lies in a span.
type Footprint struct {
	Keys  []KeyAccess
	Spans []SpanAccess
}

// FindKey returns the index of key in f.Keys.
func (f *Footprint) FindKey(key Key) (int, bool) {
	low, high := 0, len(f.Keys)
	for low < high {
		switch middle := (low + high) / 2; bytes.Compare(f.Keys[middle].Key, key) {
		case 0:
			return middle, true
		case -1:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

// FindSpan returns the index of the span in f.Spans that contains key.
func (f *Footprint) FindSpan(key Key) (int, bool) {
	return slices.BinarySearchFunc(f.Spans, key, func(access SpanAccess, key Key) int {
		if access.Contains(key) {
			return 0
		}
		return bytes.Compare(access.Start, key)
	})
}

// IsInTail reports whether key lies in a span with IsTail.
func (f *Footprint) IsInTail(key Key) bool {
	index, isInSpan := f.FindSpan(key)
	return isInSpan && f.Spans[index].IsTail
}

// CollectHomes returns the homes that f touches.
func (f *Footprint) CollectHomes() HomeSet {
	var homes HomeSet
	for _, access := range f.Keys {
		homes = homes.With(access.Key.GetHome())
	}
	for _, access := range f.Spans {
		homes = homes.With(access.Start.GetHome())
	}
	return homes
}

// CollectBuckets returns the sorted buckets that f touches, or nil if it touches all of them.
func (f *Footprint) CollectBuckets() []Bucket {
	buckets := make([]Bucket, 0, len(f.Keys)+len(f.Spans))
	for _, access := range f.Keys {
		buckets = append(buckets, access.Key.GetBucket())
	}
	for _, access := range f.Spans {
		bucket, isSingle := access.GetBucket()
		if !isSingle {
			return nil
		}
		buckets = append(buckets, bucket)
	}
	slices.Sort(buckets)
	return slices.Compact(buckets)
}

// IsInOneBucket reports whether f touches at most one bucket, so that no placement divides it.
func (f *Footprint) IsInOneBucket() bool {
	lowest, highest := Bucket(BucketCount), Bucket(0)
	for _, access := range f.Spans {
		bucket, isSingle := access.GetBucket()
		if !isSingle {
			return false
		}
		lowest, highest = min(lowest, bucket), max(highest, bucket)
	}
	for i := 0; i < len(f.Keys) && lowest >= highest; i++ {
		bucket := f.Keys[i].Key.GetBucket()
		lowest, highest = min(lowest, bucket), max(highest, bucket)
	}
	return lowest >= highest
}

// Encode appends f.
func (f *Footprint) Encode(w *codec.Writer) {
	codec.PutList(w, f.Keys, func(access KeyAccess, w *codec.Writer) {
		w.PutBytes(access.Key)
		w.PutByte(byte(access.Mode))
		if access.Mode == Add {
			codec.PutList(w, access.Bounds, func(bound AddBound, w *codec.Writer) {
				w.PutUint(uint64(bound.Field))
				w.PutInt(bound.Min)
				w.PutInt(bound.Max)
			})
		}
	})
	codec.PutList(w, f.Spans, func(access SpanAccess, w *codec.Writer) {
		access.Encode(w)
		if access.IsBlind {
			access.Mode |= blindSpanFlag
		}
		if access.IsTail {
			access.Mode |= tailSpanFlag
		}
		w.PutByte(byte(access.Mode))
	})
}

// DecodeFootprint consumes a Footprint.
func DecodeFootprint(r *codec.Reader) Footprint { return new(RecordDecoder).decodeFootprint(r) }

func (d *RecordDecoder) decodeFootprint(r *codec.Reader) (f Footprint) {
	f.Keys, d.bounds = takeList(r, &d.keys), d.bounds[:0]
	for i := range f.Keys {
		access := &f.Keys[i]
		if access.Key, access.Mode, access.Bounds = DecodeKey(r), Mode(r.GetByte()), nil; access.Mode != Add {
			continue
		}
		start := len(d.bounds)
		for range r.GetCount() {
			d.bounds = append(d.bounds, AddBound{Field: int(r.GetUint()), Min: r.GetInt(), Max: r.GetInt()})
			access.Bounds = slices.Clip(d.bounds[start:])
		}
	}
	f.Spans = takeList(r, &d.spans)
	for i := range f.Spans {
		span, mode := DecodeSpan(r), Mode(r.GetByte())
		f.Spans[i] = SpanAccess{Span: span, Mode: mode &^ (blindSpanFlag | tailSpanFlag), IsBlind: mode&blindSpanFlag != 0, IsTail: mode&tailSpanFlag != 0}
	}
	return f
}
