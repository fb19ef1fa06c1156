package archive

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Before format version 4, a block is a frame with rows, each with the references and lengths of its personal values,
// and then one slot for each value: a state byte, the CRC-32C of the value, and the value. Those releases purged a
// slot in place, by setting its state and then zeroing the rest.
const (
	slotLive         = 0xA5
	slotPurged       = 0x5A
	slotHeaderLength = 5
)

// slot is the location of one personal value.
type slot struct {
	rowIndex  int
	reference txn.Reference
	offset    int64
	// data is the whole slot.
	data []byte
}

// readPlaintextBlock decodes payload, and reads the slots that follow it.
func (r *fileReader) readPlaintextBlock(payload []byte) (b block, err error) {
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

// IsLegacy reports whether b may have plaintext values, because it was taken before format version 4 and is not converted.
func (b *Backup) IsLegacy() bool {
	if b.IsEncrypted {
		return false
	}
	names, err := b.listFileNames(func(name string) bool { return isSegmentFile(name) && !rewritePattern.MatchString(name) })
	return err != nil || len(names) > 0
}

// DeleteIncompleteSegments deletes the segments of b, which a release before format version 4 has left without a manifest.
func (b *Backup) DeleteIncompleteSegments() error {
	if err := errors.Join(b.root.WriteMarker(abandonedFileName), b.root.SyncDirectory(".")); err != nil {
		return err
	}
	if _, err := b.ReadManifest(); !errors.Is(err, ErrIncomplete) {
		return errors.Join(errors.New("the backup has a manifest"), err)
	}
	return b.deleteMatchingFiles(isSegmentFile)
}
