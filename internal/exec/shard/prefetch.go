package shard

import (
	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
)

// Milliseconds pass between the steps of a transaction, so each step finds its memory outside the processor's cache. The
// functions here follow the pointers of several transactions level by level, so that the misses of a level overlap.
// They change no state of a transaction.

const (
	// prefetchTransactionCount is the number of transactions whose cache misses overlap.
	prefetchTransactionCount = 16
	// maxPrefetchBytes bounds the prefetched prefix of each array.
	maxPrefetchBytes = 1024
)

// prefetchBuffers is the memory that a homeEngine reuses for prefetching.
type prefetchBuffers struct {
	// commandParts is the homeInput.parts of the current turn.
	commandParts     []*part
	prefetchedHashes []versionlog.Hash
}

func getPrefetchGroup[T any](elements []T) []T {
	return elements[:min(len(elements), prefetchTransactionCount)]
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
	prefetch.GetArrayRange(elements[:len(elements):len(elements)], maxPrefetchBytes).Prefetch()
}

// prefetchArrivals prefetches the first few of records.
func prefetchArrivals(records []arrival) {
	for i := range getPrefetchGroup(records) {
		prefetchElements(records[i].encoded)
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

// prefetchCommandParts prefetches the first few of e.commandParts, and empties that list.
func (e *homeEngine) prefetchCommandParts() {
	if len(e.commandParts) == 0 {
		return
	}
	admitted := make([]*transaction, 0, prefetchTransactionCount)
	for _, p := range getPrefetchGroup(e.commandParts) {
		if p.local != nil {
			admitted = append(admitted, p.local)
		}
	}
	e.prefetchWithRows(admitted)
	clearBuffer(&e.commandParts)
}

// prefetchReady prefetches the first few scheduled transactions.
func (e *Engine) prefetchReady() { prefetchTransactions(getPrefetchGroup(e.ready)) }
