package pgwire

import (
	"regexp"
	"strings"

	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

const caughtInsertPrefix = "CREATE OR REPLACE FUNCTION pg_temp.testfunc("

// caughtInsertPattern matches the rest of the query with which Sequelize's findOrCreate inserts a row. It captures the table,
// the INSERT, and the returned columns.
var caughtInsertPattern = regexp.MustCompile(`(?s)^OUT response ("[^"]+"(?:\."[^"]+")?), OUT sequelize_caught_exception text\) RETURNS RECORD AS \$func_\w+\$ ` +
	`BEGIN (INSERT INTO .+) RETURNING \* INTO response; EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS sequelize_caught_exception = PG_EXCEPTION_DETAIL; ` +
	`END \$func_\w+\$ LANGUAGE plpgsql; SELECT (\(testfunc\.response\)\..+), testfunc\.sequelize_caught_exception FROM pg_temp\.testfunc\(\); ` +
	`DROP FUNCTION IF EXISTS pg_temp\.testfunc\(\);?$`)

// rewriteCaughtInsert returns the INSERT with sql.CaughtInsertAlias that has the effect of query, or "" if query is not that of
// findOrCreate. Creating its temporary function would send the row's values, personal ones included, to every region.
func rewriteCaughtInsert(query string) string {
	rest, hasPrefix := strings.CutPrefix(query, caughtInsertPrefix)
	if !hasPrefix {
		return ""
	}
	match := caughtInsertPattern.FindStringSubmatch(rest)
	if match == nil {
		return ""
	}
	target := "INSERT INTO " + match[1]
	source, isSameTable := strings.CutPrefix(match[2], target+" ")
	if !isSameTable {
		return ""
	}
	return target + " AS " + parser.QuoteIdentifier(sql.CaughtInsertAlias) + " " + source +
		" RETURNING " + strings.ReplaceAll(match[3], "(testfunc.response).", "") + ", NULL::text AS sequelize_caught_exception"
}

// runCaughtInsert runs insert, a result of rewriteCaughtInsert, with the responses of the original query.
func (c *connection) runCaughtInsert(insert string) error {
	c.output.appendCommandComplete("CREATE FUNCTION")
	err := c.handleQuery(insert)
	if err == nil {
		c.output.appendCommandComplete("DROP FUNCTION")
	}
	return err
}
