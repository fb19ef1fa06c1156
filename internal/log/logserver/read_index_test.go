package logserver

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

func TestReadIndexIsAnsweredDuringAPass(t *testing.T) {
	var replies []message.Message
	runner, err := NewRunner(Config{
		Self: 1, Topology: placement.NewUniformTopology([]string{"eu"}, 1, 1), FS: vfs.NewMem(), Directory: "data", Rand: rand.New(rand.NewPCG(1, 0)),
		Send: func(m message.Message) { replies = append(replies, m) },
	}, slog.Default())
	require.NoError(t, err)
	request := NewReadIndexRequest(1, 7, txn.NewHomeSet(0))
	request.From = 2
	runner.serverMutex.Lock()
	defer runner.serverMutex.Unlock()
	require.False(t, runner.Queue(request))
	require.Equal(t, []message.Message{NewReadIndexReply(2, 7, nil)}, replies, "a replica without a proof reports no progress")
}

// A request may arrive between any two messages of a pass.
func TestProgressIsPublishedBeforeEachMessageThatRevealsIt(t *testing.T) {
	c, checkCount := newTestCluster(t, 1, 1), 0
	c.observeMessage = func(from *testNode, m message.Message) {
		id, _ := raftlog.PeekGroup(m)
		if stream, _ := feed.PeekStream(m); m.Kind == message.SliceBatches || m.Kind == message.Certify {
			id = newGroupID(stream, false)
		} else if m.Kind != message.Raft {
			return
		}
		if r := from.server.findReplica(id); !r.isCrossRegion {
			checkCount++
			status, progress := r.log.GetGroupStatus(), r.published.progress
			require.Equal(t, status.Term, progress.Term)
			require.Equal(t, r.log.GetHighestAppendedSeal(), progress.Appended)
			require.True(t, !progress.IsCommitKnown || status.HasAppliedCommits && progress.Committed == r.log.GetTail().Seal)
		}
	}
	c.startLoad()
	c.advance(2 * time.Second)
	c.crashNode(c.nodes[0])
	c.advance(time.Second)
	require.Greater(t, checkCount, 1000)
}
