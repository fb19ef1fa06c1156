package catalog

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// StatementOrder locates a statement among the DDL of its transaction.
type StatementOrder struct {
	// Now is now() of the transaction, and DefinitionCount is the statement's eval.Budget.DefinitionCount.
	Now             txn.Time
	DefinitionCount int
}

// IsBefore reports whether other is a later statement of the same transaction.
func (o StatementOrder) IsBefore(other StatementOrder) bool {
	return o.Now == other.Now && o.DefinitionCount < other.DefinitionCount
}

// PendingEnvironment is the state of the statement that has left an expression to be evaluated on existing rows. That
// happens later, and perhaps in other transactions.
type PendingEnvironment struct {
	StatementOrder
	// TimeZone is "" for UTC. Role is an encoded principal.Principal.
	TimeZone, Role string
	// NeedsSession means that the expression uses more of the session, so only its own transaction can evaluate it.
	NeedsSession bool
	// Type is the type of the result. A later statement may widen that of the column.
	Type value.Type
	// Sequences holds the definitions of the sequences that the expression draws from.
	Sequences []Sequence
}

// ListPendingEnvironments returns the environments of the pending work of t.
func (t *Table) ListPendingEnvironments() (environments []*PendingEnvironment) {
	for _, column := range t.Columns {
		environments = append(environments, column.FillEnvironment)
	}
	for _, check := range t.Checks {
		environments = append(environments, check.ValidationEnvironment)
	}
	return slices.DeleteFunc(environments, func(environment *PendingEnvironment) bool { return environment == nil })
}

const pendingFillConstraint = "domicile.pending_fill"

// CheckPendingDraws fails if existing rows have yet to draw from a sequence for which isAffected is true. They must do so
// before any other use or change of it. The rows of table exempt, which may be 0, do not count.
func (c *Catalog) CheckPendingDraws(exempt txn.RelationID, isAffected func(drawn *Sequence) bool) error {
	return c.checkPendingDraws(func(t *Table, _ StatementOrder, drawn *Sequence) bool { return t.ID != exempt && isAffected(drawn) })
}

// CheckPendingDrawsSince is CheckPendingDraws for the draws of all statements that are not before order.
func (c *Catalog) CheckPendingDrawsSince(order StatementOrder) error {
	return c.checkPendingDraws(func(_ *Table, fillOrder StatementOrder, _ *Sequence) bool { return !fillOrder.IsBefore(order) })
}

func (c *Catalog) checkPendingDraws(isAffected func(*Table, StatementOrder, *Sequence) bool) error {
	for _, t := range c.ListPendingTables() {
		for _, environment := range t.ListPendingEnvironments() {
			for _, drawn := range environment.Sequences {
				if isAffected(t, environment.StatementOrder, &drawn) {
					return t.NewUnfilledError(`using sequence "` + drawn.Name + `"`)
				}
			}
		}
	}
	return nil
}

// NewUnfilledError returns the error of an operation that the pending work of t must precede.
func (t *Table) NewUnfilledError(operation string) error {
	err := sqlerr.NewUnsupported(`%s before the existing rows of table "%s" are rewritten`, operation, t.Name)
	err.Table, err.Constraint = t.Name, pendingFillConstraint
	return err
}

// HasPendingDraws reports whether existing rows have yet to draw from any sequence.
func (c *Catalog) HasPendingDraws() bool {
	return c.CheckPendingDraws(0, func(*Sequence) bool { return true }) != nil
}

// FindUnfilledTable returns the name of the table in PublicSchema for which NewUnfilledError has returned err, or "".
func FindUnfilledTable(err error) string {
	if failure, isSQL := errors.AsType[*sqlerr.Error](err); isSQL && !failure.IsRaised && failure.Constraint == pendingFillConstraint {
		return failure.Table
	}
	return ""
}
