package client

import (
	"context"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/check/history"
)

const (
	tablePrefix = "scratch_"
	indexPrefix = "items_by_size_"
	maxDDLDelay = time.Second
)

// runDDL changes the schema under the other clients, and checks the change through another gateway.
func (c *client) runDDL(ctx context.Context) {
	id := c.allocateID()
	switch c.random.IntN(3) {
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
	}
	c.sleepUpTo(maxDDLDelay)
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
