package eval

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// FillDraw is a result of nextval in the fill of a new column. For currval and lastval, the statement at Order has drawn it.
type FillDraw struct {
	CounterID, Value int64
	Order            catalog.StatementOrder
}

// FillDraws holds the last FillDraw of each sequence, the most recent one last.
type FillDraws []FillDraw

// AddDraw makes draw the most recent one.
func (d *FillDraws) AddDraw(draw FillDraw) {
	*d = append(slices.DeleteFunc(*d, func(earlier FillDraw) bool { return earlier.CounterID == draw.CounterID }), draw)
}

// GetStatementOrder returns the order of the running statement, or of the one whose pending work is running.
func (c *Context) GetStatementOrder() catalog.StatementOrder {
	if c.PendingEnvironment != nil {
		return c.PendingEnvironment.StatementOrder
	}
	return catalog.StatementOrder{Now: c.Now, DefinitionCount: c.DefinitionCount}
}
