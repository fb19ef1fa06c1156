package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pauseFirstRegion runs only the other regions for duration. Messages to the first are dropped.
func (c *testCluster) pauseFirstRegion(duration time.Duration) {
	clocks := []*Clock{c.nodes[0].clock, c.nodes[1].clock, c.nodes[2].clock}
	c.stopNodes(0, 1, 2)
	c.advance(duration, maxRegionError)
	for index, clock := range clocks {
		c.nodes[index].clock = clock
	}
}

func TestStepDuringAPauseIsNeverFollowed(t *testing.T) {
	for _, offset := range wrongOffsets {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			c := newThreeRegionCluster(t)
			c.startNodes(0, 1, 2, 3, 4, 5, 6, 7, 8)
			c.advance(2*time.Second, 0)
			c.setWallOffsets(offset, 0, 1)
			// The second pause starts after the zones have replied, and before the regions have.
			for range 2 {
				c.pauseFirstRegion(2 * regionSampleLifetime)
				c.advance(50*time.Millisecond, maxRegionError)
			}
			c.advance(2*confirmationTimeout, maxRegionError)
			c.requireState(StateVerified, 0, 1, 2)
		})
	}
}

func TestCorrectionDuringACutIsFollowedAfterTheTimeout(t *testing.T) {
	c := newThreeRegionCluster(t)
	c.setWallOffsets(-time.Hour, 0, 1, 2)
	c.startNodes(0, 1, 2)
	c.advance(2*confirmationTimeout, time.Hour)
	c.setWallOffsets(0, 0, 1, 2)
	c.advance(confirmationTimeout/2, time.Hour)
	require.Equal(t, time.Hour, c.nodes[0].clock.GetWallClockError())
	c.advance(confirmationTimeout, time.Hour)
	c.advance(time.Second, 0)
}
