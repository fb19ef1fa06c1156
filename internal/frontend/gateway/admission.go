package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/frontend/admission"
)

// MeasureExecutionLag returns a Sample with the fields that concern the executor. The age of the frontier would also include
// the log's commit latency, which no refusal at this node shortens.
func (g *Gateway) MeasureExecutionLag() admission.Sample {
	health, lag := g.getHomeHealth(g.region), time.Duration(0)
	// The lag of a silent home is that of an election or a lost quorum, and no sign of load.
	if health.Silence < maxSilence {
		lag = max(g.Reads.GetNewestIndex().Time.Sub(g.getFrontier(g.region).Time), 0)
	}
	return admission.Sample{ExecutionLag: lag, IsPaused: health.IsPaused}
}

// admitWrite precedes the first execution of a transaction that may write. The gateway's own work is bounded, and always admitted.
func (s *session) admitWrite() error {
	if !s.isClient || s.settings.IsReadOnly {
		return nil
	}
	return s.gateway.Admission.CheckWrite()
}
