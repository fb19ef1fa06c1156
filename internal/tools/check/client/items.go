package client

import (
	"context"
	"fmt"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

const (
	itemsPerHome = 40
	// itemValueCount is the number of distinct colors, and of sizes.
	itemValueCount = 4
)

// runItemOperation changes indexed columns, or compares an index with its table.
func (c *client) runItemOperation(ctx context.Context) {
	home, id, value := c.chooseHome(), c.random.Int64N(itemsPerHome), c.random.Int64N(itemValueCount)
	o := &history.Operation{Kind: history.KindChange, Form: history.FormStatement}
	switch c.random.IntN(8) {
	case 0, 1:
		c.runOperation(ctx, o, newStatement(`INSERT INTO items VALUES ($1, $2, $3, $4)
			ON CONFLICT (home, id) DO UPDATE SET color = excluded.color, size = excluded.size`, home, id, value, c.random.Int64N(itemValueCount)))
	case 2:
		c.runOperation(ctx, o, newStatement("DELETE FROM items WHERE home = $1 AND id = $2", home, id))
	case 3:
		c.runOperation(ctx, o, newStatement("UPDATE items SET size = (size + id) % $3 WHERE home = $1 AND color = $2", home, value, itemValueCount))
	default:
		c.compareIndex(ctx, home, choose(c.random, "color", "size"))
	}
}

// compareIndex runs one query twice in a transaction: with a condition that an index on column can
// serve, and with one that it cannot.
func (c *client) compareIndex(ctx context.Context, home, column string) {
	value := c.random.Int64N(itemValueCount)
	o := &history.Operation{
		Kind: history.KindCompare, Form: choose(c.random, history.FormPipeline, history.FormInteractive), ReadMode: c.chooseReadMode(),
		Key: fmt.Sprintf("the index lookup of %s %d in %s", column, value, home), Results: make([]string, 2),
	}
	var statements []*statement
	for i, operand := range []string{column, column + " + 0"} {
		statements = append(statements, newStatement(formatItemQuery(operand), home, value).withConsumer(func(rows [][]string) error {
			o.Results[i] = fmt.Sprint(rows)
			return nil
		}))
	}
	c.runOperation(ctx, o, statements...)
}

func formatItemQuery(operand string) string {
	return "SELECT id, color, size FROM items WHERE home = $1 AND " + operand + " = $2 ORDER BY id + 0"
}
