package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

// sendPayment runs a transfer through client, with key as its idempotency key.
func (r *ledgerRun) sendPayment(client *node, key string, timeout time.Duration) error {
	request := sqlRequest{calls: r.buildCalls("SELECT transfer('eu', 1, 'eu', 2, 5)"), mode: gateway.ReadFresh, timeout: timeout, idempotencyKey: key}
	transaction := &sqlTransaction{sqlRequest: request}
	client.startSQLTransaction(transaction)
	r.runUntil(func() bool { return transaction.isFinished })
	return transaction.err
}

// Each resend loses its row reads from a later one on. 40003 would make a second attempt of the key appear committed (F770).
func TestResendWhoseReadTimesOutIsNotInDoubt(t *testing.T) {
	t.Parallel()
	s, client := startShardedRegion(t)
	require.NoError(t, s.sendPayment(client, "payment", 100*time.Millisecond))
	for deliveredCount := 0; ; deliveredCount++ {
		readCount := 0
		s.network.isBlocked = func(m message.Message) bool {
			if m.From != client.id || m.Kind != message.ReadRequest {
				return false
			}
			readCount++
			return readCount > deliveredCount
		}
		err := s.sendPayment(client, "payment", 100*time.Millisecond)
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

// The reads that confirm a duplicate share the resend's timeout (F2121). Each remote read takes most of it here.
func TestResendWithSlowReadsEndsAtStatementTimeout(t *testing.T) {
	t.Parallel()
	const timeout, readDelay, keyCount = 200 * time.Millisecond, 170 * time.Millisecond, 16
	s, client := startShardedRegion(t)
	timeoutCount := 0
	for index := range keyCount {
		key, isReleasing := fmt.Sprint("payment ", index), false
		require.NoError(t, s.sendPayment(client, key, timeout))
		s.network.isBlocked = func(m message.Message) bool {
			if isReleasing || m.From != client.id || m.Kind != message.ReadRequest {
				return false
			}
			client.schedule(readDelay, func(txn.Time) {
				isReleasing = true
				client.sendDirectly(m)
				isReleasing = false
			})
			return true
		}
		startedAt := s.now
		err := s.sendPayment(client, key, timeout)
		require.LessOrEqual(t, s.now.Sub(startedAt), timeout+maxTimeoutExcess, key)
		if sqlerr.HasCode(err, sqlerr.QueryCanceled) {
			timeoutCount++
		} else {
			require.True(t, sqlerr.HasCode(err, sqlerr.UniqueViolation), "%s: %v", key, err)
		}
		s.network.isBlocked = nil
		s.runFor(2 * time.Second)
	}
	require.Positive(t, timeoutCount)
}
