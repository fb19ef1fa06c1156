package sequencer

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/log/resolver"
)

// The leader does not know the rows that a logged program writes. If the next writer of such a row is stale, it is logged as a program
// too, and so a hot row would stay unknown, and all its readers be replayed. So the leader defers the writers of a row with many stale
// readers until a current reader has supplied the row (journal/deferred-writers.md). That changes only the order of the records.

const (
	// minStaleReaderCount is the number of stale readers of a row, in one batch, from which its writers may be deferred.
	minStaleReaderCount = 4
	// A record is deferred at most twice for each batch by which its reads were behind at first, and at most maxDeferralCount times.
	maxDeferralCount = 64
	// starvedStaleBatchCount replaces that number of batches for a record that only lacks repair budget.
	starvedStaleBatchCount = 4
)

// blockedWriter is a record that assigns key, whose newer row the resolver lacks.
type blockedWriter struct {
	item            *submission
	key             txn.Key
	staleBatchCount int
}

// deferralState is the part of a batchResolution that selects the records to defer.
type deferralState struct {
	// staleReaderCounts has the records that read a stale row and do not write it, by key.
	staleReaderCounts map[string]*int
	blockedWriters    []blockedWriter
	// neededKeys has the keys of those blockedWriters that an earlier batch has deferred, until their rows are known.
	neededKeys []txn.Key
	deferred   []*submission
}

func (d *deferralState) getStaleReaderCount(key txn.Key) *int {
	count := d.staleReaderCounts[string(key)]
	if count == nil {
		if d.staleReaderCounts == nil {
			d.staleReaderCounts = map[string]*int{}
		}
		count = new(int)
		d.staleReaderCounts[string(key)] = count
	}
	return count
}

// tryBlockWriter takes a record that can be neither resolved nor repaired yet. It keeps one that assigns a row which the resolver lacks.
func (b *batchResolution) tryBlockWriter(item *submission) bool {
	key, staleBatchCount := b.resolver.FindUnknownRow(item.resolution.ReadSet)
	if key == nil {
		return false
	}
	mode := findWriteMode(b.decodeWrites(item), key)
	if mode == txn.Read {
		*b.getStaleReaderCount(key)++
	}
	if mode != txn.Write {
		return false
	}
	b.blockedWriters = append(b.blockedWriters, blockedWriter{item, key, staleBatchCount})
	if item.deferralCount > 0 && !slices.ContainsFunc(b.neededKeys, func(needed txn.Key) bool { return bytes.Equal(needed, key) }) {
		b.neededKeys = append(b.neededKeys, key)
	}
	return true
}

// supplyNeededRows gives the resolver the rows of neededKeys that item has read. All its reads but those of newerRows must be current.
func (b *batchResolution) supplyNeededRows(item *submission, newerRows []resolver.NewerRow) {
	b.neededKeys = slices.DeleteFunc(b.neededKeys, func(key txn.Key) bool {
		if !bytes.Contains(item.resolution.ReadSet, key) || slices.ContainsFunc(newerRows, func(newer resolver.NewerRow) bool { return bytes.Equal(newer.Key, key) }) {
			return false
		}
		value, isFound := workspace.FindInputRow(item.resolution, key)
		if isFound {
			b.resolver.RecordCurrentRow(key, value)
		}
		return isFound
	})
}

// tryDefer returns item, which assigns key, to the queue, if key has many stale readers or another deferred writer.
func (d *deferralState) tryDefer(item *submission, key txn.Key, staleBatchCount int) bool {
	readerCount := d.getStaleReaderCount(key)
	if item.deferralCount == 0 && *readerCount >= minStaleReaderCount {
		item.deferralLimit = min(2*staleBatchCount, maxDeferralCount)
	}
	if item.deferralCount >= item.deferralLimit {
		return false
	}
	item.deferralCount++
	d.deferred, *readerCount = append(d.deferred, item), minStaleReaderCount
	return true
}

// tryDeferStarved takes a record whose repair with newerRows has found no budget.
func (b *batchResolution) tryDeferStarved(item *submission, newerRows []resolver.NewerRow) bool {
	writes := b.decodeWrites(item)
	return slices.ContainsFunc(newerRows, func(newer resolver.NewerRow) bool {
		return findWriteMode(writes, newer.Key) == txn.Write && b.tryDefer(item, newer.Key, starvedStaleBatchCount)
	})
}

// requeueRecords puts items at the front of the ready queue.
func (leader *leaderState) requeueRecords(items []*submission) {
	for _, item := range items {
		leader.queueBytes += item.computeCost()
	}
	leader.ready = slices.Insert(leader.ready, 0, items...)
}
