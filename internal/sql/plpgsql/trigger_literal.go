package plpgsql

import (
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
)

// CheckTriggerLiterals compiles function, which no trigger calls, for each table of c that it may be meant for. It returns 42501
// if a literal could then meet a personal value, and ignores all other errors.
func CheckTriggerLiterals(c *catalog.Catalog, system []SystemRoutine, function *catalog.Routine, version builtin.ProgramVersion) error {
	tokens, err := parser.ScanTokens(function.Body)
	if err != nil || !slices.ContainsFunc(tokens, parser.Token.IsLiteral) {
		return err
	}
	for _, table := range listCandidateTables(c, listRowFields(function.Body, tokens)) {
		var t *trigger
		_, _ = Link(c, system, func(l *Linker) error {
			l.ProgramVersion, t = version, &trigger{triggerKey: triggerKey{table, &catalog.Trigger{IsBefore: true}}}
			_, err := l.compileVariant(function, t)
			return err
		})
		if t.literalError != nil {
			return t.literalError.WithDetail(`Every region stores function "%s", whose NEW and OLD match the columns of table "%s".`, function.Name, table.Name).
				WithHint("If the function is for another table, create it in one transaction with its trigger.")
		}
	}
	return nil
}

// recordLiteralError keeps the first error that refuses a literal, or a variable that may hold one. A shared field of OLD or NEW
// is no such variable, so a function with to_jsonb(NEW) can be created for other tables. t may be nil.
func (t *trigger) recordLiteralError(failure *sqlerr.Error) {
	if name, isFound := plan.FindSharedOperand(failure); isFound && t != nil && t.literalError == nil && t.table.FindColumn(name) < 0 {
		t.literalError = failure
	}
}

// listRowFields returns each name that follows "NEW." or "OLD." in body, once.
func listRowFields(body string, tokens []parser.Token) (fields []string) {
	getName := func(index int) string {
		text := body[tokens[index].Start:tokens[index].End]
		if quoted, isQuoted := strings.CutPrefix(text, `"`); isQuoted {
			return strings.ReplaceAll(strings.TrimSuffix(quoted, `"`), `""`, `"`)
		}
		return strings.ToLower(text)
	}
	for i := 2; i < len(tokens); i++ {
		if record := getName(i - 2); (record == "new" || record == "old") && getName(i-1) == "." {
			fields = append(fields, getName(i))
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// listCandidateTables returns the tables of c that have the most of fields. It has only one of those that have no personal
// column and agree in the types of fields.
func listCandidateTables(c *catalog.Catalog, fields []string) (candidates []*catalog.Table) {
	maxFieldCount, isListed := 0, map[string]bool{}
	for _, table := range c.ListTables() {
		var signature []string
		for _, field := range fields {
			if ordinal := table.FindColumn(field); ordinal >= 0 {
				signature = append(signature, fmt.Sprintf("%q %s", field, table.Columns[ordinal].Type))
			}
		}
		if len(signature) > maxFieldCount {
			maxFieldCount, candidates = len(signature), nil
		}
		if key := strings.Join(signature, ","); len(signature) == maxFieldCount && (table.HasPersonalColumn() || !isListed[key]) {
			candidates, isListed[key] = append(candidates, table), true
		}
	}
	return candidates
}
