package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	modelGatewayCount = 10
	// The log seals recordsPerStep records in each modelStep.
	modelStep      = time.Millisecond
	recordsPerStep = 50
)

type modelRecord struct {
	gateway               *Controller
	submission            Submission
	submittedAt, sealedAt time.Duration
}

// modelLog is a serial stage that all gateways share, followed by a commit of commitTime.
type modelLog struct {
	commitTime, now, longestSealDelay          time.Duration
	gateways                                   [modelGatewayCount]Controller
	queued, sealed                             []modelRecord
	offeredCount, committedCount, refusedCount int
}

func (l *modelLog) runLoad(offeredPerStep int, duration time.Duration) {
	l.committedCount, l.refusedCount, l.longestSealDelay = 0, 0, 0
	for end := l.now + duration; l.now < end; l.now += modelStep {
		for range offeredPerStep {
			l.offeredCount++
			if gateway := &l.gateways[l.offeredCount%modelGatewayCount]; gateway.CheckWrite() != nil {
				l.refusedCount++
			} else {
				l.queued = append(l.queued, modelRecord{gateway: gateway, submission: gateway.Log.BeginSubmission(), submittedAt: l.now})
			}
		}
		for range min(recordsPerStep, len(l.queued)) {
			l.queued[0].sealedAt, l.longestSealDelay = l.now, max(l.longestSealDelay, l.now-l.queued[0].submittedAt)
			l.sealed, l.queued = append(l.sealed, l.queued[0]), l.queued[1:]
		}
		for ; len(l.sealed) > 0 && l.now-l.sealed[0].sealedAt >= l.commitTime; l.sealed = l.sealed[1:] {
			record := l.sealed[0]
			record.gateway.Log.EndSubmission(record.submission, true, record.sealedAt-record.submittedAt)
			l.committedCount++
		}
		for i := 0; i < modelGatewayCount && l.now%SampleInterval == 0; i++ {
			l.gateways[i].Observe(Sample{Elapsed: SampleInterval})
		}
	}
}

func TestStandingQueueOfTheLogIsHeldShortAndNeverRunsEmpty(t *testing.T) {
	for _, offeredPerStep := range []int{60, 80, 200} {
		for _, commitTime := range []time.Duration{5 * time.Millisecond, 150 * time.Millisecond} {
			l := modelLog{commitTime: commitTime}
			l.runLoad(offeredPerStep, 10*time.Second)
			l.runLoad(offeredPerStep, 5*time.Second)
			require.Equal(t, 5000*recordsPerStep, l.committedCount, offeredPerStep)
			require.Less(t, l.longestSealDelay, 2*targetSealDelay, offeredPerStep)
			l.runLoad(40, 2*time.Second)
			require.Equal(t, NoLimit, l.gateways[0].GetGuaranteedConcurrency())
		}
	}
}

func TestSlowCommitsWithoutAQueueCauseNoRefusal(t *testing.T) {
	l := modelLog{commitTime: time.Second}
	l.runLoad(45, 10*time.Second)
	require.Zero(t, l.refusedCount)
}
