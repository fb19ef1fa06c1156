package changelog

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestFullDiskKeepsTheSyncedChanges(t *testing.T) {
	n, changes := startNode(t, 1<<30, placement.GetAllBuckets()), buildChanges(30, 10)
	n.recordChanges(changes[:10], txn.Seal{Time: 10})
	n.writeCheckpoint("durable")
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	n.runOnWriter(func() {
		l := n.logs[0].Load()
		err, l.file = l.closeFile(), full
	})
	require.NoError(t, err)
	n.recordChanges(changes[10:20], txn.Seal{Time: 20})
	n.recordChanges(nil, txn.Seal{Time: 25})
	actual, isCovered := n.readAll(0)
	require.True(t, isCovered)
	require.Equal(t, changes[:10], actual)
	require.ErrorIs(t, n.GetFailure(), syscall.ENOSPC)
	n.recorder.MarkCheckpoint()
	require.ErrorIs(t, n.Sync([]byte("refused")), syscall.ENOSPC)

	restarted := &testNode{t: t, Store: NewStore(n.Config)}
	t.Cleanup(restarted.Start())
	restarted.AddConsumer(func(txn.Home) (txn.Seal, bool) { return txn.Seal{}, true })
	restarted.restart("durable", 10)
	restarted.recordChanges(changes[10:], txn.Seal{Time: 30})
	actual, _ = restarted.readAll(0)
	require.Equal(t, changes, actual)
}

func TestUnreadableMarksKeepTheLog(t *testing.T) {
	n := startNode(t, 1<<30, placement.GetAllBuckets())
	n.recordChanges(buildChanges(10, 10), txn.Seal{Time: 10})
	n.writeCheckpoint("durable")
	segmentPath, markPath := buildSegmentPath(n.logs[0].Load().directory, 0), filepath.Join(n.Directory, markFileName)
	require.NoError(t, os.Remove(markPath))
	require.NoError(t, os.Symlink(markPath, markPath))
	n.restart("durable", 10)
	n.recordChanges(nil, txn.Seal{Time: 11})
	require.FileExists(t, segmentPath)
	require.ErrorIs(t, n.GetFailure(), syscall.ELOOP)
}

// Each node has a corrupt block of its own, until all have the same one.
func TestReaderBypassesCorruptBlocks(t *testing.T) {
	expected, clients, nodes := buildChanges(30, 1000), map[txn.NodeID]*Client{}, map[txn.NodeID]*testNode{}
	corruptBlock := func(n *testNode, index int) {
		l := n.logs[0].Load()
		file, err := os.OpenFile(buildSegmentPath(l.directory, l.blocks[index].segmentNumber), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("corrupt"), l.blocks[index].offset)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	for id := txn.NodeID(1); id <= 2; id++ {
		nodes[id] = startNode(t, 1<<30, placement.GetAllBuckets())
		for _, change := range expected {
			nodes[id].recordChanges([]Change{change}, change.Position.GetSeal())
		}
		corruptBlock(nodes[id], 10*int(id))
		clients[id] = NewClient(id, nodes[id].Store, func() []txn.NodeID { return []txn.NodeID{1, 2} }, func(m message.Message) {
			m.From = id
			require.NoError(t, clients[m.To].Receive(m))
		})
	}
	readChanges := func() (actual []Change, err error) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		reader := clients[1].OpenReader(Request{After: NewSealCursor(txn.Seal{}), Buckets: placement.GetAllBuckets()})
		for page := (Page{}); err == nil && len(actual) < len(expected); actual = append(actual, page.Changes...) {
			page, err = reader.Next(ctx)
		}
		return actual, err
	}
	actual, err := readChanges()
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	corruptBlock(nodes[2], 10)
	actual, err = readChanges()
	require.ErrorIs(t, err, ErrNotRetained)
	require.Equal(t, expected[:10], actual)
}
