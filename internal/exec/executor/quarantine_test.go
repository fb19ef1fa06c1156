package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const ownHome, leadingHome, trailingHome txn.Home = 0, 1, 2

// returningNode is a node whose own log is current, and whose other logs are a minute behind.
type returningNode struct {
	*Executor
	t      *testing.T
	now    txn.Time
	serial uint64
}

func newReturningNode(t *testing.T) *returningNode { return newReturningNodeInZone(t, 1) }

func newReturningNodeInZone(t *testing.T, zoneSize int) *returningNode {
	config := newTestConfig(func(message.Message) {})
	config.Topology = placement.NewUniformTopology([]string{"eu", "jp", "us"}, 1, zoneSize)
	x, err := New(testStartTime, config)
	require.NoError(t, err)
	return &returningNode{Executor: x, t: t, now: testStartTime.Add(time.Minute)}
}

// appendBatch gives home a batch with recordCount undecided transactions that also name partner.
func (n *returningNode) appendBatch(home, partner txn.Home, sealTime txn.Time, recordCount int) {
	f := n.followers.find(txn.Stream{Home: home})
	batch := txn.Batch{Sequence: f.sequence + 1, Seal: txn.Seal{Time: sealTime}}
	batch.Certificates = []txn.Certificate{{Witness: trailingHome, Seal: batch.Seal}}
	for index := range recordCount {
		n.serial++
		record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 4, Serial: n.serial}, Homes: txn.NewHomeSet(home, partner), View: txn.InitialView}}
		record.Position = txn.NewCrossBorderPosition(txn.Seal{Time: sealTime - txn.Time(index) - 1}, record.ID)
		record.Footprint.Keys = []txn.KeyAccess{{Key: txn.NewKey(home, 1).AppendInt(int64(n.serial)), Mode: txn.Write}}
		batch.Entries = append(batch.Entries, txn.Entry{Index: uint32(index), Record: record.Encode()})
	}
	require.NoError(n.t, n.logs.appendDelivery(n.now, f, &feed.Delivery{Batch: batch}))
}

// countQuarantined lets duration pass, and returns the number of transactions in the quarantine that is then built.
func (n *returningNode) countQuarantined(duration time.Duration) int {
	n.now = n.now.Add(duration)
	n.appendBatch(ownHome, 0, n.now, 0)
	require.NoError(n.t, n.Run(n.now))
	n.quarantines.exchangeQuarantines(n.now, n.logs.isDelayedHere)
	return n.GetQuarantine().CountTransactions()
}

func TestQuarantineDoesNotGrowWithABacklogThatAdvances(t *testing.T) {
	const stepCount = 10
	for _, stepRecordCount := range []int{20, 400} {
		n := newReturningNode(t)
		for step := range stepCount {
			// The logs advance at their own rates, so one gets ahead.
			n.appendBatch(leadingHome, trailingHome, testStartTime.Add(time.Duration(step+1)*time.Second), stepRecordCount)
			n.appendBatch(trailingHome, 0, testStartTime.Add(time.Duration(step+1)*10*time.Millisecond), 0)
			require.Zero(t, n.countQuarantined(200*time.Millisecond))
		}
		require.Equal(t, stepCount*stepRecordCount, n.countQuarantined(stepCount*time.Second+overdueAge), "both logs have become silent")
	}
}

func TestOnlyOwnTransactionsAreQuarantinedBehindALogThatArrivesLate(t *testing.T) {
	n := newReturningNode(t)
	n.appendBatch(leadingHome, trailingHome, testStartTime.Add(time.Second), 4000)
	n.appendBatch(ownHome, trailingHome, n.now.Add(-2*overdueAge), 1)
	n.appendBatch(leadingHome, 0, n.now, 0)
	n.appendBatch(trailingHome, 0, testStartTime, 0)
	require.Equal(t, 1, n.countQuarantined(quarantineInterval))
}

func TestOwnPauseOfALogMakesNoRoot(t *testing.T) {
	n := newReturningNode(t)
	n.appendBatch(ownHome, trailingHome, testStartTime.Add(time.Second), 1)
	n.appendBatch(leadingHome, trailingHome, testStartTime.Add(time.Second), 1)
	n.appendBatch(trailingHome, 0, testStartTime, 0)
	trailing := n.followers.find(txn.Stream{Home: trailingHome})
	trailing.isPaused = true
	for range 10 {
		require.Zero(t, n.countQuarantined(time.Second))
	}
	trailing.isPaused = false
	require.Equal(t, 2, n.countQuarantined(2*time.Second))
	trailing.isPaused = true
	require.Equal(t, 2, n.countQuarantined(time.Second), "a pause does not end the silence before it")
}

func TestLogThatReturnsFromACutFirstMakesNoRoots(t *testing.T) {
	n := newReturningNode(t)
	n.appendBatch(leadingHome, trailingHome, testStartTime.Add(time.Second), 1)
	require.Equal(t, 1, n.countQuarantined(time.Minute))
	require.NoError(t, n.Run(n.now))
	n.appendBatch(leadingHome, trailingHome, testStartTime.Add(2*time.Second), 100)
	for range 3 {
		require.Equal(t, 1, n.countQuarantined(time.Second))
	}
	require.Equal(t, 101, n.countQuarantined(time.Second), "the other log has stayed silent")
}

func TestSilenceOfOneHomeMakesNoRootsOfTheOthers(t *testing.T) {
	n := newReturningNode(t)
	n.appendBatch(trailingHome, 0, n.now, 0)
	n.appendBatch(ownHome, leadingHome, n.now, 1)
	for age := 200 * time.Millisecond; age < overdueAge; age += 200 * time.Millisecond {
		n.appendBatch(leadingHome, 0, n.now.Add(-age), 0)
		require.Zero(t, n.countQuarantined(200*time.Millisecond))
	}
	n.appendBatch(leadingHome, 0, n.now.Add(-overdueAge), 0)
	require.Equal(t, 1, n.countQuarantined(250*time.Millisecond))
}

// F2282: without the quarantine of a stopped peer's replica, the transactions that wait there count toward the subscriber's bound.
func TestSubscriberOfInputsGetsTheQuarantineAtEachClusterVersion(t *testing.T) {
	const zonePeer, subscriber txn.NodeID = 2, 4
	for _, version := range []clusterversion.Version{5, 6} {
		t.Cleanup(clusterversion.OverrideActive(version))
		n := newReturningNodeInZone(t, 2)
		var recipients []txn.NodeID
		n.quarantines.config.Send = func(m message.Message) {
			if m.Kind == message.Quarantine {
				recipients = append(recipients, m.To)
			}
		}
		n.appendBatch(ownHome, trailingHome, n.now.Add(-2*overdueAge), 1)
		require.NoError(t, n.Run(n.now))
		require.NoError(t, n.shards.Step(message.Message{From: subscriber, Kind: message.InputsSubscription}))
		require.Equal(t, 1, n.countQuarantined(time.Second))
		require.Equal(t, []txn.NodeID{zonePeer, subscriber}, recipients, "cluster version %d", version)
	}
}
