package commit_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
)

const in, jp txn.Home = 3, 4

var (
	fiveRegions = placement.NewUniformTopology([]string{"eu", "br", "us", "in", "jp"}, 2, 1)
	raiseQuorum = commit.Proposal{Kind: commit.RaiseQuorum, View: 1}
	// inRaisedView is a record of home br in the view that raiseQuorum installs.
	inRaisedView = txn.Header{Homes: txn.NewHomeSet(br), View: 2, Position: header.Position}
)

func newRaisedViews(t *testing.T) *commit.Views {
	return applyProposal(t, commit.NewViews(fiveRegions), 0, raiseQuorum)
}

func removeHome(t *testing.T, views *commit.Views, home txn.Home) *commit.Views {
	return applyProposal(t, views, 1, commit.Proposal{Kind: commit.Remove, Home: home, View: views.GetNewest().Number})
}

func reportPartition(t *testing.T, views *commit.Views, partition uint8, seal txn.Seal, witnesses ...txn.Home) *commit.Views {
	for _, witness := range witnesses {
		report := commit.Proposal{Kind: commit.Report, Home: br, View: views.GetNewest().Number, Witness: witness, Partition: partition, Seal: seal}
		views = applyProposal(t, views, 2, report)
	}
	return views
}

func reportBothPartitions(t *testing.T, views *commit.Views, seal txn.Seal, witnesses ...txn.Home) *commit.Views {
	return reportPartition(t, reportPartition(t, views, 0, seal, witnesses...), 1, seal, witnesses...)
}

// decideWithCertificates returns br's decision on record, given the certificates of witnesses.
func decideWithCertificates(views *commit.Views, record txn.Header, witnesses ...txn.Home) commit.Decision {
	evidence := commit.NewEvidence(fiveRegions, br)
	evidence.SetViews(views)
	for _, witness := range witnesses {
		for partition := range uint8(2) {
			observe(evidence, br, partition, 100, txn.Certificate{Witness: witness, Seal: high})
		}
	}
	return evidence.Decide(&record, record.Homes)
}

func TestRaisedViewNeedsTwoCertificates(t *testing.T) {
	require.Equal(t, commit.Pending, decideWithCertificates(newRaisedViews(t), inRaisedView, jp, jp))
	require.Equal(t, commit.Commit, decideWithCertificates(newRaisedViews(t), inRaisedView, jp, us))
}

func TestFenceClosesWithTheReportsOfAMajority(t *testing.T) {
	views := reportBothPartitions(t, removeHome(t, newRaisedViews(t), br), low, eu, us)
	require.False(t, views.IsFencedOff(&inRaisedView), "in and jp may have certified the record")
	views = reportBothPartitions(t, views, low, in)
	require.Equal(t, commit.Abort, decideWithCertificates(views, inRaisedView, jp))
	require.True(t, reportBothPartitions(t, views, high, jp, eu).IsFencedOff(&inRaisedView), "a closed fence must not move")
}

func TestSingleHighReportNeedsAnotherReport(t *testing.T) {
	stream := txn.Stream{Home: br}
	views := reportBothPartitions(t, reportBothPartitions(t, removeHome(t, newRaisedViews(t), br), high, eu, eu), low, us, in)
	require.Equal(t, commit.Pending, decideWithCertificates(views, inRaisedView))
	require.False(t, views.NeedsReport(eu, stream, high))
	require.True(t, views.NeedsReport(us, stream, high))
	require.Equal(t, commit.Commit, decideWithCertificates(reportBothPartitions(t, views, high, us), inRaisedView))
	require.Equal(t, commit.Abort, decideWithCertificates(reportBothPartitions(t, views, low, jp), inRaisedView))
}

func TestPartitionPastTheViewIsReportedUntilTheFenceCloses(t *testing.T) {
	views := reportPartition(t, removeHome(t, newRaisedViews(t), br), 1, low, eu, us, in)
	views = reportPartition(t, reportPartition(t, views, 0, txn.Seal{Era: 2}, eu), 0, txn.Seal{Era: 1}, us, in)
	require.False(t, views.IsFencedOff(&inRaisedView))
	require.False(t, views.NeedsReport(eu, txn.Stream{Home: br}, txn.Seal{Era: 3}))
	require.True(t, views.NeedsReport(us, txn.Stream{Home: br}, txn.Seal{Era: 3}))
	require.True(t, reportPartition(t, views, 0, txn.Seal{Era: 3}, us).IsFencedOff(&inRaisedView))
}

func TestRemovedRegionRemainsAWitnessOfRaisedViews(t *testing.T) {
	views, record := removeHome(t, newRaisedViews(t), jp), inRaisedView
	record.View = 3
	require.Equal(t, commit.Pending, decideWithCertificates(views, record, us))
	require.Equal(t, commit.Commit, decideWithCertificates(views, record, us, jp))
	require.False(t, reportBothPartitions(t, removeHome(t, views, br), low, eu, in).IsFencedOff(&record))
}

func TestViewBeforeTheRaiseKeepsItsRule(t *testing.T) {
	views, record := newRaisedViews(t), inRaisedView
	record.View = 1
	require.Equal(t, commit.Commit, decideWithCertificates(views, record, jp))
	views = reportBothPartitions(t, removeHome(t, views, br), low, eu, us, in)
	require.Equal(t, commit.Pending, decideWithCertificates(views, record))
	require.Equal(t, commit.Commit, decideWithCertificates(reportBothPartitions(t, views, high, jp), record))
	require.Equal(t, commit.Abort, decideWithCertificates(reportBothPartitions(t, views, low, jp), record))
}

func TestNoRecordIsTaggedBeforeTheRaise(t *testing.T) {
	views := applyProposal(t, commit.NewViews(fiveRegions), 3, raiseQuorum)
	_, homes := views.SelectTag(2)
	require.Zero(t, homes)
	view, homes := views.SelectTag(3)
	require.Equal(t, inRaisedView.View, view)
	require.Equal(t, fiveRegions.GetRegions(), homes)
}

func TestFourRegionsKeepAQuorumOfOne(t *testing.T) {
	views := commit.NewViews(placement.NewUniformTopology([]string{"eu", "br", "us", "in"}, 1, 1))
	require.Same(t, views, views.Apply(1, raiseQuorum))
}

func TestOpenFenceOfAVersion2CheckpointKeepsItsReports(t *testing.T) {
	// The views after reportBrazil(t, removeBrazil(t), eu, low, high), as version 2 encoded them.
	encoded, err := hex.DecodeString("00020107000101020400c6010400c8010205010003000200000202010100020000070505")
	require.NoError(t, err)
	r := codec.NewReader(encoded)
	views := commit.DecodeViews(&r)
	require.NoError(t, r.Finish())
	require.Equal(t, commit.Pending, decideInUS(views))
	require.Equal(t, commit.Commit, decideInUS(reportBrazil(t, views, us, high, low)))
	require.Equal(t, commit.Abort, decideInUS(reportBrazil(t, views, us, low, low)))
}
