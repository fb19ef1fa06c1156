package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

const testDirectory = "/node/store"

func openTestStore(t testing.TB, fs vfs.FS) *Store {
	store, err := Open(Options{FS: fs, Directory: testDirectory, CacheBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func getLSMOptions(t testing.TB, fs vfs.FS, subdirectory string) lsm.Options {
	cache := pebble.NewCache(1 << 20)
	t.Cleanup(cache.Unref)
	return lsm.Options{FS: fs, Directory: testDirectory + "/" + subdirectory, BlockCache: cache, Logger: slog.New(slog.DiscardHandler)}
}

// listTestKeys returns sorted keys of two relations in the node's home, 0, and in home 1.
func listTestKeys() []txn.Key {
	var keys []txn.Key
	for i := range 64 {
		keys = append(keys, txn.NewKey(txn.Home(i/32), txn.RelationID(1+i/16%2)).AppendInt(int64(i/4%4)).AppendString(fmt.Sprint("long-common-prefix-", i%4)))
	}
	return keys
}

// model is the expected content of a store after the checkpoint with the given number.
type model struct {
	number   int
	versions map[string]Version
}

func formatValue(reference txn.Reference) []byte { return fmt.Appendf(nil, "value %v", reference) }

func (m model) getStates() (state, personalState []byte) {
	if m.number == 0 {
		return nil, nil
	}
	return fmt.Append(nil, "state ", m.number), fmt.Append(nil, "personal state ", m.number, ".")
}

// generateCheckpoint deletes, inserts and updates rows, keeping, dropping and adding references.
func (m model) generateCheckpoint(random *rand.Rand) (Checkpoint, model) {
	next := model{number: m.number + 1, versions: map[string]Version{}}
	maps.Copy(next.versions, m.versions)
	var checkpoint Checkpoint
	checkpoint.State, checkpoint.PersonalState = next.getStates()
	keys := listTestKeys()
	for _, index := range random.Perm(len(keys))[:len(keys)/2] {
		key := keys[index]
		version := Version{Position: txn.Position{Era: 1, Time: txn.Time(next.number), TieBreak: random.Uint64()}}
		delete(next.versions, string(key))
		if random.IntN(5) > 0 {
			version.Row = row.Row{}.AppendString(strings.Repeat("x", []int{0, 10, 100, 8 << 10}[random.IntN(4)]))
			references := slices.DeleteFunc(slices.Collect(m.versions[string(key)].Row.IterateReferences()), func(txn.Reference) bool { return random.IntN(3) == 0 })
			for range random.IntN(3) {
				references = slices.Insert(references, random.IntN(len(references)+1), txn.Reference{Owner: txn.ID{Origin: 1, Serial: random.Uint64()}})
			}
			for _, reference := range references {
				if version.Row = version.Row.AppendReference(reference); key.GetHome() == 0 {
					version.Personal = version.Personal.Append(reference, formatValue(reference))
				}
			}
			next.versions[string(key)] = version
		}
		checkpoint.Rows = append(checkpoint.Rows, KeyVersion{Key: key, Version: version})
		checkpoint.IsInserted = append(checkpoint.IsInserted, m.versions[string(key)].Row == nil && index%2 == 0)
	}
	return checkpoint, next
}

func collectScan(t testing.TB, store *Store, span txn.Span, reverse, withPersonal bool, limit int) []KeyVersion {
	var rows []KeyVersion
	require.NoError(t, store.Scan(span, reverse, withPersonal, func(visited KeyVersion) bool {
		rows = append(rows, visited)
		return len(rows) < limit
	}))
	return rows
}

func (m model) requireEqualStore(t *testing.T, store *Store) {
	state, personalState, err := store.LoadState()
	require.NoError(t, err)
	expectedState, expectedPersonalState := m.getStates()
	require.Equal(t, expectedState, state)
	require.Equal(t, expectedPersonalState, personalState)
	for keys := range slices.Chunk(listTestKeys(), 16) {
		span := txn.Span{Start: keys[1], End: keys[14]}
		var expected []KeyVersion
		for _, key := range keys {
			version, err := store.Get(key)
			require.NoError(t, err)
			require.Equal(t, m.versions[string(key)], version)
			if version.Row != nil && span.Contains(key) {
				expected = append(expected, KeyVersion{Key: key, Version: version})
			}
		}
		require.Equal(t, expected, collectScan(t, store, span, false, true, len(keys)))
		slices.Reverse(expected)
		for i := range expected {
			expected[i].Personal = nil
		}
		require.Equal(t, expected[:min(3, len(expected))], collectScan(t, store, span, true, false, 3))
	}
}

// requireNoOrphanValue checks the bytes of the personal files: they hold the model's values, once each,
// and no others.
func (m model) requireNoOrphanValue(t *testing.T, fs vfs.FS) {
	var expected, actual []string
	for _, version := range m.versions {
		for _, value := range version.Personal.All() {
			expected = append(expected, string(value))
		}
	}
	if _, personalState := m.getStates(); personalState != nil {
		expected = append(expected, string(personalState))
	}
	names, err := fs.List(testDirectory + "/personal")
	require.NoError(t, err)
	for _, name := range names {
		file, err := fs.Open(testDirectory + "/personal/" + name)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		actual = append(actual, storedValuePattern.FindAllString(string(data), -1)...)
	}
	require.ElementsMatch(t, expected, actual)
}

// storedValuePattern matches the results of formatValue and model.getStates, and the start of a damaged one.
var storedValuePattern = regexp.MustCompile(`value(?: \{[0-9a-f]+ \d+\})?|personal state \d+\.`)

func TestStoreMatchesModel(t *testing.T) {
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	var expected model
	for range 4 {
		store := openTestStore(t, fs)
		expected.requireEqualStore(t, store)
		for range 15 {
			var checkpoint Checkpoint
			checkpoint, expected = expected.generateCheckpoint(random)
			require.NoError(t, store.WriteCheckpoint(checkpoint))
			expected.requireEqualStore(t, store)
			expected.requireNoOrphanValue(t, fs)
		}
		require.Positive(t, store.GetDiskUsage())
		require.NoError(t, store.Close())
		require.ErrorIs(t, store.WriteCheckpoint(Checkpoint{}), lsm.ErrClosed)
		expected.requireNoOrphanValue(t, fs)
	}
}

// lockedLinkFS holds mutex during Link. MemFS.Link read-locks twice, so it deadlocks if CrashClone
// starts in between.
type lockedLinkFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (fs lockedLinkFS) Link(oldPath, newPath string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.FS.Link(oldPath, newPath)
}

// The file system is cloned before each sync, link, rename and removal, those of Open and of
// compactions included, with none or half of the unsynced data. Every clone must recover to the last
// acknowledged checkpoint or the one in progress.
func TestCrashAtEveryStep(t *testing.T) {
	type crash struct {
		fs           *vfs.MemFS
		acknowledged int
	}
	var (
		mutex        sync.Mutex
		crashes      []crash
		acknowledged int
	)
	memory, crashRandom := vfs.NewCrashableMem(), rand.New(rand.NewPCG(2, 2))
	recordCrash := func() {
		mutex.Lock()
		defer mutex.Unlock()
		for _, percent := range []int{0, 50} {
			crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: crashRandom}), acknowledged})
		}
	}
	fs := errorfs.Wrap(lockedLinkFS{memory, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpLink, errorfs.OpRename, errorfs.OpRemove:
			recordCrash()
		}
		return nil
	}))
	store := openTestStore(t, fs)
	models, random := []model{{}}, rand.New(rand.NewPCG(3, 3))
	for index := range 5 {
		if index == 3 {
			require.NoError(t, store.Close())
			store = openTestStore(t, fs)
		}
		checkpoint, next := models[len(models)-1].generateCheckpoint(random)
		models = append(models, next)
		require.NoError(t, store.WriteCheckpoint(checkpoint))
		mutex.Lock()
		acknowledged++
		mutex.Unlock()
		recordCrash()
	}
	require.NoError(t, store.Close())

	completedCount := 0
	for _, c := range crashes {
		recovered := openTestStore(t, c.fs)
		number := int(recovered.checkpointNumber)
		require.Contains(t, []int{c.acknowledged, c.acknowledged + 1}, number)
		completedCount += number - c.acknowledged
		models[number].requireEqualStore(t, recovered)
		require.NoError(t, recovered.Close())
		models[number].requireNoOrphanValue(t, c.fs)
	}
	require.Positive(t, completedCount, "no crash fell between the commit of the rows and the acknowledgement")
	t.Logf("%d crashes, %d after the commit of the rows", len(crashes), completedCount)
}

func TestFailedCheckpointIsSticky(t *testing.T) {
	memory := vfs.NewMem()
	var isFailing atomic.Bool
	store := openTestStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "rows/staging") {
			return errorfs.ErrInjected
		}
		return nil
	})))
	random := rand.New(rand.NewPCG(4, 4))
	checkpoint, expected := model{}.generateCheckpoint(random)
	require.NoError(t, store.WriteCheckpoint(checkpoint))
	checkpoint, _ = expected.generateCheckpoint(random)
	for _, fail := range []bool{true, false} {
		isFailing.Store(fail)
		require.ErrorIs(t, store.WriteCheckpoint(checkpoint), errorfs.ErrInjected)
	}
	require.NoError(t, store.Close())
	expected.requireEqualStore(t, openTestStore(t, memory))
}

func TestDuplicateKeyIsRefused(t *testing.T) {
	changed := KeyVersion{Key: listTestKeys()[0], Version: Version{Row: row.Row{}.AppendInt(1)}}
	err := openTestStore(t, vfs.NewMem()).WriteCheckpoint(Checkpoint{Rows: []KeyVersion{changed, changed}})
	require.ErrorContains(t, err, "duplicate key")
}

func TestStoredValuesFollowReferences(t *testing.T) {
	store, key := openTestStore(t, vfs.NewMem()), listTestKeys()[0]
	referenced, unreferenced := txn.Reference{Slot: 1}, txn.Reference{Slot: 2}
	expected := personal.Values{}.Append(referenced, []byte("a"))
	fields := row.Row{}.AppendReference(referenced).AppendReference(referenced)
	for _, values := range []personal.Values{expected.Append(unreferenced, []byte("b")), nil} {
		require.NoError(t, store.WriteCheckpoint(Checkpoint{Rows: []KeyVersion{{key, Version{Row: fields, Personal: values}}}}))
		version, err := store.Get(key)
		require.NoError(t, err)
		require.Equal(t, expected, version.Personal)
		require.Equal(t, expected, collectScan(t, store, txn.NewPrefixSpan(key), false, true, 1)[0].Personal)
	}
}

func TestDiscardedValueReplacesAStoredOne(t *testing.T) {
	fs := vfs.NewMem()
	store, key, reference := openTestStore(t, fs), listTestKeys()[0], txn.Reference{Slot: 1}
	fields := row.Row{}.AppendReference(reference)
	for _, values := range []personal.Values{personal.Values{}.Append(reference, formatValue(reference)), personal.BuildDiscarded(fields)} {
		require.NoError(t, store.WriteCheckpoint(Checkpoint{Rows: []KeyVersion{{key, Version{Row: fields, Personal: values}}}}))
		version, err := store.Get(key)
		require.NoError(t, err)
		require.Equal(t, values, version.Personal)
	}
	model{}.requireNoOrphanValue(t, fs)
}

func TestOpenRefusesIncompatibleDirectories(t *testing.T) {
	for _, subdirectory := range []string{"rows", "personal"} {
		fs := vfs.NewMem()
		store := openTestStore(t, fs)
		require.NoError(t, store.WriteCheckpoint(Checkpoint{}))
		require.NoError(t, store.WriteCheckpoint(Checkpoint{}))
		require.NoError(t, store.Close())

		require.NoError(t, fs.RemoveAll(testDirectory+"/"+subdirectory))
		_, err := Open(Options{FS: fs, Directory: testDirectory})
		require.ErrorContains(t, err, "personal store is at checkpoint")

		require.NoError(t, fs.RemoveAll(testDirectory+"/"+subdirectory))
		if subdirectory == "rows" {
			future, err := lsm.Open(getLSMOptions(t, fs, subdirectory), 99)
			require.NoError(t, err)
			require.NoError(t, future.Close())
		} else {
			require.NoError(t, fs.MkdirAll(testDirectory+"/personal", 0o700))
			stamp, err := fs.Create(testDirectory+"/personal/CHECKPOINT", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = stamp.Write([]byte{7: 99, 15: 2})
			require.NoError(t, errors.Join(err, stamp.Close()))
		}
		_, err = Open(Options{FS: fs, Directory: testDirectory})
		require.ErrorContains(t, err, `format version is "99"`)
	}
}

// A read that races with a checkpoint gets a row together with its own personal values.
func TestReadsDuringCheckpoints(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for range 2 {
		readers.Go(func() {
			for keys, i := listTestKeys(), 0; !isDone.Load(); i++ {
				_, err := store.Get(keys[i%len(keys)])
				assert.NoError(t, err)
				assert.NoError(t, store.Scan(txn.Span{Start: keys[0], End: keys[31]}, false, true, func(found KeyVersion) bool {
					for reference := range found.Row.IterateReferences() {
						value, _ := found.Personal.Find(reference)
						assert.Equal(t, formatValue(reference), value)
					}
					return true
				}))
			}
		})
	}
	var expected model
	for random := rand.New(rand.NewPCG(5, 5)); expected.number < 40; {
		var checkpoint Checkpoint
		checkpoint, expected = expected.generateCheckpoint(random)
		require.NoError(t, store.WriteCheckpoint(checkpoint))
		expected.requireEqualStore(t, store)
	}
}
