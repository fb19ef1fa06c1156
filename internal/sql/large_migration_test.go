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
	var script strings.Builder
	for i := range 2000 {
		fmt.Fprintf(&script, "CREATE TABLE t%d (id bigserial PRIMARY KEY);", i)
	}
	run := newTestDatabase(t).runStatements(script.String(), Reconnaissance)
	require.True(t, sqlerr.HasCode(run.err, sqlerr.ProgramLimitExceeded), "%v", run.err)
	require.GreaterOrEqual(t, len(run.results), 1400)
}
