package raftlog

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Entries 1 and 2 are in one segment and entry 3 is in the next. The node crashes after the checkpoint
// that purges the first two is durable, either before or after it deletes their personal file.
func TestPurgeDeletesPersonalFilesAndKeepsPublicSections(t *testing.T) {
	for _, crashesBeforeRemoval := range []bool{false, true} {
		fs := vfs.NewCrashableMem()
		store := openStore(t, fs)
		log := store.logs[0]
		appendEntry(log, "public-1", "purged-value")
		appendEntry(log, "public-2", "")
		runJob(t, store, startTime)
		appendEntry(log, "public-3", "retained-value")
		runJob(t, store, startTime.Add(time.Second))
		require.Equal(t, PersonalSegments{Oldest: 1, Newest: 2}, store.GetPersonalSegments())

		group := newAppliedGroup(log, 2)
		group.PurgePersonal(3)
		require.Zero(t, log.purgedIndex, "entry 3 is not applied")
		group.PurgePersonal(2)
		job := store.TakeJob(startTime.Add(2 * time.Second))
		require.NoError(t, job.WritePublic())
		store.FinishJob(job)
		require.EqualValues(t, 1, store.GetPersonalSegments().Oldest, "the file still exists")
		if !crashesBeforeRemoval {
			require.NoError(t, job.RemoveObsoleteFiles())
			require.EqualValues(t, 2, store.GetPersonalSegments().Oldest)
		}

		recovered := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		require.Empty(t, findFiles(t, &recovered.personal, "purged-value"))
		require.Len(t, findFiles(t, &recovered.personal, "retained-value"), 1)
		for _, reader := range []*Store{store, recovered} {
			for index, expected := range [][2]string{{"public-1", purgedSection}, {"public-2", ""}, {"public-3", "retained-value"}} {
				raftEntry, err := reader.logs[0].readEntry(uint64(index + 1))
				require.NoError(t, err)
				entry := splitEntry(raftEntry)
				require.Equal(t, expected, [2]string{string(entry.Public), string(entry.Personal)})
			}
		}

		// A file from before the start goes at once, without waiting for SegmentAge.
		newAppliedGroup(recovered.logs[0], 3).PurgePersonal(3)
		runJob(t, recovered, startTime)
		require.Equal(t, PersonalSegments{Oldest: math.MaxUint32}, recovered.GetPersonalSegments())
		require.Empty(t, findFiles(t, &recovered.personal, "retained-value"))
	}
}

// The purge of entry 1 is not durable at the crash, so recovery reads its frame again.
func TestScrubKeepsLiveSectionsAndSurvivesACrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := openStore(t, fs)
	log := store.logs[0]
	for _, section := range []string{"dead-1", "dead-live-2", "live-3"} {
		appendEntry(log, "public", section)
	}
	runJob(t, store, startTime)
	scrub := func(entry Entry) ([]byte, error) { return bytes.TrimPrefix(entry.Personal, []byte("dead-")), nil }
	require.NoError(t, store.ScrubPersonalFile(1, scrub))
	require.Len(t, findFiles(t, &store.personal, "dead-"), 1, "the active file must not be replaced")
	runJob(t, store, startTime)
	require.NoError(t, store.ScrubPersonalFile(1, scrub))
	newAppliedGroup(log, 3).PurgePersonal(1)
	require.NoError(t, store.ScrubPersonalFile(1, func(entry Entry) ([]byte, error) { return entry.Personal, nil }))

	recovered := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Empty(t, findFiles(t, &recovered.personal, "dead-"))
	for index, expected := range []string{purgedSection, "live-2", "live-3"} {
		section, err := recovered.logs[0].readSection(uint64(index + 1))
		require.NoError(t, err)
		require.Equal(t, expected, string(section))
	}
}

func newAppliedGroup(log *groupLog, appliedIndex uint64) *Group {
	log.appliedIndex = appliedIndex
	return &Group{store: log.store, log: log}
}
