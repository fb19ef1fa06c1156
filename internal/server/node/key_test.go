package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/exec/readclient"
)

func TestFindBarrierReturnsAfterTheReadClientHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{self: 1, topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, 1)}
		n.reads = readclient.New(n.self, n.topology, func(message.Message) {}, newRandom())
		n.isAssembled.Store(true)
		require.Zero(t, n.FindBarrier())
	})
}
