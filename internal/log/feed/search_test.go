package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The first source hears the leader, which the subscriber cannot reach, but has stopped advancing. That
// looks like an idle global log, so only the third source can show the difference.
func TestGlobalSubscriberLeavesAStalledFollower(t *testing.T) {
	for _, isSliced := range []bool{false, true} {
		t.Run(fmt.Sprint("sliced=", isSliced), func(t *testing.T) {
			n := newTestNetwork(t, 2, isSliced)
			for node, source := range n.sources {
				source.leader = 3
				source.publisher = NewPublisher(placement.NewUniformTopology([]string{"eu", "us"}, 1, 2), txn.GlobalStream, source, n.newSender(node))
			}
			n.subscriber = NewSubscriber(SubscriberConfig{Self: 2, Stream: txn.GlobalStream, Sources: sourceNodes, IsSliced: isSliced, Send: n.newSender(2)})
			n.sources[3].isDown = true
			n.appendBatch(1)
			n.advance(3 * time.Second)
			for n.sources[1].lag = 1; n.sources[1].lag <= 3; n.sources[1].lag++ {
				n.appendBatch(1)
				n.advance(2 * time.Second)
				require.Len(t, n.delivered, len(n.batches))
			}
		})
	}
}
