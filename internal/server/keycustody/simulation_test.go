package keycustody

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

const testDeadline = 20 * time.Second

var (
	errLostCopy   = errors.New("a committed value is on fewer than two disks that can be decrypted")
	errFalsePurge = errors.New("a node that is reported as keyless has readable values")
)

// testNode runs a machine. Its data is the values 1 to valueCount.
type testNode struct {
	cluster *testCluster
	config  Config
	// machine is nil while the node is down.
	machine *machine
	file    keyFile
	clock   time.Duration
	// scanDuration is the time from the start of an absence until the node has read all values.
	scanDuration time.Duration
	// catchUpDuration is the least time from a start until the node has purged.
	catchUpDuration time.Duration

	valueCount int
	// wipedCount is the valueCount that a wipe has taken.
	wipedCount                                                                              int
	isPaused, isLagging, isCorrupt, hasScanned, isRepairing, hasPlainFiles, hasRetiredFiles bool
	isDiskStalled                                                                           bool
}

// testCluster has two regions of three nodes. Only the first has data.
type testCluster struct {
	random         *rand.Rand
	nodes          []*testNode
	inFlight       []message.Message
	isCut          [7][7]bool
	committedCount int
	version        clusterversion.Version
	// hasWrongClocks stops the clock of a paused node, so that it outlives its lease.
	hasWrongClocks bool
	// These fields plant defects.
	skipsVerification, ignoresFences bool
	// err is the first violation.
	err error
}

func newTestCluster(seed uint64) *testCluster {
	c, topology := &testCluster{random: rand.New(rand.NewPCG(seed, 0)), version: clusterversion.Max}, placement.NewUniformTopology([]string{"eu", "us"}, 1, 1)
	for id := txn.NodeID(1); topology.IsActive(id); id++ {
		n := &testNode{cluster: c, clock: time.Hour}
		n.config = Config{
			Self: id, Topology: topology, Deadline: purge.Deadline(testDeadline), Replica: n, Logger: slog.New(slog.DiscardHandler),
			HasRetiredFiles: func() bool { return n.hasRetiredFiles }, GetNodeName: func(id txn.NodeID) string { return fmt.Sprint("node-", id) },
			GetClusterVersion: func() clusterversion.Version { return c.version },
			DiscardPersonalFiles: func() error {
				n.valueCount = 0
				return nil
			},
		}
		c.nodes = append(c.nodes, n)
		n.startProcess()
	}
	return c
}

func cloneKeyFile(file keyFile) keyFile {
	file.Held = slices.Clone(file.Held)
	return file
}

func (n *testNode) startProcess() {
	n.machine, n.isPaused = newMachine(n.clock, &n.config, cloneKeyFile(n.file), n.cluster.random), false
}

func (n *testNode) wipeDisk() {
	n.machine, n.file, n.wipedCount, n.valueCount = nil, keyFile{}, max(n.valueCount, n.wipedCount), 0
}

func (n *testNode) isRunning() bool { return n.machine != nil && !n.isPaused }

func (n *testNode) hasKey() bool { return n.isRunning() && n.machine.key != nil }

// IsFollowingLog is false, since a zone of one node follows its log only through a sibling, which renews the lease.
func (n *testNode) IsFollowingLog() bool { return false }

func (n *testNode) IsDiskStalled() bool { return n.isDiskStalled }

// HasPurged needs a sibling, which makes a quorum.
func (n *testNode) HasPurged() bool {
	c, first := n.cluster, int(n.config.Self-1)/3*3
	return n.hasKey() && n.clock-n.machine.startedAt > max(n.catchUpDuration, testDeadline/8) &&
		slices.ContainsFunc(c.nodes[first:first+3], func(other *testNode) bool { return c.canReplicate(n, other) })
}

func (n *testNode) FindBarrier() txn.Seal {
	return txn.Seal{Era: 1, Time: txn.Time(n.valueCount)}
}

func (n *testNode) HasReadAllValues(since time.Duration) bool {
	n.hasScanned = true
	return !n.isCorrupt && n.clock-since >= n.scanDuration
}

func (n *testNode) StartDamageRepair() { n.isRepairing = n.isCorrupt }

func (n *testNode) HasAllValues(barrier txn.Seal) bool {
	return n.hasKey() && n.valueCount >= max(int(barrier.Time), n.wipedCount) || n.cluster.skipsVerification
}

func (c *testCluster) setCut(n *testNode, isCut bool, others ...*testNode) {
	for _, other := range others {
		c.isCut[n.config.Self][other.config.Self], c.isCut[other.config.Self][n.config.Self] = isCut, isCut
	}
}

func (c *testCluster) canReplicate(a, b *testNode) bool {
	return a != b && a.hasKey() && b.hasKey() && !c.isCut[a.config.Self][b.config.Self] &&
		(c.ignoresFences || !a.machine.isBlocked(b.config.Self) && !b.machine.isBlocked(a.config.Self))
}

func (c *testCluster) countKeyCopies(owner *testNode) (count int) {
	for _, n := range c.nodes {
		if n == owner && n.file.Own.LocalCopy != nil || slices.ContainsFunc(n.file.Held, func(h heldKey) bool { return h.ID == owner.file.Own.ID && h.Key != nil }) {
			count++
		}
	}
	return count
}

func (c *testCluster) isReportedKeyless(owner *testNode) bool {
	return !slices.ContainsFunc(c.nodes[:3], func(n *testNode) bool {
		return n != owner && (!n.isRunning() || !slices.Contains(n.machine.listKeylessSiblings(), owner.config.Self))
	})
}

func (c *testCluster) runFor(duration time.Duration) {
	for range duration / tickInterval {
		c.deliverMessages()
		for _, n := range c.nodes {
			c.advanceNode(n)
		}
		a, b := c.nodes[c.random.IntN(3)], c.nodes[c.random.IntN(3)]
		if c.canReplicate(a, b) && !a.isLagging && !b.isLagging && a.valueCount == c.committedCount {
			c.committedCount++
			a.valueCount, b.valueCount = c.committedCount, c.committedCount
		}
		if c.err == nil {
			c.err = c.checkInvariants()
		}
	}
}

// deliverMessages delays, reorders, duplicates and drops some.
func (c *testCluster) deliverMessages() {
	c.inFlight = slices.DeleteFunc(c.inFlight, func(m message.Message) bool {
		n, outcome := c.nodes[m.To-1], c.random.IntN(20)
		if outcome >= 5 && n.isRunning() && !c.isCut[m.From][m.To] {
			c.err = errors.Join(c.err, n.machine.receiveMessage(n.clock, m))
		}
		return outcome == 0 || outcome > 5
	})
}

func (c *testCluster) advanceNode(n *testNode) {
	if !n.isPaused || !c.hasWrongClocks {
		n.clock += tickInterval
	}
	if !n.isRunning() {
		return
	}
	if n.clock >= n.machine.getLeaseEnd() {
		n.startProcess()
	}
	n.machine.advanceTime(n.clock, n.hasPlainFiles)
	_ = n.machine.storeState(func(file keyFile) error {
		n.file = cloneKeyFile(file)
		return nil
	})
	for _, m := range n.machine.outbox {
		m.From = n.config.Self
		c.inFlight = append(c.inFlight, m)
	}
	n.machine.outbox = nil
}

func (c *testCluster) checkInvariants() error {
	copyCount := 0
	for _, n := range c.nodes[:3] {
		isDecryptable := c.countKeyCopies(n) > 0
		if n.wipedCount == c.committedCount || n.valueCount == c.committedCount && isDecryptable {
			copyCount++
		}
		if !c.hasWrongClocks && c.isReportedKeyless(n) && n.valueCount > 0 && (isDecryptable || n.hasKey()) {
			return errFalsePurge
		}
	}
	if copyCount < 2 {
		return errLostCopy
	}
	return nil
}

func (c *testCluster) healAll() {
	c.isCut = [7][7]bool{}
	for _, n := range c.nodes {
		if n.isPaused, n.isLagging, n.isDiskStalled = false, false, false; n.machine == nil {
			n.startProcess()
		}
	}
}

// runRandomFaults often ends a fault at about the time at which a key is destroyed.
func (c *testCluster) runRandomFaults() {
	c.runFor(3 * time.Second)
	for range 16 {
		n := c.nodes[c.random.IntN(3+3*c.random.IntN(2))]
		switch c.random.IntN(9) {
		case 0:
			n.machine = nil
		case 1, 2:
			n.isPaused = true
		case 3:
			c.setCut(n, true, c.nodes...)
		case 4:
			c.setCut(n, true, c.nodes[c.random.IntN(6)], c.nodes[c.random.IntN(3)])
		case 5:
			n.startProcess()
		case 6:
			if !slices.ContainsFunc(c.nodes[:3], func(other *testNode) bool { return other.valueCount < other.wipedCount || c.countKeyCopies(other) == 1 }) {
				n.wipeDisk()
			}
		default:
			n.isLagging = true
		}
		c.runFor([]time.Duration{0, purge.Deadline(testDeadline).GetKeyDestructionAge()}[c.random.IntN(2)] + time.Duration(c.random.IntN(24))*tickInterval)
		if c.random.IntN(2) == 0 {
			c.healAll()
		}
	}
}
