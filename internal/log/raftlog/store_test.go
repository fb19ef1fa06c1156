package raftlog

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const startTime = txn.Time(1_700_000_000_000_000)

// interruptibleFS skips all syncs while isInterrupted is set, like a process that dies before them.
type interruptibleFS struct {
	*vfs.MemFS
	isInterrupted bool
}

type interruptibleFile struct {
	vfs.File
	fs *interruptibleFS
}

func (fs *interruptibleFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.MemFS.OpenReadWrite(name, category)
	return interruptibleFile{File: file, fs: fs}, err
}

func (fs *interruptibleFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.MemFS.OpenDir(name)
	return interruptibleFile{File: file, fs: fs}, err
}

func (f interruptibleFile) SyncData() error { return f.Sync() }

func (f interruptibleFile) Sync() error {
	if f.fs.isInterrupted {
		return nil
	}
	return f.File.Sync()
}

func newStoreConfig(fs vfs.FS) Config {
	return Config{
		Options: Options{SegmentBytes: 32 << 10, SegmentAge: time.Second, PreallocationBytes: 2 << 10, CacheBytes: 2 << 10},
		Self:    1, FS: fs, Directory: "data/node1", Groups: []GroupID{7, 9},
	}
}

func openStore(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	return openStoreWithCipher(t, fs, nil)
}

func openStoreWithCipher(t testing.TB, fs vfs.FS, cipher *filecipher.Cipher) *Store {
	t.Helper()
	config := newStoreConfig(fs)
	config.Cipher = cipher
	store, err := Open(startTime, config)
	require.NoError(t, err)
	return store
}

func runJob(t testing.TB, store *Store, now txn.Time) {
	t.Helper()
	if job := store.TakeJob(now); job != nil {
		require.NoError(t, job.Run())
		store.FinishJob(job)
	}
}

func appendEntry(log *groupLog, public, personal string) {
	log.appendEntries([]*raftpb.Entry{newRaftEntry(log.getLastIndex()+1, 1, []byte(public), []byte(personal))})
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return data
}

// findFiles returns the files of d that contain text.
func findFiles(t *testing.T, d *directory, text string) []string {
	t.Helper()
	numbers, err := d.listSegments()
	require.NoError(t, err)
	var paths []string
	for _, number := range numbers {
		if bytes.Contains(readFile(t, d.fs, d.getSegmentPath(number)), []byte(text)) {
			paths = append(paths, d.getSegmentPath(number))
		}
	}
	return paths
}

// corruptText changes the last byte of the first occurrence of text in a file.
func corruptText(t *testing.T, fs vfs.FS, path, text string) {
	t.Helper()
	offset := bytes.Index(readFile(t, fs, path), []byte(text))
	require.GreaterOrEqual(t, offset, 0)
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0xff}, int64(offset+len(text)-1))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// logModel is the expected contents of a log. entries[i] has index i+1, and is nil if a leader's
// snapshot replaced it.
type logModel struct {
	term, vote    uint64
	snapshotIndex uint64
	entries       []*raftpb.Entry
}

func cloneModels(models []logModel) []logModel {
	clones := slices.Clone(models)
	for i := range clones {
		clones[i].entries = slices.Clone(clones[i].entries)
	}
	return clones
}

// matchesModels allows an older snapshot than the model's, since truncation becomes durable later.
func matchesModels(t *testing.T, store *Store, models []logModel) bool {
	for i, model := range models {
		log := store.logs[i]
		if log.state.term != model.term || log.state.vote != model.vote || log.snapshot.Index > model.snapshotIndex ||
			log.getLastIndex() != uint64(len(model.entries)) {
			return false
		}
		for index := log.snapshot.Index + 1; index <= log.getLastIndex(); index++ {
			entry, err := log.readEntry(index)
			require.NoError(t, err)
			expected := model.entries[index-1]
			if expected == nil || entry.GetTerm() != expected.GetTerm() || !bytes.Equal(entry.GetData(), expected.GetData()) {
				return false
			}
		}
	}
	return true
}

func changeLogRandomly(random *rand.Rand, log *groupLog, model *logModel) {
	newData := func() []byte {
		return bytes.Repeat(fmt.Appendf(nil, "%08x", random.Uint32()), 1+random.IntN(1<<random.IntN(11)))
	}
	pickIndex := func(last uint64) uint64 { return log.snapshot.Index + 1 + random.Uint64N(last-log.snapshot.Index) }
	switch choice := random.IntN(40); {
	case choice == 0:
		index := pickIndex(log.getLastIndex() + 5)
		log.installSnapshot(Snapshot{Index: index, Term: model.term, Data: []byte("installed")})
		model.snapshotIndex, model.entries = index, make([]*raftpb.Entry, index)
	case choice < 5 && log.unwrittenIndex > log.snapshot.Index+1:
		model.snapshotIndex = pickIndex(log.unwrittenIndex - 1)
		log.removePrefix(Snapshot{Index: model.snapshotIndex, Term: log.getRecord(model.snapshotIndex).term})
	default:
		index := log.getLastIndex() + 1
		if choice < 10 {
			index, model.term, model.vote = pickIndex(index), model.term+1, random.Uint64N(4)
			log.setHardState(hardState{term: model.term, vote: model.vote})
		}
		var personal []byte
		if random.IntN(2) == 0 {
			personal = newData()
		}
		entry := newRaftEntry(index, model.term, newData(), personal)
		log.appendEntries([]*raftpb.Entry{entry})
		model.entries = append(model.entries[:index-1], entry)
	}
}

// After a crash during a job, with any part of its writes lost, the store holds exactly the state
// before that job or exactly the state after it.
func TestCrashRecoversAWholeNumberOfJobs(t *testing.T) {
	t.Run("plain", func(t *testing.T) { runCrashesDuringJobs(t, nil) })
	t.Run("encrypted", func(t *testing.T) { runCrashesDuringJobs(t, filecipher.New(testKey)) })
}

func runCrashesDuringJobs(t *testing.T, cipher *filecipher.Cipher) {
	lostCount, keptCount := 0, 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := &interruptibleFS{MemFS: vfs.NewCrashableMem()}
		store, models, now := openStoreWithCipher(t, fs, cipher), make([]logModel, 2), startTime
		for range 12 {
			var durable []logModel
			for remaining := random.IntN(25); remaining >= 0; remaining-- {
				runJob(t, store, now)
				durable, now = cloneModels(models), now.Add(200*time.Millisecond)
				for range 1 + random.IntN(4) {
					i := random.IntN(len(models))
					changeLogRandomly(random, store.logs[i], &models[i])
				}
				require.True(t, matchesModels(t, store, models), "seed %d", seed)
			}
			if job := store.TakeJob(now); job != nil {
				for _, write := range []func() error{job.WritePublic, job.WritePersonal} {
					if fs.isInterrupted = random.IntN(2) == 0; random.IntN(5) > 0 {
						require.NoError(t, write())
					}
				}
			}
			// CrashClone draws in map order, so it must not share the generator of the operations.
			crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(seed, 1))}
			fs = &interruptibleFS{MemFS: fs.CrashClone(crash)}
			store = openStoreWithCipher(t, fs, cipher)
			if matchesModels(t, store, models) {
				keptCount++
			} else {
				require.True(t, matchesModels(t, store, durable), "seed %d", seed)
				models, lostCount = durable, lostCount+1
			}
			for i := range models {
				models[i].snapshotIndex = store.logs[i].snapshot.Index
			}
		}
	}
	require.Greater(t, lostCount, 50)
	require.Greater(t, keptCount, 50)
}

func TestEntryWithoutDurablePersonalSectionIsAbsent(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := openStore(t, fs)
	appendEntry(store.logs[0], "first", "alice")
	runJob(t, store, startTime)
	appendEntry(store.logs[0], "second", "bob")
	job := store.TakeJob(startTime)
	require.NoError(t, job.WritePublic())

	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	require.EqualValues(t, 1, openStore(t, crashed).logs[0].getLastIndex())
	require.EqualValues(t, 1, openStore(t, crashed.CrashClone(vfs.CrashCloneCfg{})).logs[0].getLastIndex())
	require.NoError(t, job.WritePersonal())
	require.EqualValues(t, 2, openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})).logs[0].getLastIndex())
}

// A process that dies leaves its unsynced writes readable. The next one may acknowledge them.
func TestOpenSyncsWhatItRecovers(t *testing.T) {
	fs := &interruptibleFS{MemFS: vfs.NewCrashableMem()}
	store := openStore(t, fs)
	appendEntry(store.logs[0], "first", "alice")
	fs.isInterrupted = true
	runJob(t, store, startTime)
	require.NoError(t, store.Close())
	require.EqualValues(t, 1, openStore(t, fs.MemFS).logs[0].getLastIndex())
	require.EqualValues(t, 1, openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})).logs[0].getLastIndex())
}

func TestOpenRefusesDamageBeforeTheTail(t *testing.T) {
	const oldPublic, newPublic = "data/node1/log/0000000001.log", "data/node1/log/0000000002.log"
	const oldPersonal, newPersonal = "data/node1/personal-log/0000000001.log", "data/node1/personal-log/0000000002.log"
	for name, test := range map[string]struct{ path, text string }{
		"last frame of an old segment":  {oldPublic, "public-2"},
		"checkpoint of the new segment": {newPublic, "public-3"},
		"middle of the new segment":     {newPublic, "public-4"},
		"old personal section":          {oldPersonal, "personal-1"},
		"new personal section":          {newPersonal, "personal-4"},
		"missing public file":           {oldPublic, ""},
		"missing personal file":         {oldPersonal, ""},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			store := openStore(t, fs)
			for i := 1; i <= 5; i++ {
				appendEntry(store.logs[0], fmt.Sprint("public-", i), fmt.Sprint("personal-", i))
				runJob(t, store, startTime.Add(time.Duration(i/3)*time.Second))
			}
			require.NoError(t, store.Close())
			if test.text == "" {
				require.NoError(t, fs.Remove(test.path))
			} else {
				corruptText(t, fs, test.path, test.text)
			}
			_, err := Open(startTime, newStoreConfig(fs))
			require.ErrorIs(t, err, ErrCorrupt)
		})
	}
}

func TestOpenRefusesForeignFiles(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, fs)
	config := newStoreConfig(fs)
	_, err := Open(startTime, config)
	require.ErrorContains(t, err, "lock the directory")
	require.NoError(t, store.Close())

	config.Self = 2
	_, err = Open(startTime, config)
	require.ErrorContains(t, err, "the files belong to node 1")

	// One wrong copy of the version is damage, and two are another release.
	corruptText(t, fs, store.public.getSegmentPath(1), string(appendFileHeader(nil)))
	_, err = Open(startTime, config)
	require.ErrorContains(t, err, "the files belong to node 1")
	corruptText(t, fs, store.public.getSegmentPath(1), string(appendFileHeader(nil)[:fileHeaderBytes-1]))
	_, err = Open(startTime, newStoreConfig(fs))
	require.ErrorContains(t, err, "log format version 255")
}

func TestOversizedEntryStaysCachedUntilItIsApplied(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	log := store.logs[0]
	for _, public := range []string{"before", string(make([]byte, 2*store.config.CacheBytes)), "after"} {
		appendEntry(log, public, "")
		runJob(t, store, startTime)
	}
	require.EqualValues(t, 2, log.getFirstCachedIndex())

	log.appliedIndex = 2
	appendEntry(log, "last", "")
	runJob(t, store, startTime)
	require.EqualValues(t, 3, log.getFirstCachedIndex())
}

func TestReadDetectsCorruptionOfAnEvictedEntry(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, fs)
	log := store.logs[0]
	for i := range 100 {
		appendEntry(log, fmt.Sprintf("public-%03d", i), "")
	}
	runJob(t, store, startTime)
	require.LessOrEqual(t, log.cacheBytes, store.config.CacheBytes)
	corruptText(t, fs, store.public.getSegmentPath(1), "public-000")
	_, err := log.readEntry(1)
	require.ErrorIs(t, err, ErrCorrupt)
}

// An idle group retains the public file that holds its entry, but no other file.
func TestTruncationDeletesFilesAroundAnIdleGroup(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := openStore(t, fs)
	busy, idle := store.logs[0], store.logs[1]
	appendEntry(idle, "idle-entry", "")
	for second := range 5 {
		appendEntry(busy, "busy-entry", "canary")
		runJob(t, store, startTime.Add(time.Duration(second)*time.Second))
	}
	require.Len(t, findFiles(t, &store.personal, "canary"), 5)
	require.Empty(t, findFiles(t, &store.public, "canary"))

	busy.removePrefix(Snapshot{Index: 5, Term: 1, Data: []byte("state")})
	runJob(t, store, startTime.Add(5*time.Second))
	recovered := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	for _, s := range []*Store{store, recovered} {
		require.Empty(t, findFiles(t, &s.personal, "canary"))
		require.Equal(t, []string{"data/node1/log/0000000001.log"}, findFiles(t, &s.public, "-entry"))
		require.Equal(t, Snapshot{Index: 5, Term: 1, Data: []byte("state")}, s.logs[0].snapshot)
		require.EqualValues(t, 1, s.logs[1].getLastIndex())
	}
}

// BenchmarkJob measures a job of one small entry on the disk that holds the temporary directory.
func BenchmarkJob(b *testing.B) {
	for name, preallocationBytes := range map[string]int{"zero-filled": 0, "appended": 1} {
		b.Run(name, func(b *testing.B) {
			config := newStoreConfig(vfs.Default)
			config.Directory, config.Options = b.TempDir(), Options{PreallocationBytes: preallocationBytes}
			store, err := Open(startTime, config)
			require.NoError(b, err)
			public := string(make([]byte, 500))
			for b.Loop() {
				appendEntry(store.logs[0], public, "")
				runJob(b, store, startTime)
			}
			require.NoError(b, store.Close())
		})
	}
}
