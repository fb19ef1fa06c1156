package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
)

// maxRegionError is the uncertainty of a sample from another region.
const maxRegionError = 110 * time.Millisecond

func newThreeRegionCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1)
	c.topology = placement.NewUniformTopology([]string{"eu", "us", "br"}, 1, 1)
	c.nodes = append(c.nodes, &testNode{}, &testNode{}, &testNode{})
	return c
}

func (c *testCluster) setWallOffsets(offset time.Duration, indexes ...int) {
	for _, index := range indexes {
		c.nodes[index].wallOffset = offset
	}
}

func (c *testCluster) stopNodes(indexes ...int) {
	for _, index := range indexes {
		c.nodes[index].clock = nil
	}
}

func TestMajorityOfRegionsOverridesAWrongMedian(t *testing.T) {
	for _, offset := range wrongOffsets {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			c := newThreeRegionCluster(t)
			c.setWallOffsets(offset, 0, 1, 2)
			c.startNodes(0, 1, 2, 3, 4, 5, 6, 7, 8)
			c.advance(time.Second, maxRegionError)
			c.requireState(StateVerified, 0, 1, 2, 3, 4, 5, 6, 7, 8)
			require.InDelta(t, offset, c.nodes[0].clock.GetWallClockError(), float64(maxRegionError))
			for _, step := range []time.Duration{0, -offset} {
				c.setWallOffsets(step, 0, 1)
				c.advance(7*time.Second, maxRegionError)
			}

			// The override outlasts a cut, a restart during the cut, and the correction.
			c.stopNodes(3, 4, 5, 6, 7, 8)
			c.advance(7*time.Second, maxRegionError)
			c.startNodes(0)
			c.advance(3*time.Second, maxRegionError)
			c.requireState(StateVerified, 0)
			c.setWallOffsets(0, 0, 1)
			c.advance(3*time.Second, maxRegionError)
			require.False(t, c.nodes[0].clock.majority.isOverridden)
		})
	}
}

func TestRegionStartsOnItsOwnMedianDuringACut(t *testing.T) {
	c := newThreeRegionCluster(t)
	c.startNodes(0, 1, 2)
	c.advance(confirmationTimeout/2, 0)
	c.requireState(StateUnverified, 0, 1, 2)
	c.advance(confirmationTimeout, 0)
	c.requireState(StateVerified, 0, 1, 2)
	c.startNodes(0, 1)
	c.advance(20*time.Millisecond, 0)
	c.requireState(StateVerified, 0, 1)
}

func TestRegionsThatDisagreeOverrideNoMedian(t *testing.T) {
	c := newThreeRegionCluster(t)
	c.startNodes(0, 1, 2, 3, 4, 5, 6, 7, 8)
	c.advance(2*time.Second, 0)
	c.setWallOffsets(time.Hour, 3, 4, 5)
	c.setWallOffsets(2*time.Hour, 6, 7, 8)
	c.advance(7*time.Second, maxRegionError)
}

func TestStepOfAllClocksIsFollowed(t *testing.T) {
	c := newThreeRegionCluster(t)
	c.setWallOffsets(-time.Hour, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	c.startNodes(0, 1, 2, 3, 4, 5, 6, 7, 8)
	c.advance(2*time.Second, time.Hour)
	c.setWallOffsets(0, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	c.advance(time.Second, time.Hour)
	c.advance(time.Second, 0)
}
