package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// After its description a segment has blocks, and then an empty frame. A block is a frame with rows: the key, the
// shared row and the ciphertext. A nonempty ciphertext is followed by its binding, which is empty if it equals the
// previous one of the block. In the segments of a Chain, each row is followed by a flag and its position if that is new in the
// block, and then by its binding and its ciphertext, either of which may be empty.
// From format version 6 on, each of Row.FurtherParts follows its row: an empty key, the binding and the ciphertext.
const (
	// targetBlockBytes and targetSubjectBlockBytes are what a RowFinder reads for one row.
	targetBlockBytes        = 32 << 10
	targetSubjectBlockBytes = 2 << 10
)

// segmentDescription is the first frame of a segment.
type segmentDescription struct {
	BackupID, Region, Name string
	Seal                   txn.Seal
	// Lineage is "" before format version 4.
	Lineage string
}

// EncryptedValues is the personal values of one row. Package rowcipher defines both fields.
type EncryptedValues struct {
	// Binding names the secrets from which the key of Ciphertext is derived.
	Binding, Ciphertext []byte
}

// Row is a row of a backup.
type Row struct {
	Key txn.Key
	Row row.Row
	// Values is never written. A segment before format version 4 yields those that were not purged.
	Values    personal.Values
	Encrypted EncryptedValues
	// FurtherParts has the values whose owners differ from those of Encrypted. One without a ciphertext stands for erased values.
	// A change of a Chain has none.
	FurtherParts []EncryptedValues
	// Position is zero unless the row is a change of a Chain.
	Position txn.Position
}

// ListParts returns a row for Encrypted and for each of FurtherParts, with that as its only ciphertext.
func (r *Row) ListParts() []Row {
	parts := []Row{{Key: r.Key, Row: r.Row, Values: r.Values, Encrypted: r.Encrypted, Position: r.Position}}
	for _, encrypted := range r.FurtherParts {
		parts = append(parts, Row{Key: r.Key, Row: r.Row, Encrypted: encrypted})
	}
	return parts
}

// SegmentBuilder collects the rows of one segment in memory.
type SegmentBuilder struct {
	backup     *Backup
	segment    Segment
	file       *fileBuilder
	blockBytes int
	// temporaryName overrides the name that Write derives from its argument.
	temporaryName string
	// The remaining fields belong to the current block.
	rows         codec.Writer
	lastBinding  []byte
	lastPosition txn.Position
}

// NewSegment starts segment number of a part, which is what one node writes.
func (b *Backup) NewSegment(part, number int, seal txn.Seal) *SegmentBuilder {
	return b.newSegmentBuilder(fmt.Sprintf("%s%04d-%06d", segmentPrefix, part, number), seal)
}

// NewSubjectSegment is NewSegment for the rows that other nodes need in order to write theirs. Complete deletes it.
func (b *Backup) NewSubjectSegment(part, number int, seal txn.Seal) *SegmentBuilder {
	builder := b.newSegmentBuilder(fmt.Sprintf("%s%04d-%06d", subjectPrefix, part, number), seal)
	builder.blockBytes = targetSubjectBlockBytes
	return builder
}

func (b *Backup) newSegmentBuilder(name string, seal txn.Seal) *SegmentBuilder {
	return b.newVersionedSegmentBuilder(clusterversion.GetActive(), name, seal)
}

func (b *Backup) newVersionedSegmentBuilder(version clusterversion.Version, name string, seal txn.Seal) *SegmentBuilder {
	file := newVersionedFileBuilder(version, segmentDescription{b.ID, b.Region, name, seal, b.Lineage})
	return &SegmentBuilder{backup: b, segment: Segment{Name: name}, blockBytes: targetBlockBytes, file: file}
}

// Add appends a row, without its plaintext Values. Keys must ascend and have one home.
func (s *SegmentBuilder) Add(added Row) {
	if s.segment.LastRelation = added.Key.GetRelation(); s.segment.RowCount == 0 {
		s.segment.Home, s.segment.FirstRelation = added.Key.GetHome(), added.Key.GetRelation()
	}
	s.segment.RowCount++
	s.rows.PutBytes(added.Key)
	s.rows.PutBytes(added.Row)
	if isChainFile(s.segment.Name) {
		s.appendChangeFields(&added)
	} else {
		s.appendValues(added.Encrypted)
	}
	for _, part := range added.FurtherParts {
		s.file.raiseVersion(firstVersionWithParts)
		s.rows.PutBytes(nil)
		s.rows.PutBytes(part.Binding)
		s.rows.PutBytes(part.Ciphertext)
	}
	if len(s.rows) >= s.blockBytes {
		s.finishBlock()
	}
}

func isChainFile(name string) bool { return strings.HasPrefix(name, chainPrefix) }

func (s *SegmentBuilder) appendChangeFields(added *Row) {
	if s.rows.PutBool(added.Position != s.lastPosition); added.Position != s.lastPosition {
		added.Position.Encode(&s.rows)
		s.lastPosition = added.Position
	}
	s.rows.PutBytes(added.Encrypted.Binding)
	s.rows.PutBytes(added.Encrypted.Ciphertext)
}

func (s *SegmentBuilder) appendValues(encrypted EncryptedValues) {
	switch s.rows.PutBytes(encrypted.Ciphertext); {
	case len(encrypted.Ciphertext) == 0:
	case bytes.Equal(encrypted.Binding, s.lastBinding):
		s.rows.PutBytes(nil)
	default:
		s.rows.PutBytes(encrypted.Binding)
		s.lastBinding = encrypted.Binding
	}
}

func (s *SegmentBuilder) finishBlock() {
	if len(s.rows) > 0 {
		s.file.appendFrame(s.rows)
		s.rows, s.lastBinding, s.lastPosition = s.rows[:0], nil, txn.Position{}
	}
}

// Grow makes room for byteCount further bytes.
func (s *SegmentBuilder) Grow(byteCount int) { s.file.data = slices.Grow(s.file.data, byteCount) }

// CountBytes returns about the size of the segment so far.
func (s *SegmentBuilder) CountBytes() int { return len(s.file.data) + len(s.rows) }

// Write stores the segment durably. writer is this node.
func (s *SegmentBuilder) Write(writer txn.NodeID) (Segment, error) {
	segment := s.finishSegment()
	return segment, s.backup.root.ReplaceFile(cmp.Or(s.temporaryName, fmt.Sprint(temporaryPrefix, writer, "-", s.segment.Name)), segment.Name, s.file.data)
}

func (s *SegmentBuilder) finishSegment() Segment {
	s.finishBlock()
	s.file.appendFrame(nil)
	s.segment.ByteCount, s.segment.Checksum = int64(len(s.file.data)), s.file.checksum
	return s.segment
}

// block has no rows at the end of a segment. Its rows have no Values.
type block struct {
	rows  []Row
	slots []slot
}

func (r *fileReader) readBlock() (b block, err error) {
	payload, err := r.readFrame()
	if err != nil {
		return block{}, err
	} else if r.isPlaintext {
		return r.readPlaintextBlock(payload)
	}
	decoder := codec.NewReader(payload)
	var lastBinding []byte
	var lastPosition txn.Position
	for len(decoder.GetRemaining()) > 0 {
		next := Row{Key: txn.DecodeKey(&decoder), Row: decoder.GetBytes()}
		if r.hasChanges {
			if decoder.GetBool() {
				lastPosition = txn.DecodePosition(&decoder)
			}
			next.Position, next.Encrypted = lastPosition, EncryptedValues{decoder.GetBytes(), decoder.GetBytes()}
		} else if ciphertext := decoder.GetBytes(); len(ciphertext) > 0 {
			if binding := decoder.GetBytes(); len(binding) > 0 {
				lastBinding = binding
			}
			next.Encrypted = EncryptedValues{lastBinding, ciphertext}
		}
		for bytes.HasPrefix(decoder.GetRemaining(), []byte{0}) {
			decoder.GetBytes()
			next.FurtherParts = append(next.FurtherParts, EncryptedValues{decoder.GetBytes(), decoder.GetBytes()})
		}
		b.rows = append(b.rows, next)
	}
	if decoder.Err() != nil {
		return block{}, ErrCorrupt
	}
	return b, nil
}

// readSegmentStart returns the seal of the segment name, at whose start r is.
func (b *Backup) readSegmentStart(r *fileReader, name string) (txn.Seal, error) {
	var description segmentDescription
	if err := r.readDescription(&description); err != nil {
		return txn.Seal{}, err
	}
	if description != (segmentDescription{b.ID, b.Region, name, description.Seal, description.Lineage}) {
		return txn.Seal{}, errMisplacedFile
	}
	r.hasChanges = isChainFile(name)
	return description.Seal, nil
}

// readSeal returns the position of the rows in the segment name.
func (b *Backup) readSeal(name string) (seal txn.Seal, err error) {
	err = b.useFile(name, func(r *fileReader) (err error) {
		seal, err = b.readSegmentStart(r, name)
		return err
	})
	return seal, err
}

// visitBlocks calls visit with each block of the segment name, at whose start r is.
func (b *Backup) visitBlocks(r *fileReader, name string, visit func(offset int64, next *block) error) error {
	if _, err := b.readSegmentStart(r, name); err != nil {
		return err
	}
	return r.visitBlocks(visit)
}

func (r *fileReader) visitBlocks(visit func(offset int64, next *block) error) (err error) {
	for err == nil {
		offset := r.offset
		next, readErr := r.readBlock()
		if readErr != nil || len(next.rows) == 0 {
			return readErr
		}
		err = visit(offset, &next)
	}
	return err
}

// ReadSegment returns the rows of segment, after checking every byte that is not purged.
func (b *Backup) ReadSegment(segment Segment) (rows []Row, err error) {
	err = b.useFile(segment.Name, func(r *fileReader) error {
		err := b.visitBlocks(r, segment.Name, func(_ int64, next *block) error {
			err := next.loadValues()
			rows = append(rows, next.rows...)
			return err
		})
		if err == nil && (r.offset != r.size || r.size != segment.ByteCount || r.checksum != segment.Checksum) {
			return ErrCorrupt
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}
