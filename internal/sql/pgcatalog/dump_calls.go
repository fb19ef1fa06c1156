package pgcatalog

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// qualifyBoundCalls returns the query of view with pg_catalog before each built-in call that has the name of a routine.
func qualifyBoundCalls(c *catalog.Catalog, view *catalog.View) (string, error) {
	calls := listAmbiguousCalls(c, view.Query)
	if len(calls) == 0 {
		return view.Query, nil
	}
	binding, err := BindStoredQuery(c, view)
	if err != nil {
		return view.Query, err
	}
	return qualifyBuiltinCalls(view.Query, slices.DeleteFunc(calls, func(call *pg_query.FuncCall) bool { return slices.Contains(binding.RoutineCalls, call.Location) })), nil
}

// formatTriggerSuffix returns the FROM clause with which the WHEN clause of a trigger of t is bound as a query.
func formatTriggerSuffix(t *catalog.Table) string {
	name := formatQualifiedName(t.Schema, t.Name)
	return "\nFROM " + name + " old, " + name + " new"
}

// FormatViewQuery returns the query of object, a view, for its definition in another cluster, with the default search_path and the
// view's time zone. After an error, the result may have another meaning.
func FormatViewQuery(c *catalog.Catalog, object *catalog.Object) (string, error) {
	view := *object.View
	query, callError := qualifyBoundCalls(c, &view)
	view.Query = qualifyQuery(c, query)
	rewritten, err := hideLaterColumns(c, &view)
	if err == nil && rewritten != view.Query {
		query = rewritten
	}
	return query, cmp.Or(callError, err)
}

// FormatTriggerCondition is FormatViewQuery for the WHEN clause of trigger, which belongs to t.
func FormatTriggerCondition(c *catalog.Catalog, t *catalog.Table, trigger *catalog.Trigger) (string, error) {
	if trigger.Condition == "" {
		return "", nil
	}
	suffix := formatTriggerSuffix(t)
	query, err := qualifyBoundCalls(c, &catalog.View{Query: selectPrefix + trigger.Condition + suffix, TimeZone: trigger.TimeZone, ClusterVersion: trigger.ClusterVersion})
	return query[len(selectPrefix) : len(query)-len(suffix)], err
}
