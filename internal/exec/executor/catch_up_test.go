package executor

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
)

// startingNode is an Executor that has yet to catch up, and on which every transaction needs a job.
type startingNode struct {
	*Executor
	t   *testing.T
	now txn.Time
}

func newStartingNode(t *testing.T) *startingNode {
	config := newTestConfig(func(message.Message) {})
	config.EstimateStepCount = func([]byte) int { return 1 << 30 }
	x, err := New(testStartTime, config)
	require.NoError(t, err)
	return &startingNode{Executor: x, t: t, now: testStartTime}
}

func (n *startingNode) appendBatch(entries ...txn.Entry) {
	n.now = n.now.Add(10 * time.Millisecond)
	batch := txn.Batch{Seal: txn.Seal{Time: n.now}, Entries: entries}
	n.followers.find(txn.Stream{}).seal = batch.Seal
	require.NoError(n.t, n.shards.Append(txn.Stream{}, &batch, nil))
	require.NoError(n.t, n.Run(n.now))
}

func (n *startingNode) appendTransaction() {
	record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 2, Serial: uint64(n.now)}, Homes: txn.NewHomeSet(0)}}
	record.Footprint.Keys = []txn.KeyAccess{{Key: txn.NewKey(0, 1).AppendInt(1), Mode: txn.Write}}
	n.appendBatch(txn.Entry{Record: record.Encode()})
}

// advance answers each request for a read index with the end of the log, and runs no job.
func (n *startingNode) advance(duration time.Duration) {
	for end := n.now.Add(duration); n.now < end; {
		n.appendBatch()
		require.NoError(n.t, n.recovery.tickRecovery(n.now))
		storeReadIndex(n.recovery.progress.reply, n.now)
	}
}

func storeReadIndex(reply *atomic.Pointer[readclient.ReadIndex], sealTime txn.Time) {
	if reply != nil {
		reply.Store(&readclient.ReadIndex{{Time: sealTime}, {}, {}})
	}
}

func (n *startingNode) finishJob() {
	jobs := n.TakeWork().Jobs
	require.Len(n.t, jobs, 1)
	jobs[0].Run()
	n.FinishJob(jobs[0])
}

func TestNodeIsNotCaughtUpWhileItExecutesLongTransactions(t *testing.T) {
	n := newStartingNode(t)
	for range 3 {
		n.appendTransaction()
	}
	for range 3 {
		n.advance(5 * time.Second)
		require.False(t, n.IsCaughtUp())
		n.finishJob()
	}
	n.advance(100 * time.Millisecond)
	require.True(t, n.IsCaughtUp())
}

func TestNodeCatchesUpWhileLongTransactionsKeepArriving(t *testing.T) {
	n := newStartingNode(t)
	n.appendTransaction()
	for range 4 {
		n.advance(5 * time.Second)
		n.appendTransaction()
		n.finishJob()
	}
	require.True(t, n.IsCaughtUp())
}
