package batchlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A mirror may store batches from after a pause of the log, and be cut off before it reports any of them.
func TestExcerptExcludesPausesFromItsDuration(t *testing.T) {
	const startTime, sealInterval = txn.Time(1_700_000_000_000_000), 100 * time.Millisecond
	for name, test := range map[string]struct {
		// pausedAt is the last seal time before startTime, from which the log seals every sealInterval.
		mirroredTime, pausedAt txn.Time
		expectedDuration       time.Duration
	}{
		"no pause":                       {startTime.Add(-sealInterval), startTime.Add(-sealInterval), 10 * time.Second},
		"no report since the log began":  {0, 0, 9*time.Second + sealInterval},
		"no report since a restart":      {startTime.Add(-time.Hour), startTime.Add(-time.Hour), 9*time.Second + sealInterval},
		"last report 1 s before a pause": {startTime.Add(-9 * time.Second), startTime.Add(-8 * time.Second), 8*time.Second + sealInterval},
	} {
		t.Run(name, func(t *testing.T) {
			l := &Log{keepsExcerpts: true, truncatedTime: test.pausedAt}
			l.tail.MirroredTimes = []txn.Time{test.mirroredTime}
			if test.mirroredTime < test.pausedAt {
				l.excerpts = []excerptBatch{{previousTime: test.mirroredTime, sealTime: test.pausedAt}}
			}
			expectedCount := len(l.excerpts) + int(test.expectedDuration/sealInterval) + 1
			for sealTime := startTime; sealTime <= startTime.Add(time.Minute); sealTime = sealTime.Add(sealInterval) {
				l.excerpts = append(l.excerpts, excerptBatch{previousTime: l.truncatedTime, sealTime: sealTime})
				excerpts, err := l.collectExcerpts(0)
				require.NoError(t, err)
				l.excerpts, l.truncatedTime = excerpts, sealTime
			}
			require.Equal(t, test.expectedDuration, l.excerpts[len(l.excerpts)-1].sealTime.Sub(startTime))
			require.Len(t, l.excerpts, expectedCount)
			require.Equal(t, time.Minute-test.expectedDuration, l.MeasureGap())
		})
	}
}

// The region that is further behind can replay the other region's excerpt too.
func TestOverlappingExcerptsAreNotAGap(t *testing.T) {
	l := &Log{keepsExcerpts: true}
	for range 2 * ExcerptDuration / time.Second {
		l.excerpts = append(l.excerpts, excerptBatch{previousTime: l.truncatedTime, sealTime: l.truncatedTime.Add(time.Second)})
		l.truncatedTime = l.truncatedTime.Add(time.Second)
	}
	require.Zero(t, l.MeasureGap())
}
