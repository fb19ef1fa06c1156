package keycustody

import (
	"errors"
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
)

var seedCount = flag.Uint64("seeds", 60, "number of seeds of TestRandomFaultsLoseNoCopy")

// startTestCluster returns once no node stores its own key. owner, a and b are the first region.
func startTestCluster(t *testing.T) (c *testCluster, owner, a, b *testNode) {
	c = newTestCluster(1)
	c.runFor(5 * time.Second)
	requireHealthy(t, c)
	t.Cleanup(func() { require.NoError(t, c.err) })
	return c, c.nodes[0], c.nodes[1], c.nodes[2]
}

func requireHealthy(t *testing.T, c *testCluster, message ...any) {
	t.Helper()
	for i, n := range c.nodes {
		require.Nil(t, n.file.Own.LocalCopy, message...)
		require.Equal(t, 5, c.countKeyCopies(n), message...)
		require.True(t, c.canReplicate(n, c.nodes[i/3*3+(i+1)%3]), message...)
	}
}

func TestRandomFaultsLoseNoCopy(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		c := newTestCluster(seed)
		c.hasWrongClocks = seed%2 == 1
		c.runRandomFaults()
		c.healAll()
		c.runFor(10 * time.Second)
		require.NoError(t, c.err, "seed %d", seed)
		requireHealthy(t, c, "seed %d", seed)
		absent := c.nodes[seed%3]
		absent.machine = nil
		c.runFor(testDeadline)
		require.True(t, c.isReportedKeyless(absent), "seed %d", seed)
		require.NoError(t, c.err, "seed %d", seed)
	}
}

func TestRandomFaultsCatchAnEarlyDestruction(t *testing.T) {
	t.Parallel()
	for name, plant := range map[string]func(*testCluster){
		"no verification": func(c *testCluster) { c.skipsVerification = true },
		"no fence":        func(c *testCluster) { c.ignoresFences, c.hasWrongClocks = true, true },
	} {
		var err error
		for seed := uint64(0); seed < 60 && !errors.Is(err, errLostCopy); seed++ {
			c := newTestCluster(seed)
			plant(c)
			c.runRandomFaults()
			err = c.err
		}
		require.ErrorIs(t, err, errLostCopy, name)
	}
}

func TestAbsentNodeLosesItsKeyAndReturnsWithOneSibling(t *testing.T) {
	for name, startFault := range map[string]func(*testCluster, *testNode){
		"killed":                func(_ *testCluster, n *testNode) { n.machine = nil },
		"paused":                func(_ *testCluster, n *testNode) { n.isPaused = true },
		"stalled disk":          func(_ *testCluster, n *testNode) { n.isDiskStalled, n.isLagging = true, true },
		"isolated":              func(c *testCluster, n *testNode) { c.setCut(n, true, c.nodes...) },
		"cut from its siblings": func(c *testCluster, n *testNode) { c.setCut(n, true, c.nodes[:3]...) },
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, a, b := startTestCluster(t)
			oldID := owner.file.Own.ID
			startFault(c, owner)
			c.runFor(testDeadline / 2)
			require.Equal(t, 5, c.countKeyCopies(owner))
			c.runFor(testDeadline / 2)
			require.True(t, c.isReportedKeyless(owner))
			require.Zero(t, c.countKeyCopies(owner))

			c.healAll()
			for _, n := range append([]*testNode{b}, c.nodes[3:]...) {
				n.machine = nil
			}
			c.runFor(5 * time.Second)
			require.True(t, c.canReplicate(owner, a))
			require.NotEqual(t, oldID, owner.file.Own.ID)
			require.Empty(t, a.machine.listKeylessSiblings())
		})
	}
}

func TestKeyIsKeptWhileItsDestructionIsUnsafeOrUseless(t *testing.T) {
	for name, startFault := range map[string]func(*testCluster){
		"a sibling lacks a value": func(c *testCluster) {
			c.committedCount++
			c.nodes[0].valueCount, c.nodes[2].valueCount, c.nodes[1].isLagging = c.committedCount, c.committedCount, true
		},
		"a sibling cannot read a value": func(c *testCluster) { c.nodes[1].isCorrupt = true },
		"a recovery has given the owner up": func(c *testCluster) {
			c.nodes[1].machine.retainKeys(Recovery{Regions: txn.NewHomeSet(0)})
			c.runFor(time.Second)
			c.nodes[1].startProcess()
		},
		"only a foreign holder knows of a recovery": func(c *testCluster) { c.nodes[3].machine.retainKeys(Recovery{Regions: txn.NewHomeSet(0)}) },
		"a sibling is down":                         func(c *testCluster) { c.nodes[1].machine = nil },
		"a foreign holder is down":                  func(c *testCluster) { c.nodes[3].machine = nil },
		"a moved holder still has its key":          func(c *testCluster) { c.nodes[3].hasRetiredFiles = true },
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, _, _ := startTestCluster(t)
			startFault(c)
			c.runFor(3 * time.Second)
			owner.machine = nil
			c.runFor(3 * testDeadline)
			require.Equal(t, 5, c.countKeyCopies(owner))
		})
	}
}

func TestKeyStaysLocalWhileFilesArePlain(t *testing.T) {
	c := newTestCluster(1)
	owner := c.nodes[0]
	owner.hasPlainFiles = true
	c.runFor(testDeadline)
	owner.machine = nil
	c.runFor(2 * testDeadline)
	require.Equal(t, 6, c.countKeyCopies(owner))
	require.NoError(t, c.err)
}

func TestLastZoneGetsItsKeyFromAbroad(t *testing.T) {
	c, owner, a, b := startTestCluster(t)
	id := owner.file.Own.ID
	a.wipeDisk()
	b.wipeDisk()
	for _, n := range c.nodes[:3] {
		c.setCut(n, true, c.nodes[3:]...)
		n.startProcess()
	}
	c.runFor(3 * testDeadline)
	require.False(t, owner.hasKey())
	require.ErrorContains(t, owner.machine.describeWait(), "node-3 does not have it, node-4 does not answer")
	c.setCut(owner, false, c.nodes[5])
	c.runFor(3 * time.Second)
	require.True(t, owner.hasKey())
	require.Equal(t, id, owner.file.Own.ID)
}

func TestDisksThatReturnAfterEmptyOnesGetTheirKeys(t *testing.T) {
	c := newTestCluster(1)
	for _, n := range c.nodes {
		n.isLagging = true
	}
	c.runFor(5 * time.Second)
	owner := c.nodes[0]
	original := owner.file
	owner.wipeDisk()
	owner.startProcess()
	c.runFor(2 * testDeadline)
	owner.file = original
	owner.startProcess()
	c.runFor(5 * time.Second)
	requireHealthy(t, c)
	require.Equal(t, original.Own.ID, owner.file.Own.ID)
}

func TestOldDiskOfADestroyedKeyRejoins(t *testing.T) {
	for _, hasLocalCopy := range []bool{true, false} {
		c := newTestCluster(1)
		owner := c.nodes[0]
		owner.hasPlainFiles, owner.isLagging = hasLocalCopy, true
		c.runFor(5 * time.Second)
		oldDisk := owner.file
		owner.hasPlainFiles = false
		c.runFor(5 * time.Second)
		owner.machine = nil
		c.runFor(testDeadline)
		require.True(t, c.isReportedKeyless(owner))
		owner.startProcess()
		c.runFor(5 * time.Second)

		owner.file, c.nodes[3].machine = oldDisk, nil
		owner.startProcess()
		c.runFor(5 * time.Second)
		require.True(t, c.canReplicate(owner, c.nodes[1]), "hasLocalCopy=%t", hasLocalCopy)
		require.NoError(t, c.err)
	}
}

func TestKeyOfTheLastZoneOutlastsTheReplacementOfEveryForeignHolder(t *testing.T) {
	c, owner, a, b := startTestCluster(t)
	owner.machine = nil
	a.wipeDisk()
	b.wipeDisk()
	for _, holder := range c.nodes[3:] {
		holder.wipeDisk()
		holder.startProcess()
		c.runFor(2 * time.Second)
	}
	require.Equal(t, 3, c.countKeyCopies(owner))
}

func TestDiskThatReturnsAfterARecoveryKeepsItsKey(t *testing.T) {
	c := newTestCluster(1)
	owner, wiped := c.nodes[0], c.nodes[1]
	wiped.isLagging, owner.isLagging = true, true
	c.runFor(5 * time.Second)
	owner.machine = nil
	c.runFor(time.Second)
	wiped.wipeDisk()
	wiped.startProcess()
	wiped.machine.retainKeys(Recovery{Regions: txn.NewHomeSet(0)})
	owner.startProcess()
	c.runFor(5 * time.Second)
	owner.machine = nil
	c.runFor(2 * testDeadline)
	require.Equal(t, 5, c.countKeyCopies(owner))
}

func TestLastZoneDoesNotSearchForCorruption(t *testing.T) {
	c, owner, a, b := startTestCluster(t)
	owner.machine, b.machine = nil, nil
	c.runFor(testDeadline)
	require.False(t, a.hasScanned)
}

func TestDamagedSiblingStopsForARepairOnlyIfTheOtherIsIntact(t *testing.T) {
	c, owner, a, b := startTestCluster(t)
	owner.machine, a.isCorrupt, b.isCorrupt = nil, true, true
	c.runFor(testDeadline)
	require.False(t, a.isRepairing || b.isRepairing)
	b.isCorrupt = false
	c.runFor(testDeadline)
	require.True(t, a.isRepairing)
	require.Equal(t, 5, c.countKeyCopies(owner))
}

func TestOwnerThatInterruptsADestructionWaitsForASecondHolder(t *testing.T) {
	c, owner, a, b := startTestCluster(t)
	keyID := owner.file.Own.ID
	owner.machine = nil
	for c.countKeyCopies(owner) == 5 {
		c.runFor(tickInterval)
	}
	if a.machine.findRecord(1, keyID).Key != nil {
		a, b = b, a
	}
	c.setCut(b, true, c.nodes[1:]...)
	c.runFor(3 * time.Second)
	require.Equal(t, 1, c.countKeyCopies(owner))

	c.setCut(owner, true, a, c.nodes[3], c.nodes[4], c.nodes[5])
	b.startProcess()
	owner.startProcess()
	c.runFor(5 * time.Second)
	require.True(t, owner.hasKey())
	require.False(t, c.canReplicate(owner, b))

	c.setCut(owner, false, c.nodes[3])
	c.runFor(3 * time.Second)
	require.True(t, c.canReplicate(owner, b))
	require.Equal(t, 2, c.countKeyCopies(owner))

	// Later starts need only the sibling again.
	c.setCut(owner, true, c.nodes[3])
	b.startProcess()
	owner.startProcess()
	c.runFor(3 * time.Second)
	require.True(t, c.canReplicate(owner, b))
}

func TestRecoveryRetainsNoKeyOfAParticipantOrOfAnotherRegion(t *testing.T) {
	for name, startRecovery := range map[string]func(c *testCluster, owner, holder *testNode){
		"the holder gets the key afterwards": func(_ *testCluster, owner, holder *testNode) {
			holder.wipeDisk()
			holder.startProcess()
			holder.machine.retainKeys(Recovery{Regions: txn.NewHomeSet(0), KeyIDs: []filecipher.KeyID{owner.file.Own.ID}})
		},
		"the key is not yet current": func(_ *testCluster, owner, holder *testNode) {
			owner.wipeDisk()
			owner.startProcess()
			id := owner.machine.file.Own.ID
			holder.machine.storeRecord(heldKey{Owner: 1, ID: id, Epoch: 1, Key: owner.machine.key})
			holder.machine.retainKeys(Recovery{Regions: txn.NewHomeSet(0), KeyIDs: []filecipher.KeyID{id}})
		},
		"another region recovers": func(c *testCluster, _, _ *testNode) {
			for _, n := range c.nodes[3:] {
				n.wipeDisk()
				n.startProcess()
				n.machine.retainKeys(Recovery{Regions: txn.NewHomeSet(1)})
				c.setCut(n, true, c.nodes[1:3]...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, owner, a, _ := startTestCluster(t)
			startRecovery(c, owner, a)
			c.runFor(5 * time.Second)
			c.healAll()
			c.runFor(5 * time.Second)
			owner.machine = nil
			c.runFor(testDeadline)
			require.True(t, c.isReportedKeyless(owner))
		})
	}
}

func TestRestartsOfHoldersDoNotDelayADestruction(t *testing.T) {
	c, owner, _, _ := startTestCluster(t)
	owner.machine = nil
	for _, holder := range c.nodes[1:] {
		c.runFor(testDeadline / 6)
		holder.startProcess()
	}
	c.runFor(testDeadline / 6)
	require.True(t, c.isReportedKeyless(owner))
}

func TestRestartedHolderRemembersARenewalThatEndedASilence(t *testing.T) {
	c, owner, a, _ := startTestCluster(t)
	c.setCut(owner, true, a)
	c.runFor(testDeadline)
	require.NotEmpty(t, a.file.Silences)
	c.healAll()
	for a.machine.isLeaseExpired(a.machine.findCustody(1)) {
		c.runFor(tickInterval)
	}
	a.startProcess()
	require.Equal(t, a.clock, a.machine.findCustody(1).renewedAt)
}

func TestKeyOfAnAbandonedDiskOutlastsTheReplacementOfEveryHolder(t *testing.T) {
	c := newTestCluster(1)
	for _, n := range c.nodes {
		n.isLagging = true
	}
	c.runFor(5 * time.Second)
	owner := c.nodes[0]
	abandoned := &testNode{file: owner.file}
	for _, holder := range c.nodes[1:] {
		holder.machine.retainKeys(Recovery{Regions: txn.NewHomeSet(0), KeyIDs: []filecipher.KeyID{c.nodes[1].file.Own.ID, c.nodes[2].file.Own.ID}})
	}
	c.runFor(time.Second)
	for _, n := range c.nodes {
		n.wipeDisk()
		n.startProcess()
		c.runFor(5 * time.Second)
	}
	requireHealthy(t, c)
	require.Equal(t, 5, c.countKeyCopies(abandoned))

	// A new holder also gets the current key of an absent owner, and the retained key does not prevent its destruction.
	owner.machine = nil
	c.nodes[3].wipeDisk()
	c.nodes[3].startProcess()
	c.nodes[3].machine.storeRecord(*c.nodes[4].machine.findRecord(1, abandoned.file.Own.ID))
	c.runFor(3 * time.Second)
	require.Equal(t, 5, c.countKeyCopies(owner))
	c.runFor(testDeadline)
	require.True(t, c.isReportedKeyless(owner))
	require.Equal(t, 5, c.countKeyCopies(abandoned))
	require.NoError(t, c.err)
}

func TestVersion4SendsNoRetainedKeyAndStoresNoSilence(t *testing.T) {
	c, owner, a, b := startTestCluster(t)
	c.version, owner.machine = 4, nil
	a.machine.retainKeys(Recovery{Regions: txn.NewHomeSet(0)})
	c.runFor(testDeadline)
	require.Empty(t, a.file.Silences)
	require.False(t, b.machine.findRecord(1, owner.file.Own.ID).IsRetained)
}
