package pgwire

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

func formatListQuery(elementCount int) string {
	return "SELECT id FROM t WHERE id IN (0" + strings.Repeat(", 0", elementCount) + ")"
}

func TestParsingIsWithinTheBudget(t *testing.T) {
	url, pool := startBudgetedServer(t)
	client := connectClient(t, url)
	// A parse would report the syntax error.
	text := formatListQuery(20000) + ")"
	requireCode(t, sqlerr.OutOfMemory, executeStatement(t, client, text))
	requireCode(t, sqlerr.OutOfMemory, prepareStatement(t, client, "", text))
	require.Zero(t, pool.GetUsedBytes())
}

func TestStatementsOfABlockAreWithinTheBudget(t *testing.T) {
	url, pool := startBudgetedServer(t)
	client := connectClient(t, url)
	for _, execute := range []func(text string) error{
		func(text string) error { return executeStatement(t, client, text) },
		func(text string) error {
			return client.PgConn().ExecParams(t.Context(), text, nil, nil, nil, nil).Read().Err
		},
	} {
		err := executeStatement(t, client, "BEGIN")
		for i := 0; err == nil && i < 100; i++ {
			err = execute(formatListQuery(2000 + i))
		}
		requireCode(t, sqlerr.OutOfMemory, err)
		require.NoError(t, executeStatement(t, client, "ROLLBACK"))
		require.Zero(t, pool.GetUsedBytes())
	}
}
