package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
)

func TestMessageLargerThanOneFrameArrives(t *testing.T) {
	cluster := newTestCluster(t)
	sender, _ := cluster.startNode(1)
	_, inbox := cluster.startNode(2)
	sent := message.Message{To: 2, Kind: message.ReadReply, Public: bytes.Repeat([]byte("public."), maxFrameBytes/7), Personal: []byte("crosses the end of the frame")}
	sender.Send(sent)
	received := receiveMessage(t, inbox)
	require.Equal(t, sent.Kind, received.Kind)
	require.Equal(t, sent.Personal, received.Personal)
	require.True(t, bytes.Equal(sent.Public, received.Public))
}
