package resolver

import (
	"bytes"
	"encoding/binary"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// The row cache takes this fraction of historyBytes for its ring, and as much for its index. By default the ring holds
	// the assignments of about 10,000 records.
	rowCacheDivisor = 8
	minRingBytes    = 1 << 10
	// maxCachedBytes bounds the key and the row of one entry together.
	maxCachedBytes = minRingBytes - entryHeaderBytes
	// An entry starts with its batch number, and the lengths of its key and row.
	entryHeaderBytes = 8
)

// rowCache holds recent rows whose last write is an assignment in a write set. It has no pointers, and retains no record.
type rowCache struct {
	// ring and slots are nil until the first row.
	ring []byte
	// slots is a direct-mapped index. Each element is 0, or 1 plus the value of writtenBytes at the start of an entry.
	slots                   []uint64
	writtenBytes, byteCount uint64
}

func newRowCache(historyBytes int) rowCache {
	return rowCache{byteCount: uint64(historyBytes / rowCacheDivisor)}
}

func (c *rowCache) locateSlot(hash uint64) *uint64 {
	return &c.slots[(hash>>32)*uint64(len(c.slots))>>32]
}

// removeRow must follow every write of the key with hash that putRow does not get.
func (c *rowCache) removeRow(hash uint64) {
	if c.slots != nil {
		*c.locateSlot(hash) = 0
	}
}

// putRow takes the assignment of value, which is nil for a deletion, to key in batch.
func (c *rowCache) putRow(hash uint64, key txn.Key, value row.Row, batch batchNumber) {
	if len(key)+len(value) > maxCachedBytes {
		c.removeRow(hash)
		return
	}
	if c.slots == nil {
		c.ring, c.slots = make([]byte, max(c.byteCount, minRingBytes)), make([]uint64, max(c.byteCount/8, 1))
	}
	ringBytes, entryBytes := uint64(len(c.ring)), uint64(entryHeaderBytes+len(key)+len(value))
	offset := c.writtenBytes % ringBytes
	if offset+entryBytes > ringBytes {
		c.writtenBytes, offset = c.writtenBytes+ringBytes-offset, 0
	}
	entry := binary.LittleEndian.AppendUint32(c.ring[offset:offset], uint32(batch))
	entry = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(entry, uint16(len(key))), uint16(len(value)))
	_ = append(append(entry, key...), value...)
	*c.locateSlot(hash), c.writtenBytes = 1+c.writtenBytes, c.writtenBytes+entryBytes
}

// findRow returns a copy of the row of key, if it was assigned after batch seen.
func (c *rowCache) findRow(hash uint64, key txn.Key, seen batchNumber) (_ row.Row, isFound bool) {
	if c.slots == nil {
		return nil, false
	}
	slot := *c.locateSlot(hash)
	if slot == 0 || c.writtenBytes-(slot-1) > uint64(len(c.ring)) {
		return nil, false
	}
	entry := c.ring[(slot-1)%uint64(len(c.ring)):]
	keyEnd, rowBytes := entryHeaderBytes+int(binary.LittleEndian.Uint16(entry[4:])), int(binary.LittleEndian.Uint16(entry[6:]))
	if batchNumber(binary.LittleEndian.Uint32(entry)) <= seen || !bytes.Equal(entry[entryHeaderBytes:keyEnd], key) {
		return nil, false
	}
	return append(row.Row(nil), entry[keyEnd:keyEnd+rowBytes]...), true
}
