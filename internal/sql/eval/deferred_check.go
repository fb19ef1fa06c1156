package eval

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// DeferredCheck is a check of a foreign key that waits for the commit or for SET CONSTRAINTS.
type DeferredCheck interface {
	// IsDeferred reports whether the constraint is still deferred in c.
	IsDeferred(c *Context) bool
	Run(c *Context) error
	// CheckCatalog fails if Run would be wrong after the DDL that has led to next.
	CheckCatalog(next *catalog.Catalog) error
	// IsSatisfiedByTruncation reports whether the check only searches one of tables for rows that must not exist.
	IsSatisfiedByTruncation(tables []*catalog.Table) bool
}

// ConstraintMode is the effect of SET CONSTRAINTS on one name, or on all constraints if Name is "".
type ConstraintMode struct {
	Schema, Name string
	IsDeferred   bool
}

// stackNode is an immutable stack, so a copy of its pointer is a savepoint.
type stackNode[T any] struct {
	top  T
	rest *stackNode[T]
}

// Deferral is the state of the deferrable constraints of a transaction. It may be copied.
type Deferral struct {
	checks *stackNode[DeferredCheck]
	modes  *stackNode[ConstraintMode]
}

// AddDeferredCheck queues check for RunDeferredChecks.
func (d *Deferral) AddDeferredCheck(check DeferredCheck) {
	d.checks = &stackNode[DeferredCheck]{check, d.checks}
}

// HasDeferredChecks reports whether any check is queued.
func (d *Deferral) HasDeferredChecks() bool { return d.checks != nil }

// SetConstraintMode overrides the earlier modes. The caller then calls RunDeferredChecks.
func (d *Deferral) SetConstraintMode(mode ConstraintMode) {
	d.modes = &stackNode[ConstraintMode]{mode, d.modes}
}

// IsDeferredKey reports whether the checks of key, a foreign key of t, wait.
func (d *Deferral) IsDeferredKey(t *catalog.Table, key *catalog.ForeignKey) bool {
	for node := d.modes; node != nil && key.IsDeferrable; node = node.rest {
		if mode := node.top; mode.Name == "" || mode.Name == key.Name && mode.Schema == t.Schema {
			return mode.IsDeferred
		}
	}
	return key.IsInitiallyDeferred
}

// CheckDeferredCatalog calls CheckCatalog of each queued check.
func (c *Context) CheckDeferredCatalog(next *catalog.Catalog) (err error) {
	for node := c.checks; node != nil && err == nil; node = node.rest {
		err = cmp.Or(node.top.CheckCatalog(next), c.ChargeStep())
	}
	return err
}

// DiscardSatisfiedChecks removes the queued checks that the truncation of tables satisfies.
func (c *Context) DiscardSatisfiedChecks(tables []*catalog.Table) error {
	checks := c.takeChecks()
	for _, check := range slices.Backward(checks) {
		if !check.IsSatisfiedByTruncation(tables) {
			c.AddDeferredCheck(check)
		}
	}
	return c.ChargeSteps(len(checks))
}

// takeChecks empties the queue, and returns its checks, newest first.
func (d *Deferral) takeChecks() (checks []DeferredCheck) {
	for ; d.checks != nil; d.checks = d.checks.rest {
		checks = append(checks, d.checks.top)
	}
	return checks
}

// RunDeferredChecks runs the queued checks that are no longer deferred, or all of them atCommit, in the order of their writes.
func (c *Context) RunDeferredChecks(atCommit bool) error {
	checks := c.takeChecks()
	for _, check := range slices.Backward(checks) {
		if !atCommit && check.IsDeferred(c) {
			c.AddDeferredCheck(check)
		} else if err := check.Run(c); err != nil {
			return err
		}
	}
	return c.ChargeSteps(len(checks))
}
