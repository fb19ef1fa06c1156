package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newModelWithTwoCuts() *model {
	m := newModel(1, 1)
	m.regionCount, m.quorum, m.maxCutCount = 5, 2, 2
	return m
}

func TestQuorumOfTwoSurvivesTwoCuts(t *testing.T) {
	t.Parallel()
	x := newModelWithTwoCuts().explore(false)
	for kind, index := range x.Violations {
		t.Errorf("%s: %s", kind, x.formatTrace(index))
	}
}

func TestQuorumOfOneBlocksAfterTwoCuts(t *testing.T) {
	t.Parallel()
	m := newModelWithTwoCuts()
	m.quorum, m.viewChangeCount = 1, 0
	require.Contains(t, m.explore(true).Violations, "BLOCKED")
}

func TestQuorumMutantsFail(t *testing.T) {
	t.Parallel()
	for mutation, expected := range map[string]string{
		"onecert": "DISAGREE", "nobound": "DISAGREE", "allbutone": "DISAGREE", "nofreeze": "DISAGREE",
		"onereport": "BLOCKED", "allreports": "BLOCKED", "norelay": "BLOCKED", "viewquorum": "BLOCKED",
	} {
		t.Run(mutation, func(t *testing.T) {
			t.Parallel()
			m := newModelWithTwoCuts()
			if m.mutation = mutation; mutation != "viewquorum" {
				m.viewChangeCount = 1
			}
			require.Contains(t, m.explore(true).Violations, expected)
		})
	}
}
