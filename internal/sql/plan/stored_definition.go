package plan

import (
	"cmp"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// applyDefinitionVersion returns function with the results that it had when the definition being bound was stored.
func (b *compiler) applyDefinitionVersion(name string, function *builtin.Function) *builtin.Function {
	if b.scope.DefinitionVersion == 0 {
		return function
	}
	name, _, _ = strings.Cut(name, " ") // a quantifier may follow an operator
	return function.WithDefinitionVersion(cmp.Or(function.Name, name), b.scope.DefinitionVersion, b.scope.ClusterVersion)
}

// IsOverridableFunction reports whether a routine of schema public with the given name can get calls that are otherwise built in.
func IsOverridableFunction(name string) bool {
	_, typeError := value.LookupType([]string{name}, nil)
	return isVersion4Name(name) || builtin.HasVersion4Overload(name) || typeError == nil
}

// isVersion4Name reports whether program version 4 has added the first built-in function with the given name.
func isVersion4Name(name string) bool {
	return builtin.IsVersion4Function(name) || statisticsFunctions[name] != nil || slices.Contains([]string{"acldefault", "pg_trigger_depth", optionsFunction}, name)
}

// resolveOverridingRoutine returns the routine that accepts the arguments of call, if that would otherwise be of a function or an
// overload that program version 4 has added. If the routine of that name does not accept them, it qualifies call with pg_catalog.
func (b *compiler) resolveOverridingRoutine(call *functionCall) *Routine {
	if cmp.Or(b.scope.DefinitionVersion, b.scope.ClusterVersion) < 5 || call.schema != "" || b.scope.ResolveRoutine == nil ||
		!isVersion4Name(call.name) && !builtin.IsVersion4Overload(call.name, listTypes(call.args)) {
		return nil
	}
	routine, err := b.scope.ResolveRoutine(call.describe())
	if err != nil && !sqlerr.HasCode(err, sqlerr.WrongObjectType) { // a procedure gets no call of a function
		abortWith(err)
	}
	if routine != nil {
		b.recordRoutineCall(call)
	} else if b.scope.Catalog.FindRoutine("", call.name) != nil {
		call.schema = "pg_catalog"
	}
	return routine
}

// literalTypes records the types that untyped literals get.
type literalTypes struct {
	offsets map[*expr]int32
	// types is keyed by the offset in the stored text, which has a prefix of prefixLength when it is parsed.
	types        map[int32][]value.Type
	prefixLength int32
	// view is that of the text, or nil for an expression. The literals of the views that it reads are not recorded.
	view *catalog.View
	// routineCalls has the offsets of the calls in the query of view that are not built in.
	routineCalls []int32
}

// recordRoutineCall notes call, which a routine has accepted, for BindStoredQuery.
func (b *compiler) recordRoutineCall(call *functionCall) {
	if b.literalTypes != nil && b.scope.view == b.literalTypes.view {
		b.literalTypes.routineCalls = append(b.literalTypes.routineCalls, call.location)
	}
}

// bindLiteral is bindConstant, and notes the node for ListLiteralTypes.
func (b *compiler) bindLiteral(node *pg_query.A_Const) *expr {
	e := bindConstant(node)
	if b.literalTypes != nil && node.GetSval() != nil && b.scope.view == b.literalTypes.view {
		b.literalTypes.offsets[e] = node.Location - b.literalTypes.prefixLength
	}
	return e
}

// recordLiteralType notes that e is coerced to target. BETWEEN and IN may coerce one literal to several types.
func (b *compiler) recordLiteralType(e *expr, target value.Type) {
	if b.literalTypes == nil {
		return
	}
	if offset, isLiteral := b.literalTypes.offsets[e]; isLiteral {
		b.literalTypes.types[offset] = append(b.literalTypes.types[offset], target.GetBase().RemoveModifier())
	}
}

// ListLiteralTypes returns the first type of each string literal of text, a stored expression over the columns of t, by its offset. If
// text does not compile, the result lacks the literals from the error on.
func ListLiteralTypes(c *catalog.Catalog, t *catalog.Table, text, timeZone string) map[int32]value.Type {
	recorded := &literalTypes{offsets: map[*expr]int32{}, types: map[int32][]value.Type{}, prefixLength: int32(len(storedPrefix))}
	_, _ = compile(newDefinitionScope(c), func(b *compiler) func() bool {
		b.literalTypes = recorded
		b.bindRowExpression(b.newTableRelation(t.Name, t), storedExpression{text: text, timeZone: timeZone})
		return func() bool { return true }
	})
	firstTypes := map[int32]value.Type{}
	for offset, types := range recorded.types {
		firstTypes[offset] = types[0]
	}
	return firstTypes
}

// InferDefaultType returns the type of the default of column before it is assigned to that column.
func InferDefaultType(c *catalog.Catalog, column *catalog.Column) (value.Type, error) {
	return compile(newDefinitionScope(c), func(b *compiler) func() value.Type {
		bound := b.bindStored(defaultClause, storedExpression{text: column.Default, timeZone: column.DefaultTimeZone}, nameList{}, func(e *expr) *expr { return e })
		return func() value.Type { return bound.typ }
	})
}

// BindStoredQuery binds the query of view in scope.
func BindStoredQuery(scope *Scope, view *catalog.View) (pgcatalog.QueryBinding, error) {
	return compile(scope, func(b *compiler) func() pgcatalog.QueryBinding {
		b.literalTypes = &literalTypes{offsets: map[*expr]int32{}, types: map[int32][]value.Type{}, view: view}
		b.newQueryItem(b.bindViewQuery(view))
		return func() pgcatalog.QueryBinding {
			return pgcatalog.QueryBinding{LiteralTypes: b.literalTypes.types, RoutineCalls: b.literalTypes.routineCalls}
		}
	})
}

// newDefinitionScope returns the scope in which DDL checks an expression that calls no routine.
func newDefinitionScope(c *catalog.Catalog) *Scope {
	return &Scope{Catalog: c, ProgramVersion: builtin.ProgramVersion{ClusterVersion: c.ClusterVersion}}
}

// storedPrefix makes a statement of a storedExpression.
const storedPrefix = "SELECT "

// storedExpression is an expression of the catalog, with the Scope.LiteralTimeZone, or "" for UTC, and the Scope.DefinitionVersion.
type storedExpression struct {
	text, timeZone string
	version        clusterversion.Version
}
