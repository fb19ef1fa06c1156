package parser

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

func parseOne(t *testing.T, text string) *Statement {
	t.Helper()
	statements, err := Parse(text)
	require.NoError(t, err)
	require.Len(t, statements, 1)
	return statements[0]
}

func formatLiterals(literals []Literal) string {
	typeNames := map[LiteralType]string{UnknownLiteral: "unknown", Int4Literal: "int4", Int8Literal: "int8", NumericLiteral: "numeric"}
	var parts []string
	for _, literal := range literals {
		parts = append(parts, typeNames[literal.Type]+":"+literal.Text)
	}
	return strings.Join(parts, " ")
}

func TestCanonicalText(t *testing.T) {
	for _, c := range []struct{ text, expectedText, expectedLiterals string }{
		{"select /* x */ 'a' -- y\n,\t1;", "select $1 , $2", "unknown:a int4:1"},
		{"select $2, 'é''s', $1", "select $2, $3, $1", "unknown:é's"},
		{"select 2147483647, -2147483648, 2147483648, 9223372036854775808, 1.50, 1e3", "select $1, $2, $3, $4, $5, $6",
			"int4:2147483647 int4:-2147483648 int8:2147483648 numeric:9223372036854775808 numeric:1.50 numeric:1e3"},
		{"select 0x10, -0xFFFFFFFFF, 10_000_000_000, 007", "select $1, $2, $3, $4", "int4:16 int8:-68719476735 int8:10000000000 int4:7"},
		{"select-5, - -(5), a-5, a- -5, -5::int", "select $1, ($2), a- $3, a- $4, - $5::int", "int4:-5 int4:5 int4:5 int4:-5 int4:5"},
		{"select'a'as x, E'b\\n', $q$c$q$, U&'d!0061' UESCAPE '!', 'e'\n'f'", "select $1 as x, $2, $3, $4 , $5",
			"unknown:a unknown:b\n unknown:c unknown:da unknown:ef"},
		{"select null, true, x::numeric(10,2), date'2020-01-01', interval '1' day, timestamp with time zone 'now'",
			"select null, true, x::numeric(10,2), date $1, interval $2 day, timestamp with time zone $3", "unknown:2020-01-01 unknown:1 unknown:now"},
		{"select extract(year from d), extract('day' from d), substring(s for 3)", "select extract(year from d), extract('day' from d), substring(s for $1)", "int4:3"},
		{"select a, sum(b order by 1) from t group by 1 order by 2 limit 3", "select a, sum(b order by $1) from t group by 1 order by 2 limit $2", "int4:1 int4:3"},
		{"select a from t fetch first row only", "select a from t fetch first row only", ""},
		{"select (not a) is null, (a or b) in (c)", "select (not a) is null, (a or b) in (c)", ""},
		{"update t set a = 'x', b = 'x' where c = 'x'", "update t set a = $1, b = $2 where c = $3", "unknown:x unknown:x unknown:x"},
		{"select t.a/10 + 10 from t where a/10 > 0 group by a/10 having a/10 < a/11 order by a/10",
			"select t.a/ $1 + $2 from t where a/ $3 > $4 group by a/ $1 having a/ $1 < a/ $5 order by a/ $1", "int4:10 int4:10 int4:10 int4:0 int4:11"},
		{"select a+1 as k from t group by k having a+1 = b", "select a+ $1 as k from t group by k having a+ $1 = b", "int4:1"},
		{"select a+1 from t group by 1 order by a+1", "select a+ $1 from t group by 1 order by a+ $1", "int4:1"},
		{"select distinct a+1 from t order by a+1", "select distinct a+ $1 from t order by a+ $1", "int4:1"},
		{"select a||'x' from t order by a||'x'", "select a|| $1 from t order by a|| $2", "unknown:x unknown:x"},
		{"explain select p('x')", "explain select p($1)", "unknown:x"},
		{"do $$ begin /* x */ raise notice 'a'; end $$", "DO 'begin raise notice ''a''; end'", ""},
		{"create table t ( /* x */ a int default 1)", "create table t ( a int default 1)", ""},
	} {
		t.Run(c.text, func(t *testing.T) {
			statement := parseOne(t, c.text)
			require.Equal(t, c.expectedText, statement.Text)
			require.Equal(t, c.expectedLiterals, formatLiterals(statement.Literals))
			_, err := ParseTree(statement.Text)
			require.NoError(t, err)
		})
	}
}

func TestScriptIsSplitAndClassified(t *testing.T) {
	statements, err := Parse(`;begin; select ';', $3;; create index on t (a); set a = 1; show a; explain select 1;
		copy t from stdin; deallocate all; discard all; vacuum -- end`)
	require.NoError(t, err)
	var kinds []Kind
	for _, statement := range statements {
		kinds = append(kinds, statement.Kind)
	}
	require.Equal(t, []Kind{Transaction, Query, DDL, Set, Show, Explain, Copy, Deallocate, Discard, Other}, kinds)
	require.Equal(t, "select $4, $3", statements[1].Text)
	require.Equal(t, 3, statements[1].ParameterCount)
	require.Equal(t, "create index on t (a)", statements[2].Text)

	statements, err = Parse(" -- empty")
	require.NoError(t, err)
	require.Empty(t, statements)
}

func TestBadInput(t *testing.T) {
	for text, expectedCode := range map[string]sqlerr.Code{
		"select 'a":                          sqlerr.SyntaxError,
		"select 1 \x00; drop table t":        sqlerr.CharacterNotInRepertoire,
		"select '\xff'":                      sqlerr.CharacterNotInRepertoire,
		`select E'\xff'`:                     sqlerr.CharacterNotInRepertoire,
		"select $0":                          sqlerr.UndefinedParameter,
		"select $65536":                      sqlerr.UndefinedParameter,
		"select b'01'":                       sqlerr.FeatureNotSupported,
		"do language sql 'select 1'":         sqlerr.FeatureNotSupported,
		strings.Repeat(" ", MaxTextLength+1): sqlerr.ProgramLimitExceeded,
	} {
		_, err := Parse(text)
		require.True(t, sqlerr.HasCode(err, expectedCode), "%.30q: %v", text, err)
	}
	_, err := Parse("select 'é' frm from from")
	require.Equal(t, &sqlerr.Error{Code: sqlerr.SyntaxError, Message: `syntax error at or near "from"`, Position: 21}, err)
}

func TestNestingIsBounded(t *testing.T) {
	for _, c := range []struct{ prefix, opening, middle, closing string }{
		{"select ", "(", "1", ")"},
		{"select ", "1+", "1", ""},
		{"select ", "not ", "a", ""},
		{"select ", "", "1", "::int"},
		{"select ", "", "a", " is null"},
		{"select ", "t.and+", "1", ""},
		{"select ", "", "a", " between 1 and 2 is true"},
		{"select ", "f(1,", "1", ")"},
		{"select ", "case when t.end then ", "1", " end"},
		{"select ", "(select ", "1", ")"},
		{"select * from ", "", "t", " join t on a and b"},
		{"", "select 1, 2 union ", "select 1, 2", ""},
		{"", "select 1 end, 2 case union ", "select 1, 2", ""},
		{"", "select 1, 2 as as union ", "select 1, 2", ""},
		{"select * from ", "", "t", " join t on a or t.as"},
	} {
		build := func(depth int) string {
			return c.prefix + strings.Repeat(c.opening, depth) + c.middle + strings.Repeat(c.closing, depth)
		}
		_, err := Parse(build(200))
		require.NoError(t, err, build(2))
		_, err = Parse(build(40_000))
		require.True(t, sqlerr.HasCode(err, sqlerr.ProgramLimitExceeded), "%s: %v", build(2), err)
	}
}

func TestFlatListsAreAccepted(t *testing.T) {
	const count = 20_000
	for _, text := range []string{
		"insert into t values " + strings.Repeat("(-1, null, f(a)),", count) + "(1)",
		"select a in (" + strings.Repeat("1,", count) + "1)",
		"select " + strings.Repeat("a = 1 or ", count) + "a = 1",
		"select case " + strings.Repeat("when a = 1 then b ", count) + "else 1 end",
	} {
		require.Len(t, parseOne(t, text).Literals, count+1)
	}
}

func TestLiteralsAreNeitherCachedNorFormatted(t *testing.T) {
	require.Same(t, parseOne(t, "select $1"), parseOne(t, "select $1"))
	require.NotSame(t, parseOne(t, "select 'canary'"), parseOne(t, "select 'canary'"))
	require.NotContains(t, fmt.Sprint(parseOne(t, "select 'canary'").Literals), "canary")
}

func BenchmarkParse(b *testing.B) {
	for b.Loop() {
		if _, err := Parse("UPDATE accounts SET balance = balance + 17 WHERE home = 'eu' AND id = 42"); err != nil {
			b.Fatal(err)
		}
	}
}
