package node

import (
	"context"
	"maps"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// pendingScrubInterval is also the age from which a record is examined.
const pendingScrubInterval = time.Second

// scrubCopiesInDoubt runs until ctx ends. Every checkpoint stores the section of a record in doubt, so that must lose the
// copies of values that were erased or overwritten below its position.
func (n *node) scrubCopiesInDoubt(ctx context.Context) error {
	nextAttemptTimes := map[txn.Position]txn.Time{}
	for clock.SleepUnlessDone(ctx, pendingScrubInterval) {
		if !n.executor.IsCaughtUp() {
			continue
		}
		now := executor.ReadClock()
		var records map[txn.Position]shard.CopyInDoubt
		n.executor.View(func(x *executor.Executor) { records = x.ListCopiesInDoubt(now.Add(-pendingScrubInterval)) })
		maps.DeleteFunc(nextAttemptTimes, func(_ txn.Position, attemptAt txn.Time) bool { return attemptAt <= now })
		for position, record := range records {
			if nextAttemptTimes[position] != 0 {
				continue
			}
			// An earlier transaction may yet remove a source, and a snapshot can restore the section.
			nextAttemptTimes[position] = now.Add(min(now.Sub(position.Time), n.getPurgeDeadline().GetMaxAbsence()))
			if dead, err := n.gateway.FindDeadCopies(ctx, record, n.findPendingRecord); err == nil && len(dead) > 0 {
				n.executor.Update(func(x *executor.Executor, _ txn.Time) { x.RemovePendingValues(position, dead) })
			}
		}
	}
	return nil
}

func (n *node) findPendingRecord(position txn.Position) (record shard.CopyInDoubt, isFound bool) {
	n.executor.Update(func(x *executor.Executor, _ txn.Time) { record, isFound = x.FindPendingRecord(position) })
	return record, isFound
}
