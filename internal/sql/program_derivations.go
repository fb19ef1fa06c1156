package sql

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// DecodeDerivations returns the eval.Derivations of record, which is not resolved. required is from ListRequiredReferences.
func DecodeDerivations(record *txn.Record, required []txn.Reference) (eval.Derivations, error) {
	x, r := &execution{}, codec.NewReader(record.Program)
	if err := cmp.Or(x.decodeEnvironment(&r), r.Err()); err != nil {
		return eval.Derivations{}, err
	}
	return x.Oracle.BuildDerivations(record.ReferenceOwner, required), nil
}
