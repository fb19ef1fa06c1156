package raftlog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// advanceWithStalls appends an entry every 5 ms, and stops the replicas that isStalled selects without losing their messages.
// It returns the number of changes of the leader.
func (c *testCluster) advanceWithStalls(duration time.Duration, isStalled func(index int, elapsed time.Duration) bool) (changeCount int) {
	var leader *testReplica
	c.holdMessage = func(m message.Message) bool { return c.replicas[m.To-1].isPaused }
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		for i, r := range c.replicas {
			if r.isPaused = isStalled(i, elapsed); !r.isPaused && elapsed%(5*time.Millisecond) == 0 && r.group.GetLeadershipTerm() != 0 {
				require.NoError(c.t, r.group.Propose([]byte("entry"), nil))
				if leader != nil && leader != r {
					changeCount++
				}
				leader = r
			}
		}
		c.advance(time.Millisecond)
	}
	return changeCount
}

const stallPeriod = 100 * time.Millisecond

func TestLeaderWithPeriodicStallsHandsOverOnce(t *testing.T) {
	for _, stall := range []time.Duration{50 * time.Millisecond, 80 * time.Millisecond} {
		for phase := time.Duration(0); phase < stallPeriod; phase += 10 * time.Millisecond {
			c := newTestCluster(t)
			c.electPreferredLeader()
			isStalled := func(index int, elapsed time.Duration) bool { return index == 0 && (elapsed+phase)%stallPeriod < stall }
			require.EqualValues(t, 1, c.advanceWithStalls(3*time.Second, isStalled), "stall %v, phase %v", stall, phase)
			require.Zero(t, c.advanceWithStalls(5*time.Second, isStalled))
			require.False(t, c.replicas[0].group.GetStatus().IsLeader)
		}
	}
}

func TestStallsOfFollowersOrRareStallsMoveNoLeader(t *testing.T) {
	for name, isStalled := range map[string]func(int, time.Duration) bool{
		"one follower": func(index int, elapsed time.Duration) bool {
			return index == 1 && elapsed%stallPeriod < 80*time.Millisecond
		},
		"all replicas": func(index int, elapsed time.Duration) bool {
			return elapsed%(stallPeriod+time.Duration(index)*7*time.Millisecond) < 50*time.Millisecond
		},
		"the leader, every 2 s": func(index int, elapsed time.Duration) bool {
			return index == 0 && elapsed%(2*time.Second) < 250*time.Millisecond
		},
	} {
		c := newTestCluster(t)
		c.electPreferredLeader()
		require.Zero(t, c.advanceWithStalls(15*time.Second, isStalled), name)
	}
}

func TestLeadershipDoesNotCycleIfLeadingCausesTheStalls(t *testing.T) {
	c := newTestCluster(t)
	c.electPreferredLeader()
	require.EqualValues(t, 2, c.advanceWithStalls(handoverInterval, func(index int, elapsed time.Duration) bool {
		return c.replicas[index].group.GetStatus().IsLeader && elapsed%stallPeriod < 80*time.Millisecond
	}))
}

// newWithheldTime returns stalls of 60 ms in each stallPeriod, which affect each replica for 1 to 4 s about every 25 s.
func newWithheldTime(seed uint64) func(index int, elapsed time.Duration) bool {
	random := rand.New(rand.NewPCG(seed, 0))
	var startTimes, endTimes [regionalVoterCount]time.Duration
	return func(index int, elapsed time.Duration) bool {
		if elapsed >= endTimes[index] {
			startTimes[index] = elapsed + time.Duration(random.Int64N(int64(45*time.Second)))
			endTimes[index] = startTimes[index] + time.Second + time.Duration(random.Int64N(int64(3*time.Second)))
		}
		return elapsed >= startTimes[index] && elapsed%stallPeriod < 60*time.Millisecond
	}
}

func TestLeaderOutlastsPassingStallsOfAllMachinesButNotItsOwnLastingOnes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.electPreferredLeader()
	require.LessOrEqual(t, c.advanceWithStalls(2*time.Minute, newWithheldTime(0)), 2)
	slowIndex := slices.IndexFunc(c.replicas, func(r *testReplica) bool { return r.group.GetStatus().IsLeader })
	require.Equal(t, 1, c.advanceWithStalls(20*time.Second, func(index int, elapsed time.Duration) bool {
		return index == slowIndex && elapsed%stallPeriod < 60*time.Millisecond
	}))
}

func TestOnlyALeaderWithoutGapsIsReplacedEarly(t *testing.T) {
	for gap, expectsElection := range map[time.Duration]bool{0: true, 45 * time.Millisecond: false} {
		c := newTestCluster(t)
		for _, r := range c.replicas {
			r.group.config.SteadyTimeoutReduction = 150 * time.Millisecond
			r.group.config.GetCampaignDelay = func(txn.NodeID) time.Duration { return time.Duration(r.group.self) * 20 * time.Millisecond }
		}
		c.electPreferredLeader()
		changeCount := c.advanceWithStalls(1250*time.Millisecond, func(index int, elapsed time.Duration) bool {
			return index == 0 && (elapsed >= time.Second || elapsed%(2*stallPeriod) < gap)
		})
		require.Equal(t, expectsElection, changeCount == 1, "gap %v", gap)
	}
}
