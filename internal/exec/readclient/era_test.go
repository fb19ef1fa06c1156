package readclient

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

// The region's own home is in era 3, and its copy of the foreign home in era 5.
func TestReadIndexStaysInsideTheMirroredEras(t *testing.T) {
	for _, mirroredEra := range []txn.Era{3, 4, 5, 6} {
		seals := map[txn.Home]txn.Seal{0: {Era: 3, Time: 100}, 1: {Era: 5, Time: 90}, txn.Global: {Era: mirroredEra, Time: 50}}
		var requests []message.Message
		c := New(1, placement.NewUniformTopology([]string{"eu", "us"}, 1, 1), func(m message.Message) { requests = append(requests, m) }, rand.New(rand.NewPCG(1, 1)))
		var actual ReadIndex
		c.RequestIndex(1, txn.NewHomeSet(0, 1), func(index ReadIndex) { actual = index })
		for ; actual == nil && len(requests) > 0; requests = requests[1:] {
			round := c.rounds[anyHomeRounds].open[0]
			var replicas []logserver.ReplicaProgress
			for home := range round.homes.All() {
				replicas = append(replicas, logserver.ReplicaProgress{Stream: txn.Stream{Home: home}, Appended: seals[home]})
			}
			reply := logserver.NewReadIndexReply(1, round.number, replicas)
			reply.From = requests[0].To
			require.NoError(t, c.Step(1, reply))
		}
		require.Equal(t, ReadIndex{seals[0], {Era: min(mirroredEra, 5), Time: 90}, {}}, actual)
	}
}
