package resolver

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// The row cache takes these fractions of historyBytes. By default the ring holds the assignments of about 40,000 records.
	ringDivisor, indexDivisor = 2, 8
	minRingBytes              = 1 << 10
	// A slot has the low tagBits of the key's hash below the entry's address.
	tagBits, tagMask = 8, 1<<tagBits - 1
	// maxCachedBytes bounds the key and the row of one entry together.
	maxCachedBytes = minRingBytes - entryHeaderBytes
	// An entry starts with its batch number, and the lengths of its key and row.
	entryHeaderBytes = 8
)

// rowCache holds recent rows whose last write is an assignment in a write set, or that a record has read since. It has no pointers, and retains no record.
type rowCache struct {
	// ring and sets are nil until the first row.
	ring []byte
	// sets is a set-associative index. A slot is 0, or has the address of an entry: 1 plus the value of writtenBytes at its start.
	sets         []slotSet
	writtenBytes uint64
	historyBytes int
}

type slotSet [4]uint64

// locateSlot returns the slot with the tag of hash, of which a set has at most one, or else the oldest slot of that set.
func (c *rowCache) locateSlot(hash uint64) (_ *uint64, hasTag bool) {
	set := &c.sets[(hash>>32)*uint64(len(c.sets))>>32]
	oldest := &set[0]
	for i := range set {
		if set[i] != 0 && (set[i]^hash)&tagMask == 0 {
			return &set[i], true
		}
		if set[i] < *oldest {
			oldest = &set[i]
		}
	}
	return oldest, false
}

// removeRow must follow every write of the key with hash that putRow does not get.
func (c *rowCache) removeRow(hash uint64) {
	if c.sets == nil {
		return
	}
	if slot, hasTag := c.locateSlot(hash); hasTag {
		*slot = 0
	}
}

// putRow takes the assignment of value, which is nil for a deletion, to key in batch.
func (c *rowCache) putRow(hash uint64, key txn.Key, value row.Row, batch batchNumber) {
	if len(key)+len(value) > maxCachedBytes {
		c.removeRow(hash)
		return
	}
	if c.sets == nil {
		c.ring = make([]byte, max(c.historyBytes/ringDivisor, minRingBytes))
		c.sets = make([]slotSet, max(c.historyBytes/indexDivisor/int(unsafe.Sizeof(slotSet{})), 1))
	}
	ringBytes, entryBytes := uint64(len(c.ring)), uint64(entryHeaderBytes+len(key)+len(value))
	offset := c.writtenBytes % ringBytes
	if offset+entryBytes > ringBytes {
		c.writtenBytes, offset = c.writtenBytes+ringBytes-offset, 0
	}
	entry := binary.LittleEndian.AppendUint32(c.ring[offset:offset], uint32(batch))
	entry = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(entry, uint16(len(key))), uint16(len(value)))
	_ = append(append(entry, key...), value...)
	slot, _ := c.locateSlot(hash)
	*slot, c.writtenBytes = (1+c.writtenBytes)<<tagBits|hash&tagMask, c.writtenBytes+entryBytes
}

// findRow returns a copy of the row of key, if it was put after batch seen.
func (c *rowCache) findRow(hash uint64, key txn.Key, seen batchNumber) (_ row.Row, isFound bool) {
	if c.sets == nil {
		return nil, false
	}
	slot, hasTag := c.locateSlot(hash)
	start := *slot>>tagBits - 1
	if !hasTag || c.writtenBytes-start > uint64(len(c.ring)) {
		return nil, false
	}
	entry := c.ring[start%uint64(len(c.ring)):]
	keyEnd, rowBytes := entryHeaderBytes+int(binary.LittleEndian.Uint16(entry[4:])), int(binary.LittleEndian.Uint16(entry[6:]))
	if batchNumber(binary.LittleEndian.Uint32(entry)) <= seen || !bytes.Equal(entry[entryHeaderBytes:keyEnd], key) {
		return nil, false
	}
	return append(row.Row(nil), entry[keyEnd:keyEnd+rowBytes]...), true
}
