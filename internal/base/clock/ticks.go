package clock

import (
	"context"
	"iter"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// IterateTicks yields the process clock at each multiple of interval, until ctx ends. Loops that use it
// wake together with each other and with the logs, so an idle process wakes less often.
func IterateTicks(ctx context.Context, interval time.Duration) iter.Seq[txn.Time] {
	return func(yield func(txn.Time) bool) {
		for ctx.Err() == nil && yield(ReadProcessClock()) {
			now := ReadProcessClock()
			time.Sleep(now.GetNextMultiple(interval).Sub(now))
		}
	}
}
