package workload

import (
	"runtime"
	"time"

	"github.com/domicile-db/domicile/internal/net/netbatch"
)

const (
	// replyBatchInterval is how long a reply may wait to be read. The wait is part of the measured latency.
	replyBatchInterval = 400 * time.Microsecond
	// maxReplyRatePerPoller is about a third of what one poller's goroutine can read (journal/benchmark-generator.md).
	maxReplyRatePerPoller = 40_000
)

// startPollers starts enough pollers to read the replies at the offered rate.
func (r *runner) startPollers() error {
	replyRate := 0.0
	for _, source := range r.traffic.sources {
		replyRate += source.rate
	}
	for range min(1+int(replyRate/maxReplyRatePerPoller), runtime.GOMAXPROCS(0)) {
		poller, err := netbatch.NewPoller(netbatch.Config{Interval: replyBatchInterval, DelaysAllSockets: true})
		if err != nil {
			return err
		}
		r.pollers = append(r.pollers, poller)
	}
	return nil
}

func (r *runner) closePollers() {
	for _, poller := range r.pollers {
		_ = poller.Close() // Every reply has been read.
	}
}
