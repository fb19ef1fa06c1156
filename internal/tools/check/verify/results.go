package verify

import (
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// longFaultDuration is the length from which a fault and the recovery from it may leave a log 60 s behind.
const longFaultDuration = 30 * time.Second

// isExpectedError reports whether a correct database may answer o with its code while nodes fail.
func isExpectedError(h *history.History, o *history.Operation) bool {
	switch o.Code {
	case o.ExpectedCode, "55R01", "55P03", "53000", "57014", history.CodeDisconnected:
		return true
	case "57P01", "57P03":
		return slices.ContainsFunc(h.ErrorPermits, func(permit history.ErrorPermit) bool {
			return permit.Code == o.Code && permit.Node == o.Node && permit.Start <= o.End && o.Start <= permit.End
		})
	case "72000":
		// An open transaction also loses its snapshot when a node that it reads from restarts.
		return o.Form == history.FormInteractive || o.ReadMode == history.ModeStale && h.LongestFault >= longFaultDuration
	case "40003":
		isReadOnly := o.Kind == history.KindBalances || o.Kind == history.KindCompare || o.Kind == history.KindLists && !hasAppends(o) ||
			o.Kind == history.KindReadSecrets && !o.HasWrite
		return o.Detail != "" && !isReadOnly
	case "40001":
		return o.Form == history.FormInteractive
	case "42501":
		return o.Kind == history.KindExportSecret
	default:
		return false
	}
}

func (r Report) checkErrors(h *history.History) {
	for _, o := range h.Operations {
		if o.ExpectedCode != "" {
			r.Check(Errors, o.Outcome != history.Committed, "%v committed, expected %s", o, o.ExpectedCode)
		}
		if o.Outcome != history.Committed && o.Form != history.FormDeferred {
			r.Check(Errors, isExpectedError(h, o), "%v failed with %s: %s", o, o.Code, o.Message)
			for i := 1; i < len(o.Statuses); i++ {
				previous := o.Statuses[i-1]
				r.Check(Atomicity, previous == history.StatusPending || previous == o.Statuses[i], "the status of %v changed: %v", o, o.Statuses)
			}
			r.Check(Residency, !strings.Contains(o.Message+o.Detail, history.CanaryPrefix), "the error of %v holds a personal value", o)
		}
	}
}

func (r Report) checkTokensIncrease(h *history.History) {
	for _, o := range h.Operations {
		if o.Token != "" {
			r.Check(Sessions, o.TokenBefore <= o.Token, "%v lowered the session token from %s to %s", o, o.TokenBefore, o.Token)
		}
	}
}

func (r Report) checkComparisons(h *history.History) {
	for _, o := range selectOperations(h, history.KindCompare) {
		if o.Outcome == history.Committed {
			r.Check(Indexes, o.Results[0] == o.Results[1], "%v: %s returned %q, expected %q", o, o.Key, o.Results[0], o.Results[1])
		}
	}
}

// checkObjects checks that the tables and indexes that exist are those that DDL's outcomes imply.
func (r Report) checkObjects(h *history.History) {
	// A client drops an object at most once, and only after its creation was acknowledged.
	drops := map[string]*history.Operation{}
	for _, o := range selectOperations(h, history.KindDrop) {
		drops[o.Key] = o
	}
	for _, o := range selectOperations(h, history.KindCreate) {
		existingCount := 0
		if h.Final.Objects[o.Key] {
			existingCount = 1
		}
		if drop := drops[o.Key]; drop != nil {
			r.checkOutcome(drop, 1-existingCount, 1)
		} else {
			r.checkOutcome(o, existingCount, 1)
		}
	}
}
