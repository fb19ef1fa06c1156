package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A guess may see part of a transaction's writes, since replay checks it. But no replay repeats a personal computation:
// it checks one row of the range that the computation has scanned, which stands for the others. So a guessing scan with
// personal values waits until the writers of its range are installed whole.

func (e *homeEngine) addPartlyInstalled(t *transaction) {
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	e.partlyInstalled = append(e.partlyInstalled, t)
}

func (e *homeEngine) removePartlyInstalled(t *transaction) {
	if index := slices.Index(e.partlyInstalled, t); index >= 0 {
		e.rows.latch.beginWrite()
		defer e.rows.latch.endWrite()
		e.partlyInstalled = slices.Delete(e.partlyInstalled, index, index+1)
	}
}

// findPartlyInstalledWriter returns the transaction for which request, a guessing read, must wait, or nil.
func (e *homeEngine) findPartlyInstalledWriter(request *ReadRequest) *transaction {
	if !request.WithPersonal {
		return nil
	}
	// The erasure of a sweep may have been acknowledged, so not even a guess gets its values.
	if sweep := e.findSweep(request.Span); sweep != nil || request.Span.End == nil {
		return sweep
	}
	for _, t := range e.partlyInstalled {
		if mayWriteSpan(&t.record.Footprint, request.Span) {
			return t
		}
	}
	return nil
}

// mayWriteSpan reports whether footprint has a key or a span with mode Write in span.
func mayWriteSpan(footprint *txn.Footprint, span txn.Span) bool {
	for index, _ := footprint.FindKey(span.Start); index < len(footprint.Keys) && span.Contains(footprint.Keys[index].Key); index++ {
		if footprint.Keys[index].Mode == txn.Write {
			return true
		}
	}
	return slices.ContainsFunc(footprint.Spans, func(access txn.SpanAccess) bool { return access.Mode == txn.Write && access.Overlaps(span) })
}
