package audit

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/storage"
)

var encryptedCanaries = []string{"stored-canary", "logged-canary"}

type emptyStateMachine struct{ raftlog.StateMachine }

func (emptyStateMachine) ObserveAppend(raftlog.Entry) error { return nil }

func (emptyStateMachine) Apply(raftlog.Entry) error { return nil }

// createEncryptedNode returns a data directory, and the file that holds each of encryptedCanaries.
func createEncryptedNode(t *testing.T, key filecipher.Key) (directory string, paths [][]string) {
	directory, cipher := t.TempDir(), filecipher.New(key)
	store, err := storage.Open(storage.Options{Directory: directory, Cipher: cipher})
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.WriteCheckpoint(storage.Checkpoint{PersonalState: []byte(encryptedCanaries[0])}), store.Close()))

	log, err := raftlog.Open(1, raftlog.Config{Options: raftlog.Options{Cipher: cipher, PreallocationBytes: 1}, Self: 1, FS: vfs.Default, Directory: directory, Groups: []raftlog.GroupID{1}})
	require.NoError(t, err)
	group, err := log.StartGroup(1, raftlog.GroupConfig{
		ID: 1, Voters: []txn.NodeID{1, 2, 3}, Rand: rand.New(rand.NewPCG(1, 1)), Send: func(message.Message) {},
		Timing: raftlog.Timing{HeartbeatInterval: time.Second, MinElectionTimeout: 5 * time.Second, MaxElectionTimeout: 10 * time.Second},
	}, emptyStateMachine{})
	require.NoError(t, err)
	require.NoError(t, group.ReplaceSuffix(1, [][]byte{[]byte("public")}, [][]byte{[]byte(encryptedCanaries[1])}))
	require.NoError(t, errors.Join(log.TakeJob(1).Run(), log.Close()))
	for _, pattern := range []string{"personal/*.values", "personal-log/*.log"} {
		matches, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		require.Len(t, matches, 1)
		paths = append(paths, matches)
	}
	return directory, paths
}

// createHolder returns the data directory of a node that has key or its tombstone.
func createHolder(t *testing.T, key filecipher.Key, isDestroyed bool) string {
	record := map[string]any{"id": key.GetID()}
	if !isDestroyed {
		record["key"] = [len(key)]byte(key)
	}
	content, err := json.Marshal(map[string]any{"format": 1, "held": []any{record}})
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, filesync.WriteChecksummedFile(filepath.Join(directory, "personal-keys"), content))
	return directory
}

func TestScanDecryptsWhileAnyDiskHasTheKey(t *testing.T) {
	key := filecipher.GenerateKey()
	directory, paths := createEncryptedNode(t, key)
	result, err := Scan([]string{directory}, encryptedCanaries)
	require.ErrorIs(t, err, ErrMissingKey)
	require.Len(t, result.MissingKeyPaths, 2)

	roots := []string{directory, createHolder(t, key, true)}
	result, err = Scan(roots, encryptedCanaries)
	require.NoError(t, err)
	require.Equal(t, [][]string{nil, nil}, result.Paths)
	require.Equal(t, 2, result.DestroyedKeyFileCount)

	result, err = Scan(append(roots, createHolder(t, key, false)), encryptedCanaries)
	require.NoError(t, err)
	require.Equal(t, paths, result.Paths)
	require.Equal(t, 2, result.DecryptedFileCount)
}

func TestScanFindsCanariesInDamagedEncryptedFiles(t *testing.T) {
	key := filecipher.GenerateKey()
	directory, paths := createEncryptedNode(t, key)
	slot, err := os.ReadFile(paths[0][0])
	require.NoError(t, err)
	// The value is in a torn slot beyond the allocated ones.
	require.NoError(t, os.WriteFile(paths[0][0], append(make([]byte, len(slot)), slot[:len(slot)-10]...), 0o600))
	segment, err := os.ReadFile(paths[1][0])
	require.NoError(t, err)
	segment[0] = 0
	require.NoError(t, os.WriteFile(paths[1][0], segment[:len(segment)-10], 0o600))

	result, err := Scan([]string{directory, createHolder(t, key, false)}, encryptedCanaries)
	require.NoError(t, err)
	require.Equal(t, paths, result.Paths)
}

func TestScanTakesTheKeyOfARunningNode(t *testing.T) {
	key := filecipher.GenerateKey()
	directory, paths := createEncryptedNode(t, key)
	go func(ctx context.Context) { _ = filecipher.ServeKey(ctx, key) }(t.Context())
	require.Eventually(t, func() bool {
		_, err := filecipher.FetchKey(key.GetID())
		return err == nil
	}, time.Minute, time.Millisecond)
	result, err := Scan([]string{directory}, encryptedCanaries)
	require.NoError(t, err)
	require.Equal(t, paths, result.Paths)
}
