package coordinator

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/storage"
)

func TestBackupThatTheFirstNodeRefusesOccupiesNoOtherNode(t *testing.T) {
	var zones []clientSet
	var isContacted [2]atomic.Bool
	for index := range isContacted {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				isContacted[index].Store(true)
				_ = connection.Close()
			}
		}()
		zones = append(zones, clientSet{{Node: Node{ConnectionString: "postgres://admin@" + listener.Addr().String()}}})
	}
	_, err := startExports(t.Context(), zones, backup.Request{})
	require.Error(t, err)
	require.True(t, isContacted[0].Load())
	require.False(t, isContacted[1].Load())
}

func TestBackupStartsAgainOnlyAfterAnOverflow(t *testing.T) {
	failures, attemptCount := []error{errors.New("node eu-a-1: " + storage.ErrTooManyChanges.Error()), io.ErrUnexpectedEOF}, 0
	_, err := new(Cluster).retryOverflows(t.Context(), func() (Backup, error) {
		attemptCount++
		return Backup{}, failures[attemptCount-1]
	})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Equal(t, 2, attemptCount)
}
