package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

// Each resend loses its row reads from a later one on. 40003 would make a second attempt of the key appear committed (F770).
func TestResendWhoseReadTimesOutIsNotInDoubt(t *testing.T) {
	t.Parallel()
	s, client := startShardedRegion(t)
	send := func() error {
		request := sqlRequest{calls: s.buildCalls("SELECT transfer('eu', 1, 'eu', 2, 5)"), mode: gateway.ReadFresh, timeout: 100 * time.Millisecond, idempotencyKey: "payment"}
		transaction := &sqlTransaction{sqlRequest: request}
		client.startSQLTransaction(transaction)
		s.runUntil(func() bool { return transaction.isFinished })
		return transaction.err
	}
	require.NoError(t, send())
	for deliveredCount := 0; ; deliveredCount++ {
		readCount := 0
		s.network.isBlocked = func(m message.Message) bool {
			if m.From != client.id || m.Kind != message.ReadRequest {
				return false
			}
			readCount++
			return readCount > deliveredCount
		}
		err := send()
		s.network.isBlocked = nil
		if readCount <= deliveredCount {
			require.True(t, sqlerr.HasCode(err, sqlerr.UniqueViolation), "%v", err)
			require.Positive(t, deliveredCount)
			return
		}
		require.True(t, sqlerr.HasCode(err, sqlerr.QueryCanceled) || sqlerr.HasCode(err, sqlerr.UniqueViolation), "after %d reads: %v", deliveredCount, err)
		s.runFor(2 * time.Second)
	}
}
