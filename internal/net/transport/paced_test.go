package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/message"
)

// startPacedNode returns a sender whose first interval has just begun, and the inbox of its connected peer, node 2.
func startPacedNode(t *testing.T, interval time.Duration) (*Transport, chan message.Message) {
	cluster := newTestCluster(t)
	sender, _ := cluster.startTransport(Config{Self: 1, Directory: cluster.newDirectory(), GetIntervals: func() cadence.Intervals {
		return cadence.Intervals{PeerFlush: interval}
	}})
	_, inbox := cluster.startNode(2)
	sender.Send(message.Message{To: 2, Kind: message.ReadIndexRequest})
	receiveMessage(t, inbox)
	sender.flushPacedPeers()
	return sender, inbox
}

func TestPacedMessagesShareOneWriteInEachInterval(t *testing.T) {
	const interval, messageCount = 200 * time.Millisecond, 100
	sender, inbox := startPacedNode(t, interval)
	initialCount, startedAt := sender.GetCounters().Writes, time.Now()
	for range messageCount {
		sender.Send(message.Message{To: 2, Kind: message.ReadRequest})
		time.Sleep(time.Millisecond)
	}
	for range messageCount {
		receiveMessage(t, inbox)
	}
	require.LessOrEqual(t, sender.GetCounters().Writes-initialCount, uint64(time.Since(startedAt)/interval)+1)
}

func TestUnpacedMessageFlushesThePacedOnesBeforeIt(t *testing.T) {
	for _, unpaced := range []message.Message{{To: 2, Kind: message.ReadIndexRequest}, {To: 2, Kind: message.ReadReply, Public: make([]byte, maxPacedBytes+1)}} {
		sender, inbox := startPacedNode(t, time.Hour)
		sender.Send(message.Message{To: 2, Kind: message.ReadRequest})
		sender.Send(unpaced)
		require.Equal(t, message.ReadRequest, receiveMessage(t, inbox).Kind)
		require.Equal(t, unpaced.Kind, receiveMessage(t, inbox).Kind)
	}
}
