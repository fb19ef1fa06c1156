package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// After its description a segment has blocks, and then an empty frame. A block is a frame with rows, each with
// the references and lengths of its personal values, and then one slot for each value: a state byte, the
// CRC-32C of the value, and the value. The slots are outside the frame, so that a purge can zero one. It sets the
// state first, so a zeroed slot is never mistaken for a corrupt one, nor the reverse.
const (
	slotLive         = 0xA5
	slotPurged       = 0x5A
	slotHeaderLength = 5
	// targetBlockBytes is what a purge reads for each dead value, and has one index entry for.
	targetBlockBytes = 32 << 10
)

// segmentDescription is the first frame of a segment.
type segmentDescription struct {
	BackupID, Region, Name string
	Seal                   txn.Seal
}

// Row is a row of a backup. Values lacks those that have been purged.
type Row struct {
	Key    txn.Key
	Row    row.Row
	Values personal.Values
}

// SegmentBuilder collects the rows of one segment in memory.
type SegmentBuilder struct {
	backup      *Backup
	segment     Segment
	file        *fileBuilder
	rows, slots codec.Writer
}

// NewSegment starts segment number of a part, which is what one node writes.
func (b *Backup) NewSegment(part, number int, seal txn.Seal) *SegmentBuilder {
	return b.newSegmentBuilder(fmt.Sprintf("%s%04d-%06d", segmentPrefix, part, number), seal)
}

func (b *Backup) newSegmentBuilder(name string, seal txn.Seal) *SegmentBuilder {
	return &SegmentBuilder{backup: b, segment: Segment{Name: name}, file: newFileBuilder(segmentDescription{b.ID, b.Region, name, seal})}
}

// Add appends a row. Keys must ascend and have one home.
func (s *SegmentBuilder) Add(added Row) {
	s.segment.Home = added.Key.GetHome()
	s.segment.RowCount++
	s.rows.PutBytes(added.Key)
	s.rows.PutBytes(added.Row)
	for reference, value := range added.Values.All() {
		s.rows.PutBool(true)
		reference.Encode(&s.rows)
		s.rows.PutCount(len(value))
		s.slots = append(binary.BigEndian.AppendUint32(append(s.slots, slotLive), crc32.Checksum(value, crcTable)), value...)
	}
	if s.rows.PutBool(false); len(s.rows)+len(s.slots) >= targetBlockBytes {
		s.finishBlock()
	}
}

func (s *SegmentBuilder) finishBlock() {
	if len(s.rows) > 0 {
		s.file.appendFrame(s.rows)
		s.file.data, s.rows, s.slots = append(s.file.data, s.slots...), s.rows[:0], s.slots[:0]
	}
}

// CountBytes returns about the size of the segment so far.
func (s *SegmentBuilder) CountBytes() int { return len(s.file.data) + len(s.rows) + len(s.slots) }

// Write stores the segment durably. writer is this node.
func (s *SegmentBuilder) Write(writer txn.NodeID) (Segment, error) {
	s.finishBlock()
	s.file.appendFrame(nil)
	s.segment.ByteCount, s.segment.Checksum = int64(len(s.file.data)), s.file.checksum
	return s.segment, filesync.ReplaceFileInRoot(s.backup.root, fmt.Sprint(temporaryPrefix, writer), s.segment.Name, s.file.data, 0o600)
}

// slot is the location of one personal value.
type slot struct {
	rowIndex  int
	reference txn.Reference
	offset    int64
	// data is the whole slot.
	data []byte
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
	}
	decoder, end := codec.NewReader(payload), r.offset
	for len(decoder.GetRemaining()) > 0 {
		b.rows = append(b.rows, Row{Key: txn.DecodeKey(&decoder), Row: decoder.GetBytes()})
		for decoder.GetBool() {
			b.slots = append(b.slots, slot{rowIndex: len(b.rows) - 1, reference: txn.DecodeReference(&decoder), offset: end})
			end += slotHeaderLength + int64(uint32(decoder.GetUint()))
		}
	}
	if decoder.Err() != nil {
		return block{}, ErrCorrupt
	}
	start := r.offset
	data, err := r.readBytes(end - start)
	for i := len(b.slots) - 1; i >= 0 && err == nil; i-- {
		data, b.slots[i].data = data[:b.slots[i].offset-start], data[b.slots[i].offset-start:]
	}
	return b, err
}

// readSegmentStart returns the seal of the segment name, at whose start r is.
func (b *Backup) readSegmentStart(r *fileReader, name string) (txn.Seal, error) {
	var description segmentDescription
	if err := r.readDescription(&description); err != nil {
		return txn.Seal{}, err
	}
	if description != (segmentDescription{b.ID, b.Region, name, description.Seal}) {
		return txn.Seal{}, errors.New("the file belongs to another backup or region, or was renamed")
	}
	return description.Seal, nil
}

// readSeal returns the position of the rows in the segment name.
func (b *Backup) readSeal(name string) (seal txn.Seal, err error) {
	err = b.useFile(name, os.O_RDONLY, func(_ *os.File, r *fileReader) (err error) {
		seal, err = b.readSegmentStart(r, name)
		return err
	})
	return seal, err
}

// visitBlocks calls visit with each block of the segment name, at whose start r is.
func (b *Backup) visitBlocks(r *fileReader, name string, visit func(offset int64, next *block) error) error {
	_, err := b.readSegmentStart(r, name)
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
	err = b.useFile(segment.Name, os.O_RDONLY, func(_ *os.File, r *fileReader) error {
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

func (b *block) loadValues() error {
	for _, s := range b.slots {
		switch value := s.data[slotHeaderLength:]; {
		case s.data[0] == slotPurged:
		case s.data[0] == slotLive && crc32.Checksum(value, crcTable) == binary.BigEndian.Uint32(s.data[1:]):
			b.rows[s.rowIndex].Values = b.rows[s.rowIndex].Values.Append(s.reference, value)
		default:
			return ErrCorrupt
		}
	}
	return nil
}
