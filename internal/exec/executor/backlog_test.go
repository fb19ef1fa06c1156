package executor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// replayingZone is the two nodes of a zone of ownHome. All their transactions write one row on each node.
type replayingZone struct {
	*testing.T
	nodes     []*Executor
	now       txn.Time
	sequences [txn.Global]uint64
	serial    uint64
	// silent is the homes that get no empty batch in each tick.
	silent txn.HomeSet
	queue  []message.Message
	// lostKinds selects messages to drop.
	lostKinds       []message.Kind
	quarantineBytes int
}

func newReplayingZone(t *testing.T) *replayingZone {
	z := &replayingZone{T: t, now: testStartTime}
	for _, self := range []txn.NodeID{1, 2} {
		config := newTestConfig(func(m message.Message) {
			m.From = self
			z.queue = append(z.queue, m)
		})
		config.Self, config.Topology = self, placement.NewUniformTopology([]string{"eu", "jp", "us"}, 1, 2)
		config.Reads = readclient.New(self, config.Topology, config.Send, config.Random)
		x, err := New(z.now, config)
		require.NoError(t, err)
		markReady(x)
		z.nodes = append(z.nodes, x)
	}
	z.runTick(ownHome)
	return z
}

// buildRecord returns a record that writes in the lowest of homes.
func (z *replayingZone) buildRecord(homes txn.HomeSet) []byte {
	z.serial++
	record := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 7, Serial: z.serial}, Homes: homes}, InputLimit: txn.NoInputLimit}
	if homes.Count() > 1 {
		record.View, record.Position = txn.InitialView, txn.NewCrossBorderPosition(txn.Seal{Time: z.now + 1}, record.ID)
	}
	owners, home := z.nodes[0].GetBucketMaps().GetZoneMap(1, 0), slices.Collect(homes.All())[0]
	for id := int64(0); len(record.Footprint.Keys) < len(z.nodes); id++ {
		if key := txn.NewKey(home, 1).AppendInt(id); int(owners.GetKeyOwner(key)) == len(record.Footprint.Keys)+1 {
			record.Footprint.Keys = append(record.Footprint.Keys, txn.KeyAccess{Key: key, Mode: txn.Write})
		}
	}
	return record.Encode()
}

func (z *replayingZone) queueBatch(home txn.Home, batch txn.Batch) {
	for _, x := range z.nodes {
		x.followers.find(txn.Stream{Home: home}).queue.pushAll([]feed.Delivery{{Batch: batch}})
	}
}

// runTick delivers a batch of each home that is not silent, with the records in that of home.
func (z *replayingZone) runTick(home txn.Home, records ...[]byte) {
	z.now = z.now.Add(TickInterval)
	for other := range (z.nodes[0].config.Topology.GetHomes() &^ z.silent).All() {
		z.sequences[other]++
		batch := txn.Batch{Sequence: z.sequences[other], Seal: txn.Seal{Time: z.now}}
		batch.Certificates = []txn.Certificate{{Witness: leadingHome, Seal: batch.Seal}}
		for index := 0; other == home && index < len(records); index++ {
			batch.Entries = append(batch.Entries, txn.Entry{Index: uint32(index), Record: records[index]})
		}
		z.queueBatch(other, batch)
	}
	for _, x := range z.nodes {
		require.NoError(z, x.Tick(z.now))
	}
	for ; len(z.queue) > 0; z.queue = z.queue[1:] {
		m := z.queue[0]
		if int(m.To) > len(z.nodes) || m.Kind != message.Quarantine && m.Kind != message.Inputs && m.Kind != message.InputsRequest || slices.Contains(z.lostKinds, m.Kind) {
			continue
		}
		if m.Kind == message.Quarantine {
			z.quarantineBytes += len(m.Public)
		}
		require.NoError(z, z.nodes[m.To-1].Step(z.now, m))
		require.NoError(z, z.nodes[m.To-1].Run(z.now))
	}
}

// runLoad gives home recordCount local records in each tick of duration.
func (z *replayingZone) runLoad(duration time.Duration, home txn.Home, recordCount int) {
	for range duration / TickInterval {
		var records [][]byte
		for range recordCount {
			records = append(records, z.buildRecord(txn.NewHomeSet(home)))
		}
		z.runTick(home, records...)
	}
}

// leaveInDoubt silences trailingHome, and sequences a transaction with it in home, behind which 100 local ones wait.
func (z *replayingZone) leaveInDoubt(home txn.Home) {
	z.silent = txn.NewHomeSet(trailingHome)
	z.runTick(home, z.buildRecord(txn.NewHomeSet(home, trailingHome)))
	z.runLoad(time.Second, home, 1)
	z.runLoad(200*time.Millisecond, home, 0)
}

func (z *replayingZone) requireQuarantinedCount(expected int) {
	z.Helper()
	for _, x := range z.nodes {
		require.Equal(z, expected, x.GetQuarantine().CountTransactions())
	}
}

func (z *replayingZone) getPendingCount() int { return z.nodes[0].GetStatistics().PendingCount }

// This is the order of events of F780: both nodes list the waiters of a transaction in doubt, that transaction is decided while
// the exchange of inputs is slow, and more transactions arrive on the same rows.
func TestQuarantineEndsWithItsRootAndTheBacklogStaysInTheLog(t *testing.T) {
	for _, version := range []clusterversion.Version{5, 6} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			defer clusterversion.OverrideActive(version)()
			z := newReplayingZone(t)
			z.leaveInDoubt(leadingHome)
			z.requireQuarantinedCount(101)

			z.silent, z.lostKinds = 0, []message.Kind{message.Inputs}
			z.runLoad(500*time.Millisecond, leadingHome, 20)
			z.requireQuarantinedCount(0)

			z.runLoad(5*time.Second, leadingHome, 20)
			require.Less(t, z.getPendingCount(), 5000, "of 11,100 transactions")
			z.requireQuarantinedCount(0)
			require.Equal(t, z.now, z.nodes[0].GetFrontier(ownHome).Time)

			z.lostKinds = nil
			z.runLoad(2*time.Second, leadingHome, 0)
			require.Zero(t, z.getPendingCount())
			require.Equal(t, z.now, z.nodes[0].GetFrontier(leadingHome).Time)
		})
	}
}

func TestOwnHomeAdvancesPastMoreWaitersThanItsBound(t *testing.T) {
	defer clusterversion.OverrideActive(6)()
	z := newReplayingZone(t)
	z.leaveInDoubt(ownHome)
	z.runLoad(3*time.Second, ownHome, 20)
	z.runLoad(2*time.Second, ownHome, 0)
	z.requireQuarantinedCount(6101)
	require.Equal(t, z.now, z.nodes[0].GetFrontier(ownHome).Time)

	z.quarantineBytes = 0
	z.runLoad(time.Second, ownHome, 0)
	require.Less(t, z.quarantineBytes, 1000, "unchanged segments are not sent again")
}

func TestNodeRequestsTheSegmentsOfALostMessage(t *testing.T) {
	defer clusterversion.OverrideActive(6)()
	z := newReplayingZone(t)
	z.lostKinds = []message.Kind{message.Quarantine}
	z.leaveInDoubt(ownHome)
	z.lostKinds = nil
	z.runLoad(quarantineLifetime/2, ownHome, 0)
	expected := slices.Concat(z.nodes[1].quarantines.sent, z.nodes[0].quarantines.sent)
	require.True(t, slices.EqualFunc(expected, z.nodes[0].GetQuarantine().Parts, func(a, b *shard.Quarantine) bool {
		return a.ID == b.ID && slices.Equal(a.Positions, b.Positions)
	}))
}

// At 400,000 transactions a second, 24,000 are cross-border. Here all of them are in the own home, on both nodes.
func TestBoundDelaysNoBatchWhileDecisionsTakeTheirUsualTime(t *testing.T) {
	const tickRecordCount, delayTickCount = 240, 45
	z := newReplayingZone(t)
	z.silent = txn.NewHomeSet(trailingHome)
	z.runLoad(delayTickCount*TickInterval, ownHome, 0)
	for tick := range 150 {
		var records [][]byte
		for range tickRecordCount {
			records = append(records, z.buildRecord(txn.NewHomeSet(ownHome, trailingHome)))
		}
		z.queueBatch(trailingHome, txn.Batch{Sequence: uint64(tick + 2), Seal: txn.Seal{Time: z.now.Add(-(delayTickCount - 1) * TickInterval)}})
		z.runTick(ownHome, records...)
		require.Equal(t, z.now, z.nodes[0].followers.find(txn.Stream{Home: ownHome}).seal.Time)
	}
	require.InDelta(t, tickRecordCount*delayTickCount, z.getPendingCount(), 2*tickRecordCount)
	require.Zero(t, z.nodes[0].GetStatistics().BlockedCount)
}
