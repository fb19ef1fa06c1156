package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSentDataDoesNotRestartTheClientTimeout(t *testing.T) {
	stream := &Stream{service: &Service{}}
	stream.ReleaseFragment(Fragment{Messages: []byte("message")})
	require.Zero(t, stream.progress.respondedAt)
	stream.ConfirmLSN(0)
	require.NotZero(t, stream.progress.respondedAt)
}
