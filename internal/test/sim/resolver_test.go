package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/test/sim"
)

func deriveResolverOptions(seed uint64) sim.Options {
	return sim.Options{
		Seed: seed, RegionCount: 2, NodesPerZone: 1 + int(seed%2), PartitionCount: 1, LoadDuration: 8 * time.Second,
		HasResolverLoad: true, HasClientTimeouts: true,
	}
}

func TestResolvedRecordsMatchSerialExecution(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(*seedCount/3, 1), deriveResolverOptions, func(t *testing.T, summary sim.Summary) {
		require.Greater(t, summary.ResolvedCount, summary.RepairedCount)
		require.Positive(t, summary.RepairedCount)
		require.Positive(t, summary.ValidatedCount)
		require.Greater(t, summary.OutcomeCounts[shard.StatusCommitted], summary.CrossBorderCount)
	})
}

// This is the control of the planted defect IgnoreFloor: its restarts alone must violate nothing.
func TestRestartedResolversMatchSerialExecution(t *testing.T) {
	t.Parallel()
	deriveOptions := func(seed uint64) sim.Options {
		options := deriveResolverOptions(seed)
		options.RestartsResolvers = true
		return options
	}
	runSeeds(t, max(*seedCount/3, 1), deriveOptions, func(t *testing.T, summary sim.Summary) { require.Positive(t, summary.ResolvedCount) })
}

func TestFragmentsOfOneTimeMatchSerialExecution(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func(seed uint64) sim.Options {
		options := deriveResolverOptions(seed)
		options.HasTiedFragments = true
		return options
	}, func(t *testing.T, summary sim.Summary) { require.Positive(t, summary.ValidatedCount) })
}

func TestPlantedResolverDefectsAreCaught(t *testing.T) {
	t.Parallel()
	// A stale read may change the writes of a record, or only its results.
	const wrongWriteSet = "write set|IsResolved:true[^}]*}, and serial execution gives"
	for name, test := range map[string]struct {
		defect   sim.Defect
		expected string
	}{
		"IgnoreSlack":             {sim.IgnoreSlack, wrongWriteSet},
		"IgnorePendingWrites":     {sim.IgnorePendingWrites, wrongWriteSet},
		"IgnoreReplayedWrites":    {sim.IgnoreReplayedWrites, wrongWriteSet},
		"ForgetFragments":         {sim.ForgetFragments, wrongWriteSet},
		"IgnoreFloor":             {sim.IgnoreFloor, wrongWriteSet},
		"IgnoreEra":               {sim.IgnoreEra, wrongWriteSet},
		"IgnoreGlobalReads":       {sim.IgnoreGlobalReads, wrongWriteSet},
		"IgnoreRanges":            {sim.IgnoreRanges, wrongWriteSet},
		"SkipResultCheck":         {sim.SkipResultCheck, "does not commit"},
		"AssumeAbsence":           {sim.AssumeAbsence, "does not commit|diverged"},
		"ResolveFailedRun":        {sim.ResolveFailedRun, "does not commit"},
		"SkipStatusOwner":         {sim.SkipStatusOwner, "status of record"},
		"DropOverwrittenVersions": {sim.DropOverwrittenVersions, "IsInserted is set for the stored row"},
		"ResolveCopiedReference":  {sim.ResolveCopiedReference, "has the values"},
		"SkipAbsentDeletions":     {sim.SkipAbsentDeletions, "installed writes with digest"},
		"SkipSecondValidation":    {sim.SkipSecondValidation, wrongWriteSet},
		"ValidateWithoutHistory":  {sim.ValidateWithoutHistory, wrongWriteSet},
		"IgnoreTieBreak":          {sim.IgnoreTieBreak, wrongWriteSet},
		"IgnoreFragmentEra":       {sim.IgnoreFragmentEra, wrongWriteSet},
		"ValidateOnlyAtGateway":   {sim.ValidateOnlyAtGateway, wrongWriteSet},
		"TrustWriteSet":           {sim.TrustWriteSet, wrongWriteSet},
		"SliceVerdictsNarrowly":   {sim.SliceVerdictsNarrowly, "did not finish"},
		"AcceptOneVerdict":        {sim.AcceptOneVerdict, wrongWriteSet},
		"ForgetVerdicts":          {sim.ForgetVerdicts, "has requested inputs"},
		"ForgetDetachedParts":     {sim.ForgetDetachedParts, "serial execution|diverged"},
		"RepeatFinishedParts":     {sim.RepeatFinishedParts, "serial execution|diverged"},
		"DetachWithoutSection":    {sim.DetachWithoutSection, "has the values"},
		"DetachWithoutOutcome":    {sim.DetachWithoutOutcome, "status of record"},
		"UndoUnderSpanWriter":     {sim.UndoUnderSpanWriter, "serial execution|diverged"},
		"KeepCachedRows":          {sim.KeepCachedRows, wrongWriteSet},
		"ReturnGatewayResults":    {sim.ReturnGatewayResults, `RepairedRecord:\[\d.*serial execution gives`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireFailingSeed(t, test.expected, func(seed uint64) sim.Options {
				options := deriveResolverOptions(seed)
				options.Defect, options.RestartsResolvers = test.defect, test.defect == sim.IgnoreFloor || test.defect == sim.ValidateWithoutHistory
				options.HasTiedFragments = test.defect == sim.IgnoreTieBreak
				return options
			})
		})
	}
}
