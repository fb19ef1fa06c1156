package statementstats

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/parser"
)

func TestRedactTextKeepsQuotedNamesAndNoLiteral(t *testing.T) {
	for text, expected := range map[string]string{
		`SELECT a FROM "driver's log" WHERE b = 'secret'`:                `SELECT a FROM "driver's log" WHERE b = $1`,
		`SELECT "$ amount" FROM t WHERE b = 4711`:                        `SELECT "$ amount" FROM t WHERE b = $1`,
		`ALTER TABLE "a""'s 2nd" ADD b int DEFAULT 4711`:                 `ALTER TABLE "a""'s 2nd" ADD b int DEFAULT ...`,
		`ALTER TABLE "a'" ADD b text DEFAULT '"secret'`:                  `ALTER TABLE "a'" ADD b text DEFAULT ...`,
		`ALTER TABLE t /* " */ ADD b text DEFAULT 'secret' /* " */`:      `ALTER TABLE t ADD b text DEFAULT ...`,
		`COMMENT ON TABLE "$" IS $x$"secret$x$`:                          `COMMENT ON TABLE "$" IS ...`,
		`CREATE TABLE t (a text CHECK ("a"<>'secret'), "b" int)`:         `CREATE TABLE t (a text CHECK ("a"<> ...`,
		`CREATE TABLE t (a int CHECK ("a">-4711), "b" text DEFAULT 'x')`: `CREATE TABLE t (a int CHECK ("a"> ...`,
	} {
		statements, err := parser.Parse(text)
		require.NoError(t, err, text)
		assert.Equal(t, expected, RedactText(statements[0]))
	}
}
