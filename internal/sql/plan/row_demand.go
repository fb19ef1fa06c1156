package plan

import (
	"math"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// rowDemand connects the adaptiveScan that starts a query with the Sort and the Limit above it, through three registers. The zero
// value belongs to a query that needs all rows, in any order.
type rowDemand struct {
	isAllocated, isLimited, isOrdered, needsOneRow bool
	// endRegister is rowWindow.endRegister. receivedRegister counts the rows that have reached a Sort which retains only that many.
	// sortedRegister is true if the scan has chosen a sorted candidate.
	endRegister, receivedRegister, sortedRegister int
}

// allocateDemand returns the rowDemand of the query of order, which then maintains it.
func (order *ordering) allocateDemand(b *compiler) rowDemand {
	if !order.demand.isAllocated {
		*order.demand = rowDemand{
			isAllocated: true, isLimited: order.isLimited, isOrdered: len(order.keys) > 0, needsOneRow: order.needsOneRow,
			endRegister: b.newTemporary(int8Type).register, receivedRegister: b.newTemporary(int8Type).register, sortedRegister: b.newTemporary(boolType).register,
		}
	}
	return *order.demand
}

// getNeededCount returns the number of first rows that the query uses.
func (d *rowDemand) getNeededCount(c *eval.Context) int64 {
	switch {
	case d.needsOneRow:
		return 1
	case d.isLimited:
		return c.Row[d.endRegister].GetInt()
	}
	return math.MaxInt64
}

func (d *rowDemand) getReceivedCount(c *eval.Context) int64 {
	if !d.isAllocated {
		return 0
	}
	return c.Row[d.receivedRegister].GetInt()
}

func (d *rowDemand) countReceivedRow(c *eval.Context) {
	if d.isAllocated {
		c.Row[d.receivedRegister] = value.NewInt(d.getReceivedCount(c) + 1)
	}
}

// startRun precedes each run of the input of the query.
func (d *rowDemand) startRun(c *eval.Context) {
	if d.isAllocated {
		c.Row[d.receivedRegister], c.Row[d.sortedRegister] = value.NewInt(0), value.NewBool(false)
	}
}

func (d *rowDemand) markSorted(c *eval.Context) { c.Row[d.sortedRegister] = value.NewBool(true) }

func (d *rowDemand) isSorted(c *eval.Context) bool {
	return d.isAllocated && c.Row[d.sortedRegister].GetBool()
}
