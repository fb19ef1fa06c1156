package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// stageMeters measures the serial goroutines of a Runner. The turns of a home that the log consumer takes count for the consumer.
type stageMeters struct {
	consumer, checkpointer stagetime.Meter
	homes                  [txn.Global]stagetime.Meter
}

// ListStages returns the totals of each serial goroutine. It never waits for the Executor.
func (r *Runner) ListStages() []stagetime.Reading {
	readings := []stagetime.Reading{r.meters.consumer.GetReading("log_consumer", ""), r.meters.checkpointer.GetReading("checkpoint", "")}
	for home := range r.topology.GetHomes().All() {
		readings = append(readings, r.meters.homes[home].GetReading("home_engine", r.topology.GetHomeName(home)))
	}
	return readings
}

// MeasurePendingCheckpoint returns for how long the checkpoint in progress has been written, or 0.
func (r *Runner) MeasurePendingCheckpoint() time.Duration { return r.meters.checkpointer.MeasureTurn() }
