package repository

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Inspector reads the secrets that the files of a repository still have, for an audit. Unlike a Keyring it ignores unpurged
// erasures, and also reads outdated and temporary files. It is not safe for concurrent use.
type Inspector struct {
	stores []Store
	// entries holds, for each shard that was read, those of all its files.
	entries map[ShardNumber]map[holder.Target][]entry
}

// ParseCopyName returns the lineage of the copy of a repository whose directory has name.
func ParseCopyName(name string) (lineage string, isCopy bool) {
	if lineage, isCopy = strings.CutPrefix(name, firstCopyPrefix); !isCopy {
		lineage, isCopy = strings.CutPrefix(name, secondCopyPrefix)
	}
	return lineage, isCopy
}

// NewInspector returns an Inspector of stores, which are any number of copies of one repository.
func NewInspector(stores []Store) *Inspector {
	return &Inspector{stores: stores, entries: map[ShardNumber]map[holder.Target][]entry{}}
}

// ListSecrets returns the distinct secrets that any file has for target. isDestroyed means that a file records the destruction of one.
func (n *Inspector) ListSecrets(target holder.Target) (secrets []Secret, isDestroyed bool, _ error) {
	entries, err := n.loadEntries(target)
	for _, e := range entries {
		if isDestroyed = isDestroyed || e.erasedThrough != (Stamp{}); e.secret != (Secret{}) && !slices.Contains(secrets, e.secret) {
			secrets = append(secrets, e.secret)
		}
	}
	return secrets, isDestroyed, err
}

// ListChangeSecrets is ListSecrets for the change of subject at position in the continuous backup with backupID.
func (n *Inspector) ListChangeSecrets(backupID string, subject holder.Subject, position txn.Position) (secrets []Secret, isDestroyed bool, _ error) {
	treeIndex, path := locateChangeSecret(subject, position)
	entries, err := n.loadEntries(newTreeTarget(backupID, treeIndex))
	for _, e := range entries {
		secret, exists := deriveChangeSecret(e.tree, path)
		if isDestroyed = isDestroyed || !exists; exists && !slices.Contains(secrets, secret) {
			secrets = append(secrets, secret)
		}
	}
	return secrets, isDestroyed, err
}

func (n *Inspector) loadEntries(target holder.Target) (_ []entry, err error) {
	number := GetShardNumber(target.Holder.Key)
	for i := 0; n.entries[number] == nil; i++ {
		// A writer may replace a file between the listing and the read.
		if n.entries[number], err = n.readShardFiles(number); err != nil && (!errors.Is(err, fs.ErrNotExist) || i == maxCollisionCount) {
			return nil, err
		}
	}
	return n.entries[number][target], nil
}

func (n *Inspector) readShardFiles(number ShardNumber) (map[holder.Target][]entry, error) {
	entries := map[holder.Target][]entry{}
	for _, store := range n.stores {
		elements, err := store.List(number.getDirectory())
		if err != nil {
			return nil, err
		}
		for _, element := range elements {
			if found, version, _ := parseShardName(element); found != number || version == 0 {
				continue
			}
			data, err := store.Get(path.Join(number.getDirectory(), element))
			if err != nil {
				return nil, err
			}
			// The checksum is ignored, because an unfinished or damaged file reveals the entries that it has.
			r := codec.NewReader(data)
			r.GetByte()
			for count := r.GetUint(); count > 0 && r.Err() == nil; count-- {
				if e := decodeEntry(&r); r.Err() == nil {
					entries[e.target] = append(entries[e.target], e)
				}
			}
		}
	}
	return entries, nil
}

// IsBackupRemoved reports whether the ledger of a copy has the removal of the backup id, after which its secrets leave no trace.
func (n *Inspector) IsBackupRemoved(id string) bool {
	return slices.ContainsFunc(n.stores, func(store Store) bool {
		r := New(store, store, "")
		return r.Refresh() == nil && r.FindBackup(id).IsRemoved()
	})
}
