package plpgsql

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
)

var volatilityCategories = map[string]builtin.Volatility{"i": builtin.Immutable, "s": builtin.Stable, parser.Volatile: builtin.Volatile}

// parseDeclaration returns the options of definition.
func parseDeclaration(definition *catalog.Routine) plan.Declaration {
	volatility, cost := parser.ParsePlannerOptions(definition.Source)
	return plan.Declaration{Cost: cost, Volatility: volatilityCategories[volatility], IsStrict: definition.IsStrict}
}

// checkVolatility refuses node, a statement of the body, if it writes or locks rows in a STABLE routine. An
// earlier release accepted such a routine, so one that is stored already runs as VOLATILE.
func (b *bodyCompiler) checkVolatility(node *pg_query.Node) {
	if query := node.GetSelectStmt(); query != nil && len(query.LockingClause) == 0 {
		return
	}
	if b.routine.isStable && !b.scope.IsStored {
		b.fail(sqlerr.New(sqlerr.FeatureNotSupported, "INSERT, UPDATE, DELETE, CALL and FOR UPDATE are not allowed in a non-volatile function"))
	}
	b.routine.isStable = false
}

// describeVolatility sets the fields of call, a call of r, that depend on r's volatility.
func (l *Linker) describeVolatility(r *routine, call *plan.Routine) {
	if l.IsVersion1 || r.system != nil {
		call.Effects.IsVolatile = false
		return
	}
	call.Reads, call.HasLazyEffects = r.reads, r.hasLazyEffects
	if r.body == nil {
		// The call is recursive, so the tables of r are not known yet.
		call.Reads = plan.RoutineReads{Stable: l.catalog.ListTables(), Volatile: l.catalog.ListTables()}
	}
	if r.isStable {
		call.IsStable, call.Effects.IsVolatile = true, false
	} else {
		call.IsDeclaredVolatile, call.Reads = true, plan.RoutineReads{Volatile: slices.Concat(call.Reads.Stable, call.Reads.Volatile)}
	}
}
