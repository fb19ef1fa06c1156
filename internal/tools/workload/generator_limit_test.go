package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateSendsNameTheGeneratorLimit(t *testing.T) {
	start := time.Unix(1000, 0)
	summarizeSendDelays := func(lateCount int) Latency {
		s := newStatistics()
		for index := range 1000 {
			op := &operation{statement: transferStatement, due: start}
			if index < lateCount {
				op.sendDelay = 6 * time.Millisecond
			}
			s.recordOperation(op, Counts{Completed: 1}, start.Add(time.Second), window{start, start.Add(time.Minute)})
		}
		return s.SendDelays.summarize(false)
	}
	timely, late := summarizeSendDelays(9), summarizeSendDelays(11)
	require.Empty(t, findGeneratorLimit(timely, timely))
	require.Equal(t, limitedByConnections, findGeneratorLimit(timely, late))
	require.Equal(t, limitedByCPU, findGeneratorLimit(late, late))
}
