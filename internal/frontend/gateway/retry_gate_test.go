package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryGatePassesSessionsInOrderOfArrival(t *testing.T) {
	var gates retryGates
	var key retryGateKey
	var sessions []*session
	for i := range maxConcurrentRetries + 3 {
		sessions = append(sessions, newSession(nil, &Settings{}))
		gates.addSession(key, sessions[i])
		require.Equal(t, i < maxConcurrentRetries, gates.hasPassed(key, sessions[i]))
	}
	canceled, next, last := sessions[maxConcurrentRetries], sessions[maxConcurrentRetries+1], sessions[maxConcurrentRetries+2]
	gates.removeSession(key, canceled)
	require.False(t, gates.hasPassed(key, next))

	gates.removeSession(key, sessions[0])
	require.True(t, gates.hasPassed(key, next))
	require.Len(t, next.wakeup, 1)
	require.False(t, gates.hasPassed(key, last))

	for _, s := range sessions[1:] {
		if s != canceled {
			gates.removeSession(key, s)
		}
	}
	require.Empty(t, gates.queues)
}
