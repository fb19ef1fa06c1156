package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/admission"
)

// timedOutRoundTrip stands for the duration of a round for a read index that has not ended in time.
const timedOutRoundTrip = 800 * time.Millisecond

// MeasureExecutionLag returns a Sample with the fields that concern the executor. The age of the frontier would also include
// the log's commit latency, which no refusal at this node shortens.
func (g *Gateway) MeasureExecutionLag() admission.Sample {
	health, lag := g.getHomeHealth(g.region), time.Duration(0)
	if g.Admission.HasManyCalls() {
		// Writes need no read index, so there may be no newer one for the next sample.
		requestedAt := g.ReadClock()
		g.Reads.RequestIndex(requestedAt, txn.NewHomeSet(g.region), func(index readclient.ReadIndex) {
			roundTrip := g.ReadClock().Sub(requestedAt)
			if index == nil {
				roundTrip = timedOutRoundTrip
			}
			g.Admission.Log.SetRoundTrip(roundTrip)
		})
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

// sealWatch measures a record's wait for its position. It is zero unless the record is for the own home alone.
type sealWatch struct {
	submission  admission.Submission
	submittedAt txn.Time
}

func (g *Gateway) startSealWatch(homes txn.HomeSet) sealWatch {
	if homes != txn.NewHomeSet(g.region) {
		return sealWatch{}
	}
	return sealWatch{g.Admission.Log.BeginSubmission(), g.ReadClock()}
}

func (g *Gateway) finishSealWatch(watch sealWatch, outcome *shard.Outcome) {
	if watch != (sealWatch{}) {
		// The leader's clock may be ahead of this node's.
		sealedAt := min(outcome.Position.Time, g.ReadClock())
		g.Admission.Log.EndSubmission(watch.submission, outcome.Status == shard.StatusCommitted, sealedAt.Sub(watch.submittedAt))
	}
}

// yieldToRequests follows a page of a client's scan, a backup or an index build. The scans of a purge never yield.
func (c *requestContext) yieldToRequests(pace *admission.ScanPace) error {
	if pause := pace.AddPage(c.gateway.Now(), c.gateway.Admission.IsOverloaded()); pause > 0 {
		return c.sleep(pause)
	}
	return nil
}
