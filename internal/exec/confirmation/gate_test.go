package confirmation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const testLeader, testGateway txn.NodeID = 1, 3

var testFrontier = txn.Seal{Era: 2, Time: 100}

// testGate is a Gate whose Reader keeps the receivers of its answers.
type testGate struct {
	*Gate
	t          testing.TB
	receivers  []func(readclient.Confirmation)
	roundCount int
	turnDelay  time.Duration
}

func newTestGate(t testing.TB) *testGate {
	g := &testGate{t: t}
	g.Gate = NewGate(Config{
		Self: testLeader, Topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, 2), Reads: g,
		ScheduleTurn: func(delay time.Duration) { g.turnDelay = delay },
	})
	return g
}

func (g *testGate) QueueConfirmation(_ txn.Time, _ []workspace.PageChecksum, _ txn.Era, _ uint64, done func(readclient.Confirmation)) bool {
	g.receivers = append(g.receivers, done)
	return true
}

func (g *testGate) Flush() { g.roundCount++ }

func buildResolution(frontier txn.Seal) txn.Resolution {
	readSet := txn.ReadSet{Era: 2, GlobalDigest: 9, Frontier: frontier, Reads: txn.Footprint{Keys: []txn.KeyAccess{{Key: txn.NewKey(0, 1)}}}}
	return txn.Resolution{Record: []byte("write set"), ReadSet: readSet.Encode(), Inputs: []byte("inputs"), BoundEra: 2}
}

func buildMessage(personal []byte, servers ...txn.NodeID) message.Message {
	var pages []workspace.PageChecksum
	for _, server := range servers {
		pages = append(pages, workspace.PageChecksum{Server: server, Span: txn.Span{Start: txn.NewKey(0, 1).AppendInt(7)}})
	}
	m := logserver.NewResolvableSubmit(testLeader, txn.Stream{}, []byte("program"), personal, buildResolution(testFrontier))
	m.From = testGateway
	return WrapSubmit(m, workspace.EncodeChecksums(pages))
}

// runTurn returns the resolutions of the records that a turn delivers.
func (g *testGate) runTurn(now txn.Time) (resolutions []txn.Resolution) {
	err := g.RunTurn(now, func(m message.Message) {
		_, record, resolution, err := logserver.DecodeSubmit(m)
		require.NoError(g.t, err)
		require.Equal(g.t, "program", string(record))
		require.Equal(g.t, testGateway, m.From)
		require.NotEmpty(g.t, m.Personal)
		resolutions = append(resolutions, resolution)
	})
	require.NoError(g.t, err)
	return resolutions
}

func TestWriteSetPassesOnlyAsFarAsItIsConfirmed(t *testing.T) {
	lower, higher := txn.Seal{Era: 2, Time: 90}, txn.Seal{Era: 2, Time: 110}
	for answer, expected := range map[readclient.Confirmation]txn.Resolution{
		{IsConfirmed: true, Frontier: higher}: buildResolution(testFrontier),
		{IsConfirmed: true, Frontier: lower}:  buildResolution(lower),
		{Frontier: higher}:                    {BoundEra: 2},
	} {
		g := newTestGate(t)
		g.Receive(buildMessage([]byte("alice"), 3))
		require.Empty(t, g.runTurn(1))
		require.Empty(t, g.runTurn(1_000_000_000), "no timeout confirms a record")
		g.receivers[0](answer)
		require.Equal(t, []txn.Resolution{expected}, g.runTurn(1_000_000_001))
		require.Zero(t, g.heldBytes)
	}
}

func TestRecordsShareRoundsThatArePacedByTheirMessages(t *testing.T) {
	g, now := newTestGate(t), txn.Time(1000)
	for range 100 {
		g.Receive(buildMessage([]byte("alice"), 3, 4, 3))
		g.runTurn(now)
	}
	require.Equal(t, 1, g.roundCount)
	require.False(t, g.HasLongTurns())
	require.Equal(t, 2*pausePerMessage, g.turnDelay)
	g.runTurn(now.Add(g.turnDelay))
	require.Equal(t, 2, g.roundCount)
	require.Len(t, g.receivers, 100)
	require.True(t, g.HasLongTurns())
}

func TestRecordBeyondTheBoundLosesItsWriteSet(t *testing.T) {
	g := newTestGate(t)
	g.Receive(buildMessage(make([]byte, maxHeldBytes-1000), 3))
	g.Receive(buildMessage(make([]byte, 1000), 3))
	require.Equal(t, []txn.Resolution{{BoundEra: 2}}, g.runTurn(1))
	require.Len(t, g.receivers, 1)
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	g, truncated := newTestGate(t), buildMessage(nil, 3)
	truncated.Public = truncated.Public[:5]
	const foreignNode, unknownNode = 7, 1000
	for _, m := range []message.Message{truncated, buildMessage(nil), buildMessage(nil, foreignNode), buildMessage(nil, unknownNode)} {
		g.Receive(m)
		require.Error(t, g.RunTurn(1, func(message.Message) { require.Fail(t, "a malformed message was delivered") }))
	}
}
