package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// GetRoundTrip returns the measured round trip to the region that sequences home, or 0.
func (x *Executor) GetRoundTrip(home txn.Home) time.Duration {
	return x.delays.getDelay(home).roundTrip
}

// CountTransactions returns the number of distinct transactions in q, which may be nil.
func (q *ZoneQuarantine) CountTransactions() int {
	if q == nil {
		return 0
	}
	positions := map[txn.Position]struct{}{}
	for _, part := range q.Parts {
		for _, position := range part.Positions {
			positions[position] = struct{}{}
		}
	}
	return len(positions)
}
