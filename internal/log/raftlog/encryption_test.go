package raftlog

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/filecipher"
)

var testKey, otherKey = filecipher.Key{1}, filecipher.Key{2}

func requireSections(t *testing.T, store *Store, expected ...string) {
	t.Helper()
	var sections []string
	for index := range store.logs[0].getLastIndex() {
		section, err := store.logs[0].readSection(index + 1)
		require.NoError(t, err)
		sections = append(sections, string(section))
	}
	require.Equal(t, expected, sections)
}

// createLog returns a closed store that has one entry for each of sections.
func createLog(t *testing.T, cipher *filecipher.Cipher, sections ...string) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	store := openStoreWithCipher(t, fs, cipher)
	store.logs[0].setHardState(hardState{term: 1, vote: 3, commit: 1})
	for _, section := range sections {
		appendEntry(store.logs[0], "public", section)
		runJob(t, store, startTime)
	}
	require.NoError(t, store.Close())
	return fs
}

func removeDeadPrefix(entry Entry) ([]byte, error) {
	return bytes.TrimPrefix(entry.Personal, []byte("dead-")), nil
}

func TestScrubRemovesDeadValuesFromAnEncryptedFile(t *testing.T) {
	cipher := filecipher.New(testKey)
	fs := createLog(t, cipher, "dead-purged", "dead-live-2", "live-3")
	store := openStoreWithCipher(t, fs, cipher)
	decryptFile := func() (plaintext string) {
		require.Empty(t, findFiles(t, &store.personal, "live-3"))
		require.NoError(t, VisitCiphertexts(formatSegmentName(1), readFile(t, fs, store.personal.getSegmentPath(1)), func(ciphertext []byte) {
			plaintext += string(testKey.DecryptUnverified(ciphertext))
		}))
		return plaintext
	}
	require.Contains(t, decryptFile(), "dead-purged")
	newAppliedGroup(store.logs[0], 3).PurgePersonal(1)
	require.NoError(t, store.ScrubPersonalFile(1, removeDeadPrefix))
	require.NotContains(t, decryptFile(), "dead-")

	scrubbed := readFile(t, fs, store.personal.getSegmentPath(1))
	require.NoError(t, store.ScrubPersonalFile(1, removeDeadPrefix))
	require.Equal(t, scrubbed, readFile(t, fs, store.personal.getSegmentPath(1)), "a clean file must not be rewritten")
	requireSections(t, openStoreWithCipher(t, fs.CrashClone(vfs.CrashCloneCfg{}), cipher), purgedSection, "live-2", "live-3")
}

func TestPlainFilesStayReadableUntilTheyArePurged(t *testing.T) {
	fs, cipher := createLog(t, nil, "dead-old-value"), filecipher.New(testKey)
	store := openStoreWithCipher(t, fs, cipher)
	appendEntry(store.logs[0], "public", "new-value")
	runJob(t, store, startTime)
	require.Empty(t, findFiles(t, &store.personal, "new-value"))
	require.NoError(t, store.ScrubPersonalFile(1, removeDeadPrefix))

	store = openStoreWithCipher(t, fs.CrashClone(vfs.CrashCloneCfg{}), cipher)
	requireSections(t, store, "old-value", "new-value")
	newAppliedGroup(store.logs[0], 2).PurgePersonal(1)
	job := store.TakeJob(startTime)
	require.True(t, store.HasPlainFiles())
	require.NoError(t, job.Run())
	require.False(t, store.HasPlainFiles())
	require.Empty(t, findFiles(t, &store.personal, "-value"))
}

func TestWrongKeyIsRefusedAndSetsNothingAside(t *testing.T) {
	fs := createLog(t, filecipher.New(testKey), "first", "second")
	config := newStoreConfig(fs)
	for _, config.Cipher = range []*filecipher.Cipher{filecipher.New(otherKey), nil} {
		_, err := OpenOrSetAside(startTime, config)
		wrongKey, isWrongKey := errors.AsType[*filecipher.WrongKeyError](err)
		require.True(t, isWrongKey, err)
		require.Equal(t, testKey.GetID(), wrongKey.KeyID)
	}
	config.OmitsPersonal = true
	store, err := Open(startTime, config)
	require.NoError(t, err)
	requireSections(t, store, purgedSection, purgedSection)
	require.NoError(t, store.Close())
	requireSections(t, openStoreWithCipher(t, fs, filecipher.New(testKey)), "first", "second")
}

func TestDamagedPersonalFileIsSetAsideAndDiscarded(t *testing.T) {
	for _, cipher := range []*filecipher.Cipher{nil, filecipher.New(testKey)} {
		fs := createLog(t, cipher, string(bytes.Repeat([]byte("x"), 100)), "second")
		config := newStoreConfig(fs)
		config.Cipher = filecipher.New(testKey)
		file, err := fs.OpenReadWrite(fs.PathJoin(config.Directory, PersonalDirectory, formatSegmentName(1)), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, 16), 70)
		require.NoError(t, errors.Join(err, file.Close()))
		store, err := OpenOrSetAside(startTime, config)
		require.NoError(t, err)
		require.Len(t, store.setAsidePaths, 1)
		require.Equal(t, cipher == nil, store.HasPlainFiles())

		require.NoError(t, errors.Join(store.Close(), fs.RemoveAll(store.public.path), DiscardPersonalFiles(fs, config.Directory)))
		names, err := fs.List(store.setAsidePaths[0])
		require.NoError(t, err)
		require.Empty(t, names)
		store = openStoreWithCipher(t, fs, filecipher.New(otherKey))
		require.False(t, store.HasPlainFiles())
		require.True(t, store.logs[0].state.hasLostData)
	}
}

// The file system is cloned before each operation of DiscardPersonalFiles and of the next Open.
func TestDiscardKeepsEntriesAndVotesAfterACrashAtEveryStep(t *testing.T) {
	memory, newCipher := createLog(t, filecipher.New(testKey), "committed", "", "uncommitted"), filecipher.New(otherKey)
	directory := newStoreConfig(memory).Directory
	var crashes []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	}))
	require.NoError(t, DiscardPersonalFiles(fs, directory))
	interruptedCount := len(crashes)
	store := openStoreWithCipher(t, fs, newCipher)
	require.Error(t, DiscardPersonalFiles(memory, directory), "the store is open")
	require.NoError(t, store.Close())

	for index, crashed := range crashes {
		if index < interruptedCount {
			require.NoError(t, DiscardPersonalFiles(crashed, directory))
		}
		store := openStoreWithCipher(t, crashed, newCipher)
		require.Equal(t, hardState{term: 1, vote: 3, commit: 1}, store.logs[0].state)
		require.Equal(t, PersonalSegments{Oldest: math.MaxUint32}, store.GetPersonalSegments())
		require.Empty(t, findFiles(t, &store.personal, encryptedFileMagic))
		requireSections(t, store, purgedSection, "", purgedSection)

		store.logs[0].appendEntries([]*raftpb.Entry{newRaftEntry(3, 2, []byte("public"), []byte("replacement"))})
		runJob(t, store, startTime)
		requireSections(t, openStoreWithCipher(t, crashed.CrashClone(vfs.CrashCloneCfg{}), newCipher), purgedSection, "", "replacement")
	}
}

func TestReplicaWithDiscardedSectionsRestoresTheQuorum(t *testing.T) {
	c := newTestCluster(t)
	leader := c.electPreferredLeader()
	require.NoError(t, leader.group.Propose([]byte("first"), []byte("alice")))
	c.advance(100 * time.Millisecond)
	fs := c.replicas[1].fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, DiscardPersonalFiles(fs, newStoreConfig(fs).Directory))

	c.replicas[2].isCutOff = true
	returned := c.restartProcess(1, fs)
	require.NoError(t, leader.group.Propose([]byte("second"), []byte("bob")))
	c.advance(2 * evidenceDelay)
	require.Equal(t, []string{"first/alice", "second/bob"}, leader.applied)
	require.Equal(t, []string{"first/" + purgedSection, "second/bob"}, returned.applied)
}

func TestDiscardOfALogWithoutAValidSegmentSparesLaterSections(t *testing.T) {
	memory := vfs.NewMem()
	directory := newStoreConfig(memory).Directory
	publicPath := memory.PathJoin(directory, PublicDirectory)
	require.NoError(t, memory.MkdirAll(publicPath, 0o700))
	torn, err := memory.Create(memory.PathJoin(publicPath, formatSegmentName(1)), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, torn.Close())
	require.NoError(t, DiscardPersonalFiles(memory, directory))
	require.NoError(t, openStoreWithCipher(t, memory, filecipher.New(otherKey)).Close())
	names, err := memory.List(publicPath)
	require.NoError(t, err)
	require.NotContains(t, names, discardMarkerName)
}
