package txn

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/prefetch"
)

// ID identifies one attempt of a transaction. Serial starts at a random value on each boot of Origin.
type ID struct {
	Origin NodeID
	Serial uint64
}

// SelectPartition returns the log partition that takes the record in a home with partitionCount.
func (id ID) SelectPartition(partitionCount int) uint8 {
	return uint8(id.Serial % uint64(partitionCount))
}

func (id ID) String() string { return fmt.Sprintf("%04x%016x", uint16(id.Origin), id.Serial) }

// Encode appends id.
func (id ID) Encode(w *codec.Writer) {
	w.PutUint(uint64(id.Origin))
	w.PutFixed64(id.Serial)
}

// DecodeID consumes an ID.
func DecodeID(r *codec.Reader) ID { return ID{Origin: NodeID(r.GetUint()), Serial: r.GetFixed64()} }

// MaxRecordLifetime bounds how far a record's expiry may lie ahead of the seal that accepts it, and
// therefore how long a partition remembers IDs.
const MaxRecordLifetime = 10 * time.Second

// Header is the part of a record that logs read. The rest is opaque to them.
type Header struct {
	ID ID
	// Expiry is the highest seal time at which a partition accepts the record.
	Expiry Time
	// Homes is the homes of the footprint, or only Global for a global transaction.
	Homes HomeSet
	// View is 0 unless the record is cross-border or a view proposal in the global log.
	View ViewNumber
	// Position is the reserved position of a cross-border record. For any other record it is the
	// session token, which the assigned position must exceed.
	Position Position
	// Buckets is Footprint.CollectBuckets: nil stands for all buckets.
	Buckets []Bucket
}

// IsCrossBorder reports whether the record has a reserved position and follows the commit rule.
func (h *Header) IsCrossBorder() bool { return h.View != 0 }

// SerialRange is the serials of one origin from Start up to but excluding End.
type SerialRange struct{ Start, End uint64 }

// Record is the public section of one transaction attempt.
type Record struct {
	Header
	Footprint Footprint
	// ReferenceOwner is the Owner of the references that the transaction creates. It is the same in
	// all attempts.
	ReferenceOwner ID
	// PersonalSlots lists, in ascending order, the references whose values the personal section holds.
	PersonalSlots []uint32
	// PersonalHome is the gateway's region, the only home whose log gets the personal section.
	PersonalHome Home
	// ReturnsPersonal asks that the result carry the personal values that the transaction read.
	ReturnsPersonal bool
	// Reported is earlier records of ID.Origin whose outcomes it has learned, so no client will ask for them.
	Reported SerialRange
	// Program is the statements and their arguments, in the SQL engine's encoding.
	Program []byte
	// HolderLimits lists the exceptions to DefaultHolderLimit. Both apply only if HasHolderLimits is set, which needs cluster
	// version 5. An execution that exceeds one has left its footprint.
	HolderLimits    []HolderLimit
	HasHolderLimits bool
	// InputLimit is omitted from the encoding if it is NoInputLimit, and no HolderLimits follow.
	InputLimit InputLimit
	// IsResolved is set if the record has committed, and Footprint.Keys and Program are the two parts of its WriteSet.
	IsResolved bool
}

// MeasureMaxLength returns an upper bound on the length of the encoding, whatever Header and Reported become.
func (record *Record) MeasureMaxLength() int {
	// Keys are shorter than 16 KiB, so their lengths take at most 2 bytes, like a bucket.
	const fixedBytes, bucketBytes, keyBytes, spanBytes, boundBytes, slotBytes, holderLimitBytes = 160, 2, 4, 5, 23, 5, 21
	f := &record.Footprint
	length := fixedBytes + bucketBytes*min(len(f.Keys)+len(f.Spans), BucketCount) + slotBytes*len(record.PersonalSlots) + len(record.Program)
	length += holderLimitBytes * len(record.HolderLimits)
	for i := range f.Keys {
		length += keyBytes + len(f.Keys[i].Key) + boundBytes*len(f.Keys[i].Bounds)
	}
	for i := range f.Spans {
		length += spanBytes + len(f.Spans[i].Start) + len(f.Spans[i].End)
	}
	return length
}

// Encode returns the encoding of record.
func (record *Record) Encode() []byte {
	w := make(codec.Writer, 0, 96+len(record.Program)+24*len(record.Footprint.Keys))
	record.ID.Encode(&w)
	w.PutInt(int64(record.Expiry))
	w.PutUint(uint64(record.Homes))
	w.PutUint(uint64(record.View))
	record.Position.Encode(&w)
	codec.PutList(&w, record.Buckets, func(bucket Bucket, w *codec.Writer) { w.PutUint(uint64(bucket)) })
	record.Footprint.Encode(&w)
	codec.PutList(&w, record.PersonalSlots, func(slot uint32, w *codec.Writer) { w.PutUint(uint64(slot)) })
	w.PutByte(byte(record.PersonalHome))
	record.ReferenceOwner.Encode(&w)
	w.PutBool(record.ReturnsPersonal)
	w.PutBytes(record.Program)
	w.PutUint(record.ID.Serial - record.Reported.End)
	w.PutUint(record.Reported.End - record.Reported.Start)
	if record.IsResolved {
		w.PutByte(resolvedMarker)
	} else if record.HasHolderLimits {
		w.PutByte(byte(record.InputLimit) | hasHolderLimitsBit)
		codec.PutList(&w, record.HolderLimits, HolderLimit.encode)
	} else if record.InputLimit != NoInputLimit {
		w.PutByte(byte(record.InputLimit))
	}
	return w
}

// RecordDecoder decodes records without allocating: each reuses the lists of the previous one. The zero
// value is ready for use.
type RecordDecoder struct {
	buckets []Bucket
	keys    []KeyAccess
	bounds  []AddBound
	spans   []SpanAccess
	slots   []uint32

	holderLimits []HolderLimit
}

// PrefetchBuffers prefetches the first maxBytes of the lists that most calls of Decode write.
func (d *RecordDecoder) PrefetchBuffers(maxBytes uintptr) {
	prefetch.GetArrayRange(d.buckets, maxBytes).Prefetch()
	prefetch.GetArrayRange(d.keys, maxBytes).Prefetch()
	prefetch.GetArrayRange(d.bounds, maxBytes).Prefetch()
	prefetch.GetArrayRange(d.slots, maxBytes).Prefetch()
}

// takeList consumes the length of a list, and returns that many elements of buffer, or nil for none.
func takeList[T any](r *codec.Reader, buffer *[]T) []T {
	count := r.GetCount()
	if count == 0 {
		return nil
	}
	if count > len(*buffer) {
		*buffer = make([]T, count)
	}
	return (*buffer)[:count:count]
}

func (h *Header) decodeFixedFields(r *codec.Reader) {
	h.ID, h.Expiry, h.Homes, h.View, h.Position = DecodeID(r), Time(r.GetInt()), HomeSet(r.GetUint()), ViewNumber(r.GetUint()), DecodePosition(r)
}

func (d *RecordDecoder) decodeHeader(r *codec.Reader, header *Header) {
	header.decodeFixedFields(r)
	header.Buckets = takeList(r, &d.buckets)
	for i := range header.Buckets {
		header.Buckets[i] = Bucket(r.GetUint() % BucketCount)
	}
}

// DecodeHeader decodes only the header of an encoded record.
func DecodeHeader(data []byte) (header Header, err error) {
	r := codec.NewReader(data)
	new(RecordDecoder).decodeHeader(&r, &header)
	return header, r.Err()
}

// Decode sets every field of record, which then aliases data and is valid until the next call.
func (d *RecordDecoder) Decode(data []byte, record *Record) error {
	r := codec.NewReader(data)
	d.decodeHeader(&r, &record.Header)
	record.Footprint, record.PersonalSlots = d.decodeFootprint(&r), takeList(&r, &d.slots)
	for i := range record.PersonalSlots {
		record.PersonalSlots[i] = uint32(r.GetUint())
	}
	record.PersonalHome, record.ReferenceOwner, record.ReturnsPersonal, record.Program = Home(r.GetByte()), DecodeID(&r), r.GetBool(), r.GetBytes()
	record.Reported.End = record.ID.Serial - r.GetUint()
	record.Reported.Start = record.Reported.End - r.GetUint()
	record.InputLimit, record.IsResolved = NoInputLimit, IsResolvedRecord(r.GetRemaining())
	if record.HasHolderLimits, record.HolderLimits = false, nil; record.IsResolved {
		r.GetByte()
	} else if len(r.GetRemaining()) > 0 {
		limit := r.GetByte()
		record.InputLimit, record.HasHolderLimits = InputLimit(limit&^hasHolderLimitsBit), limit&hasHolderLimitsBit != 0
		if limit == 0 || record.InputLimit > maxInputLimit {
			r.Fail()
		}
		if record.HasHolderLimits {
			record.HolderLimits = takeList(&r, &d.holderLimits)
			for i := range record.HolderLimits {
				record.HolderLimits[i] = decodeHolderLimit(&r)
			}
		}
	}
	return r.Finish()
}

// DecodeRecord decodes a record. The result aliases data.
func DecodeRecord(data []byte) (record Record, err error) {
	err = new(RecordDecoder).Decode(data, &record)
	return record, err
}
