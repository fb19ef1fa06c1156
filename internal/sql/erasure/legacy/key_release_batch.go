package legacy

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// A row for each deleted subject would double the footprint of a large transaction. So after maxUnbatchedReleaseBytes, each statement
// writes batch rows of KeyReleaseRelation. A batch is in the bucket of its subjects, so that an erasure reads from no further node:
//
//	(an integer of the bucket, batchElement, table, start time of the transaction, releaseBatches.number)   (the fields of a deletion's row, entries)
//
// An entry is the result of HashReleasedKey, with insertionFlag if the transaction has inserted the key.
const (
	// batchElement is no table's ID.
	batchElement = -1
	// maxUnbatchedReleaseBytes bounds the keys of the rows that a transaction writes for single subjects.
	maxUnbatchedReleaseBytes = 256 << 10
	batchEntryBytes          = 8
	insertionFlag            = 1
)

// getBucketIntegers returns a partition value for each bucket of home 0. Values that share a bucket there do so in every home.
var getBucketIntegers = sync.OnceValue(func() map[txn.Bucket]int64 {
	integers := map[txn.Bucket]int64{}
	for integer := int64(0); len(integers) < txn.BucketCount; integer++ {
		integers[txn.NewKey(0, KeyReleaseRelation).AppendInt(integer).GetBucket()] = integer
	}
	return integers
})

func buildBatchPrefix(identity catalog.TableIdentity, rowKey txn.Key) txn.Key {
	integer := getBucketIntegers()[append(txn.NewKey(0, KeyReleaseRelation), rowKey.PartitionValue()...).GetBucket()]
	return txn.NewKey(rowKey.GetHome(), KeyReleaseRelation).AppendInt(integer).AppendInt(batchElement).AppendInt(int64(identity.OriginalID))
}

// HashReleasedKey returns 63 bits of a hash of the partition value of rowKey.
func HashReleasedKey(rowKey txn.Key) uint64 {
	return xxhash.Sum64(rowKey.PartitionValue()) &^ insertionFlag
}

// releaseBatches holds the batches that a Writer has yet to store. Those of a higher number supersede them.
type releaseBatches struct {
	number  int
	batches map[batchID]*releaseBatch
}

type batchID struct {
	tableID txn.RelationID
	home    txn.Home
	bucket  txn.Bucket
}

type releaseBatch struct {
	key     txn.Key
	entries []byte
}

func encodeKeyDeletion(ctx *eval.Context) row.Row {
	return row.Row{}.AppendInt(int64(ctx.MaxBackupStart)).AppendInt(int64(ctx.Now)).AppendInt(ctx.LastBackupHash)
}

// writeKeyRelease records the deletion of the subject at rowKey, or cancels it if isInserted is set.
func (w *statementObserver) writeKeyRelease(t *catalog.Table, rowKey txn.Key, isInserted bool) error {
	ctx, identity := w.ctx, t.GetIdentity()
	if ctx.ReleasedKeyBytes < 2*maxUnbatchedReleaseBytes {
		key := BuildReleasePrefix(identity, rowKey).AppendInt(int64(ctx.Now))
		if ctx.ReleasedKeyBytes += len(key); ctx.ReleasedKeyBytes <= maxUnbatchedReleaseBytes {
			if isInserted {
				return ctx.Store.Put(key, nil)
			}
			return ctx.Store.Put(key, encodeKeyDeletion(ctx))
		}
		// A replay that finds fewer rows than its reconnaissance starts the batches at a later one.
		if ctx.Mode == eval.Reconnaissance {
			if _, err := ctx.Store.Get(key, kv.ForWrite|kv.DeclareOnly); err != nil {
				return err
			}
		}
	}
	// A statement that this one has called may have started later batches.
	if w.releases == nil || w.releases.number != ctx.ReleaseBatchCount {
		if err := w.flushKeyReleases(); err != nil {
			return err
		}
		ctx.ReleaseBatchCount++
		w.releases = &releaseBatches{ctx.ReleaseBatchCount, map[batchID]*releaseBatch{}}
	}
	id := batchID{t.ID, rowKey.GetHome(), rowKey.GetBucket()}
	batch, entry := w.releases.batches[id], HashReleasedKey(rowKey)
	if batch == nil {
		batch = &releaseBatch{key: buildBatchPrefix(identity, rowKey).AppendInt(int64(ctx.Now)).AppendInt(int64(w.releases.number))}
		w.releases.batches[id] = batch
	}
	if isInserted {
		entry |= insertionFlag
	}
	batch.entries = binary.BigEndian.AppendUint64(batch.entries, entry)
	return nil
}

func (w *statementObserver) flushKeyReleases() (err error) {
	if w.releases == nil {
		return nil
	}
	batches := slices.SortedFunc(maps.Values(w.releases.batches), func(a, b *releaseBatch) int { return bytes.Compare(a.key, b.key) })
	for i := 0; i < len(batches) && err == nil; i++ {
		err = w.ctx.Store.Put(batches[i].key, encodeKeyDeletion(w.ctx).AppendString(string(batches[i].entries)))
	}
	w.releases = nil
	return err
}

// findLastEntry searches stored, a batch, for the result of HashReleasedKey.
func findLastEntry(stored row.Row, hash uint64) (isDeleted, exists bool) {
	for encoded := range slices.Chunk(table.GetField(stored, 3).Bytes, batchEntryBytes) {
		if entry := binary.BigEndian.Uint64(encoded); entry&^insertionFlag == hash {
			isDeleted, exists = entry == hash, true
		}
	}
	return isDeleted, exists
}

// findBatchedReleases returns the last entry of each transaction about the partition value of rowKey, by its start time.
// An insertion is the zero KeyRelease.
func findBatchedReleases(ctx *eval.Context, identity catalog.TableIdentity, rowKey txn.Key) (map[txn.Time]KeyRelease, error) {
	releases := map[txn.Time]KeyRelease{}
	err := ctx.Store.Scan(txn.NewPrefixSpan(buildBatchPrefix(identity, rowKey)), 0, func(key txn.Key, stored row.Row) (bool, error) {
		release := decodeKeyDeletion(identity, key, stored)
		if isDeleted, exists := findLastEntry(stored, HashReleasedKey(rowKey)); isDeleted {
			releases[release.Time] = release
		} else if exists {
			releases[release.Time] = KeyRelease{}
		}
		return true, ctx.ChargeRow()
	})
	return releases, err
}

// DeletedKeySet collects the deletions of one table's subjects from rows of KeyReleaseRelation in any order.
type DeletedKeySet map[uint64][]lastRelease

// lastRelease is the last known record of a transaction about one key. batchKey is nil for the row of a single subject.
type lastRelease struct {
	release   *KeyRelease
	batchKey  txn.Key
	isDeleted bool
}

// AddRow takes a row that satisfies IsKeyDeletion, and ignores it unless it is about the table with identity.
func (s DeletedKeySet) AddRow(identity catalog.TableIdentity, key txn.Key, stored row.Row) {
	release := decodeKeyDeletion(identity, nil, stored)
	addEntry := func(entry uint64, batchKey txn.Key) {
		hash := entry &^ insertionFlag
		added := lastRelease{&release, batchKey, entry == hash}
		if index := slices.IndexFunc(s[hash], func(other lastRelease) bool { return other.release.Time == release.Time }); index < 0 {
			s[hash] = append(s[hash], added)
		} else if bytes.Compare(batchKey, s[hash][index].batchKey) >= 0 {
			s[hash][index] = added
		}
	}
	if bytes.HasPrefix(key, BuildReleasePrefix(identity, key)) {
		addEntry(HashReleasedKey(key), nil)
	} else if bytes.HasPrefix(key, buildBatchPrefix(identity, key)) {
		key = slices.Clone(key)
		for encoded := range slices.Chunk(table.GetField(stored, 3).Bytes, batchEntryBytes) {
			addEntry(binary.BigEndian.Uint64(encoded), key)
		}
	}
}

// ContainsKey reports whether a transaction has deleted the subject of rowKey, and has not inserted it again.
func (s DeletedKeySet) ContainsKey(rowKey txn.Key) bool {
	return slices.ContainsFunc(s[HashReleasedKey(rowKey)], func(last lastRelease) bool { return last.isDeleted })
}
