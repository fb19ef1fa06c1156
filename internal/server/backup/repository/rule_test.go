package repository

import (
	"fmt"
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"

	"github.com/domicile-db/domicile/internal/base/holder"
)

// listLetterTargets returns a holder for each of letters: in the named table for a lower-case one, and else in a related table.
func listLetterTargets(letters string) (targets []holder.Target) {
	for _, letter := range letters {
		table := holder.Table{OriginalID: 1}
		if unicode.IsUpper(letter) {
			table.OriginalID = 2
		}
		targets = append(targets, holder.Target{Holder: holder.ID{Table: table, Insertion: holder.Insertion{Nonce: uint32(letter)}}, Table: table})
	}
	return targets
}

// Each candidate is in one backup, whose ID is its letter. The lists of the answers name b.
func TestRuleDividesTheHoldersForEachAnswer(t *testing.T) {
	for _, testCase := range []struct {
		answer                      holder.Answer
		last, erased, candidates    string
		isSuperseded                bool
		selected, spared, undecided string
	}{
		{last: "a", erased: "a", candidates: "a", selected: "a"},
		{last: "a", erased: "a", candidates: "bC", selected: "a", undecided: "bC"},
		{candidates: "b", selected: "b"},
		{candidates: "B", undecided: "B"},
		{candidates: "bc", undecided: "bc"},
		{candidates: "b", isSuperseded: true, undecided: "b"},
		{answer: holder.Current, last: "a", erased: "a", candidates: "abC", selected: "a", spared: "bC"},
		{answer: holder.Current, candidates: "bC", selected: "b", spared: "C"},
		{answer: holder.Current, candidates: "bc", undecided: "bc"},
		{answer: holder.Former, last: "a", candidates: "ab", selected: "b", spared: "a"},
		{answer: holder.Former, last: "a", candidates: "abC", spared: "a", undecided: "bC"},
		{answer: holder.Former, last: "a", candidates: "b", isSuperseded: true, spared: "a", undecided: "b"},
		{answer: holder.Both, last: "a", erased: "a", candidates: "bC", selected: "abC"},
		{answer: holder.Both, last: "a", erased: "aC", candidates: "bC", isSuperseded: true, selected: "aC", undecided: "b"},
		{answer: holder.ListedHolders, last: "a", candidates: "abc", selected: "b", spared: "ac"},
		{answer: holder.ListedHolders, last: "a", candidates: "abc", isSuperseded: true, selected: "b", spared: "a", undecided: "c"},
		{answer: holder.ListedBackups, last: "a", candidates: "abc", selected: "b", spared: "ac"},
		{answer: holder.ListedBackups, last: "b", candidates: "ab", selected: "b", spared: "a"},
		{answer: holder.Repeated, last: "a", erased: "a", candidates: "ab"},
		{answer: holder.Unconfirmed, last: "a", candidates: "b", undecided: "a"},
	} {
		listed := listLetterTargets("b")[0]
		request := holder.Request{
			Subject: listed.GetSubject(), Answer: testCase.answer, Erased: listLetterTargets(testCase.erased), BackupIDs: []string{"b"}, Holders: []holder.ID{listed.Holder},
		}
		if testCase.last != "" {
			request.Last = listLetterTargets(testCase.last)[0]
		}
		var candidates []Candidate
		for _, target := range listLetterTargets(testCase.candidates) {
			candidates = append(candidates, Candidate{target, []uint64{uint64(target.Holder.Insertion.Nonce)}})
		}
		decision := decideHolders(request, candidates, testCase.isSuperseded, func(number uint64) string { return fmt.Sprintf("%c", number) })
		assert.ElementsMatch(t, listLetterTargets(testCase.selected), decision.Selected, "%+v", testCase)
		assert.ElementsMatch(t, listLetterTargets(testCase.spared), decision.Spared, "%+v", testCase)
		var undecided []holder.Target
		for _, candidate := range decision.Undecided {
			undecided = append(undecided, candidate.Target)
		}
		assert.ElementsMatch(t, listLetterTargets(testCase.undecided), undecided, "%+v", testCase)
	}
}
