package sql

import (
	"github.com/domicile-db/domicile/internal/base/txn"
)

// returnedReference is a reference in the row of a Result at rowIndex.
type returnedReference struct {
	reference txn.Reference
	rowIndex  int
}

// sampleReferences returns the references in result that derive from stored values of the gateway's home. An erasure removes
// all stored values of a table's partition, so the first of those stands for the others.
func (t *Transaction) sampleReferences(result *Result) (samples []returnedReference) {
	type partition struct {
		relation txn.RelationID
		value    string
	}
	isSampled := map[partition]bool{}
	for rowIndex, row := range result.Rows {
		for _, v := range row {
			if !v.IsReference() {
				continue
			}
			reference := v.GetReference()
			if reference.Key == nil || reference.Key.GetHome() != t.environment.Home {
				continue
			}
			if reference.Owner != t.environment.ReferenceOwner {
				source := partition{reference.Key.GetRelation(), string(reference.Key.PartitionValue())}
				if isSampled[source] {
					continue
				}
				isSampled[source] = true
			}
			samples = append(samples, returnedReference{reference.Reference, rowIndex})
		}
	}
	return samples
}

// ListRequiredReferences returns references without which the program of calls cannot commit, because its digests cover them.
// Each is a stored one or the result of a personal computation, never an argument.
func (t *Transaction) ListRequiredReferences(calls []*Call) (required []txn.Reference) {
	var isComputed map[txn.Reference]bool
	for _, call := range calls {
		for _, returned := range call.returned {
			if p := call.partial; p != nil && p.isSuspended && returned.rowIndex >= p.fetchedRowCount {
				break
			}
			if isComputed == nil {
				isComputed = t.oracle.CollectResults()
			}
			if returned.reference.Owner != t.environment.ReferenceOwner || isComputed[returned.reference] {
				required = append(required, returned.reference)
			}
		}
	}
	return required
}
