package sql

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
)

// joinStatements returns format for each number below count.
func joinStatements(count int, format string) string {
	statements := make([]string, count)
	for number := range statements {
		statements[number] = fmt.Sprintf(format, number)
	}
	return strings.Join(statements, "; ")
}

func TestMigrationCompilesOnlyTheViewsThatItAffects(t *testing.T) {
	const viewCount, functionCount = 40, 10
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE trips (id int PRIMARY KEY); CREATE FUNCTION get_fare(n int) RETURNS int LANGUAGE sql AS 'SELECT n'")
	d.mustExecute(joinStatements(viewCount, "CREATE VIEW report_%d AS SELECT id FROM trips") + "; CREATE VIEW fares AS SELECT get_fare(id) FROM trips")
	countCompilations := func(migration string) (count int) {
		c := d.loadCatalog()
		x := d.gateway.acquireExecution(c, d.cloneStore(d.home), eval.Replay)
		x.Role = d.role
		for text := range strings.SplitSeq(migration, "; ") {
			result, err := ddl.Execute(&x.Context, ddl.Request{
				Text: text, Catalog: x.Catalog, Committed: c, ValidateRoutine: x.validateRoutine,
				DescribeView: func(c *catalog.Catalog, view *catalog.View) (plan.ViewDescription, error) {
					count++
					return x.describeView(c, view)
				},
			})
			require.NoError(t, err, text)
			x.Catalog = result.Catalog
		}
		return count
	}
	require.Zero(t, countCompilations(joinStatements(functionCount, "CREATE FUNCTION add_%d(n int) RETURNS int LANGUAGE sql AS 'SELECT n + n'")))
	require.Equal(t, 1, countCompilations("CREATE OR REPLACE FUNCTION get_fare(n int) RETURNS int LANGUAGE sql AS 'SELECT n + n'"))
	require.Equal(t, viewCount+1, countCompilations("DROP TABLE trips CASCADE"))
}

// A long literal is cheap to compile, and counts like any other text.
func TestExpansionOfViewsIsBounded(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE VIEW long_text AS SELECT length('" + strings.Repeat("x", 1<<20) + "') AS n")
	readRepeatedly := func(count int) string {
		return "SELECT " + strings.Repeat("(SELECT n FROM long_text) + ", count) + "0 AS n"
	}
	require.Contains(t, d.executeScript(readRepeatedly(9)), "ERROR 54000: statement expands views to more than")
	require.Contains(t, d.executeScript(joinStatements(5, "CREATE VIEW twice_%d AS "+readRepeatedly(2))), "ERROR 54000: the transaction has too much DDL")
}
