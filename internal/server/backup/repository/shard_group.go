package repository

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// shardGroup is shards of one directory. They take each step of a read or an update together, so that one listing, and one
// sync of the deletions, serves all.
type shardGroup []*shardAttempt

// shardAttempt is the state of one shard in a shardGroup.
type shardAttempt struct {
	shard
	number ShardNumber
	err    error
	// isCreated means that the first copy has got shard from this attempt. isOutdated means that another writer has come between.
	isCreated, isOutdated bool
}

func (g shardGroup) getDirectory() string { return g[0].number.getDirectory() }

// runStep calls step concurrently for the attempts that have neither failed nor become outdated.
func (g shardGroup) runStep(step func(*shardAttempt) error) {
	var steps sync.WaitGroup
	for _, a := range g {
		if a.err == nil && !a.isOutdated {
			steps.Go(func() { a.err = step(a) })
		}
	}
	steps.Wait()
}

func (c copies) listHighestVersions(directory string) (map[ShardNumber]uint64, error) {
	elements, err := c.listObjects(directory)
	highest := map[ShardNumber]uint64{}
	for _, element := range elements {
		if number, version, isTemporary := parseShardName(element); !isTemporary {
			highest[number] = max(highest[number], version)
		}
	}
	return highest, err
}

// confirmVersions marks the attempts that do not have the highest version. Their errors may be due to that, and are dropped.
func (c copies) confirmVersions(g shardGroup) error {
	highest, err := c.listHighestVersions(g.getDirectory())
	for _, a := range g {
		if err == nil && highest[a.number] != a.version {
			a.isOutdated, a.err = true, nil
		}
	}
	return err
}

// readGroup starts an attempt for each of numbers, with the highest version of its shard.
func (c copies) readGroup(numbers []ShardNumber) (g shardGroup, _ error) {
	highest, err := c.listHighestVersions(numbers[0].getDirectory())
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		g = append(g, &shardAttempt{number: number, shard: shard{version: highest[number]}})
	}
	g.runStep(func(a *shardAttempt) (err error) {
		if a.version == 0 {
			return nil
		} else if a.payload, err = c.readObject(a.number.formatName(a.version)); err != nil {
			return err
		}
		r := codec.NewReader(a.payload)
		a.entries = codec.GetList(&r, decodeEntry)
		return r.Finish()
	})
	return g, c.confirmVersions(g)
}

func (c copies) readShard(number ShardNumber) (*shard, error) {
	for range maxCollisionCount {
		g, err := c.readGroup([]ShardNumber{number})
		if err != nil {
			return nil, err
		} else if !g[0].isOutdated {
			return &g[0].shard, g[0].err
		}
	}
	return nil, errContention
}

// updateShards applies update to each shard in arguments. update must be idempotent, and report whether it has changed the shard.
// On success, even without a change, each copy has the results intact, and nothing older. A damaged shard does not keep the
// others from their update.
func updateShards[T any](c copies, arguments map[ShardNumber]T, update func(*shard, T) bool) error {
	const directoryCount = txn.BucketCount / shardsPerDirectory
	// Consecutive groups are in different directories.
	groups := map[ShardNumber][]ShardNumber{}
	for number := range arguments {
		key := number%shardsPerDirectory/maxGroupShardCount*directoryCount + number/shardsPerDirectory
		groups[key] = append(groups[key], number)
	}
	var updates errgroup.Group
	slots := semaphore.NewWeighted(maxConcurrentShardCount)
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		_ = slots.Acquire(context.Background(), int64(len(groups[key]))) // it fails only if the context ends
		updates.Go(func() error {
			defer slots.Release(int64(len(groups[key])))
			return c.updateGroup(groups[key], func(a *shardAttempt) bool { return update(&a.shard, arguments[a.number]) })
		})
	}
	return updates.Wait()
}

func (c copies) updateGroup(numbers []ShardNumber, update func(*shardAttempt) bool) (failure error) {
	for range maxCollisionCount {
		g, err := c.readGroup(numbers)
		if err == nil {
			err = c.writeGroup(g, update)
		}
		if err != nil {
			return err
		}
		numbers = nil
		for _, a := range g {
			if failure = cmp.Or(failure, a.err); a.isOutdated {
				numbers = append(numbers, a.number)
			}
		}
		if numbers == nil {
			return failure
		}
	}
	return errContention
}

// writeGroup leaves each attempt of g failed, outdated or complete.
func (c copies) writeGroup(g shardGroup, update func(*shardAttempt) bool) error {
	g.runStep(func(a *shardAttempt) error {
		if !update(a) {
			return nil
		}
		return c.createNextVersion(a)
	})
	// The next attempt deletes a version that is not the highest, after it has copied that.
	if created := g.selectCurrent(func(a *shardAttempt) bool { return a.isCreated }); len(created) > 0 {
		if err := c.confirmVersions(created); err != nil {
			return err
		}
	}
	if g = g.selectCurrent(nil); len(g) == 0 {
		return nil
	}
	g.runStep(func(a *shardAttempt) error {
		if a.version == 0 {
			return nil
		}
		return c.replicateObject(a.number.formatName(a.version), a.payload)
	})
	// A successor may have deleted a version before it was copied, which has then recreated it.
	if err := c.confirmVersions(g); err != nil {
		return err
	}
	complete := g.selectCurrent(nil)
	return c.deleteObjects(g.getDirectory(), func(element string) bool {
		number, version, isTemporary := parseShardName(element)
		return version > 0 && slices.ContainsFunc(complete, func(a *shardAttempt) bool {
			return a.number == number && (version < a.version || isTemporary && version == a.version)
		})
	})
}

// selectCurrent returns the attempts that have neither failed nor become outdated, and satisfy isMatch unless that is nil.
func (g shardGroup) selectCurrent(isMatch func(*shardAttempt) bool) shardGroup {
	return slices.DeleteFunc(slices.Clone(g), func(a *shardAttempt) bool { return a.err != nil || a.isOutdated || isMatch != nil && !isMatch(a) })
}

// createNextVersion writes a to the first copy, and advances it to that version.
func (c copies) createNextVersion(a *shardAttempt) error {
	slices.SortStableFunc(a.entries, func(a, b entry) int { return cmp.Compare(a.target.Holder.Key, b.target.Holder.Key) })
	w := make(codec.Writer, 0, len(a.payload))
	codec.PutList(&w, a.entries, entry.encode)
	a.version, a.payload = a.version+1, w
	name := a.number.formatName(a.version)
	err := c[0].Create(name, encodeObject(name, a.payload))
	if a.isCreated, a.isOutdated = err == nil, isCollision(err); a.isOutdated {
		return nil
	}
	return err
}
