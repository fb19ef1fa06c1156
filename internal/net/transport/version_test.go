package transport

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
)

func TestAnnouncedVersionIsAdoptedBetweenDeliveries(t *testing.T) {
	cluster := newTestCluster(t)
	var inbox atomic.Pointer[chan message.Message]
	_, delivered := cluster.startTransport(Config{Self: 1, Directory: cluster.newDirectory(), AdoptClusterVersion: func(version clusterversion.Version) {
		*inbox.Load() <- message.Message{Public: []byte{byte(version)}}
	}})
	inbox.Store(&delivered)
	connection, err := net.Dial("tcp", cluster.addresses[1])
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	_, err = connection.Write(slices.Concat(newPreamble(2, 1).Append(nil), encodeFrame(message.Message{Public: []byte("before")}),
		encodeFrame(message.Message{Kind: message.ClusterVersion, Public: []byte{9}}), encodeFrame(message.Message{Public: []byte("after")})))
	require.NoError(t, err)
	for _, expected := range []string{"before", "\x09", "after"} {
		require.Equal(t, expected, string(receiveMessage(t, delivered).Public))
	}
}
