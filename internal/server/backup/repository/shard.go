package repository

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/background"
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

func (c copies) findHighestVersion(number ShardNumber) (highest uint64, err error) {
	elements, err := c.listObjects(number.getDirectory())
	for _, element := range elements {
		if found, version, isTemporary := parseShardName(element); found == number && !isTemporary {
			highest = max(highest, version)
		}
	}
	return highest, err
}

func (c copies) readShard(number ShardNumber) (*shard, error) {
	version, err := c.findHighestVersion(number)
	for i := 0; i < maxCollisionCount && err == nil; i++ {
		s := &shard{version: version}
		var readErr error
		if version > 0 {
			s.payload, readErr = c.readObject(number.formatName(version))
		}
		if version, err = c.findHighestVersion(number); err != nil || version != s.version {
			continue
		} else if version == 0 || readErr != nil {
			return s, readErr
		}
		r := codec.NewReader(s.payload)
		s.entries = codec.GetList(&r, decodeEntry)
		return s, r.Finish()
	}
	return nil, cmp.Or(err, errContention)
}

// updateShard applies update, which must be idempotent and report whether it has changed the shard. On success, even
// without a change, each copy has the result intact, and nothing older.
func (c copies) updateShard(number ShardNumber, update func(*shard) bool) error {
	for range maxCollisionCount {
		s, err := c.readShard(number)
		if err != nil {
			return err
		}
		if update(s) {
			if err := c.createNextVersion(number, s); isCollision(err) {
				continue
			} else if err != nil {
				return err
			}
		}
		if s.version > 0 {
			err = c.replicateObject(number.formatName(s.version), s.payload)
		}
		// A successor may have deleted the version before it was copied, which has then recreated it.
		if highest, listErr := c.findHighestVersion(number); listErr == nil && highest != s.version {
			continue
		} else if err = cmp.Or(err, listErr); err != nil {
			return err
		}
		return c.deleteObjects(number.getDirectory(), func(element string) bool {
			found, version, isTemporary := parseShardName(element)
			return found == number && version > 0 && (version < s.version || isTemporary && version == s.version)
		})
	}
	return errContention
}

// createNextVersion writes s to the first copy, and advances it to that version.
func (c copies) createNextVersion(number ShardNumber, s *shard) error {
	slices.SortStableFunc(s.entries, func(a, b entry) int { return cmp.Compare(a.target.Holder.Key, b.target.Holder.Key) })
	var w codec.Writer
	codec.PutList(&w, s.entries, entry.encode)
	s.version, s.payload = s.version+1, w
	name := number.formatName(s.version)
	if err := c[0].Create(name, encodeObject(name, s.payload)); err != nil {
		return err
	}
	// The next attempt deletes this version, after it has copied the highest.
	if highest, err := c.findHighestVersion(number); err != nil || highest != s.version {
		return cmp.Or(err, fmt.Errorf("%s is not the highest version: %w", path.Base(name), fs.ErrExist))
	}
	return nil
}

// updateShards calls updateShard for each key of arguments. A damaged shard does not keep the others from their update.
func updateShards[T any](c copies, arguments map[ShardNumber]T, update func(*shard, T) bool) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentShardCount)
	for number, argument := range arguments {
		group.Go(background.Guard(func() error { return c.updateShard(number, func(s *shard) bool { return update(s, argument) }) }))
	}
	return group.Wait()
}
