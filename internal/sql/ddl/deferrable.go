package ddl

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

const deferrableConstraintFeature = "a deferrable constraint other than a foreign key"

// applyDeferral applies the last of a column's constraints, DEFERRABLE or INITIALLY DEFERRED, to the constraint that it follows.
func applyDeferral(nodes []*pg_query.Node) error {
	isInitiallyDeferred := false
	for _, node := range slices.Backward(nodes) {
		switch definition := node.GetConstraint(); definition.Contype {
		case pg_query.ConstrType_CONSTR_ATTR_DEFERRED:
			isInitiallyDeferred = true
		case pg_query.ConstrType_CONSTR_ATTR_DEFERRABLE, pg_query.ConstrType_CONSTR_ATTR_IMMEDIATE:
		case pg_query.ConstrType_CONSTR_FOREIGN:
			definition.Deferrable, definition.Initdeferred = true, isInitiallyDeferred
			return nil
		case pg_query.ConstrType_CONSTR_PRIMARY, pg_query.ConstrType_CONSTR_UNIQUE:
			return sqlerr.NewUnsupported(deferrableConstraintFeature)
		default:
			return newMisplacedDeferralError()
		}
	}
	return newMisplacedDeferralError()
}

func newMisplacedDeferralError() error {
	return sqlerr.New(sqlerr.SyntaxError, "misplaced DEFERRABLE or INITIALLY DEFERRED clause")
}

// alterForeignKey implements ALTER CONSTRAINT.
func (b *tableBuilder) alterForeignKey(definition *pg_query.Constraint) error {
	for i := range b.table.ForeignKeys {
		if key := &b.table.ForeignKeys[i]; key.Name == definition.Conname {
			key.IsDeferrable, key.IsInitiallyDeferred = definition.Deferrable, definition.Initdeferred
			return nil
		}
	}
	if b.hasConstraint(definition.Conname) {
		return sqlerr.New(sqlerr.WrongObjectType, `constraint "%s" of relation "%s" is not a foreign key constraint`, definition.Conname, b.table.Name)
	}
	return b.newMissingConstraintError(definition.Conname)
}

// CheckConstraintMode fails unless c has constraints with the name in mode, and all of them can have that mode.
func CheckConstraintMode(c *catalog.Catalog, mode eval.ConstraintMode) error {
	var err error = sqlerr.New(sqlerr.UndefinedObject, `constraint "%s" does not exist`, mode.Name)
	for _, t := range c.ListTables() {
		if t.Schema != mode.Schema || !(&tableBuilder{table: t}).hasConstraint(mode.Name) {
			continue
		}
		if err = nil; mode.IsDeferred && !slices.ContainsFunc(t.ForeignKeys, func(key catalog.ForeignKey) bool { return key.Name == mode.Name && key.IsDeferrable }) {
			return sqlerr.New(sqlerr.WrongObjectType, `constraint "%s" is not deferrable`, mode.Name)
		}
	}
	return err
}
