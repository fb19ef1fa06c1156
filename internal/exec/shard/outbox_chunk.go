package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// outboxChunkBytes is the size above which a chunk takes no more entries.
	outboxChunkBytes = 32 << 10
	// outboxEntryOverhead estimates an entry's part of the index, and its copies in a checkpoint.
	outboxEntryOverhead = 180
)

// outboxEntry is the inputs that this node sent for a transaction that it has finished. Nodes
// checkpoint independently, so a writer that restarts may execute the transaction again after this
// node's rows have moved on, and a writer in another zone asks if its own reader is down. The entry
// lasts until every other writer has checkpointed its result in every zone.
type outboxEntry struct {
	inputs sharedInputs
	// writers holds the indexes in the zone of the other writers, so the entry is valid on any replica.
	writers []int
}

func (entry *outboxEntry) encode(w *codec.Writer) {
	entry.inputs.encode(w)
	w.PutCount(len(entry.writers))
	for _, index := range entry.writers {
		w.PutCount(index)
	}
}

// decode reuses entry.writers.
func (entry *outboxEntry) decode(r *codec.Reader) {
	entry.inputs, entry.writers = decodeSharedInputs(r, 0), entry.writers[:0]
	for range r.GetCount() {
		entry.writers = append(entry.writers, int(r.GetUint()))
	}
}

// outboxChunk is consecutive entries in their encoding, since nearly all are dropped without being read.
type outboxChunk struct {
	// data only grows, so a checkpoint that is being written can share it.
	data       codec.Writer
	lastOffset int
	// The entries of data[:indexedLength] are in outboxChunks.index.
	indexedLength int
}

func (c *outboxChunk) decodeAt(offset int, entry *outboxEntry) (end int) {
	r := codec.NewReader(c.data[offset:])
	entry.decode(&r)
	return len(c.data) - len(r.GetRemaining())
}

// isRetainedWhole reports whether isRetained holds for every entry of c. It decodes them into entry.
func (c *outboxChunk) isRetainedWhole(entry *outboxEntry, isRetained func(*outboxEntry) bool) bool {
	for offset := 0; offset < len(c.data); {
		if offset = c.decodeAt(offset, entry); !isRetained(entry) {
			return false
		}
	}
	return true
}

// outboxChunks is the entries, oldest first.
type outboxChunks struct {
	chunks []outboxChunk
	// large holds the entries whose payloads are offered. It shares those instead of copying them.
	large                 []outboxEntry
	entryCount, byteCount int
	// index has the encodings of the entries of chunks. Only a request extends it. It spans the chunks because their positions
	// overlap while some homes are behind, and a node that is behind gets the most requests (F780).
	index               map[txn.Position][]byte
	hasUnindexedEntries bool
}

func (o *outboxChunks) measureBytes() int { return o.byteCount + outboxEntryOverhead*o.entryCount }

func (o *outboxChunks) add(entry *outboxEntry) {
	if entry.inputs.checksum != 0 {
		large := outboxEntry{inputs: entry.inputs, writers: slices.Clone(entry.writers)}
		large.inputs.values = nil
		o.large, o.entryCount, o.byteCount = append(o.large, large), o.entryCount+1, o.byteCount+len(large.inputs.payload)
		return
	}
	if count := len(o.chunks); count == 0 || len(o.chunks[count-1].data) > outboxChunkBytes {
		o.chunks = append(o.chunks, outboxChunk{})
		if count > 0 {
			o.chunks[count].data = make(codec.Writer, 0, outboxChunkBytes+outboxChunkBytes/8)
		}
	}
	c := &o.chunks[len(o.chunks)-1]
	c.lastOffset, o.hasUnindexedEntries = len(c.data), true
	entry.encode(&c.data)
	o.entryCount, o.byteCount = o.entryCount+1, o.byteCount+len(c.data)-c.lastOffset
}

// find returns the inputs of the transaction at position, without personal values.
func (o *outboxChunks) find(position txn.Position) (_ sharedInputs, isFound bool) {
	for i := range o.large {
		if o.large[i].inputs.position == position {
			return o.large[i].inputs, true
		}
	}
	if o.hasUnindexedEntries {
		o.extendIndex()
	}
	encoded, isFound := o.index[position]
	if !isFound {
		return sharedInputs{}, false
	}
	r := codec.NewReader(encoded)
	return decodeSharedInputs(&r, 0), true
}

func (o *outboxChunks) extendIndex() {
	if o.hasUnindexedEntries = false; o.index == nil {
		o.index = map[txn.Position][]byte{}
	}
	var entry outboxEntry
	for i := range o.chunks {
		for c := &o.chunks[i]; c.indexedLength < len(c.data); {
			end := c.decodeAt(c.indexedLength, &entry)
			o.index[entry.inputs.position], c.indexedLength = c.data[c.indexedLength:end], end
		}
	}
}

// sweep drops entries that are not retained, oldest first. It examines a chunk only if its last entry can
// be dropped, or if isDue selects its index.
func (o *outboxChunks) sweep(isDue func(chunkIndex int) bool, isRetained func(*outboxEntry) bool) {
	o.large = slices.DeleteFunc(o.large, func(entry outboxEntry) bool {
		if isRetained(&entry) {
			return false
		}
		o.entryCount, o.byteCount = o.entryCount-1, o.byteCount-len(entry.inputs.payload)
		return true
	})
	var entry outboxEntry
	chunks := o.chunks
	o.chunks = nil
	for i := range chunks {
		c := &chunks[i]
		if c.decodeAt(c.lastOffset, &entry); isRetained(&entry) && (!isDue(i) || c.isRetainedWhole(&entry, isRetained)) {
			o.chunks = append(o.chunks, *c)
			continue
		}
		for offset := 0; offset < len(c.data); {
			end := c.decodeAt(offset, &entry)
			if offset < c.indexedLength {
				delete(o.index, entry.inputs.position)
			}
			if isRetained(&entry) {
				o.add(&entry)
			}
			o.entryCount, o.byteCount, offset = o.entryCount-1, o.byteCount-(end-offset), end
		}
	}
	if len(o.index) == 0 {
		o.index = nil // a map keeps its capacity
	}
}

// capture returns a function that appends the current entries, and may run on another goroutine.
func (o *outboxChunks) capture() func(*codec.Writer) {
	chunks, large, entryCount, byteCount := slices.Clone(o.chunks), slices.Clone(o.large), o.entryCount, o.byteCount
	return func(w *codec.Writer) {
		w.PutCount(entryCount)
		*w = slices.Grow(*w, byteCount+outboxEntryOverhead*len(large))
		for i := range large {
			large[i].encode(w)
		}
		for i := range chunks {
			*w = append(*w, chunks[i].data...)
		}
	}
}

// restore consumes what capture's function appended.
func (o *outboxChunks) restore(r *codec.Reader, largeInputBytes int) {
	var entry outboxEntry
	for range r.GetCount() {
		entry.decode(r)
		entry.inputs.setChecksumIfLarge(largeInputBytes)
		o.add(&entry)
	}
}
