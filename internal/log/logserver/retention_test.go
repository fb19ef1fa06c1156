package logserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// runTracker lets the log grow by one batch of 1000 bytes a second for 100 s. All executors checkpoint
// each batch at once, except that those in down stop at batch 5. It returns the last unneeded batch.
func runTracker(limits Retention, down ...txn.NodeID) (*checkpointTracker, uint64) {
	topology := placement.NewUniformTopology([]string{"eu"}, 1, 2)
	tracker := newCheckpointTracker(topology, 0, limits)
	var unneeded uint64
	for second := uint64(1); second <= 100; second++ {
		for executor := range tracker.sequences {
			tracker.sequences[executor] = second
		}
		for _, executor := range down {
			tracker.sequences[executor] = min(second, 5)
		}
		unneeded = tracker.findUnneededSequence(startTime.Add(time.Duration(second)*time.Second), 1000*second, 0)
	}
	return tracker, unneeded
}

// Nodes 1, 3 and 5 store the same buckets, and so do nodes 2, 4 and 6.
func TestRetentionLimits(t *testing.T) {
	short := Retention{MaxAge: 30 * time.Second}
	for name, test := range map[string]struct {
		limits   Retention
		down     []txn.NodeID
		expected uint64
	}{
		"no node is down":                {short, nil, 100},
		"within the limits":              {Retention{}, []txn.NodeID{1}, 5},
		"past the age":                   {short, []txn.NodeID{1}, 70},
		"past the bytes":                 {Retention{MaxBytes: 20_000}, []txn.NodeID{1}, 79},
		"the bytes leave a minimum age":  {Retention{MaxBytes: 1}, []txn.NodeID{1}, 90},
		"nodes with different buckets":   {short, []txn.NodeID{1, 4}, 70},
		"two nodes with the same bucket": {short, []txn.NodeID{1, 3}, 5},
	} {
		tracker, unneeded := runTracker(test.limits, test.down...)
		require.Equal(t, test.expected, unneeded, name)
		require.LessOrEqual(t, len(tracker.samples), int(tracker.limits.MaxAge.Seconds()), name)
	}
}

func TestFullDiskEndsTheRetentionForANode(t *testing.T) {
	tracker, _ := runTracker(Retention{}, 1)
	require.EqualValues(t, 60, tracker.findUnneededSequence(startTime.Add(101*time.Second), 0, 60))
}

func TestRetentionStopsTruncatingWhenASecondZoneLosesItsCheckpoint(t *testing.T) {
	tracker, _ := runTracker(Retention{MaxAge: 30 * time.Second}, 1)
	tracker.sequences[3] = 0
	require.EqualValues(t, 5, tracker.findUnneededSequence(startTime.Add(time.Hour), 0, 0))
}

func TestMirrorKeepsTheBatchesOfItsZoneWithinTheBoundsOfASpool(t *testing.T) {
	topology := placement.NewUniformTopology([]string{"eu"}, 1, 2)
	for name, test := range map[string]struct {
		self                                                 txn.NodeID
		maxBytes, batchesPerSecond, excessSequence, expected uint64
	}{
		"within the bounds": {2, 0, 1, 0, 0},
		"past the bytes":    {2, 50_000, 1, 0, 70},
		"past the count":    {2, 0, 20_000, 0, 1_400_000},
		"past the disk":     {2, 0, 1, 5, 70},
		"another zone":      {4, 0, 1, 0, 70},
		"the home log":      {1, 0, 1, 0, 70},
	} {
		tracker := newCheckpointTracker(topology, 0, Retention{MaxAge: 30 * time.Second, MaxBytes: test.maxBytes})
		tracker.zoneExecutors = listRetainedExecutors(topology, test.self)
		for second := uint64(1); second <= 100; second++ {
			for executor := txn.NodeID(2); executor <= 6; executor++ {
				tracker.sequences[executor] = second * test.batchesPerSecond
			}
			tracker.findUnneededSequence(startTime.Add(time.Duration(second)*time.Second), 1000*second, test.excessSequence)
		}
		require.Equal(t, test.expected, tracker.unneededSequence, name)
	}
}
