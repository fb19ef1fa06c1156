package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// The gateway's requests are held until the statements have timed out. Their late answers must not reach the next statements
// of the same sessions.
func TestWaitForAnotherNodeEndsAtStatementTimeout(t *testing.T) {
	t.Parallel()
	const timeout, sessionCount = 50 * time.Millisecond, 12
	for name, isHeld := range map[string]func(message.Kind) bool{
		"read index": func(kind message.Kind) bool { return kind == message.ReadIndexRequest },
		"rows":       func(kind message.Kind) bool { return kind == message.ReadRequest || kind == message.StatementRequest },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startZoneWithAccounts(t)
			s := n.simulation
			startSessions := func(text string, firstID int64, request sqlRequest) (transactions []*sqlTransaction) {
				for id := range int64(sessionCount) {
					request.calls = s.buildCalls(text, n.region, firstID+id)
					transactions = append(transactions, &sqlTransaction{sqlRequest: request})
					n.startSQLTransaction(transactions[id])
				}
				return transactions
			}
			writeText := `UPDATE accounts SET name = 'canary' WHERE home = $1 AND id = $2`
			if isHeld(message.ReadIndexRequest) {
				// A local write needs a read index only before a session function.
				writeText += ` AND pg_sleep(0) IS NOT NULL`
			}
			for _, test := range []struct {
				text          string
				isInteractive bool
			}{{pointReadText, false}, {pointReadText, true}, {writeText, false}} {
				var held []message.Message
				s.network.isBlocked = func(m message.Message) bool {
					if m.From == n.id && isHeld(m.Kind) {
						held = append(held, m)
						return true
					}
					return false
				}
				transactions, timeoutCount := startSessions(test.text, 0, sqlRequest{timeout: timeout, isInteractive: test.isInteractive}), 0
				s.runFor(timeout + maxTimeoutExcess)
				for _, transaction := range transactions {
					if len(transaction.responses) == 0 {
						require.True(t, sqlerr.HasCode(transaction.err, sqlerr.QueryCanceled), "%v", transaction)
						timeoutCount++
					}
				}
				require.Positive(t, timeoutCount, test.text)

				transactions = startSessions(`SELECT balance = id AND id = $2 FROM accounts WHERE home = $1 AND id = $2`, sessionCount,
					sqlRequest{timeout: statementTimeout, isInteractive: test.isInteractive})
				s.runFor(5 * time.Millisecond)
				s.network.isBlocked = nil
				for _, m := range held {
					n.sendDirectly(m)
				}
				s.runFor(2 * time.Second)
				for _, transaction := range transactions {
					require.NoError(t, transaction.err)
					require.Equal(t, []string{"SELECT 1", "t"}, transaction.responses[0].fields)
				}
			}
			require.NoError(t, s.failure)
		})
	}
}
