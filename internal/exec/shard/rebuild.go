package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// SetRebuildSource sets whether another region is copying this node's checkpoint. It may get earlier ones from the other
// nodes of the zone, so the outbox then keeps the inputs that those have finished with, up to its limit.
func (e *exchanger) SetRebuildSource(isSource bool) { e.isRebuildSource = isSource }

// HasPendingRecord reports whether the log of home has delivered a record that is unfinished in s.
func (s *Snapshot) HasPendingRecord(home txn.Home) bool {
	return slices.ContainsFunc(s.pending, func(record pendingRecord) bool { return record.accepted.Contains(home) })
}
