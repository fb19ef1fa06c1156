package sql

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

func TestPreparedDDLRetainsNoCatalog(t *testing.T) {
	statements, err := parser.Parse("CREATE TABLE t (id int)")
	require.NoError(t, err)
	c := catalog.NewEmpty()
	retained := weak.Make(c)
	prepared, err := NewEngine(testRegions).Prepare(c, statements[0], nil)
	require.NoError(t, err)
	runtime.GC()
	require.Nil(t, retained.Value())
	runtime.KeepAlive(prepared)
}

func TestDDLOfOneTransactionIsLimited(t *testing.T) {
	t.Parallel()
	for format, allowedCount := range map[string]int{"CREATE TABLE t%d (id bigserial PRIMARY KEY, name text UNIQUE);": 1400, "CREATE SEQUENCE s%d;": 5000} {
		var script strings.Builder
		for i := range allowedCount * 5 / 4 {
			fmt.Fprintf(&script, format, i)
		}
		run := newTestDatabase(t).runStatements(script.String(), Reconnaissance)
		require.True(t, sqlerr.HasCode(run.err, sqlerr.ProgramLimitExceeded), "%s: %v", format, run.err)
		require.GreaterOrEqual(t, len(run.results), allowedCount, format)
	}
}
