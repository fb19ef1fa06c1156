package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

func TestShortSilenceDoesNotEndALongWaitForTheReadIndex(t *testing.T) {
	t.Parallel()
	s := startSimulationWithJobs(t, Options{})
	n, isSilent := s.nodes[1], false
	s.network.isBlocked = func(m message.Message) bool {
		return m.From == n.id && m.Kind == message.ReadIndexRequest || isSilent && m.To == n.id && m.Kind == message.SliceBatches
	}
	calls := s.buildCalls(`SELECT priority FROM jobs WHERE home = $1 AND id = $2`, txn.Home(0), int64(1))
	read := &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: gateway.ReadFresh, timeout: 10 * time.Second}}
	n.startSQLTransaction(read)
	s.runFor(2 * time.Second)
	isSilent = true
	s.runFor(700 * time.Millisecond)
	require.False(t, n.host.gateway.IsHomeCurrent(0))
	s.network.isBlocked = nil
	s.runFor(2 * time.Second)
	require.True(t, read.isFinished)
	require.NoError(t, read.err)
	require.NoError(t, s.failure)
}
