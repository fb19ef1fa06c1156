package logserver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/test/sim/eventqueue"
)

const (
	startTime      = txn.Time(1_700_000_000_000_000)
	zoneDelay      = 500 * time.Microsecond
	wideAreaDelay  = 40 * time.Millisecond
	syncDelay      = 300 * time.Microsecond
	clientInterval = 20 * time.Millisecond
)

// testNode is a log server and a stand-in for the node's executor, which follows every stream.
type testNode struct {
	id txn.NodeID
	// memory holds the mark, which survives crashNode.
	fs, memory *vfs.MemFS
	// server is nil while the node is down.
	server      *Server
	job         *raftlog.Job
	wakeAt      txn.Time
	clockOffset time.Duration
	isCutOff    bool
	// isCutFromRegion leaves the node its wide-area links.
	isCutFromRegion bool
	// dropsRaftMessages stalls the node's replicas but not its executor.
	dropsRaftMessages bool
	// dropsAllMessages applies to those that the node would receive.
	dropsAllMessages bool
	// subscribers and checkpoint are parallel to testCluster.streams. The checkpoint survives crashes.
	subscribers        []*feed.Subscriber
	checkpoint         []StreamSequence
	isCheckpointFrozen bool
	eraStarts          []txn.Seal
	omitsEraSchedule   bool
	ignoresNewEras     bool
	readIndexReplies   []ReplicaProgress
	freezeReplies      []txn.Certificate
	// With isFailureExpected, an error of the server is stored in failure and stops only the node.
	isFailureExpected bool
	failure           error
}

// testCluster is a discrete-event simulation, by default of three regions with one node a zone.
type testCluster struct {
	cadence  cadence.Controller
	t        *testing.T
	random   *rand.Rand
	topology *placement.Topology
	streams  []txn.Stream
	nodes    []*testNode
	history  *history

	now    txn.Time
	events eventqueue.Queue
	// faultPercent is the probability of loss, of duplication and of extra delay for each message.
	faultPercent int
	trace        *xxhash.Digest
	// storage and retention apply from a node's next start.
	storage   raftlog.Options
	retention Retention
	// hasWorkers gives the nodes that start a delayedWorker for each stage.
	hasWorkers bool
	// observeMessage, unless nil, is called during each send.
	observeMessage func(from *testNode, m message.Message)
}

func newTestCluster(t *testing.T, seed uint64, partitionCount int) *testCluster {
	return newTestClusterWithTopology(t, seed, placement.NewUniformTopology([]string{"eu", "us", "br"}, partitionCount, 1))
}

func newTestClusterWithTopology(t *testing.T, seed uint64, topology *placement.Topology) *testCluster {
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), topology: topology, streams: topology.ListStreams(),
		history: newHistory(), now: startTime, trace: xxhash.New(),
		storage: raftlog.Options{SegmentBytes: 16 << 10, SegmentAge: time.Second, PreallocationBytes: 1 << 10, CacheBytes: 8 << 10, MarkPath: "mark"},
	}
	for i := range topology.GetNodeCount() {
		node := &testNode{id: txn.NodeID(i + 1), fs: vfs.NewCrashableMem(), memory: vfs.NewMem()}
		for _, stream := range c.streams {
			node.checkpoint = append(node.checkpoint, StreamSequence{Stream: stream})
		}
		c.nodes = append(c.nodes, node)
		c.startNode(node)
	}
	c.repeat(clientInterval, c.tickSubscribers)
	c.repeat(500*time.Millisecond, c.reportProgress)
	return c
}

func (c *testCluster) check(err error) {
	if err != nil {
		c.t.Fatalf("at %v: %v", c.now.Sub(startTime), err)
	}
}

func (c *testCluster) schedule(delay time.Duration, run func()) {
	c.events.Push(c.now.Add(delay), run)
}

// repeat calls run for each node that is up, every interval.
func (c *testCluster) repeat(interval time.Duration, run func(*testNode)) {
	c.schedule(interval, func() {
		for _, node := range c.nodes {
			if node.server != nil {
				run(node)
			}
		}
		c.repeat(interval, run)
	})
}

func (c *testCluster) advance(duration time.Duration) {
	end := c.now.Add(duration)
	for c.events.HasEventBy(end) {
		next := c.events.Pop()
		c.now = next.Time
		next.Run()
	}
	c.now = end
}

func (c *testCluster) getClock(node *testNode) txn.Time { return c.now.Add(node.clockOffset) }

func (c *testCluster) getRegion(node txn.NodeID) txn.Home { return c.topology.GetLocation(node).Region }

func (c *testCluster) startNode(node *testNode) {
	send := func(m message.Message) { c.send(node, m) }
	storage := c.storage
	storage.MarkFS = node.memory
	server, err := New(c.getClock(node), Config{
		Self: node.id, Topology: c.topology, FS: node.fs, Directory: "data", Send: send, Storage: storage, Retention: c.retention,
		Rand:       rand.New(rand.NewPCG(c.random.Uint64(), 0)),
		GetEraLead: func() time.Duration { return 260 * time.Millisecond }, Cadence: &c.cadence, IsRemote: func(txn.NodeID) bool { return false },
	})
	c.check(err)
	if c.hasWorkers {
		c.addWorkers(node, server)
	}
	node.server, node.job, node.wakeAt, node.subscribers = server, nil, txn.NoDeadline, nil
	location := c.topology.GetLocation(node.id)
	for _, checkpoint := range node.checkpoint {
		replicas := c.topology.ListReplicas(location.Region, checkpoint.Stream)
		node.subscribers = append(node.subscribers, feed.NewSubscriber(feed.SubscriberConfig{
			Self: node.id, Stream: checkpoint.Stream, IsSliced: true, NextSequence: checkpoint.Sequence + 1, Send: send,
			Sources: slices.Concat(replicas[location.Zone:], replicas[:location.Zone]),
		}))
	}
	c.scheduleWakeup(node, c.now)
}

// crashNode cuts the power, possibly between the two writes of a job.
func (c *testCluster) crashNode(node *testNode) {
	if node.server == nil {
		return
	}
	if node.job != nil && c.random.IntN(2) == 0 {
		c.check(node.job.WritePublic())
	}
	if node.job != nil && c.random.IntN(2) == 0 {
		c.check(node.job.WritePersonal())
	}
	node.server, node.fs = nil, node.fs.CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) startAllNodes() {
	for _, node := range c.nodes {
		if node.isCutOff = false; node.server == nil {
			c.startNode(node)
		}
	}
}

func (c *testCluster) scheduleWakeup(node *testNode, at txn.Time) {
	if at >= node.wakeAt {
		return
	}
	node.wakeAt = at
	c.schedule(at.Sub(c.now), func() {
		if node.server != nil && node.wakeAt == at {
			node.wakeAt = txn.NoDeadline
			c.tickServer(node)
		}
	})
}

// tickServer runs only after an event or at GetNextDeadline, so a missing deadline stalls the test.
func (c *testCluster) tickServer(node *testNode) {
	server, clock := node.server, c.getClock(node)
	if node.failure = server.Tick(clock); node.failure != nil && node.isFailureExpected {
		c.crashNode(node)
		return
	}
	c.check(node.failure)
	if job := server.TakeJob(clock); job != nil {
		node.job = job
		c.schedule(syncDelay+c.drawFaultDelay(), func() {
			if node.server == server {
				c.check(job.Run())
				server.FinishJob(job)
				node.job = nil
				c.scheduleWakeup(node, c.now)
			}
		})
	}
	c.scheduleWakeup(node, c.now+max(server.GetNextDeadline()-clock, 1))
}

func (c *testCluster) drawFault() bool {
	return c.faultPercent > 0 && c.random.IntN(100) < c.faultPercent
}

func (c *testCluster) drawFaultDelay() time.Duration {
	if !c.drawFault() {
		return 0
	}
	return time.Duration(c.random.IntN(30_000)) * time.Microsecond
}

func (c *testCluster) send(from *testNode, m message.Message) {
	if m.From = from.id; c.observeMessage != nil {
		c.observeMessage(from, m)
	}
	var prefix codec.Writer
	prefix.PutInt(int64(c.now))
	_, _ = c.trace.Write(append(prefix, byte(m.From), byte(m.To), byte(m.Kind)))
	_, _ = c.trace.Write(m.Public)

	to, delay := c.nodes[m.To-1], zoneDelay
	if c.getRegion(m.From) != c.getRegion(m.To) {
		delay = wideAreaDelay
	}
	if bytes.Contains(m.Public, []byte(canaryPrefix)) || (delay == wideAreaDelay && len(m.Personal) > 0) {
		c.check(fmt.Errorf("a message of kind %d from node %d to node %d leaks a personal section", m.Kind, m.From, m.To))
	}
	if from == to {
		c.schedule(0, func() { c.deliver(to, m) })
		return
	}
	if from.isCutOff || to.isCutOff || delay == zoneDelay && (from.isCutFromRegion || to.isCutFromRegion) || c.drawFault() {
		return
	}
	c.schedule(delay+c.drawFaultDelay(), func() { c.deliver(to, m) })
	if c.drawFault() {
		c.schedule(delay+c.drawFaultDelay(), func() { c.deliver(to, m) })
	}
}

func (c *testCluster) deliver(node *testNode, m message.Message) {
	var err error
	switch {
	case node.server == nil || node.dropsAllMessages || (node.dropsRaftMessages && m.Kind == message.Raft):
	case m.Kind.IsForLogServer():
		err = node.server.Step(c.getClock(node), m)
		c.scheduleWakeup(node, c.now)
	case m.Kind == message.CertificateNotice:
		_, _, err = DecodeCertificate(m)
	case m.Kind == message.FreezeReply:
		var reply txn.Certificate
		_, reply, err = DecodeFreezeReply(m)
		node.freezeReplies = append(node.freezeReplies, reply)
	case m.Kind == message.ReadIndexReply:
		_, node.readIndexReplies, err = DecodeReadIndexReply(m)
	default:
		c.receiveBatches(node, m)
	}
	c.check(err)
}

func (c *testCluster) receiveBatches(node *testNode, m message.Message) {
	stream, err := feed.PeekStream(m)
	c.check(err)
	deliveries, err := node.subscribers[slices.Index(c.streams, stream)].Receive(c.getClock(node), m)
	c.check(err)
	for i := range deliveries {
		c.check(c.history.observeDelivery(c.now, c.getRegion(node.id), stream, &deliveries[i]))
		if stream == txn.GlobalStream && !node.ignoresNewEras {
			node.eraStarts = append(node.eraStarts[max(len(node.eraStarts)-8, 0):], deliveries[i].Batch.Seal)
			c.send(node, NewEraSchedule(node.id, node.eraStarts))
		}
	}
}

func (c *testCluster) tickSubscribers(node *testNode) {
	for _, subscriber := range node.subscribers {
		subscriber.Tick(c.getClock(node))
	}
}

func (c *testCluster) reportProgress(node *testNode) {
	for i, subscriber := range node.subscribers {
		if !node.isCheckpointFrozen {
			node.checkpoint[i].Sequence = subscriber.GetNextSequence() - 1
		}
	}
	for _, replica := range c.topology.ListRegionNodes(c.getRegion(node.id)) {
		c.send(node, NewProgress(replica, node.checkpoint))
	}
	if !node.omitsEraSchedule {
		c.send(node, NewEraSchedule(node.id, node.eraStarts))
	}
}

// submitRecord sends a record for homes from node to all their sequencers, and repeats that whether
// or not it has appeared. It is cross-border if one of homes is another region.
func (c *testCluster) submitRecord(node *testNode, homes txn.HomeSet) txn.Header {
	region := c.getRegion(node.id)
	record := txn.Record{Header: txn.Header{
		ID: txn.ID{Origin: node.id, Serial: c.random.Uint64()}, Homes: homes, Expiry: c.getClock(node).Add(3 * time.Second),
	}}
	if homes.Without(region).Without(txn.Global) != 0 {
		seal := txn.Seal{Era: c.history.getTail(txn.GlobalStream).Seal.Era, Time: c.getClock(node).Add(wideAreaDelay + 5*time.Millisecond)}
		record.View, record.Position = txn.InitialView, txn.NewCrossBorderPosition(seal, record.ID)
	}
	submit := func() {
		for home := range homes.All() {
			var personal []byte
			if home == region {
				personal = formatCanary(home, record.ID)
			}
			stream := txn.Stream{Home: home, Partition: record.ID.SelectPartition(c.topology.GetPartitionCount(home))}
			for _, to := range c.topology.ListSequencers(stream) {
				c.send(node, NewSubmit(to, stream, record.Encode(), personal))
			}
		}
	}
	for _, delay := range []time.Duration{0, 700 * time.Millisecond, 2500 * time.Millisecond} {
		c.schedule(delay, submit)
	}
	return record.Header
}

// startLoad submits about 45 records a second: most local, some cross-border and a few global.
func (c *testCluster) startLoad() {
	c.repeat(clientInterval, func(node *testNode) {
		region := c.getRegion(node.id)
		switch choice := c.random.IntN(1000); {
		case choice < 2:
			c.submitRecord(node, txn.NewHomeSet(txn.Global))
		case choice < 25:
			c.submitRecord(node, txn.NewHomeSet(region, (region+1)%3))
		case choice < 100:
			c.submitRecord(node, txn.NewHomeSet(region))
		}
	})
}

// requireCaughtUp checks that every node gets everything delivered so far, and new records too.
func (c *testCluster) requireCaughtUp() {
	c.t.Helper()
	c.advance(4 * time.Second)
	var records []txn.Header
	for region := range c.topology.GetRegions().All() {
		node := c.nodes[c.topology.ListRegionNodes(region)[0]-1]
		records = append(records, c.submitRecord(node, txn.NewHomeSet(region)), c.submitRecord(node, txn.NewHomeSet(txn.Global)))
	}
	c.advance(time.Second)
	for _, record := range records {
		require.Contains(c.t, c.history.deliveredAt, homedID{record.ID, slices.Collect(record.Homes.All())[0]})
	}
	var sequences []uint64
	for _, stream := range c.streams {
		sequences = append(sequences, c.history.getTail(stream).Sequence)
	}
	c.advance(500 * time.Millisecond)
	for _, node := range c.nodes {
		for i, subscriber := range node.subscribers {
			require.Greater(c.t, subscriber.GetNextSequence(), sequences[i], "stream %v on node %d", c.streams[i], node.id)
		}
	}
}
