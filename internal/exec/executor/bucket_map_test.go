package executor

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

// growingZone is the first zone of region eu, with its initial node and that of an added replica set. It has no logs.
type growingZone struct {
	t              *testing.T
	initial, added *Executor
	seal           txn.Seal
	// silentHomes is the homes to whose logs advance appends nothing.
	silentHomes txn.HomeSet
	// undelivered is the messages that deliverMessages has not taken.
	undelivered []message.Message
}

// newGrowingZone returns a zone whose added node awaits its bootstrap.
func newGrowingZone(t *testing.T, configure ...func(*Config)) *growingZone {
	z := &growingZone{t: t, seal: txn.Seal{Time: testStartTime}}
	startNode := func(index int) *Executor {
		config := newTestConfig(func(message.Message) {})
		config.Topology.SetZoneSize(0, 2)
		config.Self = config.Topology.GetNode(placement.Location{Index: index})
		config.Send = func(m message.Message) {
			m.From = config.Self
			if z.undelivered = append(z.undelivered, m); m.Kind == message.BucketReport {
				// A source needs the reports of two zones.
				m.From = config.Topology.GetNode(placement.Location{Zone: 1, Index: index})
				z.undelivered = append(z.undelivered, m)
			}
		}
		for _, apply := range configure {
			apply(&config)
		}
		x, err := New(testStartTime, config)
		require.NoError(t, err)
		return x
	}
	z.initial, z.added = startNode(0), startNode(1)
	markReady(z.initial)
	z.initial.followers.find(txn.GlobalStream).leader = 1
	return z
}

func markReady(x *Executor) {
	x.role, x.recovery.progress.isReady, x.recovery.verification = snapshot.Source, true, checkpointVerification{}
}

func (z *growingZone) listStartedNodes() []*Executor {
	return slices.DeleteFunc([]*Executor{z.initial, z.added}, func(x *Executor) bool { return x.bootstrap != nil })
}

func (z *growingZone) takeMessages(kinds ...message.Kind) (taken []message.Message) {
	z.undelivered = slices.DeleteFunc(z.undelivered, func(m message.Message) bool {
		if slices.Contains(kinds, m.Kind) {
			taken = append(taken, m)
		}
		return slices.Contains(kinds, m.Kind)
	})
	return taken
}

// deliverMessages delivers the messages of kinds, and the replies to them.
func (z *growingZone) deliverMessages(kinds ...message.Kind) {
	for taken := z.takeMessages(kinds...); taken != nil; taken = z.takeMessages(kinds...) {
		for _, m := range taken {
			for _, x := range []*Executor{z.initial, z.added} {
				if x.config.Self == m.To {
					require.NoError(z.t, x.Step(z.seal.Time, m))
					z.runJobs(x)
				}
			}
		}
	}
}

func (z *growingZone) runJobs(x *Executor) {
	require.NoError(z.t, x.Run(z.seal.Time))
	for jobs := x.TakeWork().Jobs; len(jobs) > 0; jobs = x.TakeWork().Jobs {
		for _, job := range jobs {
			job.Run()
			x.FinishJob(job)
		}
		require.NoError(z.t, x.Run(z.seal.Time))
	}
}

// advance appends a batch to the log of each home, and delivers the messages of kinds, for duration. The first batch of eu has entries.
func (z *growingZone) advance(duration time.Duration, kinds []message.Kind, entries ...txn.Entry) {
	for end := z.seal.Time.Add(duration); z.seal.Time < end; entries = nil {
		certificates := []txn.Certificate{{Witness: 1, Seal: z.seal}}
		z.seal.Time = z.seal.Time.Add(100 * time.Millisecond)
		for _, x := range z.listStartedNodes() {
			require.NoError(z.t, x.shards.Append(txn.Stream{}, &txn.Batch{Seal: z.seal, Entries: entries, Certificates: certificates}, nil))
			for home := range (x.config.Topology.GetHomes().Without(0) &^ z.silentHomes).All() {
				require.NoError(z.t, x.shards.Append(txn.Stream{Home: home}, &txn.Batch{Seal: z.seal}, nil))
			}
			require.NoError(z.t, x.Tick(z.seal.Time))
			z.runJobs(x)
		}
		z.deliverMessages(kinds...)
	}
}

func (z *growingZone) openEra(entries ...txn.Entry) {
	z.seal.Era++
	for _, x := range z.listStartedNodes() {
		require.NoError(z.t, x.logs.appendGlobalBatch(z.seal.Time, &txn.Batch{Seal: z.seal, Entries: entries}))
	}
}

// enterPhase takes a step of a move of every second bucket to the added set.
func (z *growingZone) enterPhase(phase placement.Phase) {
	step := placement.MapStep{Version: z.initial.getMapState().Version, Phase: phase}
	if phase == placement.Copying {
		step.Target = placement.NewModuloOwners(2)
	}
	z.openEra(txn.Entry{Record: globallog.BuildMapStepRecord(step, txn.ID{Origin: 1, Serial: step.Version + 1}, txn.NoDeadline).Encode()})
	require.Equal(z.t, phase, z.initial.getMapState().Phase)
}

func (z *growingZone) requestBootstrap() {
	z.added.bootstrap.requestCount, z.added.bootstrap.timer = 0, periodicTimer{}
	require.NoError(z.t, z.added.Tick(z.seal.Time))
	z.deliverMessages(message.BootstrapRequest, message.BootstrapReply)
}

func (z *growingZone) writeCheckpoint(x *Executor) {
	checkpoint := x.TakeCheckpoint()
	built, err := checkpoint.Build()
	require.NoError(z.t, err)
	x.config.Storage.(*storagetest.Memory).WriteCheckpoint(built)
	x.FinishCheckpoint(checkpoint)
	x.checkpoints.advanceDroppedPurgePoint()
}

// startCopying bootstraps the added node, and enters phase Copying.
func (z *growingZone) startCopying() {
	z.requestBootstrap()
	z.writeCheckpoint(z.added)
	markReady(z.added)
	z.enterPhase(placement.Copying)
}

var moveKinds = []message.Kind{message.BucketPageRequest, message.BucketPageReply, message.BucketReport, message.DeadRowRequest, message.DeadRowReply}

func TestNodesExportAHomeAfterASwitchOnlyOnceTheHandoffHasEnded(t *testing.T) {
	z := newGrowingZone(t)
	z.startCopying()
	z.advance(time.Second, moveKinds)
	z.enterPhase(placement.Switched)
	z.advance(100*time.Millisecond, nil)
	seal := shard.GetWindowEnd(z.seal)
	var request codec.Writer
	request.PutFixed64(1)
	request.PutByte(0)
	seal.Encode(&request)
	request.PutBytes(nil)
	countSummaries := func() int {
		require.NoError(t, z.added.Step(z.seal.Time, message.Message{From: 4, Kind: message.HomePageRequest, Public: request}))
		return len(z.takeMessages(message.HomePageReply))
	}
	require.Zero(t, countSummaries())
	z.advance(time.Second, nil)
	require.Zero(t, countSummaries(), "the old owner has not sent its last page")
	require.False(t, z.added.CheckFinishedThrough(txn.NewHomeSet(0), seal))

	z.advance(3*time.Second, moveKinds)
	require.Equal(t, 1, countSummaries())
	require.True(t, z.added.CheckFinishedThrough(txn.NewHomeSet(0), seal))
}

// The zone receives the step to phase Deleting before it has copied any row.
func TestZoneFinishesAMissedSwitchOnlyIfNoReplicaHasIt(t *testing.T) {
	defer clusterversion.OverrideActive(clusterversion.Max)()
	for name, switchedSetCount := range map[string]int{"no replica": 0, "only one of the source": 1, "one of each set": 2} {
		t.Run(name, func(t *testing.T) {
			hasReplica := switchedSetCount == 2
			z := newGrowingZone(t)
			z.startCopying()
			z.enterPhase(placement.Switched)
			step := placement.MapStep{Version: z.initial.getMapState().Version, Phase: placement.Deleting}
			record := globallog.BuildMapStepRecord(step, txn.ID{Origin: 1, Serial: 9}, txn.NoDeadline)
			batch := txn.Batch{Sequence: 1, Leader: 1, Seal: txn.Seal{Era: z.seal.Era + 1, Time: z.seal.Time}, Entries: []txn.Entry{{Record: record.Encode()}}}
			for _, x := range z.listStartedNodes() {
				x.followers.globalReplay.queue = []feed.Delivery{{Batch: batch}}
				for index := range switchedSetCount {
					replica := x.config.Topology.GetNode(placement.Location{Zone: 1, Index: index})
					x.status.peers[replica] = &peerStatus{receivedAt: z.seal.Time, durableVersion: step.Version}
				}
			}
			// The source has restarted.
			z.initial.role = snapshot.Idle
			kinds := append([]message.Kind{message.ShardStatus}, moveKinds...)
			z.advance(2*time.Second, kinds)
			require.Equal(t, hasReplica, z.added.isAwaitingSnapshot())
			if hasReplica {
				return
			}
			z.writeCheckpoint(z.initial)
			z.advance(time.Second, kinds)
			require.Equal(t, placement.Switched, z.initial.getMapState().Phase, "a restart of the added node would repeat its copy")
			z.writeCheckpoint(z.added)
			z.advance(time.Second, kinds)
			for _, x := range z.listStartedNodes() {
				require.Equal(t, placement.Deleting, x.getMapState().Phase)
				require.False(t, x.isAwaitingSnapshot())
			}
		})
	}
}

func TestReplicaSetWithoutACheckpointCancelsTheMoveToItAndThenStarts(t *testing.T) {
	z := newGrowingZone(t)
	z.enterPhase(placement.Copying)
	z.requestBootstrap()
	require.NotNil(t, z.added.bootstrap)
	require.Empty(t, z.added.bootstrap.refusingNodes)
	proposals := z.takeMessages(message.Submit)
	require.Len(t, proposals, 1)
	var cancellation codec.Writer
	placement.MapStep{Version: 1, Phase: placement.Deleting}.Encode(&cancellation)
	require.Contains(t, string(proposals[0].Public), string(cancellation))

	z.enterPhase(placement.Deleting)
	z.requestBootstrap()
	require.Nil(t, z.added.bootstrap)
	require.Equal(t, snapshot.Idle, z.added.GetSnapshotRole())
	require.Equal(t, z.initial.getMapState().Version, z.added.moves.GetCompletedVersion())
}

func TestNodeWithoutACheckpointAsksItsReplicasDuringAMove(t *testing.T) {
	z := newGrowingZone(t)
	z.added.bootstrap.requestCount = 1
	require.NoError(t, z.added.Tick(z.seal.Time))
	replica := z.added.config.Topology.GetNode(placement.Location{Zone: 1, Index: 1})
	require.True(t, slices.ContainsFunc(z.takeMessages(message.BootstrapRequest), func(m message.Message) bool { return m.To == replica }))

	z.startCopying()
	require.NoError(t, z.added.Step(z.seal.Time, message.Message{From: replica, Kind: message.BootstrapRequest}))
	replies := z.takeMessages(message.BootstrapReply)
	require.Len(t, replies, 1)
	require.Empty(t, replies[0].Public, "the refusal leads to a snapshot")
}

func TestReplicaSetThatOwnsBucketsGetsNoBootstrap(t *testing.T) {
	z := newGrowingZone(t)
	z.enterPhase(placement.Copying)
	z.enterPhase(placement.Switched)
	z.requestBootstrap()
	require.Equal(t, []txn.NodeID{1}, z.added.bootstrap.refusingNodes)
}

func TestBootstrappedNodeCatchesUpOnlyAfterItsFirstCheckpoint(t *testing.T) {
	z := newGrowingZone(t)
	z.requestBootstrap()
	z.added.recovery.verification = checkpointVerification{}
	n := &startingNode{Executor: z.added, t: t, now: z.seal.Time}
	n.advance(time.Second)
	require.False(t, n.IsCaughtUp())
	require.True(t, n.IsCheckpointUrgent())
	z.writeCheckpoint(z.added)
	n.advance(time.Second)
	require.True(t, n.IsCaughtUp())
}
