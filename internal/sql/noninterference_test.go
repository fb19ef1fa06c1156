package sql

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/sql/plan"
)

// These tests run each script in two databases that differ only in their personal values, with different
// literals wherever a literal meets a personal value. Other regions must be unable to tell the two apart.

// secretText and secretNumber stand for a literal that differs between the two databases.
const (
	secretText   = "#text"
	secretNumber = "#number"
)

var secretReplacers = [2]*strings.Replacer{
	strings.NewReplacer(secretText, "'canary x'", secretNumber, "3", "#stored", "'a-canary'"),
	strings.NewReplacer(secretText, "'other, longer canary'", secretNumber, "-5000000000.5", "#stored", "'canary-z, longer'"),
}

const noninterferenceSchema = `
	CREATE TABLE p (home region, id bigint, name personal.text, age personal.int8, note text, total bigint, PRIMARY KEY (home, id));
	CREATE FUNCTION keep_personal(v personal.text) RETURNS personal.text LANGUAGE sql AS 'SELECT v';
	CREATE FUNCTION keep_shared(v text) RETURNS text LANGUAGE sql AS 'SELECT v'`

// databasePair holds the two databases, and their stores before any generated script.
type databasePair struct {
	databases [2]*testDatabase
	initial   [2]*kvtest.Store
}

func newDatabasePair(t *testing.T) *databasePair {
	pair := &databasePair{}
	for i, replacer := range secretReplacers {
		d := newTestDatabase(t)
		d.mustExecute(noninterferenceSchema)
		d.mustExecute(replacer.Replace("INSERT INTO p VALUES ('eu', 1, #stored, #number, 'note', 1), ('eu', 2, #text, 40, 'other', 2)"))
		pair.databases[i], pair.initial[i] = d, d.store
	}
	return pair
}

// observation is everything that leaves the home when a script runs.
type observation struct {
	public    []string
	effects   plan.Effects
	isRefused bool
}

// observeScript runs each of transactions in database index until one is refused.
func (p *databasePair) observeScript(index int, transactions []string) (o observation) {
	d := p.databases[index]
	d.store, d.serial = p.initial[index].Clone(), 100
	for _, text := range transactions {
		run := d.startTransaction(secretReplacers[index].Replace(text), ReconnaissanceAllBranches)
		for _, call := range run.calls {
			o.effects.Merge(call.Prepared.compiled.effects)
		}
		if o.isRefused = !run.isSubmittable; o.isRefused {
			return o
		}
		o.public = append(o.public, fmt.Sprintf("program %q", run.EncodeProgram(run.calls)), fmt.Sprintf("footprint %v", run.store.Accesses))
		// replayRun also searches the program, the results and the rows for the canary.
		store, _, err := d.replayRun(run)
		o.public = append(o.public, fmt.Sprintf("error %v", err))
		for key, stored := range store.All() {
			o.public = append(o.public, fmt.Sprintf("row %q %q", key, stored))
		}
	}
	return o
}

// term is a generated expression. format has one %s for each operand.
type term struct {
	format   string
	operands []term
	// secret replaces a literal's format where it meets a personal value.
	secret     string
	isPersonal bool
	// isBarrier means that the context of the term does not make its operands personal.
	isBarrier bool
}

func (e term) render(meetsPersonal bool) string {
	if meetsPersonal && e.secret != "" {
		return e.secret
	}
	meetsPersonal = e.isPersonal || meetsPersonal && !e.isBarrier
	operands := make([]any, len(e.operands))
	for i, operand := range e.operands {
		operands[i] = operand.render(meetsPersonal)
	}
	return fmt.Sprintf(e.format, operands...)
}

func combineTerms(format string, operands ...term) term {
	return term{format: format, operands: operands, isPersonal: slices.ContainsFunc(operands, func(e term) bool { return e.isPersonal })}
}

// newBarrier returns a shared term, such as a disclosure or a branch.
func newBarrier(format string, operands ...term) term {
	return term{format: format, operands: operands, isBarrier: true}
}

type scriptGenerator struct {
	*rand.Rand
	// isInRoutine makes the parameters and variables of generateScript's procedure available.
	isInRoutine bool
}

func (g *scriptGenerator) pickText(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *scriptGenerator) generateText(depth int) term {
	if depth == 0 || g.IntN(4) == 0 {
		leaves := []term{{format: "name", isPersonal: true}, {format: "note"}, {format: "'shared'::text", secret: secretText + "::text"}}
		if g.isInRoutine {
			leaves = append(leaves, term{format: g.pickText("p_name", "v_name"), isPersonal: true}, term{format: g.pickText("p_note", "v_note")})
		}
		return leaves[g.IntN(len(leaves))]
	}
	switch operand := g.generateText(depth - 1); g.IntN(12) {
	case 0:
		return combineTerms("CASE WHEN %s THEN %s ELSE %s END", g.generateCondition(depth-1), operand, g.generateText(depth-1))
	case 1:
		return newBarrier("domicile.disclose(left(%s, 3))", combineTerms("md5(%s)", operand))
	case 2:
		return combineTerms("(%s)::text", g.generateNumber(depth-1))
	case 3:
		return term{format: "keep_personal(%s)", operands: []term{operand}, isPersonal: true}
	case 4, 5, 6:
		return combineTerms(g.pickText("upper(%s)", "keep_shared(%s)", "(SELECT %s)", "(SELECT x FROM (SELECT %s AS x) q)",
			"(WITH w AS (SELECT %s AS x) SELECT x FROM w)", "(jsonb_build_object(note, %s) ->> note)", "(SELECT x FROM unnest(ARRAY[%s]) x)",
			"(SELECT first_value(x) OVER () FROM (SELECT %s AS x) q)"), operand)
	default:
		return combineTerms(g.pickText("(%s || %s)", "coalesce(%s, %s)", "greatest(%s, %s)", "concat(%s, %s)", "replace(%s, note, %s)",
			"(SELECT %s UNION ALL SELECT %s LIMIT 1)", "(SELECT max(x) FROM (VALUES (%s), (%s)) v (x))", "array_to_string(ARRAY[%s, %s], note)"),
			operand, g.generateText(depth-1))
	}
}

func (g *scriptGenerator) generateNumber(depth int) term {
	switch choice := g.IntN(5); {
	case depth == 0 || choice < 2:
		return []term{{format: "age", isPersonal: true}, {format: "total"}, {format: "7", secret: secretNumber}}[g.IntN(3)]
	case choice == 2:
		return combineTerms("length(%s)::bigint", g.generateText(depth-1))
	}
	return combineTerms(g.pickText("(%s + %s)", "(%s - %s)", "least(%s, %s)"), g.generateNumber(depth-1), g.generateNumber(depth-1))
}

func (g *scriptGenerator) generateCondition(depth int) term {
	switch g.IntN(6) {
	case 0:
		return newBarrier("%s", combineTerms(g.pickText("%s = %s", "%s < %s", "%s LIKE %s", "%s IN (SELECT %s)"), g.generateText(depth), g.generateText(depth)))
	case 1:
		return newBarrier("%s", combineTerms("%s > %s", g.generateNumber(depth), g.generateNumber(depth)))
	case 2:
		return newBarrier("%s IS NOT NULL", g.generateText(depth))
	}
	return term{format: g.pickText("id = 1", "total > 0")}
}

func (g *scriptGenerator) generateStatement() string {
	column := g.pickText("name", "name", "age", "note", "total")
	source := g.generateText(3)
	if column == "age" || column == "total" {
		source = g.generateNumber(3)
	}
	assigned, condition := source.render(column == "name" || column == "age"), g.generateCondition(1).render(false)
	choices := []string{
		fmt.Sprintf("UPDATE p SET %s = %s WHERE home = 'eu' AND %s", column, assigned, condition),
		fmt.Sprintf("UPDATE p SET %s = %s WHERE home = 'eu' AND id = 1", column, assigned),
		fmt.Sprintf("INSERT INTO p (home, id, %s) SELECT home, id + 2, %s FROM p WHERE %s", column, assigned, condition),
		fmt.Sprintf("DELETE FROM p WHERE %s", condition),
	}
	if g.isInRoutine {
		variable := g.pickText("v_name", "v_note")
		choices = append(choices,
			fmt.Sprintf("SELECT %s INTO %s FROM p WHERE id = 1", g.generateText(2).render(variable == "v_name"), variable),
			fmt.Sprintf("IF EXISTS (SELECT FROM p WHERE %s) THEN UPDATE p SET total = total + 1; END IF", condition),
			fmt.Sprintf("RAISE %s 'value %%', (SELECT %s FROM p WHERE id = 1)", g.pickText("NOTICE", "EXCEPTION"), g.generateText(1).render(false)))
	}
	return g.pickText(choices...)
}

// generateScript returns a list of transactions.
func (g *scriptGenerator) generateScript() []string {
	if g.isInRoutine = g.IntN(2) == 0; !g.isInRoutine {
		return []string{g.generateStatement()}
	}
	return []string{
		"CREATE PROCEDURE r(p_name personal.text, p_note text) LANGUAGE plpgsql AS $$ DECLARE v_name personal.text; v_note text; BEGIN " +
			g.generateStatement() + "; " + g.generateStatement() + "; END $$",
		"CALL r(" + secretText + ", 'shared')",
	}
}

func TestPublicSectionsDoNotDependOnPersonalValues(t *testing.T) {
	const scriptCount = 2000
	pair, generator := newDatabasePair(t), &scriptGenerator{Rand: rand.New(rand.NewPCG(1, 2))}
	counts := map[string]int{}
	for range scriptCount {
		script := generator.generateScript()
		first, second := pair.observeScript(0, script), pair.observeScript(1, script)
		switch {
		case first.effects.Branches || first.effects.Discloses:
			counts["declared"]++
			continue
		case first.isRefused:
			counts["refused"]++
		case first.effects.UsesPersonal:
			counts["personal"]++
		}
		if !slices.Equal(first.public, second.public) {
			t.Errorf("the public sections differ: %s", strings.Join(script, "; "))
		}
	}
	for _, class := range []string{"declared", "refused", "personal"} {
		require.Greater(t, counts[class], scriptCount/25, "%s in %v", class, counts)
	}
}

// Here the literals in shared positions repeat a personal value too. observeScript searches for it.
func TestPublicSectionsDoNotDependOnRepeatedPersonalValues(t *testing.T) {
	const scriptCount = 400
	pair, generator := newDatabasePair(t), &scriptGenerator{Rand: rand.New(rand.NewPCG(5, 6))}
	refusalCounts := map[bool]int{}
	for refusalCounts[true]+refusalCounts[false] < scriptCount {
		statement := generator.generateStatement()
		if !strings.Contains(statement, "'shared'") {
			continue
		}
		statements := []string{strings.ReplaceAll(statement, "'shared'", secretText), "SELECT keep_personal(" + secretText + ")"}
		if generator.IntN(2) == 0 {
			slices.Reverse(statements)
		}
		script := []string{strings.Join(statements, "; ")}
		first, second := pair.observeScript(0, script), pair.observeScript(1, script)
		refusalCounts[first.isRefused]++
		first.effects.Merge(second.effects) // a run that fails before the concealment lacks its branches
		if !first.effects.Branches && !first.effects.Discloses {
			require.Equal(t, first.public, second.public, script)
		}
	}
	require.Greater(t, min(refusalCounts[true], refusalCounts[false]), scriptCount/10, refusalCounts)
}

// A role without domicile_disclose may branch. The memo must then not pair an outcome with a shared value.
func TestUnprivilegedBranchesPublishNoSharedValue(t *testing.T) {
	const conditionCount, marker = 400, "shared-marker"
	d, generator := newDatabasePair(t).databases[0], &scriptGenerator{Rand: rand.New(rand.NewPCG(7, 8))}
	d.mustExecute("UPDATE p SET note = '" + marker + "'")
	d.mustExecute("CREATE USER app IN ROLE domicile_read_personal; GRANT ALL ON p TO app")
	d.role = "app"
	refusedCount, branchCount := 0, 0
	for range conditionCount {
		script := "UPDATE p SET total = NULL WHERE " + secretReplacers[0].Replace(generator.generateCondition(2).render(false))
		run := d.startTransaction(script, Reconnaissance)
		if run.isSubmittable && run.calls[0].Prepared.compiled.effects.Branches {
			branchCount++
			require.NotContains(t, string(run.EncodeProgram(run.calls)), marker, script)
		} else if strings.Contains(formatOutcome(run, nil, run.err), comparisonRefusal) {
			refusedCount++
		}
	}
	require.Greater(t, min(refusedCount, branchCount), conditionCount/40, "%d refusals, %d branches", refusedCount, branchCount)
}

func TestObservationShowsDisclosuresAndBranches(t *testing.T) {
	pair := newDatabasePair(t)
	for _, text := range []string{
		"UPDATE p SET total = domicile.disclose(length(name))", "DELETE FROM p WHERE age > total", "UPDATE p SET total = #number",
	} {
		require.NotEqual(t, pair.observeScript(0, []string{text}).public, pair.observeScript(1, []string{text}).public, text)
	}
}
