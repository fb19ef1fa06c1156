package raftlog

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSurvivingLogHasTheCurrentEntriesAndNoReplacedOne(t *testing.T) {
	for seed := range uint64(20) {
		fs, random, model := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0)), logModel{term: 1}
		store := openStore(t, fs)
		for range 200 {
			changeLogRandomly(random, store.logs[0], &model)
			runJob(t, store, startTime)
		}
		require.NoError(t, store.Close())
		currentCount := 0
		damagedPaths, err := ScanSurvivingLogs(newStoreConfig(fs), func(log *SurvivingLog) error {
			return log.ScanEntries(func(entry Entry) error {
				if entry.Index > model.snapshotIndex {
					currentCount++
					require.LessOrEqual(t, entry.Index, uint64(len(model.entries)), "seed %d", seed)
					require.Equal(t, model.entries[entry.Index-1].GetData(), joinSections(entry.Public, entry.Personal), "seed %d", seed)
				}
				return nil
			})
		})
		require.NoError(t, err)
		require.Empty(t, damagedPaths)
		require.Equal(t, len(model.entries)-int(model.snapshotIndex), currentCount, "seed %d", seed)
	}
}

func TestSurvivingLogContinuesAfterDamageInFilesThatWereSetAside(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, fs)
	store.logs[0].setHardState(hardState{term: 1})
	for _, name := range []string{"first", "second", "third", "fourth"} {
		appendEntry(store.logs[0], "public-"+name, "personal-"+name)
		runJob(t, store, startTime)
	}
	require.NoError(t, store.Close())
	corruptText(t, fs, findFiles(t, &store.public, "public-second")[0], "public-second")
	corruptText(t, fs, findFiles(t, &store.personal, "personal-third")[0], "personal-third")
	store, err := OpenOrSetAside(startTime, newStoreConfig(fs))
	require.NoError(t, err)
	require.NoError(t, store.Close())

	var entries []string
	damagedPaths, err := ScanSurvivingLogs(newStoreConfig(fs), func(log *SurvivingLog) error {
		return log.ScanEntries(func(entry Entry) error {
			entries = append(entries, string(entry.Public)+"/"+string(entry.Personal))
			return nil
		})
	})
	require.NoError(t, err)
	require.Len(t, damagedPaths, 1)
	require.Equal(t, []string{"public-first/personal-first", "public-third/", "public-fourth/personal-fourth"}, entries)
}
