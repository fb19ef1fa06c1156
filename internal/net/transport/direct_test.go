package transport

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The receiver stops reading once its inbox is full, so the socket fills in the middle of a direct write. The
// senders must finish nevertheless, and the writer goroutine must continue at the right byte.
func TestDirectWritesStayOrderedWhenTheSocketFills(t *testing.T) {
	const senderCount, messageCount, messageBytes = 4, 2000, 4001
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", usesTLS), func(t *testing.T) {
			var newConfigs [3]func(txn.NodeID) *tls.Config
			if usesTLS {
				authority := createAuthority(t)
				for _, node := range []txn.NodeID{1, 2} {
					newConfigs[node] = verifyPeers(issueCredentials(t, authority, getTestIdentity(node)))
				}
			}
			cluster := newTestCluster(t)
			sender, _ := cluster.startTLSNode(1, newConfigs[1])
			_, inbox := cluster.startTLSNode(2, newConfigs[2])
			sender.Queue(message.Message{To: 2})
			sender.Flush()
			receiveMessage(t, inbox)

			var senders sync.WaitGroup
			for senderIndex := range senderCount {
				senders.Go(func() {
					for index := range uint32(messageCount) {
						payload := binary.BigEndian.AppendUint32(make([]byte, messageBytes), index)
						sender.Queue(message.Message{To: 2, Kind: message.Kind(senderIndex), Public: payload})
						sender.Flush()
					}
				})
			}
			senders.Wait()
			var nextIndexes [senderCount]uint32
			for range senderCount * messageCount {
				m := receiveMessage(t, inbox)
				require.Equal(t, nextIndexes[m.Kind], binary.BigEndian.Uint32(m.Public[messageBytes:]))
				nextIndexes[m.Kind]++
			}
		})
	}
}

func TestReplyQueuedByDeliverIsFlushed(t *testing.T) {
	cluster := newTestCluster(t)
	requester, inbox := cluster.startNode(1)
	responders := make(chan *Transport, 1)
	responder, _ := cluster.startTransport(Config{Self: 2, Directory: cluster.newDirectory(), AfterDelivery: func() {
		(<-responders).Queue(message.Message{To: 1, Kind: message.ReadIndexReply})
	}})
	responders <- responder
	requester.Send(message.Message{To: 2, Kind: message.ReadIndexRequest})
	require.Equal(t, message.ReadIndexReply, receiveMessage(t, inbox).Kind)
}
