package sql

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/workload"
)

func TestEverySystemRelationCanBeRead(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(workload.RidesSQL)
	d.mustExecute("CREATE TABLE log (id serial, line text DEFAULT 'a'); CREATE ROLE alice LOGIN PASSWORD 'secret' IN ROLE domicile_erase")
	listing := runCase(d, "SELECT table_schema || '.' || table_name FROM information_schema.tables WHERE table_schema ~ '^(pg_|information)'")
	names := regexp.MustCompile(`(?m)^> (\S+)$`).FindAllStringSubmatch(listing, -1)
	require.Greater(t, len(names), 50, listing)
	for _, name := range names {
		output := runCase(d, "SELECT * FROM "+name[1])
		assert.Regexp(t, `\nSELECT \d+$`, output, name[1])
		assert.NotContains(t, output, "SCRAM", name[1])
	}
}

func TestOversizedConstructsAreRefused(t *testing.T) {
	d := newTestDatabase(t)
	repeatNumbered := func(format string, count int) string {
		var text strings.Builder
		for i := range count {
			fmt.Fprintf(&text, format, i+1, i)
		}
		return text.String()
	}
	nest := func(prefix, suffix string) string {
		return "SELECT " + strings.Repeat(prefix, 5000) + "1" + strings.Repeat(suffix, 5000)
	}
	for name, text := range map[string]string{
		"arrays":          nest("ARRAY[", "]"),
		"array queries":   nest("ARRAY(SELECT ", ")"),
		"subscripts":      nest("(", ")[1]"),
		"windows":         nest("rank() OVER (ORDER BY ", ")"),
		"recursion":       nest("(WITH RECURSIVE t AS (SELECT 1 UNION SELECT ", ") TABLE t)"),
		"chained queries": "WITH t0 AS (SELECT)" + repeatNumbered(", t%d AS (SELECT FROM t%d)", 2000) + " SELECT FROM t2000",
		"chained windows": "SELECT 1 WINDOW w0 AS ()" + repeatNumbered(", w%d AS (w%d)", 100),
		"many windows":    "SELECT 1" + repeatNumbered(", rank() OVER (ORDER BY %d, %d)", 100),
		"many functions":  "SELECT 1" + repeatNumbered(", generate_series(%d, %d)", 100),
	} {
		assert.Regexp(t, "^ERROR 54000", runCase(d, text), name)
	}
}
