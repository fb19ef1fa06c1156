package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestErasuresOfARegionThatWasDownGetWarnings(t *testing.T) {
	listWarnings := func(br Report) []string {
		eu := Node{Name: "eu-a", Region: "eu", Zone: "eu-a", Report: Report{State: Ready, Links: []Link{{Home: "br"}}}}
		return Summarize("eu-a", []Node{eu, {Name: "br-a", Region: "br", Zone: "br-a", Report: br}}, time.Minute).Warnings
	}
	require.Equal(t, []string{"br: its erasures cannot be counted. If it is down, the unpurged ones miss the deadline of 1m0s"}, listWarnings(Report{State: Unreachable}))
	restarted := Report{State: Ready, Links: []Link{{Home: "eu"}}, MissedDeadline: &MissedDeadline{SecondsAgo: 3600, UnpurgedSeconds: 300}}
	require.Equal(t, []string{"br: an erasure missed the purge deadline of 1m0s. It was still unpurged after 5m0s, 1h0m0s ago"}, listWarnings(restarted))
	restarted.MissedDeadline.SecondsAgo = missedDeadlineRetention.Seconds()
	require.Empty(t, listWarnings(restarted))
}
