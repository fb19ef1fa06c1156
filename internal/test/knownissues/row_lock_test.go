package knownissues

import (
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// These cases are races, because an election discards the row locks, and because no view shows that a session waits for one.

// lockQueueDelay lets a request that has been sent reach the queue of its lock.
const lockQueueDelay = 500 * time.Millisecond

// startLockWait sends requests, of which one waits for a lock. The channel gets their error.
func (s session) startLockWait(requests ...string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := s.trySQL(requests...)
		result <- err
	}()
	time.Sleep(lockQueueDelay)
	return result
}

// runWithRowLimit sends query as JDBC sends executeUpdate. pgconn has no parameter for the row limit of an Execute message.
func (s session) runWithRowLimit(query string) error {
	frontend := s.Frontend()
	for _, message := range []pgproto3.FrontendMessage{&pgproto3.Parse{Query: query}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Sync{}} {
		frontend.Send(message)
	}
	require.NoError(s.cluster.t, frontend.Flush())
	for {
		message, err := s.ReceiveMessage(s.cluster.t.Context())
		require.NoError(s.cluster.t, err)
		if _, isReady := message.(*pgproto3.ReadyForQuery); !isReady {
			continue
		} else if s.TxStatus() == 'E' {
			return fmt.Errorf("%q has failed", query)
		}
		return nil
	}
}
