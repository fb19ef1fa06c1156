package shard

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// VisitPendingReferences calls visit with the reference of each value that a pending transaction of a checkpoint may
// still store. personalState is the result of Snapshot.Encode.
func VisitPendingReferences(personalState []byte, visit func(txn.Reference)) error {
	r := codec.NewReader(personalState)
	for len(r.GetRemaining()) > 0 && r.Err() == nil {
		for reference := range PersonalValues(r.GetBytes()).All() {
			visit(reference)
		}
	}
	return r.Finish()
}
