package salvage

import (
	"fmt"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
)

// stubBody remains if the real body does not load.
const stubBody = "BEGIN RAISE EXCEPTION 'the salvage export has not restored the body of this routine'; END"

// addRoutinesAndViews first creates each routine as a stub, so that the views compile in any order. A body may name an object that
// has been dropped or renamed, and then fails at its call, as in the earlier cluster.
func (e *exporter) addRoutinesAndViews(s *script) {
	for _, r := range e.catalog.ListRoutines() {
		s.addStatement("CREATE %s LANGUAGE plpgsql AS %s", e.formatSignature(r), parser.QuoteString(stubBody))
	}
	isAdded := map[*catalog.Object]bool{}
	for _, view := range e.catalog.ListObjects(catalog.ViewObject) {
		e.addView(s, view, isAdded)
	}
	// These are the settings of a dump, with which a gateway accepts every body.
	s.addStatement("SET check_function_bodies = off; SET row_security = off; SET search_path = public")
	for _, r := range e.catalog.ListRoutines() {
		s.addStatement("CREATE OR REPLACE %s LANGUAGE %s%s AS %s", e.formatSignature(r), r.Language, formatRoutineOptions(r), parser.QuoteString(r.Body))
	}
	s.addStatement("RESET check_function_bodies; RESET row_security; RESET search_path")
}

// formatSignature has the current names of the types, unlike catalog.Routine.Source.
func (e *exporter) formatSignature(r *catalog.Routine) string {
	var parameters, tableColumns []string
	for _, p := range r.Parameters {
		text := e.formatType(p.Type)
		if p.Name != "" {
			text = quoteIdentifier(p.Name) + " " + text
		}
		if p.Mode == catalog.TableColumn {
			tableColumns = append(tableColumns, text)
		} else {
			parameters = append(parameters, [...]string{catalog.In: "", catalog.Out: "OUT ", catalog.InOut: "INOUT "}[p.Mode]+text)
		}
	}
	keyword, result := "FUNCTION", " RETURNS "+e.formatType(r.ReturnType)
	switch {
	case r.IsProcedure:
		keyword, result = "PROCEDURE", ""
	case r.IsTrigger:
		result = " RETURNS trigger"
	case tableColumns != nil:
		result = " RETURNS TABLE (" + strings.Join(tableColumns, ", ") + ")"
	case r.ReturnsSet:
		result = " RETURNS SETOF " + e.formatType(r.ReturnType)
	}
	return fmt.Sprintf("%s %s(%s)%s", keyword, formatQualifiedName(r.Schema, r.Name), strings.Join(parameters, ", "), result)
}

func formatRoutineOptions(r *catalog.Routine) (text string) {
	if volatility, cost := parser.ParsePlannerOptions(r.Source); !r.IsProcedure {
		text = fmt.Sprintf(" %s COST %g", map[string]string{"i": "IMMUTABLE", "s": "STABLE", parser.Volatile: "VOLATILE"}[volatility], cost)
	}
	if r.IsStrict {
		text += " STRICT"
	}
	if r.IsSecurityDefiner {
		text += " SECURITY DEFINER"
	}
	if searchPath := pgcatalog.FormatSearchPath(r); searchPath != "" {
		text += " SET search_path = " + searchPath
	}
	return text
}
