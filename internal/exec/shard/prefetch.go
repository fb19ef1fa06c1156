package shard

import (
	"iter"
	"slices"

	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
)

// Milliseconds pass between the steps of a transaction, so each step finds its memory outside the processor's cache. The
// functions here follow the pointers of several transactions level by level, so that the misses of a level overlap.
// They change no state of a transaction.

const (
	// prefetchTransactionCount is the number of transactions whose cache misses overlap.
	prefetchTransactionCount = 16
	// maxPrefetchedCount bounds the transactions that are prefetched before the first is used, so that they fit in the cache.
	maxPrefetchedCount = 64
	// maxPrefetchBytes bounds the prefetched prefix of each array.
	maxPrefetchBytes = 1024
)

// prefetchBuffers is the memory that a homeEngine reuses for prefetching.
type prefetchBuffers struct {
	// commandParts is the homeInput.parts of the current turn.
	commandParts     []*part
	prefetchedHashes []versionlog.Hash
}

// iteratePrefetchGroups yields the first maxPrefetchedCount of elements in groups.
func iteratePrefetchGroups[T any](elements []T) iter.Seq[[]T] {
	return slices.Chunk(elements[:min(len(elements), maxPrefetchedCount)], prefetchTransactionCount)
}

// prefetchTransactions prefetches transactions, their records and their buffers.
func prefetchTransactions(transactions []*transaction) {
	for _, t := range transactions {
		prefetch.GetObjectRange(t).Prefetch()
	}
	for _, t := range transactions {
		prefetchElements(t.keys)
		prefetchElements(t.record.Footprint.Keys)
		prefetchElements(t.inputs.Keys)
		prefetchElements(t.encoded)
	}
}

func prefetchElements[T any](elements []T) {
	prefetch.GetArrayRange(slices.Clip(elements), maxPrefetchBytes).Prefetch()
}

// prefetchArrivals prefetches the first few of records, and the free transactions into which they will be decoded.
func (e *homeEngine) prefetchArrivals(records []arrival) {
	// The buffers of a free transaction have the capacity of its largest record so far.
	const typicalBufferBytes = 256
	records = records[:min(len(records), prefetchTransactionCount)]
	free := e.free[max(len(e.free)-len(records), 0):]
	for _, t := range free {
		prefetch.GetObjectRange(t).Prefetch()
	}
	for i := range records {
		prefetchElements(records[i].encoded)
	}
	for _, t := range free {
		t.decoder.PrefetchBuffers(typicalBufferBytes)
		prefetch.GetArrayRange(t.keys, typicalBufferBytes/2).Prefetch()
	}
}

// prefetchWithRows is prefetchTransactions, and also prefetches the rows of their local keys.
func (e *homeEngine) prefetchWithRows(transactions []*transaction) {
	prefetchTransactions(transactions)
	hashes := e.prefetchedHashes[:0]
	for _, t := range transactions {
		for i := range min(len(t.keys), prefetchKeyCount) {
			if t.keys[i].owner == e.Self {
				hashes = append(hashes, t.keys[i].hash)
			}
		}
	}
	e.rows.log.PrefetchForWrites(hashes)
	e.prefetchedHashes = hashes
}

// prefetchCommandParts prefetches e.commandParts, and empties that list.
func (e *homeEngine) prefetchCommandParts() {
	for parts := range iteratePrefetchGroups(e.commandParts) {
		admitted := make([]*transaction, 0, prefetchTransactionCount)
		for _, p := range parts {
			if p.local != nil {
				admitted = append(admitted, p.local)
			}
		}
		e.prefetchWithRows(admitted)
	}
	clearBuffer(&e.commandParts)
}

// prefetchReady prefetches the scheduled transactions.
func (e *Engine) prefetchReady() {
	for transactions := range iteratePrefetchGroups(e.ready) {
		prefetchTransactions(transactions)
	}
}
