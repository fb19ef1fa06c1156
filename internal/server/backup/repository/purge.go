package repository

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/keytree"
)

// Share selects the directories of shards whose index is Index modulo Count. The nodes of a zone have one each.
type Share struct{ Index, Count int }

func (s Share) contains(number ShardNumber) bool {
	return int(number/shardsPerDirectory)%s.Count == s.Index
}

// purgeProgress is how far a process has purged its share. Discarding it only causes a read of all those shards.
type purgeProgress struct {
	state                      *state
	share                      Share
	erasureCount, removedCount int
	// scrubbedCount is the number of leading shards that have been read since removedCount last changed.
	scrubbedCount ShardNumber
}

// maxScrubCount bounds the shards that one Purge reads without an erasure, so that the next erasures need not wait for the
// whole key store. It is exceeded by less than one directory.
const maxScrubCount = 256

// Purge destroys, in both copies of share, the secrets of every erasure that the ledger has at the call. It also deletes what
// interrupted writers have left, and replaces a shard that one copy lacks.
//
// The first calls, and those after the removal of a backup, also scrub a part of share each: they destroy the secrets that no
// backup needs, and repair a corrupt copy.
func (r *Repository) Purge(share Share) error {
	r.purgeMutex.Lock()
	defer r.purgeMutex.Unlock()
	var next purgeProgress
	var targets []holder.Target
	treeRanges := map[holder.Target][]keytree.Range{}
	if err := r.appendAsOwner(func(s *state) (*batch, error) {
		if next = (purgeProgress{s, share, len(s.erasures), s.removedCount, 0}); r.purged.state != s || r.purged.share != share {
			r.purged = purgeProgress{}
		} else if r.purged.removedCount == s.removedCount {
			next.scrubbedCount = r.purged.scrubbedCount
		}
		backups := s.listBackups()
		for _, e := range s.erasures[r.purged.erasureCount:] {
			targets = append(targets, e.Selected...)
			for _, b := range backups {
				appendPathRanges(treeRanges, b, e)
			}
		}
		return nil, nil
	}); err != nil {
		return err
	}
	targets = slices.AppendSeq(targets, maps.Keys(treeRanges))
	groups := groupByShard(slices.DeleteFunc(targets, func(target holder.Target) bool { return !share.contains(GetShardNumber(target.Holder.Key)) }))
	var scrubCount int
	for first := ShardNumber(0); first < txn.BucketCount; first += shardsPerDirectory {
		if !share.contains(first) {
			continue
		}
		isConsistent, err := r.copies.inspectDirectory(first.getDirectory())
		if err != nil {
			return err
		}
		isScrubbed := first >= next.scrubbedCount && scrubCount < maxScrubCount
		if isScrubbed {
			next.scrubbedCount, scrubCount = first+shardsPerDirectory, scrubCount+len(isConsistent)
		}
		for number := range isConsistent {
			if _, exists := groups[number]; !exists && (!isConsistent[number] || isScrubbed) {
				groups[number] = nil
			}
		}
	}
	if scrubCount < maxScrubCount {
		next.scrubbedCount = txn.BucketCount
	}
	err := updateShards(r.copies, groups, func(s *shard, targets []holder.Target) (isChanged bool) {
		for _, target := range targets {
			e := s.getOrAddEntry(target)
			if remaining, hadKeys := e.tree.DestroyRanges(treeRanges[target]); hadKeys {
				e.tree, isChanged = remaining, true
			}
		}
		r.stateMutex.RLock()
		defer r.stateMutex.RUnlock()
		return next.state.purgeShard(s) || isChanged
	})
	if err == nil {
		r.purged = next
	}
	return err
}

// inspectDirectory reports, for each shard of directory, whether both copies have the same version of it and no other name.
func (c copies) inspectDirectory(directory string) (map[ShardNumber]bool, error) {
	elementsByShard := map[ShardNumber][]string{}
	for _, store := range c {
		elements, err := store.List(directory)
		if err != nil {
			return nil, err
		}
		for _, element := range elements {
			if number, version, _ := parseShardName(element); version > 0 {
				elementsByShard[number] = append(elementsByShard[number], element)
			}
		}
	}
	isConsistent := map[ShardNumber]bool{}
	for number, elements := range elementsByShard {
		isConsistent[number] = len(elements) == len(c) && elements[0] == elements[1]
	}
	return isConsistent, nil
}

// purgeShard keeps the entry of an erased target for good, so that a stalled RegisterTargets cannot give it a secret.
func (s *state) purgeShard(purged *shard) (isChanged bool) {
	for i := range purged.entries {
		e := &purged.entries[i]
		isChanged = e.applyErasure(s.erasedThrough[e.target]) || isChanged
		// A backup that s does not know yet is retained.
		previousCount := len(e.backupNumbers)
		e.backupNumbers = slices.DeleteFunc(e.backupNumbers, func(number uint64) bool { return s.getBackup(number).IsRemoved() })
		if isChanged = isChanged || len(e.backupNumbers) < previousCount; len(e.backupNumbers) == 0 {
			e.secret = Secret{}
		}
	}
	purged.entries = slices.DeleteFunc(purged.entries, func(e entry) bool { return len(e.backupNumbers) == 0 && e.erasedThrough == Stamp{} })
	return isChanged
}
