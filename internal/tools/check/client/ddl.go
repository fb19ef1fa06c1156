package client

import (
	"context"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

const (
	tablePrefix = "scratch_"
	indexPrefix = "items_by_size_"
	maxDDLDelay = time.Second
)

// runDDL changes the schema under the other clients, and checks the change through another gateway.
func (c *client) runDDL(ctx context.Context) {
	id := c.allocateID()
	switch c.random.IntN(6) {
	case 0:
		if c.runDefinition(ctx, history.KindChange, "", formatRoutines(id)) {
			c.moveToAnotherGateway(ctx)
			c.compareValue(ctx, "SELECT get_version()", id)
		}
	case 1:
		name := fmt.Sprint(indexPrefix, id)
		if c.runDefinition(ctx, history.KindCreate, name, "CREATE INDEX "+name+" ON items (home, size)") {
			for range 2 * len(c.regions) {
				c.compareIndex(ctx, choose(c.random, c.regions...), "size")
			}
			c.sleepUpTo(maxDDLDelay)
			c.runDefinition(ctx, history.KindDrop, name, "DROP INDEX "+name)
		}
	case 2:
		name := fmt.Sprint(tablePrefix, id)
		if c.runDefinition(ctx, history.KindCreate, name, "CREATE TABLE "+name+" (home region, id bigint, PRIMARY KEY (home, id))") {
			c.moveToAnotherGateway(ctx)
			insert := newStatement("INSERT INTO "+name+" VALUES ($1, $2)", c.chooseHome(), id)
			if c.runOperation(ctx, &history.Operation{Kind: history.KindChange, Form: history.FormStatement}, insert) {
				c.compareValue(ctx, "SELECT max(id) FROM "+name, id)
			}
			c.runDefinition(ctx, history.KindDrop, name, "DROP TABLE "+name)
		}
	case 3:
		c.alterItems(ctx, id)
	case 4:
		c.runMigration(ctx, id)
	case 5:
		c.runFailingMigration(ctx, id)
	}
	c.sleepUpTo(maxDDLDelay)
}

// alterItems adds a column and a constraint to a table that other clients write, and drops both. Every
// row must have the default, whether it was written before, during or after the change.
func (c *client) alterItems(ctx context.Context, id int64) {
	column := fmt.Sprint("extra_", id)
	if !c.runDefinition(ctx, history.KindChange, "", fmt.Sprintf("ALTER TABLE items ADD COLUMN %s bigint NOT NULL DEFAULT %d", column, id)) {
		return
	}
	c.moveToAnotherGateway(ctx)
	c.runDefinition(ctx, history.KindChange, "", fmt.Sprintf("ALTER TABLE items ADD CHECK (%s > size - %d)", column, itemValueCount))
	c.compareValue(ctx, fmt.Sprintf("SELECT count(*) FROM items WHERE home = '%s' AND %s IS DISTINCT FROM %d", c.chooseHome(), column, id), 0)
	c.runDefinition(ctx, history.KindChange, "", "ALTER TABLE items DROP COLUMN "+column)
}

// runMigration creates, loads and alters a table in one transaction, and then copies it to a new key.
func (c *client) runMigration(ctx context.Context, id int64) {
	name := fmt.Sprint(tablePrefix, id)
	script := fmt.Sprintf("CREATE TABLE %s (home region, old_id bigint); INSERT INTO %[1]s VALUES ('%s', %d); ALTER TABLE %[1]s RENAME old_id TO id", name, c.chooseHome(), id)
	if c.runDefinition(ctx, history.KindCreate, name, script) {
		c.runDefinition(ctx, history.KindChange, "", "ALTER TABLE "+name+" ADD PRIMARY KEY (home, id)")
		c.moveToAnotherGateway(ctx)
		c.compareValue(ctx, "SELECT sum(id)::bigint FROM "+name, id)
		c.runDefinition(ctx, history.KindDrop, name, "DROP TABLE "+name)
	}
}

// runFailingMigration adds a cascading foreign key to rows that other clients delete. One row has no parent, so the
// key never exists, and must delete nothing.
func (c *client) runFailingMigration(ctx context.Context, id int64) {
	name, home := fmt.Sprint(tablePrefix, id), c.chooseHome()
	script := fmt.Sprintf("CREATE TABLE %s (home region, id bigint, PRIMARY KEY (home, id)); INSERT INTO %[1]s SELECT '%s', generate_series(-1, %d)", name, home, itemsPerHome-1)
	if !c.runDefinition(ctx, history.KindCreate, name, script) {
		return
	}
	o := &history.Operation{Kind: history.KindChange, Form: history.FormStatement, IsGlobal: true, ExpectedCode: "23503"}
	c.runOperation(ctx, o, newStatement("ALTER TABLE "+name+" ADD FOREIGN KEY (home, id) REFERENCES items ON DELETE CASCADE"))
	c.compareValue(ctx, "SELECT count(*) FROM "+name, itemsPerHome+1)
	c.runDefinition(ctx, history.KindDrop, name, "DROP TABLE "+name)
}

// runDefinition runs DDL, and reports whether it committed in a session that can be continued.
func (c *client) runDefinition(ctx context.Context, kind history.Kind, name, text string) bool {
	o := &history.Operation{Kind: kind, Form: history.FormStatement, Key: name, IsGlobal: true}
	return c.recordOperation(ctx, o, func(ctx context.Context) error { return c.connection.runText(ctx, text) }) && o.Token != ""
}

func (c *client) moveToAnotherGateway(ctx context.Context) {
	c.disconnect()
	c.reconnect(ctx)
}

func (c *client) compareValue(ctx context.Context, query string, expected int64) {
	o := &history.Operation{Kind: history.KindCompare, Form: history.FormStatement, Key: query, Results: []string{"", fmt.Sprint(expected)}}
	c.runOperation(ctx, o, newStatement(query).withValue(&o.Results[0]))
}
