package txn

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
)

// resolvedMarker ends the encoding of a resolved record, in the field of InputLimit. Every other record ends with
// a byte below 0x80.
const resolvedMarker = 0xFF

// IsResolvedRecord returns Record.IsResolved of an encoded record.
func IsResolvedRecord(encoded []byte) bool {
	return len(encoded) > 0 && encoded[len(encoded)-1] == resolvedMarker
}

// WriteSet is the effect of a committed single-home transaction. Its rows hold references, never personal values.
type WriteSet struct {
	// Keys is sorted. A key has mode Write, or mode Add with Min + Max as the amount of each bound.
	Keys []KeyAccess
	// Assignments holds one encoded Assignment for each key with mode Write.
	Assignments codec.Writer
}

// Assignment is the new row of one key.
type Assignment struct {
	// Row is nil for a deletion.
	Row []byte
	// WasAbsent or Undo describes the version that Row supersedes, so that its owners need not read storage to keep
	// it for snapshots. Neither is set if the write set does not say.
	WasAbsent bool
	Undo      Undo
}

// The flags in the header of an Assignment.
const (
	assignmentWasAbsent = 1
	assignmentHasUndo   = 2
	assignmentFlagCount = 2
)

// Encode appends a.
func (a Assignment) Encode(w *codec.Writer) {
	header := uint64(len(a.Row)) << assignmentFlagCount
	switch {
	case a.WasAbsent:
		w.PutUint(header | assignmentWasAbsent)
	case a.Undo != nil:
		w.PutUint(header | assignmentHasUndo)
		w.PutBytes(a.Undo)
	default:
		w.PutUint(header)
	}
	*w = append(*w, a.Row...)
}

// DecodeAssignment consumes an Assignment.
func DecodeAssignment(r *codec.Reader) (a Assignment) {
	header := r.GetUint()
	if header&assignmentHasUndo != 0 {
		a.Undo = r.GetBytes()
	}
	a.Row, a.WasAbsent = r.GetRaw(int(header>>assignmentFlagCount)), header&assignmentWasAbsent != 0
	return a
}

// ReadSet is the condition under which a WriteSet equals the execution of its program.
type ReadSet struct {
	// Era is that of the catalog and the global tables that the program saw, and GlobalDigest is the digest of their rows.
	Era          Era
	GlobalDigest uint64
	// UnreadGlobalBits has those rows of global tables that may change in later eras without invalidating the WriteSet.
	UnreadGlobalBits GlobalBits
	// Frontier is the lowest frontier at which an owner answered one of Reads.
	Frontier Seal
	// Reads must have no write above Frontier. A key with mode Add tolerates adds whose sums stay within its
	// Bounds, which are its slack.
	Reads Footprint
}

// Encode returns the encoding of s.
func (s *ReadSet) Encode() []byte {
	w := s.encodeHeader(24 * len(s.Reads.Keys))
	s.Reads.Encode(&w)
	if s.UnreadGlobalBits != 0 && clusterversion.GetActive() >= 6 {
		w.PutUint(uint64(^s.UnreadGlobalBits))
	}
	return w
}

// encodeHeader returns the encoding of s up to Reads, with the capacity for readsBytes more.
func (s *ReadSet) encodeHeader(readsBytes int) codec.Writer {
	w := make(codec.Writer, 0, 50+readsBytes)
	w.PutUint(uint64(s.Era))
	w.PutFixed64(s.GlobalDigest)
	s.Frontier.Encode(&w)
	return w
}

// SplitReadSet decodes a ReadSet without its Reads and UnreadGlobalBits, and returns their encoding.
func SplitReadSet(data []byte) (header ReadSet, reads []byte, _ error) {
	r := codec.NewReader(data)
	header = ReadSet{Era: Era(r.GetUint()), GlobalDigest: r.GetFixed64(), Frontier: DecodeSeal(&r)}
	return header, r.GetRemaining(), r.Err()
}

// JoinReadSet is the inverse of SplitReadSet.
func JoinReadSet(header *ReadSet, reads []byte) []byte {
	return append(header.encodeHeader(len(reads)), reads...)
}

// DecodeReadSet decodes a ReadSet, which aliases data and is valid until the next call on d.
func (d *RecordDecoder) DecodeReadSet(data []byte) (ReadSet, error) {
	s, reads, err := SplitReadSet(data)
	r := codec.NewReader(reads)
	s.Reads = d.decodeFootprint(&r)
	if len(r.GetRemaining()) > 0 {
		s.UnreadGlobalBits = ^GlobalBits(r.GetUint())
	}
	return s, cmp.Or(err, r.Finish())
}

// Resolution accompanies a submitted record. The leader logs Record instead of that one if ReadSet still holds.
// The zero value offers no alternative.
type Resolution struct {
	// Record is an encoded resolved Record, and ReadSet an encoded ReadSet.
	Record, ReadSet []byte
	// Inputs is the rows with which the leader may repair a single-home record, or the checksums that it must confirm for a
	// cross-border one. It may be empty.
	Inputs []byte
	// BoundEra, unless it is 0, is the era whose catalog has classified the arguments of a single-home record. No read index has
	// confirmed it, so only a batch with that schema may take the record.
	BoundEra Era
}

// GetByteCount returns the size of r.
func (r Resolution) GetByteCount() int { return len(r.Record) + len(r.ReadSet) + len(r.Inputs) }

// BuildResolved returns the record that installs writes instead of running the program of record. It also reaches
// the owner of statusBucket, which answers domicile.transaction_status.
func (record *Record) BuildResolved(writes *WriteSet, statusBucket Bucket) *Record {
	resolved := *record
	resolved.IsResolved, resolved.Position, resolved.InputLimit = true, Position{}, NoInputLimit
	resolved.HasHolderLimits, resolved.HolderLimits = false, nil
	resolved.Footprint, resolved.Program = Footprint{Keys: writes.Keys}, writes.Assignments
	resolved.Buckets = resolved.Footprint.CollectBuckets()
	if index, isPresent := slices.BinarySearch(resolved.Buckets, statusBucket); !isPresent {
		resolved.Buckets = slices.Insert(resolved.Buckets, index, statusBucket)
	}
	return &resolved
}
