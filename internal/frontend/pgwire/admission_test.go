package pgwire

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/net/eventloop"
)

type fakeAdmission struct {
	isExpired    atomic.Bool
	refusedCount atomic.Int64
}

func (a *fakeAdmission) IsExpired(eventloop.QueueWait) bool { return a.isExpired.Load() }
func (a *fakeAdmission) RecordRefusal()                     { a.refusedCount.Add(1) }

// Each step is a request and its responses: an SQLSTATE for an error, and the status for ReadyForQuery. A request that starts
// with "!" has queued for too long.
func TestOnlyTheFirstCallOfATransactionIsRefused(t *testing.T) {
	const insert, runUnnamed = "Bind - insert 1|Execute -|Sync", "|Bind - -|Execute -|Sync"
	const setKey, showKey = "Query SET domicile.idempotency_key = 'k'", "Query SHOW domicile.idempotency_key"
	for name, c := range map[string]struct {
		steps            []string
		expectedRowCount int
	}{
		"prepared":     {[]string{"!" + insert, "53000 I", "!Bind - read 1|Execute -|Sync", "53000 I", insert, "I"}, 1},
		"pipelined":    {[]string{"!" + insert + "|" + insert, "53000 I 53000 I", "!Bind - insert 1|Execute -|" + insert, "53000 I"}, 0},
		"not parsed":   {[]string{"!Query select )", "53000 I", "!Query SELECT )" + strings.Repeat(" ", maxStagedInputSize), "53000 I", "!Parse - SELECT )|Sync", "53000 I"}, 0},
		"parsed":       {[]string{"!Query /* comment */ INSERT INTO t VALUES (1)", "53000 I", "!Query BEGIN; INSERT INTO t VALUES (1)", "53000 E"}, 0},
		"unnamed":      {[]string{"Parse - INSERT INTO t VALUES (1)|Sync", "I", "!Parse - SELECT * FROM t" + runUnnamed, "53000 I", runUnnamed[1:], "26000 I"}, 0},
		"new block":    {[]string{"!Query BEGIN", "T", "!" + insert, "53000 E", "!Query SELECT * FROM t", "25P02 E", "!Query ROLLBACK", "I"}, 0},
		"open block":   {[]string{"Query BEGIN", "T", insert, "T", "!" + insert, "T", "!Query COMMIT", "I"}, 2},
		"key of write": {[]string{"!" + setKey, "I", "!Query SELECT * FROM t", "53000 I", showKey, "key=k I", "!" + insert, "53000 I", showKey, "key= I"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var controller fakeAdmission
			g, server := startDirectServer(t, serveRead, func(s *Server) { s.Admission = &controller })
			raw := connectRaw(t, server.url)
			steps := append([]string{"Parse read SELECT * FROM t WHERE id = $1|Parse insert INSERT INTO t VALUES ($1)|Sync", "I"}, c.steps...)
			for ; len(steps) > 0; steps = steps[2:] {
				script, isExpired := strings.CutPrefix(steps[0], "!")
				controller.isExpired.Store(isExpired)
				_, err := raw.Conn.Write(encodeScript(t, script))
				require.NoError(t, err)
				require.Equal(t, steps[1], summarizeResponses(t, raw.Frontend, max(strings.Count(script, "Sync"), 1)), steps[0])
			}
			require.Len(t, g.getRows(), c.expectedRowCount)
			require.EqualValues(t, strings.Count(strings.Join(c.steps, " "), "53000"), controller.refusedCount.Load())
			require.EqualValues(t, controller.refusedCount.Load(), server.Statistics.CountErrorsByCode()["53000"])
		})
	}
}

func summarizeResponses(t *testing.T, frontend *pgproto3.Frontend, syncCount int) string {
	var summary []string
	for syncCount > 0 {
		response, err := frontend.Receive()
		require.NoError(t, err)
		switch m := response.(type) {
		case *pgproto3.ErrorResponse:
			summary = append(summary, m.Code)
		case *pgproto3.DataRow:
			summary = append(summary, "key="+string(m.Values[0]))
		case *pgproto3.ReadyForQuery:
			summary, syncCount = append(summary, string(m.TxStatus)), syncCount-1
		}
	}
	return strings.Join(summary, " ")
}
