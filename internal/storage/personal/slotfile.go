package personal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filecipher"
)

const (
	minSlotBytes = 32
	// slotHeaderBytes holds the checksum and the length of the contents.
	slotHeaderBytes = 8
	// seedBytes follow the contents, unless the slot precedes firstSeededVersion. Only a Salvage reads them.
	seedBytes = 4
	// clearChunkBytes is the unit in which ranges are zeroed.
	clearChunkBytes = 256 << 10
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	zeroChunk     [clearChunkBytes]byte
)

// ErrTruncated reports that OpenStore has padded a file that was too short. The slots that it lacked now give ErrInvalidSlot.
var ErrTruncated = fmt.Errorf("the file was truncated: %w", codec.ErrCorrupt)

// pool identifies the files whose slots are interchangeable.
type pool struct {
	slotBytes int
	// isVolatile separates the entries that replace another from first entries. Most of the former are
	// replaced again soon, and would otherwise dirty the pages of entries that never change.
	isVolatile bool
}

// computeSlotBytes returns the smallest slot size for contentBytes. There are four sizes for each power of two.
func computeSlotBytes(contentBytes int) int {
	size := max(slotHeaderBytes+contentBytes, minSlotBytes)
	step := 1 << (bits.Len(uint(size)) - 3)
	return (size + step - 1) / step * step
}

// computeSeed returns the initial value of an entry's checksum. It covers the key and the generation, so a slot that has been
// reused, even for the same row, is invalid for a reader of the earlier entry.
func computeSeed(generation uint32, key []byte) uint32 {
	return crc32.Update(generation, checksumTable, key)
}

// hasValidChecksum takes the header and the contents of an entry.
func hasValidChecksum(encoded []byte, seed uint32) bool {
	return binary.BigEndian.Uint32(encoded) == crc32.Update(seed, checksumTable, encoded[4:])
}

// slotFile is an array of equal slots. Between checkpoints, every byte outside its used slots is zero.
type slotFile struct {
	pool
	number uint32
	handle vfs.File
	// cipher is nil for a plain file.
	cipher *filecipher.Cipher
	// slotCount is the length of the array. freeSlots lists its unused elements in ascending order.
	slotCount uint32
	freeSlots []uint32

	// writes and releasedSlots are the changes of the checkpoint in progress.
	writes        []slotWrite
	releasedSlots []uint32
}

// slotWrite is the new contents of adjacent slots.
type slotWrite struct {
	offset int64
	data   []byte
}

func formatFileName(number uint32) string { return fmt.Sprintf("%010d.values", number) }

// getStoredSlotBytes returns the size of a slot in the file.
func (f *slotFile) getStoredSlotBytes() int {
	if f.cipher == nil {
		return f.slotBytes
	}
	return f.slotBytes + filecipher.Overhead
}

func (f *slotFile) getOffset(slot uint32) int64 { return int64(slot) * int64(f.getStoredSlotBytes()) }

func (f *slotFile) isEmpty() bool { return len(f.freeSlots) == int(f.slotCount) }

// addEntry takes the lowest unused slot, and queues the write of contents to it.
func (f *slotFile) addEntry(key, contents []byte, generation uint32) (slot uint32) {
	if len(f.freeSlots) > 0 {
		slot, f.freeSlots = f.freeSlots[0], f.freeSlots[1:]
	} else {
		slot, f.slotCount = f.slotCount, f.slotCount+1
	}
	if last := len(f.writes) - 1; last < 0 || f.writes[last].offset+int64(len(f.writes[last].data)) != f.getOffset(slot) {
		f.writes = append(f.writes, slotWrite{offset: f.getOffset(slot)})
	}
	write := &f.writes[len(f.writes)-1]
	write.data = f.appendSlot(write.data, key, contents, generation)
	return slot
}

// appendSlot appends the stored form of the slot that holds contents.
func (f *slotFile) appendSlot(buffer, key, contents []byte, generation uint32) []byte {
	if f.cipher == nil {
		buffer = append(buffer, make([]byte, f.slotBytes)...)
		encodeSlot(buffer[len(buffer)-f.slotBytes:], key, contents, generation)
		return buffer
	}
	slot := make([]byte, f.slotBytes)
	encodeSlot(slot, key, contents, generation)
	return f.cipher.AppendCiphertext(buffer, slot, nil)
}

// decryptSlot returns the result of encodeSlot, or nil if stored fails authentication. cipher is nil for a plain file.
func decryptSlot(cipher *filecipher.Cipher, stored []byte) []byte {
	if cipher == nil {
		return stored
	}
	slot, _ := cipher.AppendPlaintext(nil, stored, nil)
	return slot
}

// encodeSlot fills slot, which holds only zeros.
func encodeSlot(slot, key, contents []byte, generation uint32) {
	encoded := slot[:slotHeaderBytes+len(contents)]
	binary.BigEndian.PutUint32(encoded[4:], uint32(len(contents)))
	copy(encoded[slotHeaderBytes:], contents)
	seed := computeSeed(generation, key)
	binary.BigEndian.PutUint32(encoded, crc32.Update(seed, checksumTable, encoded[4:]))
	if padding := slot[len(encoded):]; len(padding) >= seedBytes { // a repair may rewrite a slot that precedes firstSeededVersion
		binary.BigEndian.PutUint32(padding, seed)
	}
}

// readEntry returns the contents that were stored for key in slot, or ErrInvalidSlot.
func (f *slotFile) readEntry(key []byte, slot, generation uint32) ([]byte, error) {
	encoded := make([]byte, f.getStoredSlotBytes())
	if _, err := f.handle.ReadAt(encoded, f.getOffset(slot)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if contents := decodeSlot(decryptSlot(f.cipher, encoded), key, generation); contents != nil {
		return contents, nil
	}
	return nil, fmt.Errorf("slot %d of %s: %w", slot, f.formatName(), ErrInvalidSlot)
}

// decodeSlot returns the contents of a slot, or nil if it does not hold the entry of key with generation.
func decodeSlot(encoded, key []byte, generation uint32) []byte {
	if len(encoded) < slotHeaderBytes {
		return nil
	}
	end := slotHeaderBytes + int(binary.BigEndian.Uint32(encoded[4:]))
	if end == slotHeaderBytes || end > len(encoded) || !hasValidChecksum(encoded[:end], computeSeed(generation, key)) {
		return nil
	}
	return encoded[slotHeaderBytes:end:end]
}

// prefetchEdges starts to read the pages that a write from offset up to end covers in part. The write would otherwise wait for
// them while it holds the file's lock, so that scattered writes would reach the disk one at a time.
func (f *slotFile) prefetchEdges(offset, end int64) {
	const pageBytes = 4 << 10
	// The hints change no result, so their errors do not matter.
	_ = f.handle.Prefetch(offset, 1)
	if (end-1)/pageBytes != offset/pageBytes {
		_ = f.handle.Prefetch(end-1, 1)
	}
}

// flushWrites makes the queued writes durable.
func (f *slotFile) flushWrites() error {
	if len(f.writes) == 0 {
		return nil
	}
	for _, write := range f.writes {
		f.prefetchEdges(write.offset, write.offset+int64(len(write.data)))
	}
	for _, write := range f.writes {
		if _, err := f.handle.WriteAt(write.data, write.offset); err != nil {
			return err
		}
	}
	f.writes = nil
	return f.handle.SyncData()
}

// visitRuns calls visit for each maximal run of adjacent slots. slots is in ascending order.
func visitRuns(slots []uint32, visit func(first, count uint32) error) error {
	for len(slots) > 0 {
		count := 1
		for count < len(slots) && slots[count] == slots[0]+uint32(count) {
			count++
		}
		if err := visit(slots[0], uint32(count)); err != nil {
			return err
		}
		slots = slots[count:]
	}
	return nil
}

// writeZeros overwrites the bytes from offset up to end.
func (f *slotFile) writeZeros(offset, end int64) error {
	for ; offset < end; offset += clearChunkBytes {
		if _, err := f.handle.WriteAt(zeroChunk[:min(end-offset, clearChunkBytes)], offset); err != nil {
			return err
		}
	}
	return nil
}

// clearSlots overwrites slots, which is in ascending order, with zeros, and syncs the file.
func (f *slotFile) clearSlots(slots []uint32) error {
	_ = visitRuns(slots, func(first, count uint32) error {
		f.prefetchEdges(f.getOffset(first), f.getOffset(first+count))
		return nil
	})
	err := visitRuns(slots, func(first, count uint32) error { return f.writeZeros(f.getOffset(first), f.getOffset(first+count)) })
	if err != nil {
		return err
	}
	return f.handle.SyncData()
}

// clearReleasedSlots durably overwrites the released slots with zeros.
func (f *slotFile) clearReleasedSlots() error {
	released := f.releasedSlots
	f.releasedSlots = nil
	return f.clearSlots(released)
}

// clearUnusedBytes durably zeroes what an interrupted checkpoint has left outside the used slots. That
// includes bytes that read as zero, because after a failed sync the zeros may be only in the page cache.
func (f *slotFile) clearUnusedBytes() error {
	info, err := f.handle.Stat()
	if err != nil {
		return err
	}
	if info.Size() < f.getOffset(f.slotCount) {
		if err := f.writeZeros(info.Size(), f.getOffset(f.slotCount)); err != nil {
			return err
		}
		return fmt.Errorf("%s had %d bytes, expected %d: %w", f.formatName(), info.Size(), f.getOffset(f.slotCount), ErrTruncated)
	}
	return errors.Join(f.writeZeros(f.getOffset(f.slotCount), info.Size()), f.clearSlots(f.freeSlots))
}

// encodeAllocation returns the file's pool and its unused slots, as runs.
func (f *slotFile) encodeAllocation() []byte {
	var w codec.Writer
	w.PutUint(uint64(f.slotBytes))
	w.PutBool(f.isVolatile)
	w.PutUint(uint64(f.slotCount))
	var previousEnd uint32
	_ = visitRuns(f.freeSlots, func(first, count uint32) error {
		w.PutUint(uint64(first - previousEnd))
		w.PutUint(uint64(count))
		previousEnd = first + count
		return nil
	})
	return w
}

func (f *slotFile) decodeAllocation(encoded []byte) error {
	r := codec.NewReader(encoded)
	f.slotBytes, f.isVolatile, f.slotCount = int(r.GetUint()), r.GetBool(), uint32(r.GetUint())
	for slot := uint64(0); len(r.GetRemaining()) > 0; {
		slot += r.GetUint()
		end := slot + r.GetUint()
		if end > uint64(f.slotCount) {
			r.Fail()
			break
		}
		for ; slot < end; slot++ {
			f.freeSlots = append(f.freeSlots, uint32(slot))
		}
	}
	if f.slotBytes < minSlotBytes {
		r.Fail()
	}
	return r.Err()
}

// mergeReleasedSlots adds the released slots to the unused ones. No entry may be added until they are cleared.
func (f *slotFile) mergeReleasedSlots() {
	if len(f.releasedSlots) > 0 {
		slices.Sort(f.releasedSlots)
		f.freeSlots = slices.Concat(f.freeSlots, f.releasedSlots)
		slices.Sort(f.freeSlots)
	}
}
