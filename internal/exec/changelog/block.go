package changelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A segment file is a sequence of blocks. Each is the length and the checksum of its header, the header, and a payload of
// changes in the order of execution.
const blockPrefixLength = 4 + 8

// block is the header of a block, and its location.
type block struct {
	// number is consecutive across the segments of a log.
	number uint64
	// hasAdds means that the payload is pending adds.
	hasAdds bool
	// first and last are the lowest and the highest change.
	first, last Cursor
	// No earlier block has a change above earlierMax, and neither this nor a later one has any at or below earlierThrough.
	earlierMax, earlierThrough txn.Seal
	length                     int
	checksum                   uint64

	segmentNumber uint64
	// offset is that of the payload.
	offset int64
	// values exists only in memory.
	values []locatedValues
}

// newBlock sets the fields that depend only on payload, which is not empty.
func newBlock(payload []byte, hasAdds bool) block {
	r := codec.NewReader(payload)
	change := decodeChange(&r)
	first, last := change.GetCursor(), change.GetCursor()
	for len(r.GetRemaining()) > 0 {
		change = decodeChange(&r)
		if cursor := change.GetCursor(); last.Less(cursor) {
			last = cursor
		} else if cursor.Less(first) {
			first = cursor
		}
	}
	return block{hasAdds: hasAdds, first: first.Clone(), last: last.Clone(), length: len(payload), checksum: xxhash.Sum64(payload)}
}

// getMaxSeal returns the seal of the highest change in b or an earlier block.
func (b *block) getMaxSeal() txn.Seal { return txn.MaxSeal(b.earlierMax, b.last.Position.GetSeal()) }

func (b *block) encodeHeader() []byte {
	w := make(codec.Writer, blockPrefixLength, 256)
	w.PutUint(b.number)
	w.PutBool(b.hasAdds)
	b.first.Encode(&w)
	b.last.Encode(&w)
	b.earlierMax.Encode(&w)
	b.earlierThrough.Encode(&w)
	w.PutUint(uint64(b.length))
	w.PutFixed64(b.checksum)
	binary.BigEndian.PutUint32(w, uint32(len(w)-blockPrefixLength))
	binary.BigEndian.PutUint64(w[4:], xxhash.Sum64(w[blockPrefixLength:]))
	return w
}

// readHeader returns the block at offset in file, which has fileLength bytes.
func readHeader(file io.ReaderAt, offset, fileLength int64) (block, error) {
	var prefix [blockPrefixLength]byte
	if _, err := file.ReadAt(prefix[:], offset); err != nil {
		return block{}, err
	}
	header := make([]byte, min(int64(binary.BigEndian.Uint32(prefix[:])), fileLength))
	if _, err := file.ReadAt(header, offset+blockPrefixLength); err != nil {
		return block{}, err
	}
	if xxhash.Sum64(header) != binary.BigEndian.Uint64(prefix[4:]) {
		return block{}, fmt.Errorf("block header at offset %d: %w", offset, codec.ErrCorrupt)
	}
	r := codec.NewReader(header)
	b := block{
		number: r.GetUint(), hasAdds: r.GetBool(), first: DecodeCursor(&r), last: DecodeCursor(&r), earlierMax: txn.DecodeSeal(&r), earlierThrough: txn.DecodeSeal(&r),
		length: int(r.GetUint()), checksum: r.GetFixed64(), offset: offset + blockPrefixLength + int64(len(header)),
	}
	return b, r.Finish()
}

func buildSegmentPath(directory string, number uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%012d", number))
}

// visitChanges reads the payload of b from directory, and calls visit with each of its changes in (after, through].
func (b *block) visitChanges(directory string, after, through Cursor, visit func(*Change)) error {
	file, err := os.Open(buildSegmentPath(directory, b.segmentNumber))
	if err != nil {
		return err
	}
	payload := make([]byte, b.length)
	_, err = file.ReadAt(payload, b.offset)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if xxhash.Sum64(payload) != b.checksum {
		return fmt.Errorf("block at offset %d of %s: %w", b.offset, file.Name(), codec.ErrCorrupt)
	}
	isContained := after.Less(b.first) && !through.Less(b.last)
	var change Change
	for r, values := codec.NewReader(payload), b.values; len(r.GetRemaining()) > 0; {
		offset := len(payload) - len(r.GetRemaining())
		if change = decodeChange(&r); len(values) > 0 && values[0].offset == offset {
			change.Personal, values = values[0].data, values[1:]
		}
		if isContained || after.Less(change.GetCursor()) && !through.Less(change.GetCursor()) {
			visit(&change)
		}
	}
	return nil
}
