package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/frontend/admission"
)

// MeasureExecutionLag returns a Sample with the fields that concern the executor. The age of the frontier would also include
// the log's commit latency, which no refusal at this node shortens.
func (g *Gateway) MeasureExecutionLag() admission.Sample {
	health, lag := g.getHomeHealth(g.region), time.Duration(0)
	if g.Admission.HasManyCalls() {
		// Writes need no read index, so there may be no newer one for the next sample.
		g.Reads.RequestIndex(g.ReadClock(), txn.NewHomeSet(g.region), func(readclient.ReadIndex) {})
	}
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

// yieldToRequests follows a page of a client's scan, a backup or an index build. The scans of a purge never yield.
func (c *requestContext) yieldToRequests(pace *admission.ScanPace) error {
	if pause := pace.AddPage(c.gateway.Now(), c.gateway.Admission.IsOverloaded()); pause > 0 {
		return c.sleep(pause)
	}
	return nil
}
