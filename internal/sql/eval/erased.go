package eval

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ErasureLog tells the values that a transaction has erased, which variables and the rows of triggers may still hold, from new
// data. A value of an erased partition is new only if it has been stored or computed from new data since that erasure.
// Both maps hold values of Budget.ErasureCount.
type ErasureLog struct {
	// erasedAt is keyed by partition prefix.
	erasedAt map[string]int
	// admittedAt has the last time at which each value was known to be new data.
	admittedAt map[txn.Reference]int
}

// MarkErased records the erasure of the partition at prefix, except in a branch that is not taken.
func (c *Context) MarkErased(prefix txn.Key) {
	if c.ClusterVersion < 5 || c.probeDepth > 0 {
		return
	}
	if c.Erasures == nil {
		c.Erasures = &ErasureLog{map[string]int{}, map[txn.Reference]int{}}
	}
	c.Erasures.erasedAt[string(prefix)] = c.ErasureCount
}

// isErased reports whether v, or one of its inputs, precedes an erasure of its partition.
func (c *Context) isErased(v value.Value) bool {
	if !v.IsReference() {
		return false
	}
	source := v.GetReference()
	return source.Key != nil && c.Erasures.erasedAt[string(source.Key.PartitionPrefix())] > c.Erasures.admittedAt[source.Reference]
}

func newErasedSubjectError() *sqlerr.Error {
	return sqlerr.New(sqlerr.InsufficientPrivilege, "a personal value cannot be stored after the erasure of its data subject").
		WithHint("Call domicile.erase after the copy. Triggers fire in the order of their names.")
}

// AdmitValue must precede the storing of source in a row. It returns 42501 if the transaction has erased source or one of its inputs.
func (c *Context) AdmitValue(source value.Reference) error {
	if c.Erasures == nil || c.probeDepth > 0 {
		return nil
	} else if c.isErased(value.NewReference(source)) {
		return newErasedSubjectError()
	}
	c.Erasures.admittedAt[source.Reference] = c.ErasureCount
	return nil
}

// deriveValue is DeriveReference for the result of a computation, which is new data if all of its inputs are.
func (c *Context) deriveValue(reference txn.Reference, inputs []value.Value) value.Value {
	if c.Erasures != nil && c.probeDepth == 0 && !slices.ContainsFunc(inputs, c.isErased) {
		c.Erasures.admittedAt[reference] = c.ErasureCount
	}
	return DeriveReference(reference, inputs)
}
