package difftest

import (
	"fmt"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// compareProtocolDetails covers the parts of the extended protocol on which JDBC's metadata and calls rely.
func compareProtocolDetails(c *comparison) {
	c.runSetup(`CREATE TABLE shelves (id int PRIMARY KEY, label varchar(9)); CREATE TABLE crates (weight int, shelf_id int);
		CREATE FUNCTION add_one(operand int, OUT total int) LANGUAGE sql AS 'SELECT operand + 1'`)
	c.compare(newSimpleRequest("SELECT * FROM shelves"))
	subject := c.subjects[c.region]
	for _, query := range []string{
		"SELECT *, id AS alias, id + 1, id::bigint, label::text FROM shelves ORDER BY 2",
		"SELECT * FROM shelves LEFT JOIN crates ON id = shelf_id",
		"SELECT label, max(id), rank() OVER () FROM shelves GROUP BY label",
		"WITH w AS (SELECT label, id FROM shelves) SELECT *, (SELECT weight FROM crates) FROM (SELECT DISTINCT * FROM w) s",
		"SELECT id FROM shelves UNION SELECT id FROM shelves",
		"SELECT v.*, g FROM shelves, LATERAL (VALUES (id)) v, add_one(id) g",
		"UPDATE shelves SET label = NULL FROM crates RETURNING label, weight",
		"INSERT INTO crates VALUES (1) RETURNING *, 1",
	} {
		assert.Equal(c.t, c.listColumnSources(c.reference, query), c.listColumnSources(subject, query), query)
	}
	compareAttributeNumbers(c)
	compareEnumParameters(c)
	const voidOID, int4OID = 2278, 23
	for _, query := range []string{"SELECT * FROM add_one($1, $2) AS result", "SELECT add_one($2, $1)", "SELECT * FROM abs($1, $2)"} {
		var results [2][][][]byte
		for i, each := range []*client{c.reference, subject} {
			result := each.pg.ExecParams(c.t.Context(), query, [][]byte{nil, []byte("-4")}, []uint32{voidOID, int4OID}, nil, nil).Read()
			assert.NoError(c.t, result.Err, query)
			results[i] = result.Rows
		}
		assert.Equal(c.t, results[0], results[1], query)
	}
}

// compareAttributeNumbers checks that DDL never gives a column's number to another one, since JDBC caches the names by number.
func compareAttributeNumbers(c *comparison) {
	c.runSetup(`CREATE TABLE payers (legacy int, id int PRIMARY KEY, code int UNIQUE);
		CREATE TABLE payments (legacy int, id int NOT NULL, fare int CHECK (fare > 0), tip serial, payer int REFERENCES payers (code), note text);
		CREATE INDEX ON payments (payer, fare)`)
	for _, change := range []string{
		"ALTER TABLE payments DROP note, ADD toll int DEFAULT 1", "ALTER TABLE payments DROP legacy", "ALTER TABLE payers DROP legacy",
		"ALTER TABLE payments ADD PRIMARY KEY (id)", "TRUNCATE payments", "ALTER TABLE payments DROP toll, DROP fare, ADD fare int UNIQUE",
	} {
		c.runSetup(change)
		const tables = " IN ('payments'::regclass, 'payers'::regclass)"
		for _, query := range []string{
			"SELECT attname, attnum FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped AND attrelid" + tables,
			"SELECT relname, relnatts FROM pg_class WHERE oid" + tables,
			"SELECT adnum FROM pg_attrdef WHERE adrelid" + tables,
			"SELECT indkey::text, pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid" + tables,
			"SELECT conkey, confkey, CASE WHEN contype <> 'c' THEN pg_get_constraintdef(oid) END FROM pg_constraint WHERE conrelid" + tables,
			"SELECT refobjsubid FROM pg_depend WHERE objid = 'payments_tip_seq'::regclass AND refobjid" + tables,
			"SELECT column_name::text, ordinal_position::int FROM information_schema.columns WHERE table_name = 'payments'",
			"SELECT column_name::text, position_in_unique_constraint::int FROM information_schema.key_column_usage WHERE table_name = 'payments'",
		} {
			c.compare(newSimpleRequest(query))
		}
		const query = "SELECT * FROM payments, payers"
		assert.Equal(c.t, c.listColumnSources(c.reference, query), c.listColumnSources(c.subjects[c.region], query), change)
	}
}

// listColumnSources returns the table name and the column number of each field of the RowDescription of query.
func (c *comparison) listColumnSources(server *client, query string) (sources []string) {
	description, err := server.pg.Prepare(c.t.Context(), "", query, nil)
	require.NoError(c.t, err, query)
	for _, field := range description.Fields {
		result := server.pg.ExecParams(c.t.Context(), fmt.Sprint("SELECT relname FROM pg_class WHERE oid = ", field.TableOID), nil, nil, nil, nil).Read()
		require.NoError(c.t, result.Err)
		sources = append(sources, fmt.Sprintf("%s %d", result.Rows, field.TableAttributeNumber))
	}
	return sources
}
