// Package verify judges a history against the database's promises. It sees only what clients saw, and
// imports no part of the server.
package verify

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// Promise names one line of a Report.
type Promise string

// The promises. docs/testing.md defines each.
const (
	Saved        Promise = "saved"
	Serializable Promise = "serializable"
	Bank         Promise = "bank"
	Indexes      Promise = "indexes-and-ddl"
	Sessions     Promise = "sessions"
	FreshReads   Promise = "fresh-reads"
	Atomicity    Promise = "atomicity"
	Errors       Promise = "errors"
	Refusals     Promise = "refusals"
	Residency    Promise = "residency"
	Erasure      Promise = "erasure"
	Purge        Promise = "purge"
	Restore      Promise = "restore"
	Availability Promise = "availability"
	Recovery     Promise = "recovery"
	Replicas     Promise = "replicas"
	ChangeFeed   Promise = "change-feed"
)

// Promises lists the promises in the order of a Report.
var Promises = []Promise{
	Saved, Serializable, Bank, Indexes, Sessions, FreshReads, Atomicity, Errors, Refusals, Residency, Erasure, Purge, Restore, Availability, Recovery, Replicas, ChangeFeed,
}

// maxExampleCount bounds the violations of one promise that a Report describes.
const maxExampleCount = 5

// Result is the evidence for one promise.
type Result struct {
	CheckCount, ViolationCount int
	// Examples describes the first violations.
	Examples []string
}

// Report holds the result of each promise.
type Report map[Promise]Result

// Check counts one check of promise, and records a violation unless isKept. It returns isKept.
func (r Report) Check(promise Promise, isKept bool, format string, arguments ...any) bool {
	result := r[promise]
	result.CheckCount++
	if !isKept {
		if result.ViolationCount++; len(result.Examples) < maxExampleCount {
			result.Examples = append(result.Examples, fmt.Sprintf(format, arguments...))
		}
	}
	r[promise] = result
	return isKept
}

// CheckNoError is Check for a check that passed if err is nil.
func (r Report) CheckNoError(promise Promise, description string, err error) bool {
	return r.Check(promise, err == nil, "%s: %v", description, err)
}

// ListViolated returns the promises that were violated.
func (r Report) ListViolated() (violated []Promise) {
	for _, promise := range Promises {
		if r[promise].ViolationCount > 0 {
			violated = append(violated, promise)
		}
	}
	return violated
}

// Print writes a line for each promise, and then the examples.
func (r Report) Print(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tCHECKS\tRESULT")
	for _, promise := range Promises {
		verdict := "ok"
		if result := r[promise]; result.ViolationCount > 0 {
			verdict = fmt.Sprintf("VIOLATED (%d)", result.ViolationCount)
		} else if result.CheckCount == 0 {
			verdict = "not exercised"
		}
		fmt.Fprintf(table, "%s\t%d\t%s\n", promise, r[promise].CheckCount, verdict)
	}
	_ = table.Flush()
	for _, promise := range Promises {
		for _, example := range r[promise].Examples {
			fmt.Fprintf(output, "\n%s: %s\n", promise, example)
		}
	}
}

// CheckHistory adds to r the results of every check that needs only h.
func (r Report) CheckHistory(h *history.History) {
	r.checkErrors(h)
	r.checkTokensIncrease(h)
	r.checkComparisons(h)
	r.checkTotals(h)
	r.checkSecrets(h)
	if h.Final != nil {
		r.checkLists(h)
		r.checkTransfers(h)
		r.checkFinalSecrets(h)
		r.checkObjects(h)
	}
}

// checkOutcome checks that the writes of o are present, or absent, as its outcome says.
func (r Report) checkOutcome(o *history.Operation, presentCount, writeCount int) {
	switch o.Outcome {
	case history.Committed:
		r.Check(Saved, presentCount == writeCount, "%v was acknowledged, but %d of its %d writes remain", o, presentCount, writeCount)
	case history.Refused:
		r.Check(Atomicity, presentCount == 0, "%v was refused with %s, but %d of its writes took effect", o, o.Code, presentCount)
	case history.Unknown:
		r.Check(Atomicity, presentCount == 0 || presentCount == writeCount, "%d of the %d writes of %v took effect", presentCount, writeCount, o)
		// A declined transfer commits without a write, and an unknown one may have been declined.
		if slices.Contains(o.Statuses, history.StatusCommitted) && o.Kind != history.KindTransfer {
			r.Check(Atomicity, presentCount > 0, "the status of %v is committed, but none of its writes took effect", o)
		}
		if slices.Contains(o.Statuses, history.StatusAborted) {
			r.Check(Atomicity, presentCount == 0, "the status of %v is aborted, but it took effect", o)
		}
	}
}

func selectOperations(h *history.History, kind history.Kind) (selected []*history.Operation) {
	for _, o := range h.Operations {
		if o.Kind == kind {
			selected = append(selected, o)
		}
	}
	return selected
}
