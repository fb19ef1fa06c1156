package changelog

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// recordValues appends a block with one personal value for each time from first through last.
func (n *testNode) recordValues(first, last txn.Time) {
	n.recorder.HasValues = true
	for time := first; time <= last; time++ {
		change := buildChange(time, int(time), 1)
		change.Personal = []byte("canary")
		n.recordChanges([]Change{change}, txn.Seal{Time: time})
	}
}

func listValueTimes(changes []Change) (times []txn.Time) {
	for _, change := range changes {
		if string(change.Personal) == "canary" {
			times = append(times, change.Position.Time)
		}
	}
	return times
}

func (n *testNode) restartAndListValueTimes(frontier txn.Time) []txn.Time {
	n.restart("state", frontier)
	n.runOnWriter(func() {})
	changes, _ := n.readAll(0)
	return listValueTimes(changes)
}

// startSavingNode returns a node whose clock is at time 10.
func startSavingNode(t *testing.T, maxSavedValueAge time.Duration) *testNode {
	n := startNode(t, 1<<30, placement.GetAllBuckets())
	n.runOnWriter(func() {
		n.ValueConsumer, n.MaxSavedValueAge, n.Cipher = n.consumers[0], maxSavedValueAge, filecipher.New(filecipher.GenerateKey())
		n.ReadClock = func() txn.Time { return 10 }
	})
	return n
}

func TestCheckpointSavesTheUnconsumedValuesAndHoldsThePurge(t *testing.T) {
	defer clusterversion.OverrideActive(5)()
	n, purged := startSavingNode(t, time.Hour), txn.Seal{Time: 100}
	n.recordValues(1, 5)
	n.consumed.Store(1)
	// An erasure at time 2 may have been reported as purged.
	require.Equal(t, txn.Seal{Time: 2}, n.LimitPurge(txn.Seal{Time: 2}))
	n.writeCheckpoint("state")
	require.Equal(t, txn.Seal{Time: 2}, n.LimitPurge(purged))
	data, err := os.ReadFile(n.getValuePath())
	require.NoError(t, err)
	require.NotContains(t, string(data), "canary")
	keyID, _ := ParseValueFileName(filepath.Base(n.getValuePath()) + ".tmp")
	require.Equal(t, n.Cipher.GetKeyID(), keyID)

	require.Equal(t, []txn.Time{3, 4, 5}, n.restartAndListValueTimes(5))
	for after, expected := range map[txn.Time]bool{1: true, 2: false} {
		require.Equal(t, expected, n.Read(Request{After: NewSealCursor(txn.Seal{Time: after}), HasValues: true}).lacksValues)
	}
	require.True(t, n.LimitPurge(purged).Less(txn.Seal{Time: 3}))
	n.consumed.Store(5)
	n.runOnWriter(func() { require.NoError(t, n.deleteConsumedValues()) })
	require.NoFileExists(t, n.getValuePath())
	require.Equal(t, purged, n.LimitPurge(purged))
}

func TestRestartDoesNotRenewTheAgeOfSavedValues(t *testing.T) {
	defer clusterversion.OverrideActive(5)()
	n := startSavingNode(t, time.Hour)
	n.recordValues(1, 3)
	n.writeCheckpoint("state")
	n.runOnWriter(func() { n.ReadClock = func() txn.Time { return txn.Time(3).Add(time.Hour) } })
	require.Equal(t, []txn.Time{1, 2, 3}, n.restartAndListValueTimes(3), "a start after a long stop must load all values for the archive")
	n.writeCheckpoint("state")
	require.Equal(t, []txn.Time{3}, n.restartAndListValueTimes(3))
	n.runOnWriter(func() { n.ReadClock = func() txn.Time { return txn.Time(4).Add(time.Hour) } })
	n.writeCheckpoint("state")
	require.NoFileExists(t, n.getValuePath())
}

func TestStopDoesNotSaveValuesThatACheckpointHasOmitted(t *testing.T) {
	defer clusterversion.OverrideActive(5)()
	var valuePath string
	directory := t.TempDir()
	// The cleanup of the subtest stops the Store.
	t.Run("node", func(t *testing.T) {
		n := startSavingNode(t, 0)
		n.runOnWriter(func() { n.Directory = directory })
		valuePath = n.getValuePath()
		n.recordValues(1, 2)
		n.writeCheckpoint("state")
		require.NoFileExists(t, valuePath)
	})
	require.NoFileExists(t, valuePath)
}

func TestVersion4SavesNoValues(t *testing.T) {
	defer clusterversion.OverrideActive(4)()
	n := startSavingNode(t, time.Hour)
	n.recordValues(1, 2)
	n.writeCheckpoint("state")
	require.NoFileExists(t, n.getValuePath())
	require.Empty(t, n.restartAndListValueTimes(2))
}

func TestDamagedValueFileIsDeleted(t *testing.T) {
	defer clusterversion.OverrideActive(5)()
	n := startSavingNode(t, time.Hour)
	n.recordValues(1, 2)
	n.writeCheckpoint("state")
	require.NoError(t, os.Truncate(n.getValuePath(), 50))
	require.Empty(t, n.restartAndListValueTimes(2))
	n.runOnWriter(func() { require.NoError(t, n.deleteConsumedValues()) })
	require.NoFileExists(t, n.getValuePath())
}

// Node 1 is the reader's source until it restarts without its values. Node 2 has them, and is silent at first.
func TestReaderLeavesASourceThatLosesItsValues(t *testing.T) {
	nodes, clients, isSilent := map[txn.NodeID]*testNode{}, map[txn.NodeID]*Client{}, false
	for _, id := range []txn.NodeID{1, 2} {
		nodes[id] = startNode(t, 1<<30, placement.GetAllBuckets())
		nodes[id].recordValues(1, 1)
		clients[id] = NewClient(id, nodes[id].Store, func() []txn.NodeID { return []txn.NodeID{1, 2} }, func(m message.Message) {
			if m.From = id; id == 2 || !isSilent {
				require.NoError(t, clients[m.To].Receive(m))
			}
		})
	}
	reader := clients[1].OpenReader(Request{After: NewSealCursor(txn.Seal{}), Buckets: placement.GetAllBuckets(), HasValues: true})
	page, err := reader.Next(t.Context())
	require.NoError(t, err)
	require.Equal(t, []txn.Time{1}, listValueTimes(page.Changes))
	for _, n := range nodes {
		n.recordValues(2, 3)
	}
	nodes[1].writeCheckpoint("state")
	require.Empty(t, nodes[1].restartAndListValueTimes(3))

	isSilent = true
	ctx, cancel := context.WithTimeout(t.Context(), 2*probeTimeout)
	defer cancel()
	_, err = reader.Next(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	isSilent = false
	page, err = reader.Next(t.Context())
	require.NoError(t, err)
	require.Equal(t, []txn.Time{2, 3}, listValueTimes(page.Changes))
}
