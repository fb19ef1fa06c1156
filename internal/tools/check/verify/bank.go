package verify

import (
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

func sumBalances(balances map[string]int64) (total int64, hasNegative bool) {
	for _, balance := range balances {
		total, hasNegative = total+balance, hasNegative || balance < 0
	}
	return total, hasNegative
}

// checkTotals checks that every read of all accounts saw all of the money, and no overdraft.
func (r Report) checkTotals(h *history.History) {
	expected, _ := sumBalances(h.OpeningBalances)
	for _, o := range selectOperations(h, history.KindBalances) {
		if total, hasNegative := sumBalances(o.Balances); o.Outcome == history.Committed {
			r.Check(Bank, total == expected && !hasNegative && len(o.Balances) == len(h.OpeningBalances),
				"%v read %v with total %d, expected %d accounts with total %d and none negative", o, o.Balances, total, len(h.OpeningBalances), expected)
		}
	}
}

// checkTransfers checks the ledger against the outcomes, and the final balances against the ledger.
func (r Report) checkTransfers(h *history.History) {
	expected := maps.Clone(h.OpeningBalances)
	var positioned, unpositioned []*history.Operation
	appliedCount := 0
	for _, o := range selectOperations(h, history.KindTransfer) {
		t, presentCount := o.Transfer, 0
		if h.Final.Ledger[t.ID] {
			presentCount, appliedCount = 1, appliedCount+1
			expected[t.From] -= t.Amount
			expected[t.To] += t.Amount
		}
		if t.IsDeclined {
			r.Check(Bank, presentCount == 0, "%v was declined, but is in the ledger", o)
		} else {
			r.checkOutcome(o, presentCount, 1)
		}
		if hasPosition(o) {
			positioned = append(positioned, o)
		} else if presentCount > 0 {
			unpositioned = append(unpositioned, o)
		}
	}
	if len(expected) > 0 {
		r.Check(Bank, appliedCount == len(h.Final.Ledger), "the ledger has %d transfers, of which clients sent %d", len(h.Final.Ledger), appliedCount)
		r.Check(Bank, maps.Equal(expected, h.Final.Balances), "the final balances are %v, but the ledger gives %v", h.Final.Balances, expected)
	}
	r.checkGuards(h, positioned, unpositioned)
}

// checkGuards replays the transfers in the order of their tokens, and checks that each was declined
// exactly if its source had too little. A transfer without a known position may have run at any point
// above its session's token, so from there on it widens the range of possible balances.
func (r Report) checkGuards(h *history.History, positioned, unpositioned []*history.Operation) {
	slices.SortFunc(positioned, func(a, b *history.Operation) int { return strings.Compare(a.Token, b.Token) })
	slices.SortFunc(unpositioned, func(a, b *history.Operation) int { return strings.Compare(a.TokenBefore, b.TokenBefore) })
	lowest, highest := maps.Clone(h.OpeningBalances), maps.Clone(h.OpeningBalances)
	for _, o := range positioned {
		for ; len(unpositioned) > 0 && unpositioned[0].TokenBefore < o.Token; unpositioned = unpositioned[1:] {
			t := unpositioned[0].Transfer
			lowest[t.From] -= t.Amount
			highest[t.To] += t.Amount
		}
		t := o.Transfer
		if t.IsDeclined {
			r.Check(Bank, lowest[t.From] < t.Amount, "%v of %d was declined, but %s held at least %d", o, t.Amount, t.From, lowest[t.From])
			continue
		}
		r.Check(Bank, highest[t.From] >= t.Amount, "%v of %d was accepted, but %s held at most %d", o, t.Amount, t.From, highest[t.From])
		for _, balances := range []map[string]int64{lowest, highest} {
			balances[t.From] -= t.Amount
			balances[t.To] += t.Amount
		}
	}
}
