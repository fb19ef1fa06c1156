package repository

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPreviewNeedsTheSecondCopyOnlyForANewEpoch(t *testing.T) {
	var volumes volumePair
	owner := volumes.startProcess("owner", nil)
	require.NoError(t, takeBackup(owner, "first", 1, newTarget(1, 1)))
	var mirrorErr error
	writer := New(memoryStore{&volumes[0], nil}, memoryStore{&volumes[1], func(string) error { return mirrorErr }}, "owner")
	require.NoError(t, writer.Refresh())
	require.NoError(t, eraseTarget(owner, newTarget(1, 1), 2))

	mirrorErr = errors.New("the mirror is down")
	// An append holds the mutex while it waits for the mirror.
	require.True(t, writer.ledgerMutex.TryLock())
	erasures, err := writer.PreviewLedger()
	require.NoError(t, writer.AddTables("first", nil))
	writer.ledgerMutex.Unlock()
	require.NoError(t, err)
	require.Len(t, erasures, 1)

	require.NoError(t, volumes.startProcess("successor", nil).TakeOver())
	_, err = writer.PreviewLedger()
	require.ErrorIs(t, err, mirrorErr)
	require.False(t, writer.IsInCurrentEpoch(writer.FindBackup("first")))
}
