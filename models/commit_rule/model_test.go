package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newModel(homeCount, partitionCount int) *model {
	return &model{
		regionCount: 3, homeCount: homeCount, viewChangeCount: 2, homeOf: listHomes(homeCount, partitionCount),
		rule: "fix", areCertificatesShared: true, quorum: 1, maxCutCount: 1,
	}
}

func TestRuleNeitherDisagreesNorBlocks(t *testing.T) {
	// A home is removed a second time after its view has gained a witness only with four regions and three view changes.
	repeatedRemoval := newModel(1, 1)
	repeatedRemoval.regionCount, repeatedRemoval.viewChangeCount = 4, 3
	for _, m := range []*model{newModel(2, 1), newModel(1, 2), repeatedRemoval} {
		x := m.explore(false)
		for kind, index := range x.Violations {
			t.Errorf("%s: %s", kind, x.formatTrace(index))
		}
	}
}

func TestMutantsFail(t *testing.T) {
	for mutation, expected := range map[string]string{
		"nocert": "DISAGREE", "nofreeze": "DISAGREE", "late": "DISAGREE(reversed abort)", "outsider": "DISAGREE", "allbutone": "DISAGREE",
		"minreport": "DISAGREE", "maxofmin": "DISAGREE", "onepartition": "DISAGREE", "norelay": "BLOCKED",
		"latewitness": "DISAGREE", "onewitness": "DISAGREE(reversed commit)", "membersonly": "BLOCKED",
	} {
		m := newModel(1, 2)
		m.mutation = mutation
		require.Contains(t, m.explore(false).Violations, expected, mutation)
	}
}

func TestOtherRulesFail(t *testing.T) {
	for rule, expected := range map[string]string{"le": "DISAGREE", "eq": "BLOCKED", "per-view": "BLOCKED"} {
		m := newModel(2, 1)
		m.rule = rule
		require.Contains(t, m.explore(false).Violations, expected, rule)
	}
}
