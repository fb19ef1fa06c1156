package plan_test

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/test/pgtest"
)

var (
	seedFlag           = flag.Uint64("seed", 1, "seed of the statements that are compared with PostgreSQL")
	statementCountFlag = flag.Int("statements", 1500, "number of random statements to compare with PostgreSQL")
)

// comparison runs statements on this package and on stock PostgreSQL.
type comparison struct {
	*database
	connection *pgconn.PgConn
}

func readTestFile(t testing.TB, name string) string {
	content, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return string(content)
}

func newComparison(t *testing.T, url string, keepsLiterals bool) *comparison {
	connection, err := pgconn.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, connection.Conn().Close()) })
	schema := readTestFile(t, "schema.sql")
	_, err = connection.Exec(t.Context(), "SET jit = off;"+schema).ReadAll()
	require.NoError(t, err)
	d := newDatabase(t, schema)
	d.keepsLiterals = keepsLiterals
	return &comparison{d, connection}
}

func (c *comparison) queryReference(text string) outcome {
	reader := c.connection.ExecParams(c.t.Context(), text, nil, nil, nil, nil)
	var expected outcome
	for _, field := range reader.FieldDescriptions() {
		expected.columns = append(expected.columns, formatColumn(field.Name, field.DataTypeOID, field.TypeModifier))
	}
	result := reader.Read()
	if failure, isSQLError := errors.AsType[*pgconn.PgError](result.Err); isSQLError {
		return outcome{err: sqlerr.New(sqlerr.Code(failure.Code), "%s", failure.Message)}
	}
	require.NoError(c.t, result.Err)
	expected.rowCount = result.CommandTag.RowsAffected()
	for _, row := range result.Rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			if cells[i] = string(cell); cell == nil {
				cells[i] = "NULL"
			}
		}
		expected.rows = append(expected.rows, strings.Join(cells, "|"))
	}
	return expected
}

// compareStatement requires equal outcomes, and returns PostgreSQL's. An ORDER BY must be total.
func (c *comparison) compareStatement(text string) outcome {
	expected, actual := c.queryReference(text), c.execute(text)
	if node, err := parser.ParseTree(text); err == nil && len(node.GetSelectStmt().GetSortClause()) == 0 {
		slices.Sort(expected.rows)
		slices.Sort(actual.rows)
	}
	if expected.String() != actual.String() || !slices.Equal(expected.columns, actual.columns) || expected.rowCount != actual.rowCount {
		c.t.Errorf("%s\nexpected %d %v %.600s (%v)\nactual   %d %v %.600s (%v)", text,
			expected.rowCount, expected.columns, expected, expected.err, actual.rowCount, actual.columns, actual, actual.err)
	}
	return expected
}

func TestAgainstPostgreSQL(t *testing.T) {
	server := pgtest.Start(t)
	for name, keepsLiterals := range map[string]bool{"parameters": false, "literals": true} {
		listedURL, randomURL := server.CreateDatabase(), server.CreateDatabase()
		t.Run("listed statements with "+name, func(t *testing.T) {
			t.Parallel()
			c := newComparison(t, listedURL, keepsLiterals)
			for line := range strings.SplitSeq(readTestFile(t, "statements.sql"), "\n") {
				if line != "" && !strings.HasPrefix(line, "--") {
					c.compareStatement(line)
				}
			}
		})
		t.Run("random statements with "+name, func(t *testing.T) {
			t.Parallel()
			c := newComparison(t, randomURL, keepsLiterals)
			g := &generator{Rand: rand.New(rand.NewPCG(*seedFlag, uint64(len(name))))}
			nonEmptyCount := 0
			for i := 0; i < *statementCountFlag && !t.Failed(); i++ {
				if c.compareStatement(g.generateStatement()).rowCount > 0 {
					nonEmptyCount++
				}
			}
			assert.Greater(t, nonEmptyCount, *statementCountFlag/3, "too few statements have rows")
		})
	}
}
