package plan

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// collation selects the case mappings and character classes of a text expression. All collations sort bytewise.
// An operand's collation overrides the lower ones of other operands.
type collation uint8

const (
	defaultCollation collation = iota
	// implicitCollationC is that of a subquery's column whose expression has collation C.
	implicitCollationC
	explicitDefaultCollation
	explicitCollationC
)

// collationMismatch is the SQLSTATE for operands with different COLLATE clauses.
const collationMismatch sqlerr.Code = "42P21"

var collationsByName = map[string]collation{"C": explicitCollationC, "POSIX": explicitCollationC, "default": explicitDefaultCollation}

func (b *compiler) bindCollation(clause *pg_query.CollateClause) *expr {
	operand := b.bindExpr(clause.Arg)
	_, name := splitQualifiedName(clause.Collname)
	if collationsByName[name] == defaultCollation {
		abortUnsupported(`collation "%s"`, name)
	}
	if operand.typ.Kind != value.Unknown && !operand.typ.Kind.IsText() {
		abort(sqlerr.DatatypeMismatch, "collations are not supported by type %s", operand.typ.Kind)
	}
	if b.scope.IsBeforeVersion4 {
		return operand
	}
	b.hasCollateClause = true
	return operand.withCollation(collationsByName[name])
}

func (e *expr) withCollation(declared collation) *expr {
	if e.collation == declared {
		return e
	}
	collated := *e
	collated.collation = declared
	return &collated
}

// deriveCollation returns the collation of a call with args.
func (b *compiler) deriveCollation(args ...*expr) (derived collation) {
	if !b.hasCollateClause {
		return defaultCollation
	}
	for _, arg := range args {
		next := b.findCollation(arg)
		if next != derived && min(next, derived) >= explicitDefaultCollation {
			abort(collationMismatch, `collation mismatch between explicit collations "C" and "default"`)
		}
		derived = max(derived, next)
	}
	return derived
}

func (b *compiler) findCollation(e *expr) collation {
	switch {
	case e == nil || !isCollatable(e.typ.Kind):
		return defaultCollation
	case e.collation != defaultCollation:
		return e.collation
	case e.op == opSubquery:
		return b.findCollation(e.subquery.query.targets[0].expr).convertToImplicit()
	case e.op != opColumn:
		return b.deriveCollation(e.args...)
	}
	read := e.column
	if !read.hasDerivedCollation {
		read.hasDerivedCollation = true // first, since the origins of a recursive query form a cycle
		if read.collation = b.deriveCollation(read.origins...); !read.relation.isInternal {
			read.collation = read.collation.convertToImplicit()
		}
	}
	return read.collation
}

func isCollatable(kind value.Kind) bool {
	return kind == value.Unknown || kind.IsText() || kind.IsArray() && kind.GetElement().IsText()
}

func (c collation) convertToImplicit() collation {
	if c == implicitCollationC || c == explicitCollationC {
		return implicitCollationC
	}
	return defaultCollation
}

// applyCollation returns function in the collation of args.
func (b *compiler) applyCollation(function *builtin.Function, args ...*expr) *builtin.Function {
	if b.deriveCollation(args...).convertToImplicit() == implicitCollationC {
		return function.WithCollationC()
	}
	return function
}
