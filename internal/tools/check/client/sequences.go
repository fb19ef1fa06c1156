package client

import (
	"context"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// drawSequenceValue compares currval with the last value that the committed attempt of a routine has drawn.
func (c *client) drawSequenceValue(ctx context.Context) {
	const query = "SELECT currval('draws_id_seq')"
	o := &history.Operation{Kind: history.KindCompare, Form: history.FormStatement, Key: query, Results: make([]string, 2)}
	draw := newStatement("SELECT draw_id($1)", c.chooseHome()).withValue(&o.Results[1])
	if c.runOperation(ctx, &history.Operation{Kind: history.KindChange, Form: history.FormRoutine}, draw) {
		c.runOperation(ctx, o, newStatement(query).withValue(&o.Results[0]))
	}
}
