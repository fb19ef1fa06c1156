package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

const heavySchema = `
	CREATE TABLE wide (home region, k bigint, id bigint, tag bigint, payload text, PRIMARY KEY (home, k, id));
	CREATE TABLE deep (home region, k bigint, id bigint, tag bigint, payload text, PRIMARY KEY (home, k, id));
	CREATE TABLE narrow (home region, k bigint, id bigint, tag bigint, payload text, PRIMARY KEY (home, k, id));
	CREATE TABLE scratch (home region, k bigint, id bigint, tag bigint, payload text, PRIMARY KEY (home, k, id));
	CREATE TABLE totals (home region, id bigint, total numeric, PRIMARY KEY (home, id));
	CREATE PROCEDURE rewrite_rows(row_count bigint, width int) LANGUAGE plpgsql AS $$ BEGIN
		FOR i IN 1..row_count LOOP
			INSERT INTO scratch VALUES ('eu', -i, 0, 0, repeat('r', width)) ON CONFLICT (home, k, id) DO UPDATE SET payload = excluded.payload;
		END LOOP;
	END $$;
	CREATE FUNCTION sum_powers(call_count bigint) RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE total numeric := 0; BEGIN
		FOR i IN 1..call_count LOOP total := total + power(1.0001, 10000 + i); END LOOP;
		RETURN total;
	END $$;
	CREATE FUNCTION recurse(payload text, depth bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
		IF depth = 0 THEN RETURN length(payload); END IF;
		RETURN recurse(payload || 'x', depth - 1);
	END $$`

// heavyTable has rows 1 to rowCount, whose partition column is id % partitionCount.
type heavyTable struct {
	name                               string
	rowCount, rowBytes, partitionCount int
}

// heavyGenerator draws statements over tables of about tableBytes each.
type heavyGenerator struct {
	random     *rand.Rand
	tableBytes int
}

func (g heavyGenerator) listTables() []heavyTable {
	return []heavyTable{{"wide", g.tableBytes / 10_000, 10_000, 1 << 30}, {"deep", g.tableBytes / 4000, 1000, 1}, {"narrow", g.tableBytes / 1000, 10, 64}}
}

// listLoadStatements returns the statements that fill the tables.
func (g heavyGenerator) listLoadStatements() (statements []string) {
	for _, table := range g.listTables() {
		for first, count := 1, (16<<20)/(table.rowBytes+300); first <= table.rowCount; first += count {
			statements = append(statements, fmt.Sprintf("INSERT INTO %s SELECT 'eu', i %% %d, i, i, rpad('', %d, md5(i::text)) FROM generate_series(%d, %d) i",
				table.name, table.partitionCount, table.rowBytes, first, min(first+count-1, table.rowCount)))
		}
	}
	return statements
}

// drawSize returns a number from 1 to limit. Each of the highest 6 binary magnitudes is equally likely.
func (g heavyGenerator) drawSize(limit int) int {
	return 1 + (limit/2+g.random.IntN(limit/2+1))>>g.random.IntN(6)
}

// drawStatements returns the statements of one transaction, to be sent one by one. If hasTotal is set, it inserts the
// row id of totals.
func (g heavyGenerator) drawStatements(id int) (kind string, statements []string, hasTotal bool) {
	table := g.listTables()[g.random.IntN(3)]
	rowCount, width := g.drawSize(table.rowCount), []int{100, 10_000, 100_000, 4_000_000}[g.random.IntN(4)]
	writtenCount := g.drawSize(g.tableBytes / 8 / (width + 200))
	filter := fmt.Sprintf("home = 'eu' AND k <= %d", rowCount*min(table.partitionCount, table.rowCount)/table.rowCount)
	if table.partitionCount == 1 {
		filter = fmt.Sprintf("home = 'eu' AND k = 0 AND id <= %d", rowCount)
	}
	rows, total := table.name+" WHERE "+filter, fmt.Sprintf("INSERT INTO totals SELECT 'eu', %d, ", id)
	texts := map[string]string{
		"aggregate":        total + "count(*) FROM " + rows,
		"sorted write":     total + "count(*) FROM (SELECT payload FROM " + rows + " ORDER BY payload OFFSET 1) s",
		"unindexed update": fmt.Sprintf("UPDATE %s SET tag = tag WHERE %s AND tag = 1", table.name, filter),
		"bulk update":      fmt.Sprintf("UPDATE %s SET tag = id WHERE %s RETURNING payload", table.name, filter),
		"bulk insert":      fmt.Sprintf("INSERT INTO scratch SELECT 'eu', i, %d, 0, repeat('w', %d) FROM generate_series(1, %d) i", id, width, writtenCount),
		"bulk delete":      fmt.Sprintf("DELETE FROM scratch WHERE home = 'eu' AND k BETWEEN 0 AND %d", writtenCount),
		"loop":             fmt.Sprintf("CALL rewrite_rows(%d, %d)", writtenCount, width),
		"powers":           total + fmt.Sprintf("sum_powers(%d)", g.drawSize(g.tableBytes>>14)),
		"regexp":           total + "count(*) FROM " + rows + " AND payload ~ '(a|b)+[0-9]{4}z'",
		"recursion":        total + fmt.Sprintf("recurse(repeat('x', %d), %d)", g.drawSize(g.tableBytes>>6), g.drawSize(200)),
		"sorted read":      "SELECT payload FROM " + rows + " ORDER BY payload OFFSET 100000000",
		"grouped read":     "SELECT length(string_agg(payload, '')) FROM " + rows + " GROUP BY id % 64",
		"cursors": fmt.Sprintf("BEGIN;DECLARE a CURSOR FOR SELECT * FROM %[1]s ORDER BY tag DESC;DECLARE b CURSOR FOR SELECT * FROM %[1]s;FETCH 2 FROM a;"+
			"SELECT pg_sleep(%[2]g);SELECT count(*) FROM scratch;COMMIT", rows, float64(g.drawSize(g.tableBytes>>16))/1000),
	}
	kinds := slices.Sorted(maps.Keys(texts))
	kind = kinds[g.random.IntN(len(kinds))]
	return kind, strings.Split(texts[kind], ";"), strings.HasPrefix(texts[kind], total)
}
