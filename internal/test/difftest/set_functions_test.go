package difftest

import "fmt"

// compareSetFunctions combines set-returning functions in a target list, which give some rows no output, with
// the clauses that PostgreSQL applies before or after them, and with outer queries that use only some columns.
func compareSetFunctions(c *comparison) {
	b := newBuilder(21)
	c.runSetup("CREATE TABLE posts (id int PRIMARY KEY, score int, copy_count int, tags text[], links jsonb)")
	c.runSetup(`INSERT INTO posts SELECT n, n * 5 % 7, nullif(n % 4, 3), (ARRAY['a', 'b', 'c'])[1:nullif(n % 5, 1) - 2],
		CASE WHEN n % 3 = 0 THEN '[1, 2]' ELSE '[]' END::jsonb FROM generate_series(1, 12) n`)
	for range 200 * *scale {
		set := selectOne(b, "unnest(tags)", "generate_series(1, copy_count)", "jsonb_array_elements(links)", "generate_subscripts(tags, 1) + score",
			"unnest(tags) || generate_series(1, copy_count)", "generate_series(1, (SELECT copy_count))")
		order := selectOne(b, "id", "id DESC", "score, id", "score DESC, id", "copy_count, id", "score % 2, -id")
		query := selectOne(b,
			fmt.Sprintf("SELECT id, %s e FROM posts ORDER BY %s", set, order),
			fmt.Sprintf("SELECT id, %s e FROM posts WHERE score > 1 ORDER BY %s, e", set, order),
			fmt.Sprintf("SELECT DISTINCT ON (score) id, %s e FROM posts ORDER BY score, id", set),
			"SELECT id, generate_series(1, row_number() OVER (ORDER BY id) % 3) e FROM posts ORDER BY "+order,
		) + selectOne(b, "", " LIMIT 1", " LIMIT 3", " LIMIT 2 OFFSET 2", " OFFSET 3")
		outer := selectOne(b, "%s", "%s", "SELECT count(*) FROM (%s) s", "SELECT id FROM (%s) s WHERE id > 2", "SELECT e FROM (%s) s",
			"WITH s AS (%s) SELECT sum(id) FROM s", "SELECT EXISTS (%s)")
		c.compare(newSimpleRequest(fmt.Sprintf(outer, query)))
	}
}
