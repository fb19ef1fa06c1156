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

// literalCheck is the state of a Linker that only looks for literals of routine that meet personal values.
type literalCheck struct {
	routine *catalog.Routine
	// err is the first error that refuses a literal, or a variable that may hold one.
	err *sqlerr.Error
}

// CheckLiterals compiles routine in c. If it is a trigger function, no trigger calls it, and it is compiled for each table that it
// may be meant for. CheckLiterals returns 42501 if a literal could then meet a personal value, and ignores all other errors.
func CheckLiterals(c *catalog.Catalog, system []SystemRoutine, routine *catalog.Routine, version builtin.ProgramVersion) error {
	tokens, err := parser.ScanTokens(routine.Body)
	if err != nil || !slices.ContainsFunc(tokens, parser.Token.IsLiteral) {
		return err
	}
	findError := func(table *catalog.Table) *sqlerr.Error {
		check := &literalCheck{routine: routine}
		_, _ = Link(c, system, func(l *Linker) error {
			var t *trigger
			if l.ProgramVersion, l.literalCheck = version, check; table != nil {
				t = &trigger{triggerKey: triggerKey{table, &catalog.Trigger{IsBefore: true}}}
			}
			_, err := l.compileVariant(routine, t)
			return err
		})
		return check.err
	}
	if !routine.IsTrigger {
		if failure := findError(nil); failure != nil {
			return failure.WithDetail(`Every region stores routine "%s".`, routine.Name)
		}
		return nil
	}
	for _, table := range listCandidateTables(c, listRowFields(routine.Body, tokens)) {
		if failure := findError(table); failure != nil {
			return failure.WithDetail(`Every region stores function "%s", whose NEW and OLD match the columns of table "%s".`, routine.Name, table.Name).
				WithHint("If the function is for another table, create it in one transaction with its trigger.")
		}
	}
	return nil
}

// recordLiteralError implements literalCheck.err. The shared fields in a whole OLD or NEW hold no literal, so a function with
// to_jsonb(NEW) can be created for other tables.
func (b *bodyCompiler) recordLiteralError(failure *sqlerr.Error) {
	check, t := b.linker.literalCheck, b.routine.trigger
	if check == nil || check.routine != b.routine.definition || check.err != nil {
		return
	}
	name, isFound := plan.FindSharedOperand(failure)
	if declared, _ := b.findVariable([]string{name}); isFound && (declared != nil || t == nil || t.table.FindColumn(name) < 0) {
		check.err = failure
	}
}

// markRowFields returns resolved, which is record or a field of it, as a literalCheck sees it.
func (b *bodyCompiler) markRowFields(record *variable, resolved *plan.Variable) *plan.Variable {
	if t := b.routine.trigger; b.linker.literalCheck == nil || resolved == nil || t == nil || record.Slot != t.old.Slot && record.Slot != t.next.Slot {
		return resolved
	}
	resolved.IsColumnValue = len(resolved.Fields) == 0
	return resolved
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
