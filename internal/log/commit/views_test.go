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

const us txn.Home = 2

// applyProposal passes a proposal and the resulting views through their encodings.
func applyProposal(t *testing.T, views *commit.Views, era txn.Era, proposal commit.Proposal) *commit.Views {
	record, err := txn.DecodeRecord(proposal.BuildRecord(txn.ID{}, 0).Encode())
	require.NoError(t, err)
	require.True(t, commit.IsProposal(&record.Header))
	decoded, err := commit.DecodeProposal(&record)
	require.NoError(t, err)
	var before, after, w codec.Writer
	views.Encode(&before)
	views.Apply(era, decoded).Encode(&w)
	views.Encode(&after)
	require.Equal(t, before, after, "Apply must not change its receiver")
	r := codec.NewReader(w)
	views = commit.DecodeViews(&r)
	require.NoError(t, r.Finish())
	return views
}

func removeBrazil(t *testing.T) *commit.Views {
	return applyProposal(t, commit.NewViews(topology), 1, commit.Proposal{Kind: commit.Remove, Home: br, View: 1})
}

// reportBrazil applies witness's reports of br's partitions, frozen below view 2.
func reportBrazil(t *testing.T, views *commit.Views, witness txn.Home, seals ...txn.Seal) *commit.Views {
	for partition, seal := range seals {
		views = applyProposal(t, views, 2, commit.Proposal{Kind: commit.Report, Home: br, View: 2, Witness: witness, Partition: uint8(partition), Seal: seal})
	}
	return views
}

// decideInUS returns the decision on header of a region whose mirror of br froze before position 100.
func decideInUS(views *commit.Views) commit.Decision {
	evidence := commit.NewEvidence(topology, us)
	evidence.SetViews(views)
	for partition := range uint8(2) {
		observe(evidence, eu, partition, 100)
		evidence.Observe(txn.Stream{Home: br, Partition: partition}, &txn.Batch{Seal: txn.Seal{Time: 100}, FrozenBelow: 2})
	}
	return evidence.Decide(&header, both)
}

var low, high = txn.Seal{Time: 99}, txn.Seal{Time: 100}

func TestFenceIsTheMinimumOverPartitionsOfTheHighestReport(t *testing.T) {
	views := reportBrazil(t, removeBrazil(t), eu, low, high)
	require.Equal(t, commit.Pending, decideInUS(views))
	require.Equal(t, commit.Commit, decideInUS(reportBrazil(t, views, us, high, low)))

	views = reportBrazil(t, views, us, low, high)
	require.Equal(t, commit.Abort, decideInUS(views))
	require.Equal(t, commit.Abort, decideInUS(reportBrazil(t, views, us, high, high)), "a closed fence must not move")
	require.False(t, views.IsFencedOff(&txn.Header{Homes: txn.NewHomeSet(eu, us), View: 1, Position: header.Position}))
	require.False(t, views.NeedsReport(us, txn.Stream{Home: br}, high))
}

func TestRepeatedReportsCertifyWhileTheFenceIsOpen(t *testing.T) {
	stream := txn.Stream{Home: br}
	views := reportBrazil(t, removeBrazil(t), us, low, low)
	require.False(t, views.NeedsReport(us, stream, low))
	require.True(t, views.NeedsReport(us, stream, high))
	require.True(t, views.NeedsReport(eu, stream, low))
	require.Equal(t, commit.Commit, decideInUS(reportBrazil(t, views, us, high, high)))

	require.Same(t, views, views.DropBefore(5), "the fence is not settled")
	views = reportBrazil(t, views, us, txn.Seal{Era: 1}, txn.Seal{Era: 1})
	require.False(t, views.NeedsReport(us, stream, txn.Seal{Era: 2}), "no record of view 1 lies in era 1")
	require.Same(t, views, views.DropBefore(0))
	dropped := views.DropBefore(1)
	require.NotSame(t, views, dropped)
	require.True(t, dropped.NeedsReport(eu, stream, low), "other nodes may still hold the view")
}

func TestReportCountsOnlyForTheViewsThatItFroze(t *testing.T) {
	views := applyProposal(t, removeBrazil(t), 2, commit.Proposal{Kind: commit.Readmit, Home: br, View: 2})
	views = applyProposal(t, views, 3, commit.Proposal{Kind: commit.Remove, Home: br, View: 3})
	views = reportBrazil(t, reportBrazil(t, views, eu, low, low), us, low, low)
	later := header
	later.View = 3
	require.True(t, views.IsFencedOff(&header))
	require.False(t, views.IsFencedOff(&later))
	require.True(t, views.NeedsReport(us, txn.Stream{Home: br}, low))
}

func TestOnlyAMemberOfTheViewCertifies(t *testing.T) {
	evidence := commit.NewEvidence(topology, br)
	evidence.SetViews(removeBrazil(t))
	record := txn.Header{Homes: txn.NewHomeSet(eu), View: 2, Position: header.Position}
	for partition := range uint8(2) {
		observe(evidence, eu, partition, 100)
	}
	require.Equal(t, commit.Pending, evidence.Decide(&record, record.Homes))
	for partition := range uint8(2) {
		observe(evidence, eu, partition, 110, txn.Certificate{Witness: us, Seal: high})
	}
	require.Equal(t, commit.Commit, evidence.Decide(&record, record.Homes))
}

func TestTagIsTheViewOfTheEra(t *testing.T) {
	views := applyProposal(t, removeBrazil(t), 3, commit.Proposal{Kind: commit.Readmit, Home: br, View: 2})
	for era, expected := range []txn.ViewNumber{1, 2, 2, 3, 3} {
		view, homes := views.SelectTag(txn.Era(era))
		require.Equal(t, expected, view)
		require.Equal(t, expected == 3, homes.Contains(br))
	}
}

func TestVoidProposals(t *testing.T) {
	views := removeBrazil(t)
	for name, proposal := range map[string]commit.Proposal{
		"outdated view":     {Kind: commit.Readmit, Home: br, View: 1},
		"repeated removal":  {Kind: commit.Remove, Home: br, View: 2},
		"last witness":      {Kind: commit.Remove, Home: us, View: 2},
		"unknown home":      {Kind: commit.Readmit, Home: 9, View: 2},
		"unknown partition": {Kind: commit.Report, Home: br, View: 2, Partition: 2},
		"own report":        {Kind: commit.Report, Home: br, View: 2, Witness: br},
	} {
		require.Same(t, views, views.Apply(2, proposal), name)
	}
	pair := commit.NewViews(placement.NewUniformTopology([]string{"eu", "br"}, 1, 1))
	require.Same(t, pair, pair.Apply(1, commit.Proposal{Kind: commit.Remove, Home: br, View: 1}))
}

// inViewOfTwo is a record of home eu in the view without br.
var inViewOfTwo = txn.Header{Homes: txn.NewHomeSet(eu), View: 2, Position: header.Position}

// decideInBrazil returns the decision on inViewOfTwo of a region that is the only one to have mirrored eu's log.
func decideInBrazil(views *commit.Views) commit.Decision {
	evidence := commit.NewEvidence(topology, br)
	evidence.SetViews(views)
	for partition := range uint8(2) {
		observe(evidence, eu, partition, 100)
	}
	return evidence.Decide(&inViewOfTwo, inViewOfTwo.Homes)
}

// reportLowEU applies witness's reports that its mirrors of eu's log end below position 100.
func reportLowEU(t *testing.T, views *commit.Views, witness txn.Home) *commit.Views {
	for partition := range uint8(2) {
		report := commit.Proposal{Kind: commit.Report, Home: eu, View: views.GetNewest().Number, Witness: witness, Partition: partition, Seal: low}
		views = applyProposal(t, views, 4, report)
	}
	return views
}

func TestReadmittedRegionIsAWitnessOfEarlierViews(t *testing.T) {
	views := applyProposal(t, removeBrazil(t), 2, commit.Proposal{Kind: commit.Readmit, Home: br, View: 2})
	require.Equal(t, commit.Commit, decideInBrazil(views))

	views = reportLowEU(t, applyProposal(t, views, 3, commit.Proposal{Kind: commit.Remove, Home: eu, View: 3}), us)
	require.False(t, views.IsFencedOff(&inViewOfTwo), "the fence must await the report of br")
	require.True(t, reportLowEU(t, views, br).IsFencedOff(&inViewOfTwo))
}

func TestReadmissionOfVersion1AddsNoWitness(t *testing.T) {
	views := applyProposal(t, removeBrazil(t), 2, commit.Proposal{Kind: commit.ReadmitVersion1, Home: br, View: 2})
	require.Equal(t, commit.Pending, decideInBrazil(views))
	views = reportLowEU(t, applyProposal(t, views, 3, commit.Proposal{Kind: commit.Remove, Home: eu, View: 3}), us)
	require.True(t, views.IsFencedOff(&inViewOfTwo))
}

func TestRegionReadmittedAfterAFenceOpenedDoesNotCertify(t *testing.T) {
	views := commit.NewViews(placement.NewUniformTopology([]string{"eu", "br", "us", "in"}, 2, 1))
	views = applyProposal(t, views, 1, commit.Proposal{Kind: commit.Remove, Home: br, View: 1})
	views = applyProposal(t, views, 2, commit.Proposal{Kind: commit.Remove, Home: eu, View: 2})
	views = applyProposal(t, views, 3, commit.Proposal{Kind: commit.Readmit, Home: br, View: 3})
	require.Equal(t, commit.Pending, decideInBrazil(views))
}

func TestViewsOfAVersion1CheckpointHaveTheirMembersAsWitnesses(t *testing.T) {
	// The views after removeBrazil, as version 1 encoded them.
	encoded, err := hex.DecodeString("020107000101020500000500000205010003000200000202000000020000")
	require.NoError(t, err)
	r := codec.NewReader(encoded)
	require.Equal(t, removeBrazil(t), commit.DecodeViews(&r))
	require.NoError(t, r.Finish())
}
