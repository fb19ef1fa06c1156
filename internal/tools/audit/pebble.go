package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

const (
	// tableMagic ends the footer of a finished table.
	tableMagic     = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
	maxFooterBytes = 64
	// maxBlockBytes is above the largest row, and bounds the memory for a damaged length.
	maxBlockBytes = 1 << 30
	checksumBytes = 4
	checksumDelta = 0xa282ead8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// visitTable calls visit with the contents of each block of a sorted table, and visitEntry with its entries. Blocks are
// found by their checksums and not through the index, which a table that was being written does not have.
func visitTable(data []byte, visit func([]byte), visitEntry func(key, value []byte)) error {
	isFinished := bytes.HasSuffix(data, []byte(tableMagic))
	for fromLastBlock := data; ; {
		contents, size := decodeFirstBlock(data, 0)
		if size > 0 {
			fromLastBlock = data
		} else if contents, size = decodeFirstBlock(fromLastBlock, len(fromLastBlock)-len(data)); size == 0 {
			// That continued the last block, in case some of its bytes had matched its checksum by chance.
			break
		}
		visit(contents)
		visitEntries(contents, visitEntry)
		data = fromLastBlock[size:]
	}
	if !isFinished {
		// The rest is the start of one block. A decoder produces what it can before it fails.
		for _, compression := range [...]block.CompressionIndicator{block.SnappyCompressionIndicator, block.MinLZCompressionIndicator} {
			contents, _ := decompressBlock(compression, data)
			visit(contents)
		}
	} else if len(data) > maxFooterBytes {
		return fmt.Errorf("the last %d bytes are not valid blocks", len(data))
	}
	return nil
}

// decodeFirstBlock returns the contents of the block that starts data, and its stored size, or 0. A block
// is followed by one byte for its compression and by a checksum of both. The size exceeds rejectedSize.
func decodeFirstBlock(data []byte, rejectedSize int) (contents []byte, size int) {
	checksum := ^uint32(0)
	for end := 0; end+1+checksumBytes <= len(data); end++ {
		checksum = checksumTable[byte(checksum)^data[end]] ^ checksum>>8
		if bits.RotateLeft32(^checksum, 17)+checksumDelta == binary.LittleEndian.Uint32(data[end+1:]) && end+1+checksumBytes > rejectedSize {
			if contents, err := decompressBlock(block.CompressionIndicator(data[end]), data[:end]); err == nil {
				return contents, end + 1 + checksumBytes
			}
		}
	}
	return nil, 0
}

func decompressBlock(compression block.CompressionIndicator, stored []byte) ([]byte, error) {
	switch compression {
	case block.NoCompressionIndicator:
		return stored, nil
	case block.SnappyCompressionIndicator, block.MinLZCompressionIndicator:
		length, err := block.DecompressedLen(compression, stored)
		if err != nil || length > maxBlockBytes {
			return nil, errors.Join(err, errors.New("invalid block length"))
		}
		contents := make([]byte, length)
		return contents, block.DecompressInto(compression, stored, contents)
	default:
		return nil, fmt.Errorf("unknown compression %d", compression)
	}
}

// visitEntries calls visit with each entry of a block, which stores of a key only what differs from the key before. It
// stops at the first bytes that are not an entry.
func visitEntries(contents []byte, visit func(key, value []byte)) {
	var key []byte
	for {
		var lengths [3]uint64 // shared, unshared and value bytes
		for i := range lengths {
			length, size := binary.Uvarint(contents)
			if size <= 0 || length > maxBlockBytes {
				return
			}
			lengths[i], contents = length, contents[size:]
		}
		if lengths[0] > uint64(len(key)) || lengths[1]+lengths[2] > uint64(len(contents)) {
			return
		}
		key, contents = append(key[:lengths[0]], contents[:lengths[1]]...), contents[lengths[1]:]
		visit(key, contents[:lengths[2]])
		contents = contents[lengths[2]:]
	}
}

// visitManifest calls visit with each record of a MANIFEST, which splits records at every 32 KiB.
func visitManifest(data []byte, visit func([]byte)) error {
	for reader := record.NewReader(bytes.NewReader(data), 0); ; {
		next, err := reader.Next()
		if err == nil {
			var contents []byte
			contents, err = io.ReadAll(next)
			visit(contents)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, record.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
