package repository

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/keytree"
)

// The key store has one shard for each bucket of keys, whatever their table, so one shard lists every holder of a key. The
// highest version in either copy is the shard. A writer creates the next version, confirms that it is the highest, copies
// it, and deletes the others. A stalled writer can recreate a deleted version, so readers confirm theirs too.

const (
	shardsPerDirectory = 64
	// maxConcurrentShardCount is the number of shards that one call changes at once, to overlap their syncs.
	maxConcurrentShardCount = 64
	// maxGroupShardCount is the size of a shardGroup. The writers of one directory wait for each other's links and syncs.
	maxGroupShardCount = 16
)

// ShardNumber is the bucket that a key has in home 0.
type ShardNumber uint16

// GetShardNumber returns the shard of key, a holder.Subject.Key.
func GetShardNumber(key string) ShardNumber {
	return ShardNumber(xxhash.Sum64String(key) % txn.BucketCount)
}

func (n ShardNumber) getDirectory() string { return fmt.Sprintf("keys/%02d", n/shardsPerDirectory) }

func (n ShardNumber) formatName(version uint64) string {
	return fmt.Sprintf("%s/%04d.%d", n.getDirectory(), n, version)
}

// parseShardName returns version 0 for a foreign name.
func parseShardName(element string) (_ ShardNumber, version uint64, isTemporary bool) {
	name, _, isTemporary := strings.Cut(element, temporarySeparator)
	numberText, versionText, _ := strings.Cut(name, ".")
	number, numberErr := strconv.ParseUint(numberText, 10, 16)
	version, versionErr := strconv.ParseUint(versionText, 10, 64)
	if numberErr != nil || versionErr != nil || number >= txn.BucketCount {
		return 0, 0, false
	}
	return ShardNumber(number), version, isTemporary
}

// Secret is random. The zero value stands for none.
type Secret [32]byte

// entry is what the key store has of one target.
type entry struct {
	target holder.Target
	// secret serves those of backupNumbers that do not precede erasedThrough.
	secret        Secret
	erasedThrough Stamp
	// backupNumbers holds the Backup.Number of each backup that has the target.
	backupNumbers []uint64
	// tree replaces secret in the entries of change_keys.go.
	tree keytree.Tree
}

func (e entry) encode(w *codec.Writer) {
	e.target.Encode(w)
	*w = append(*w, e.secret[:]...)
	e.erasedThrough.encode(w)
	codec.PutList(w, e.backupNumbers, func(number uint64, w *codec.Writer) { w.PutUint(number) })
	w.PutBytes(e.tree)
}

func decodeEntry(r *codec.Reader) entry {
	e := entry{target: holder.DecodeTarget(r)}
	copy(e.secret[:], r.GetRaw(len(e.secret)))
	e.erasedThrough, e.backupNumbers, e.tree = decodeStamp(r), codec.GetList(r, (*codec.Reader).GetUint), r.GetBytes()
	return e
}

// applyErasure reports whether it has changed e. A secret that is newer than the erasure at stamp has an erasedThrough as high.
func (e *entry) applyErasure(stamp Stamp) bool {
	isNew := e.erasedThrough.Less(stamp)
	if isNew {
		e.secret, e.erasedThrough = Secret{}, stamp
	}
	return isNew
}

// shard is one version of a shard. Version 0 is empty and has no object.
type shard struct {
	version uint64
	payload []byte
	// entries is sorted by key, apart from those that getOrAddEntry has added.
	entries []entry
	indexes map[holder.Target]int
}

// listEntries returns the entries of all holders of key.
func (s *shard) listEntries(key string) []entry {
	start, _ := slices.BinarySearchFunc(s.entries, key, func(e entry, key string) int { return cmp.Compare(e.target.Holder.Key, key) })
	end := start
	for end < len(s.entries) && s.entries[end].target.Holder.Key == key {
		end++
	}
	return s.entries[start:end]
}

// getOrAddEntry returns a pointer that is valid until the next call.
func (s *shard) getOrAddEntry(target holder.Target) *entry {
	if s.indexes == nil {
		s.indexes = make(map[holder.Target]int, len(s.entries))
		for i := range s.entries {
			s.indexes[s.entries[i].target] = i
		}
	}
	if _, exists := s.indexes[target]; !exists {
		s.indexes[target], s.entries = len(s.entries), append(s.entries, entry{target: target})
	}
	return &s.entries[s.indexes[target]]
}
