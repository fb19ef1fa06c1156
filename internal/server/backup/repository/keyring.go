package repository

import (
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// ErrSecretMissing means that the key store has lost a secret that no erasure has destroyed.
var ErrSecretMissing = errors.New("the key store lacks a secret of the backup")

// NewSegmentTarget returns the target whose secret protects one generation of the segments of table in a backup. No erasure selects it.
func NewSegmentTarget(backupID string, table holder.Table, generation uint64) holder.Target {
	// No key element starts with a zero byte.
	return holder.Target{Holder: holder.ID{Table: table, Generation: generation, Key: "\x00" + backupID}, Table: table}
}

func groupByShard(targets []holder.Target) map[ShardNumber][]holder.Target {
	groups := map[ShardNumber][]holder.Target{}
	for _, target := range targets {
		number := GetShardNumber(target.Holder.Key)
		groups[number] = append(groups[number], target)
	}
	return groups
}

// RegisterTargets records that b has targets, and gives each a secret unless it has one or was erased after b. It rewrites
// the shard of each, so a caller with many should pass all targets of a shard together. It may be repeated.
func (r *Repository) RegisterTargets(b Backup, targets []holder.Target) error {
	if err := r.appendAsOwner(func(s *state) (*batch, error) { return nil, s.getBackup(b.Number).checkPhase(Started) }); err != nil {
		return err
	}
	return updateShards(r.copies, groupByShard(targets), func(s *shard, targets []holder.Target) (isChanged bool) {
		for _, target := range targets {
			e := s.getOrAddEntry(target)
			// An earlier erasure whose purge came later would destroy the secret of b.
			isChanged = e.applyErasure(r.getErasedThrough(target)) || isChanged
			if !slices.Contains(e.backupNumbers, b.Number) {
				e.backupNumbers, isChanged = append(e.backupNumbers, b.Number), true
			}
			if e.secret == (Secret{}) && !b.Stamp.Less(e.erasedThrough) {
				_, _ = rand.Read(e.secret[:]) // it never fails
				isChanged = true
			}
		}
		return isChanged
	})
}

// DestroySegmentSecrets destroys the secrets of targets, which are results of NewSegmentTarget, for good.
func (r *Repository) DestroySegmentSecrets(targets []holder.Target) error {
	if err := r.appendAsOwner(func(*state) (*batch, error) { return nil, nil }); err != nil {
		return err
	}
	return updateShards(r.copies, groupByShard(targets), func(s *shard, targets []holder.Target) (isChanged bool) {
		for _, target := range targets {
			isChanged = s.getOrAddEntry(target).applyErasure(destructionStamp) || isChanged
		}
		return isChanged
	})
}

// destructionStamp follows every backup.
var destructionStamp = Stamp{Epoch: 1<<64 - 1}

func (r *Repository) getErasedThrough(target holder.Target) Stamp {
	return readState(r, func(s *state) Stamp { return s.erasedThrough[target] })
}

// SelectUnusedKeys returns those of keys, which are holder.Subject.Key values, that no backup has in any table.
func (r *Repository) SelectUnusedKeys(keys []string) (unused []string, err error) {
	keysByShard := map[ShardNumber][]string{}
	for _, key := range keys {
		keysByShard[GetShardNumber(key)] = append(keysByShard[GetShardNumber(key)], key)
	}
	for number, keys := range keysByShard {
		s, err := r.copies.readShard(number)
		if err != nil {
			return nil, err
		}
		unused = append(unused, slices.DeleteFunc(keys, func(key string) bool {
			return slices.ContainsFunc(s.listEntries(key), func(e entry) bool { return len(e.backupNumbers) > 0 })
		})...)
	}
	return unused, nil
}

// Keyring reads the secrets of one backup. It reads each shard once, and then keeps that backup's entries in memory, so it
// must follow the RegisterTargets that it needs. Its methods are safe for concurrent use.
type Keyring struct {
	repository *Repository
	backup     Backup
	// shards holds, by ShardNumber, a function that reads that shard once.
	shards sync.Map
}

// NewKeyring returns a Keyring for b.
func (r *Repository) NewKeyring(b Backup) *Keyring { return &Keyring{repository: r, backup: b} }

func (k *Keyring) loadShard(number ShardNumber) (*shard, error) {
	load, exists := k.shards.Load(number)
	if !exists {
		load, _ = k.shards.LoadOrStore(number, sync.OnceValues(func() (*shard, error) {
			s, err := k.repository.copies.readShard(number)
			if err != nil {
				return nil, err
			}
			return &shard{entries: slices.Clone(slices.DeleteFunc(s.entries, func(e entry) bool { return !slices.Contains(e.backupNumbers, k.backup.Number) }))}, nil
		}))
	}
	return load.(func() (*shard, error))()
}

// PrefetchShards reads the shards of subjectKeys concurrently. The lookups of those keys return any error.
func (k *Keyring) PrefetchShards(subjectKeys iter.Seq[string]) {
	var isStarted [txn.BucketCount]bool
	var group errgroup.Group
	group.SetLimit(maxConcurrentShardCount)
	for key := range subjectKeys {
		number := GetShardNumber(key)
		if isStarted[number] {
			continue
		}
		isStarted[number] = true
		if _, exists := k.shards.Load(number); !exists {
			group.Go(background.Guard(func() error {
				_, err := k.loadShard(number)
				return err
			}))
		}
	}
	_ = group.Wait() // loadShard keeps each error
}

// Key is the state of a target in one backup.
type Key struct {
	Target holder.Target
	// Secret is zero once the purge has destroyed it.
	Secret Secret
	// IsErased means that an erasure follows the backup, whether or not it is purged.
	IsErased bool
}

// GetKey fails with ErrSecretMissing if the key store has neither the secret of target nor an erasure that explains its absence.
func (k *Keyring) GetKey(target holder.Target) (Key, error) {
	key, exists, err := k.findKey(target.Holder.Key, func(other holder.Target) bool { return other == target })
	if !exists && err == nil {
		return k.convertEntry(entry{target: target})
	}
	return key, err
}

// FindKey returns the key of the holder that subject has in the backup, or false if the backup has none.
func (k *Keyring) FindKey(subject holder.Subject) (_ Key, exists bool, _ error) {
	return k.findKey(subject.Key, func(target holder.Target) bool { return target.Table == subject.Table })
}

func (k *Keyring) findKey(subjectKey string, isMatch func(holder.Target) bool) (_ Key, exists bool, _ error) {
	s, err := k.loadShard(GetShardNumber(subjectKey))
	if err != nil {
		return Key{}, false, err
	}
	for _, e := range s.listEntries(subjectKey) {
		if isMatch(e.target) {
			key, err := k.convertEntry(e)
			return key, true, err
		}
	}
	return Key{}, false, nil
}

func (k *Keyring) convertEntry(e entry) (Key, error) {
	if k.backup.Stamp.Less(e.erasedThrough) {
		return Key{Target: e.target, IsErased: true}, nil
	}
	key := Key{Target: e.target, Secret: e.secret, IsErased: k.backup.Stamp.Less(k.repository.getErasedThrough(e.target))}
	if key.Secret == (Secret{}) && !key.IsErased {
		number := GetShardNumber(e.target.Holder.Key)
		return Key{}, fmt.Errorf("%w: holder %v is not in the file %s/%04d.*", ErrSecretMissing, e.target.Holder, number.getDirectory(), number)
	}
	return key, nil
}
