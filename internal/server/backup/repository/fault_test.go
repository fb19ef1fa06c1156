package repository

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The three targets have one key in different tables, so they share a shard.
var (
	erasedTarget = newTarget(1, 0)
	keptTarget   = holder.Target{Holder: erasedTarget.Holder, Table: holder.Table{OriginalID: 101}}
	addedTarget  = holder.Target{Holder: erasedTarget.Holder, Table: holder.Table{OriginalID: 102}}
)

// faultFixture is a repository with the backup "first", which has erasedTarget and keptTarget.
type faultFixture struct {
	volumePair
	erasedSecret, keptSecret Secret
}

func newFaultFixture(t *testing.T) *faultFixture {
	f := &faultFixture{}
	r := f.startProcess("owner", nil)
	require.NoError(t, takeBackup(r, "first", 10, erasedTarget, keptTarget))
	f.erasedSecret, f.keptSecret = requireKey(t, r, "first", erasedTarget).Secret, requireKey(t, r, "first", keptTarget).Secret
	return f
}

func eraseAndPurge(r *Repository) error {
	commit := newCommit(erasedTarget, 30)
	commit.InsertedBy = txn.Position{}
	if _, err := r.RecordErasures(singleTableCluster{}, []Commit{commit}); err != nil {
		return err
	}
	return r.Purge(Share{Index: int(GetShardNumber(erasedTarget.Holder.Key) / shardsPerDirectory), Count: shardsPerDirectory})
}

func takeSecondBackup(r *Repository) error {
	return takeBackup(r, "second", 20, erasedTarget, keptTarget, addedTarget)
}

// requirePurged checks that each copy alone restores keptTarget from the backups, and that neither has the secret of erasedTarget.
func (f *faultFixture) requirePurged(t *testing.T, backupIDs ...string) {
	t.Helper()
	require.False(t, f.containsSecret(f.erasedSecret))
	for i := range f.volumePair {
		reader := New(memoryStore{volume: &f.volumePair[i]}, memoryStore{volume: &memoryVolume{}}, "")
		for _, id := range backupIDs {
			require.Equal(t, Key{Target: keptTarget, Secret: f.keptSecret}, requireKey(t, reader, id, keptTarget))
			require.Equal(t, Key{Target: erasedTarget, IsErased: true}, requireKey(t, reader, id, erasedTarget))
			require.Equal(t, Complete, reader.FindBackup(id).Phase)
		}
	}
}

func TestKillAtEachStepLosesNoSecretAndLeavesNoErasedOne(t *testing.T) {
	errKilled := errors.New("killed")
	var killCount int64
	for isKilled := true; isKilled; killCount++ {
		f := newFaultFixture(t)
		var stepCount atomic.Int64
		victim := f.startProcess("owner", func(string) error {
			if stepCount.Add(1) > killCount {
				return errKilled
			}
			return nil
		})
		isKilled = takeSecondBackup(victim) != nil || eraseAndPurge(victim) != nil
		require.Equal(t, f.keptSecret, requireKey(t, f.startProcess("", nil), "first", keptTarget).Secret)
		if isKilled {
			successor := f.startProcess("owner", nil)
			require.NoError(t, takeSecondBackup(successor))
			require.NoError(t, eraseAndPurge(successor))
		}
		f.requirePurged(t, "first", "second")
	}
	require.Greater(t, killCount, int64(100))
}

// While one node stalls, others write several versions of its shard. It then creates a version that they have deleted.
func TestStalledWriterNeitherRestoresNorLosesASecret(t *testing.T) {
	for _, isKilledAfterWrite := range []bool{false, true} {
		for stallStep, hasStalled := 0, true; hasStalled; stallStep++ {
			f := newFaultFixture(t)
			other := f.startProcess("owner", nil)
			second, err := startBackup(other, "second", 20)
			require.NoError(t, err)
			var stepCount int
			var hasLinked bool
			hasStalled = false
			err = f.startProcess("owner", func(step string) error {
				if stepCount++; stepCount == stallStep+1 {
					hasStalled = true
					require.NoError(t, other.RegisterTargets(second, []holder.Target{keptTarget}))
					require.NoError(t, eraseAndPurge(other))
				}
				if hasStalled && hasLinked && isKilledAfterWrite {
					return errors.New("killed")
				}
				hasLinked = hasLinked || step == "link"
				return nil
			}).RegisterTargets(second, []holder.Target{erasedTarget, addedTarget})
			if !hasStalled {
				require.Greater(t, stallStep, 20)
				break
			} else if isKilledAfterWrite {
				require.NoError(t, eraseAndPurge(other))
			} else {
				require.NoError(t, err)
				require.NotZero(t, requireKey(t, other, "second", addedTarget).Secret)
			}
			require.NoError(t, errors.Join(other.MarkRegistered("second"), other.CompleteBackup("second")))
			f.requirePurged(t, "first", "second")
		}
	}
}

func TestFullVolumeFailsWritesAndLosesNothing(t *testing.T) {
	for fullIndex := range 2 {
		for freeCount, isFull := int64(0), true; isFull; freeCount++ {
			f := newFaultFixture(t)
			var remainingCount atomic.Int64
			remainingCount.Store(freeCount)
			stores := [2]memoryStore{{volume: &f.volumePair[0]}, {volume: &f.volumePair[1]}}
			stores[fullIndex].beforeStep = func(step string) error {
				if step == "write" && remainingCount.Add(-1) < 0 {
					return syscall.ENOSPC
				}
				return nil
			}
			r := New(stores[0], stores[1], "owner")
			err := errors.Join(takeSecondBackup(r), eraseAndPurge(r))
			if isFull = remainingCount.Load() < 0; isFull {
				require.ErrorIs(t, err, syscall.ENOSPC)
				require.Equal(t, f.keptSecret, requireKey(t, r, "first", keptTarget).Secret)
				remainingCount.Store(1000)
				require.NoError(t, errors.Join(takeSecondBackup(r), eraseAndPurge(r)))
			}
			f.requirePurged(t, "first", "second")
		}
	}
}

var damages = map[string]func(objects map[string][]byte, element string){
	"deleted": func(objects map[string][]byte, element string) { delete(objects, element) },
	"empty":   func(objects map[string][]byte, element string) { objects[element] = []byte{} },
	"truncated": func(objects map[string][]byte, element string) {
		objects[element] = objects[element][:len(objects[element])/2]
	},
	"flipped": func(objects map[string][]byte, element string) { objects[element][len(objects[element])/2] ^= 1 },
}

func TestDamagedFileOfOneCopyIsReadFromTheOtherAndRepaired(t *testing.T) {
	names := newFaultFixture(t).volumePair[0].listNames()
	require.Len(t, names, 6)
	for kind, damage := range damages {
		for _, name := range names {
			for index := range 2 {
				f := newFaultFixture(t)
				objects := f.volumePair[index].directories[path.Dir(name)]
				intact := slices.Clone(objects[path.Base(name)])
				damage(objects, path.Base(name))
				r := f.startProcess("owner", nil)
				require.Equal(t, f.keptSecret, requireKey(t, r, "first", keptTarget).Secret, "%s %s", kind, name)
				require.NoError(t, r.Purge(wholeStore))
				require.Equal(t, intact, objects[path.Base(name)], "%s %s", kind, name)
			}
		}
	}
}

func TestFileDamagedInBothCopiesNeverReadsAsAnErasure(t *testing.T) {
	for kind, damage := range damages {
		for _, name := range newFaultFixture(t).volumePair[0].listNames() {
			f := newFaultFixture(t)
			require.NoError(t, eraseTarget(f.startProcess("owner", nil), newTarget(2, 0), 30))
			for i := range f.volumePair {
				damage(f.volumePair[i].directories[path.Dir(name)], path.Base(name))
			}
			r := f.startProcess("owner", nil)
			for range 2 {
				_, err := readKey(r, "first", keptTarget)
				require.True(t, errors.Is(err, ErrCorrupt) || errors.Is(err, ErrSecretMissing), "%s %s: %v", kind, name, err)
			}
		}
	}
}

func TestLaterBackupDoesNotHideALostSecret(t *testing.T) {
	f := newFaultFixture(t)
	for i := range f.volumePair {
		clear(f.volumePair[i].directories[GetShardNumber(keptTarget.Holder.Key).getDirectory()])
	}
	r := f.startProcess("owner", nil)
	require.NoError(t, takeSecondBackup(r))
	require.NotZero(t, requireKey(t, r, "second", keptTarget).Secret)
	_, err := readKey(r, "first", keptTarget)
	require.ErrorIs(t, err, ErrSecretMissing)
}

func TestDamagedShardBlocksOnlyItsOwnErasures(t *testing.T) {
	f, other := newFaultFixture(t), newTarget(2, 0)
	r := f.startProcess("owner", nil)
	require.NoError(t, takeBackup(r, "second", 20, other))
	secret, number := requireKey(t, r, "second", other).Secret, GetShardNumber(erasedTarget.Holder.Key)
	for i := range f.volumePair {
		damages["flipped"](f.volumePair[i].directories[number.getDirectory()], path.Base(number.formatName(1)))
	}
	outcomes, err := r.RecordErasures(singleTableCluster{}, []Commit{newCommit(erasedTarget, 30), newCommit(other, 31)})
	require.ErrorIs(t, err, ErrCorrupt)
	require.Equal(t, []Outcome{{}, {IsRecorded: true}}, outcomes)
	require.ErrorIs(t, r.Purge(wholeStore), ErrCorrupt)
	require.False(t, f.containsSecret(secret))
}

func TestAbsentCopyBlocksWritesUntilItIsReplaced(t *testing.T) {
	for index := range 2 {
		f := newFaultFixture(t)
		r := f.startProcess("owner", nil)
		require.NoError(t, r.Purge(wholeStore))
		f.volumePair[index].directories = nil
		require.Equal(t, f.keptSecret, requireKey(t, f.startProcess("", nil), "first", keptTarget).Secret)
		require.ErrorIs(t, eraseAndPurge(r), ErrAbsent)
		require.ErrorIs(t, r.Purge(wholeStore), ErrAbsent)
		require.ErrorIs(t, r.Claim(), ErrAbsent)
		require.NoError(t, memoryStore{volume: &f.volumePair[index]}.Initialize())
		require.NoError(t, eraseAndPurge(r))
		f.requirePurged(t, "first")
	}
}

func TestConcurrentProcessesShareADirectory(t *testing.T) {
	const processCount = 6
	directory := t.TempDir()
	r := Open(directory, "", "lineage", "owner")
	b, err := startBackup(r, "first", 10)
	require.NoError(t, err)
	getTarget := func(process int, key int64) holder.Target {
		return holder.Target{Holder: newTarget(key, 0).Holder, Table: holder.Table{OriginalID: txn.RelationID(process)}}
	}
	runProcesses := func(run func(r *Repository, process int) error) {
		var group errgroup.Group
		for process := range processCount {
			group.Go(func() error { return run(Open(directory, "", "lineage", "owner"), process) })
		}
		require.NoError(t, group.Wait())
	}
	runProcesses(func(r *Repository, process int) error {
		return r.RegisterTargets(b, []holder.Target{getTarget(process, 1), getTarget(process, 2)})
	})
	require.NoError(t, r.MarkRegistered("first"))
	runProcesses(func(r *Repository, process int) error {
		return errors.Join(eraseTarget(r, getTarget(process, 1), 20), r.Purge(wholeStore))
	})
	for process := range processCount {
		require.Equal(t, Key{Target: getTarget(process, 1), IsErased: true}, requireKey(t, r, "first", getTarget(process, 1)))
		require.NotZero(t, requireKey(t, r, "first", getTarget(process, 2)).Secret)
	}
	require.NoError(t, r.Purge(wholeStore))
	shardPaths, err := filepath.Glob(filepath.Join(directory, "*", "keys", "*", "*"))
	require.NoError(t, err)
	require.Len(t, shardPaths, 4, "one version of two shards in two copies")
	require.EqualValues(t, 4+processCount, r.GetLastNumber())
}

func TestDirectoryFollowsNoLinkOutOfIt(t *testing.T) {
	directory, outside := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(outside, filepath.Join(directory, "keys")))
	require.Error(t, Directory(directory).Create("keys/00/0000.1", []byte("secret")))
	entries, err := os.ReadDir(outside)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestRunningProcessTakesNoBackupWithoutABatchOfTheLedger(t *testing.T) {
	for kind, damage := range damages {
		f := newFaultFixture(t)
		r := f.startProcess("owner", nil)
		require.NoError(t, r.Purge(wholeStore))
		for i := range f.volumePair {
			damage(f.volumePair[i].directories[ledgerDirectory], path.Base(formatBatchName(3)))
		}
		require.Error(t, takeSecondBackup(r), kind)
	}
}

func TestMirrorIsNotUsedWhileItsFormerDirectoryRemains(t *testing.T) {
	directory, mirrorDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, takeBackup(Open(directory, directory, "lineage", "owner"), "first", 10, erasedTarget))
	formerPath, currentPath := filepath.Join(directory, "_mirror-lineage"), filepath.Join(mirrorDirectory, "_mirror-lineage")
	require.NoError(t, os.Mkdir(currentPath, 0o700))
	r := Open(directory, mirrorDirectory, "lineage", "owner")
	require.NotZero(t, requireKey(t, r, "first", erasedTarget).Secret)
	require.ErrorContains(t, eraseAndPurge(r), "move "+formerPath)
	require.ErrorContains(t, r.Purge(wholeStore), "move "+formerPath)
	require.NoError(t, errors.Join(os.Remove(currentPath), os.Rename(formerPath, currentPath)))
	require.NoError(t, eraseAndPurge(r))
}
