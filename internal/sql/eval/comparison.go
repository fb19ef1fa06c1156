package eval

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The memo publishes the shared inputs of a computation with its outcome, so a condition that has such an
// input discloses the personal one. A personal value that derives from shared data is called mixed, and
// counts as such an input. It is tracked by reference, so it stays mixed in any variable, argument or row.

var comparisonRequirement = catalog.Requirement{
	Action: "compare a personal value with shared data in a transaction that writes", Group: catalog.DiscloseRole,
}

func (c *Context) checksComparisons() bool {
	return c.Mode != ReadOnly && !c.IsVersion1 && c.Oracle != nil
}

// MarkMixed records that result, a result of Compute, derives from shared data.
func (c *Context) MarkMixed(result value.Value) {
	if !c.checksComparisons() || !result.IsReference() {
		return
	}
	if c.Oracle.isMixed == nil {
		c.Oracle.isMixed = map[txn.Reference]bool{}
	}
	c.Oracle.isMixed[result.GetReference().Reference] = true
}

// HasMixed reports whether one of values was passed to MarkMixed.
func (c *Context) HasMixed(values ...value.Value) bool {
	return c.Oracle != nil && c.Oracle.isMixed != nil && slices.ContainsFunc(values, func(v value.Value) bool {
		return v.IsReference() && c.Oracle.isMixed[v.GetReference().Reference]
	})
}

// RecordComparison notes that a public outcome depends on a personal value and on shared data. If the role
// may not disclose, Oracle.GetComparisonError reports that later, so that no EXCEPTION clause can catch it.
func (c *Context) RecordComparison() {
	if c.checksComparisons() && c.probeDepth == 0 && c.Oracle.comparisonError == nil {
		c.Oracle.comparisonError = c.Catalog.Authorize(c.Role, comparisonRequirement)
	}
}

// GetComparisonError returns 42501 if the memo of the current attempt holds an unauthorized comparison.
func (o *Oracle) GetComparisonError() error {
	if o == nil {
		return nil
	}
	return o.comparisonError
}
