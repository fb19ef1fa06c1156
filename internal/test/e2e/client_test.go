package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// progressTimeout bounds every wait for something that must happen. It is generous because the tests
// share as few as two cores with several clusters.
const progressTimeout = 2 * time.Minute

// client is one connection, whose methods fail the test on an unexpected result.
type client struct {
	t testing.TB
	*pgx.Conn
}

func connect(t testing.TB, cluster *devtest.Cluster, selector string) client {
	t.Helper()
	connection, err := pgx.Connect(t.Context(), cluster.GetNode(selector).SQLURL+"&statement_timeout=120000")
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.PgConn().Conn().Close() })
	return client{t: t, Conn: connection}
}

func getCode(err error) string {
	if pgError, isPgError := errors.AsType[*pgconn.PgError](err); isPgError {
		return pgError.Code
	}
	return fmt.Sprint(err)
}

// tryQuery returns the rows of the last statement in text, as "a|b;c|d".
func (c client) tryQuery(text string) (string, error) {
	results, err := c.PgConn().Exec(c.t.Context(), text).ReadAll()
	if err != nil {
		return "", err
	}
	var rows []string
	for _, row := range results[len(results)-1].Rows {
		fields := make([]string, len(row))
		for i, field := range row {
			if fields[i] = string(field); field == nil {
				fields[i] = "NULL"
			}
		}
		rows = append(rows, strings.Join(fields, "|"))
	}
	return strings.Join(rows, ";"), nil
}

// queryAvailable is tryQuery, repeated while it is refused with 55R01 outside a transaction. A machine
// that starves a node of CPU makes its home unavailable, and a refusal changes nothing.
func (c client) queryAvailable(text string) (string, error) {
	isRepeatable := c.PgConn().TxStatus() == 'I' && !strings.HasPrefix(text, "BEGIN")
	for deadline, isFirst := time.Now().Add(progressTimeout), true; ; isFirst = false {
		rows, err := c.tryQuery(text)
		if getCode(err) != "55R01" || !isRepeatable || time.Now().After(deadline) {
			return rows, err
		} else if isFirst {
			c.t.Logf("repeating %.80q after a refusal: %v", text, err)
		}
	}
}

func (c client) query(text string) string {
	c.t.Helper()
	rows, err := c.queryAvailable(text)
	require.NoError(c.t, err, text)
	return rows
}

func (c client) requireRows(expected, text string) {
	c.t.Helper()
	require.Equal(c.t, expected, c.query(text), text)
}

func (c client) requireCode(expected, text string) {
	c.t.Helper()
	_, err := c.queryAvailable(text)
	require.Equal(c.t, expected, getCode(err), "%s: %v", text, err)
}

// continueSession makes c see everything that other has written or read.
func (c client) continueSession(other client) {
	c.t.Helper()
	c.query("SET domicile.session_token = '" + other.query("SHOW domicile.session_token") + "'")
}

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(progressTimeout); !isDone(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}
