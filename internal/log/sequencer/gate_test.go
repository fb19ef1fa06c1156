package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// reportLag reports that every home is current, except that home 1 is behind by lag.
func (l *testLog) reportLag(lag time.Duration, view txn.ViewNumber, commonLimit txn.Time) {
	l.ReportReplay(l.now, ReplayProgress{Frontiers: []txn.Time{l.now, l.now.Add(-lag), l.now, l.now}, View: view, CommonLimit: commonLimit})
}

func (l *testLog) isGateOpen() bool {
	return l.isReplayable(l.now, &txn.Header{Homes: txn.NewHomeSet(0, 1), Position: txn.Position{Time: l.now}})
}

func TestOneLaggingExecutorDoesNotCloseTheGate(t *testing.T) {
	const laggingHome = 2
	for regionLag, isOpen := range map[time.Duration]bool{0: true, time.Minute: false} {
		l := newTestLog(t, 0, 1)
		buildProgress := func(lag time.Duration) ReplayProgress {
			frontiers := slices.Repeat([]txn.Time{l.now}, l.config.Topology.GetHomes().Count())
			frontiers[laggingHome] = l.now.Add(-lag)
			return ReplayProgress{Frontiers: frontiers, View: txn.InitialView, CommonLimit: l.now}
		}
		l.ReportReplay(l.now, buildProgress(regionLag))
		behind := buildProgress(time.Minute)
		behind.Waiting, behind.Lagging = txn.NewHomeSet(1), txn.NewHomeSet(laggingHome)
		l.ReportReplay(l.now, behind)
		require.Equal(t, isOpen, l.isGateOpen(), "the region lags by %v", regionLag)
	}
}

func TestGateReopensLateOnlyWhileAnotherMemberIsFarBehind(t *testing.T) {
	l := newTestLog(t, 0, 1)
	commonLimit := l.now.Add(-time.Second)
	l.reportLag(time.Minute, txn.InitialView, commonLimit)
	for end := l.now.Add(MaxReplayLag); l.now <= end; l.now = l.now.Add(time.Second) {
		l.reportLag(0, txn.InitialView, commonLimit)
		require.False(t, l.isGateOpen())
	}
	require.True(t, l.isGateOpen())

	l.now = l.now.Add(time.Minute)
	l.reportLag(0, txn.InitialView, l.now)
	require.True(t, l.isGateOpen())
}

func TestGateDiscardsTheFrontiersOfAnEarlierView(t *testing.T) {
	l := newTestLog(t, 0, 1)
	l.reportLag(0, txn.InitialView, l.now)
	require.True(t, l.isGateOpen())
	l.reportLag(time.Minute, txn.InitialView+1, l.now)
	l.reportLag(0, txn.InitialView, l.now)
	require.False(t, l.isGateOpen())
	l.reportLag(0, txn.InitialView+1, l.now)
	require.True(t, l.isGateOpen())
}

func TestGateDropsAllFragmentsWhileEveryExecutorAwaitsASnapshot(t *testing.T) {
	l := newTestLog(t, 0, 1)
	isFragmentAccepted := func() bool {
		return l.isReplayable(l.now, &txn.Header{Homes: txn.NewHomeSet(0), Position: txn.Position{Time: l.now}})
	}
	l.ReportReplay(l.now, ReplayProgress{})
	require.False(t, isFragmentAccepted(), "before the first report with frontiers")

	l.reportLag(0, txn.InitialView, l.now)
	l.ReportReplay(l.now, ReplayProgress{})
	require.True(t, isFragmentAccepted(), "another executor follows the logs")

	l.now = l.now.Add(MaxReplayLag)
	l.ReportReplay(l.now, ReplayProgress{})
	require.False(t, isFragmentAccepted())
}
