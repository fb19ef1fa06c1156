package repository

import (
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// listGroupTargets returns targets in three shards of one shardGroup.
func listGroupTargets(table txn.RelationID) (targets []holder.Target) {
	for key := int64(0); len(targets) < 3; key++ {
		if target := newTarget(key, 0); GetShardNumber(target.Holder.Key) == ShardNumber(len(targets)) {
			target.Table.OriginalID = table
			targets = append(targets, target)
		}
	}
	return targets
}

// At each step of one writer, another changes one shard of its group twice, and the first is then killed or goes on.
func TestCollisionInOneShardOfAGroupLosesNoSecret(t *testing.T) {
	first, stalled := listGroupTargets(1), listGroupTargets(2)
	overtaking := []holder.Target{listGroupTargets(3)[1], listGroupTargets(4)[1]}
	for _, isKilled := range []bool{false, true} {
		for stallStep := int64(1); ; stallStep++ {
			var volumes volumePair
			other := volumes.startProcess("owner", nil)
			b, err := startBackup(other, "first", 10)
			require.NoError(t, errors.Join(err, other.RegisterTargets(b, first)))
			var stepCount atomic.Int64
			var overtakingErr error
			err = volumes.startProcess("owner", func(string) error {
				if step := stepCount.Add(1); step == stallStep {
					overtakingErr = errors.Join(other.RegisterTargets(b, overtaking[:1]), other.RegisterTargets(b, overtaking[1:]))
				} else if step > stallStep && isKilled {
					return errors.New("killed")
				}
				return nil
			}).RegisterTargets(b, stalled)
			if stepCount.Load() < stallStep {
				require.Greater(t, stallStep, int64(40))
				break
			} else if isKilled {
				err = other.RegisterTargets(b, stalled)
			}
			require.NoError(t, errors.Join(err, overtakingErr, other.MarkRegistered("first")))
			for i := range volumes {
				reader := New(memoryStore{volume: &volumes[i]}, memoryStore{volume: &memoryVolume{}}, "")
				for _, targets := range [][]holder.Target{first, stalled, overtaking} {
					for _, target := range targets {
						require.NotZero(t, requireKey(t, reader, "first", target).Secret, "step %d", stallStep)
					}
				}
				require.Len(t, volumes[i].directories[ShardNumber(0).getDirectory()], len(first), "one version of each shard after step %d", stallStep)
			}
		}
	}
}

func TestDamagedShardDoesNotBlockItsGroup(t *testing.T) {
	var volumes volumePair
	r, added := volumes.startProcess("owner", nil), listGroupTargets(2)
	b, err := startBackup(r, "first", 10)
	require.NoError(t, errors.Join(err, r.RegisterTargets(b, listGroupTargets(1))))
	for i := range volumes {
		damages["flipped"](volumes[i].directories[ShardNumber(1).getDirectory()], path.Base(ShardNumber(1).formatName(1)))
	}
	require.ErrorIs(t, r.RegisterTargets(b, added), ErrCorrupt)
	require.NoError(t, r.MarkRegistered("first"))
	require.NotZero(t, requireKey(t, r, "first", added[0]).Secret)
	require.NotZero(t, requireKey(t, r, "first", added[2]).Secret)
}

// BenchmarkRegisterTargets has the fixed cost of a small backup: every shard, in two copies on a real disk.
func BenchmarkRegisterTargets(b *testing.B) {
	r := Open(b.TempDir(), "", "lineage", "owner")
	targets := make([]holder.Target, 20_000)
	for i := range targets {
		targets[i] = newTarget(int64(i), 0)
	}
	for time := txn.Time(1); b.Loop(); time++ {
		require.NoError(b, takeBackup(r, fmt.Sprint(time), time, targets...))
	}
}
